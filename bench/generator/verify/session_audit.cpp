#include "bench/generator/verify/session_audit.h"

#include <algorithm>

namespace weir::bench {
namespace {

constexpr Micros kRaceMargin = 5 * kMillisecond;

constexpr auto identity_of = [](const auto& event) { return std::uint64_t{event.publisher} << 32 | event.sequence; };

}  // namespace

void SessionAudit::begin(const AuditWindow& window, std::vector<Predicate>& filters) {
  auto [changes, deliveries, horizon] = history_->take(window.number);
  horizon_ = horizon;
  add_changes(std::move(changes));
  std::erase_if(versions_, [&](const Version& version) {
    return version.ended.acked < window.earliest && !window.events.empty();
  });
  deliveries_ = std::move(deliveries);
  first_filter_ = filters.size();
  for (filters_ = 0; filters_ < versions_.size() && versions_[filters_].begun.sent <= window.latest; ++filters_)
    filters.push_back(versions_[filters_].filter);
}

void SessionAudit::finish(const AuditWindow& window, std::span<const EventTable::Rows> found, Findings& findings) {
  std::vector<SessionHistory::Delivery> deliveries = std::exchange(deliveries_, {});
  std::ranges::sort(deliveries, {}, identity_of);

  const std::vector<Match> matches = sort_matches(found.subspan(first_filter_, filters_));
  auto delivery = deliveries.begin();
  for (auto first = matches.begin(), last = first; first != matches.end(); first = last) {
    while (last != matches.end() && last->row == first->row) ++last;
    const AuditWindow::Event& event = window.events[first->row];
    while (delivery != deliveries.end() && identity_of(*delivery) < identity_of(event)) ++delivery;
    const bool came = delivery != deliveries.end() && identity_of(*delivery) == identity_of(event);
    check_event(event, {first, last}, came ? &*delivery : nullptr, findings);
  }
}

void SessionAudit::add_changes(std::vector<SessionHistory::Change> changes) {
  for (SessionHistory::Change& change : changes) {
    const Moment moment{acks_++, change.sent, change.acked};
    if (const auto live = begun_.find(change.id); live != begun_.end()) {
      const auto ordinal = [](const Version& version) { return version.begun.ordinal; };
      std::ranges::lower_bound(versions_, live->second, {}, ordinal)->ended = moment;
      begun_.erase(live);
    }
    if (!change.filter) continue;
    begun_[change.id] = moment.ordinal;
    versions_.push_back({change.id, std::move(change.filter), moment, {}});
  }
}

/// Ordered by event, then subscription, then version.
std::vector<SessionAudit::Match> SessionAudit::sort_matches(std::span<const EventTable::Rows> found) const {
  std::vector<Match> matches;
  for (std::size_t version = 0; version < found.size(); ++version)
    for (const std::uint32_t row : found[version]) matches.push_back({row, &versions_[version]});
  std::ranges::sort(matches, [](const Match& a, const Match& b) {
    return a.row != b.row ? a.row < b.row : std::pair(a.version->id, a.version) < std::pair(b.version->id, b.version);
  });
  return matches;
}

SessionAudit::Obligation SessionAudit::obligation(const AuditWindow::Event& event, std::span<const Match> matches) {
  Obligation obligation;
  const Version* previous = nullptr;
  Micros accepted_since = kEndOfTime;  // Since when consecutive versions have all accepted it.
  for (const auto& [row, version] : matches) {
    if (!previous || previous->ended.ordinal != version->begun.ordinal) accepted_since = version->begun.acked;
    previous = version;
    if (accepted_since >= event.sent || version->ended.sent <= event.acked) continue;
    if (!obligation.until || version->ended.ordinal < obligation.until->ended.ordinal) obligation.until = version;
    obligation.margin =
        std::max(obligation.margin, std::min(event.sent - accepted_since, version->ended.sent - event.acked));
  }
  return obligation;
}

void SessionAudit::check_event(const AuditWindow::Event& event, std::span<const Match> matches,
                               const SessionHistory::Delivery* delivery, Findings& findings) const {
  const auto report = [&](Wrong kind, const Version& version) {
    findings.note(kind, "{}, subscription {} (acked at {} us, next changed {}), event {} of publisher {} ({} to {} us)",
                  history_->session(), version.id, version.begun.acked,
                  version.ended.sent == kEndOfTime ? "never" : fmt::format("at {} us", version.ended.sent),
                  event.sequence, event.publisher, event.sent, event.acked);
  };
  if (delivery) {
    // Each subscription that it named was checked on arrival, so the list is exact if it is long enough.
    const auto in_force = std::ranges::count_if(matches, [&](const Match& match) {
      return match.version->begun.ordinal < delivery->acks_before &&
             delivery->acks_before <= match.version->ended.ordinal;
    });
    if (std::min<std::size_t>(in_force, UINT16_MAX) > delivery->listed) report(Wrong::unlisted, *matches[0].version);
  }
  if (event.acked >= horizon_) return;  // It may yet come, and a change that excuses it may be in flight.
  const Obligation owed = obligation(event, matches);
  if (!owed.until) return;
  ++findings.owed;
  findings.races += owed.margin < kRaceMargin;
  if (!delivery) return report(Wrong::missing, *owed.until);
  if (delivery->acks_before > owed.until->ended.ordinal) report(Wrong::late, *owed.until);
}

}  // namespace weir::bench
