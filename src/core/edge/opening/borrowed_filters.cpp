#include "core/edge/opening/borrowed_filters.h"

#include "base/check.h"
#include "core/edge/sessions/session_group.h"

namespace weir {

void BorrowedFilters::on_leading(LogId group, std::unique_ptr<BackupIndex> index) {
  // Other primaries may have changed the group's filters since this broker last led it.
  for (Lender& lender : lenders_)
    if (lender.group == group) lender.open_until = {};
  if (!index) return;
  context_.telemetry.notice("backup_was_warm", context_.cluster.membership.name_of(group) + ": " +
                                                   std::to_string(index->index().size()) + " filters");
  lenders_.push_back({group, std::move(index), context_.clock.now + context_.settings[setting::failback_delay]});
}

std::size_t BorrowedFilters::lend_to(Session& session) {
  const auto lender = std::ranges::find_if(lenders_, [&](const Lender& candidate) {
    return candidate.group == session.group->id() && context_.clock.now < candidate.open_until;
  });
  if (lender == lenders_.end()) return 0;
  if (session.account && lender->index->is_outdated(session.number(), session.account->entitlement)) return 0;
  BackupIndex::Filters filters = lender->index->take(session.number());
  // If its load has been logged, the CrashGuard suspects it, and its filters must not be run before they are loaded.
  if (filters.empty() || filters.size() != session.record().selectors.size() || session.earlier_loads()) return 0;
  if (lender->borrowers.empty() && !begin_lending(*lender)) return 0;
  std::vector<FilterVersion>& versions = filters_.borrowed().by_source[lender->source].versions;
  for (const auto& [id, place] : filters) versions[place.tag] = filters_.add_borrowed(session, id);
  session.borrows_from.edit() = lender->source;
  const std::size_t count = filters.size();
  lender->borrowers.emplace(session.number(), Borrower{&session, std::move(filters)});
  return count;
}

bool BorrowedFilters::begin_lending(Lender& lender) {
  BorrowedIndexes& indexes = filters_.borrowed();
  if (indexes.in_use == BorrowedIndexes::kAll) return false;
  lender.source = std::countr_one(indexes.in_use);
  indexes.in_use |= 1u << lender.source;
  indexes.by_source[lender.source] = {&lender.index->index(), std::vector(lender.index->end_of_tags(), kNoVersion)};
  lender.everything = summary_.add(Term{});
  return true;
}

BorrowedFilters::Lender& BorrowedFilters::lender_of(const Session& session) {
  const auto lender = std::ranges::find(lenders_, session.borrows_from(), &Lender::source);
  WEIR_CHECK(session.is_borrowing() && lender != lenders_.end());
  return *lender;
}

void BorrowedFilters::drop(BorrowedIndexes::Source source, BackupIndex::Place place) {
  filters_.drop_borrowed(std::exchange(filters_.borrowed().by_source[source].versions[place.tag], kNoVersion));
}

void BorrowedFilters::take_back(const Session& session, wire::SubscriptionId id) {
  BackupIndex::Filters& filters = borrower_of(session).filters;
  drop(session.borrows_from(), filters.at(id));
  filters.erase(id);
}

void BorrowedFilters::take_back(Lender& lender, SessionTable::Number number) {
  BorrowedIndexes& indexes = filters_.borrowed();
  const Borrower borrower = std::move(lender.borrowers.extract(number).mapped());
  for (const auto& [id, place] : borrower.filters) drop(lender.source, place);
  borrower.session->borrows_from.edit() = 0;
  if (!lender.borrowers.empty()) return;
  context_.telemetry.notice("borrowing_ended", context_.cluster.membership.name_of(lender.group));
  summary_.remove(lender.everything);
  indexes.by_source[lender.source] = {};
  indexes.in_use &= ~(1u << std::exchange(lender.source, 0));
  indexes.for_live_events &= indexes.in_use;
}

/// A shed tenant's filters cannot be taken out of a borrowed index, so everybody else has to leave it.
std::vector<SessionRef> BorrowedFilters::work() {
  if (!context_.clock.housekeeping) return {};
  const bool has_shed = !context_.tenants.shedder.shed().empty();
  std::vector<SessionRef> evicted;
  for (Lender& lender : lenders_) {
    if (has_shed) lender.open_until = {};
    std::vector<SessionTable::Number> stopped;
    for (const auto& [number, borrower] : lender.borrowers) {
      if (!borrower.session->is_active())
        stopped.push_back(number);
      else if (has_shed)
        evicted.push_back(borrower.session);
    }
    for (const SessionTable::Number number : stopped) take_back(lender, number);
  }
  lenders_.remove_if([this](const Lender& lender) {
    return lender.borrowers.empty() && (context_.clock.now >= lender.open_until || lender.index->sessions() == 0);
  });
  return evicted;
}

}  // namespace weir
