#include "core/edge/filters/filter_table.h"

#include "base/check.h"
#include "base/pipelined.h"

namespace weir {

void FilterTable::prepare_to_add() {
  summary_.prepare_to_add();
  if (sum_of(&IndexUpdater::has_enough_additions) > 0) index_queued();
}

void FilterTable::index_queued() {
  for (IndexUpdater& index : indexes_.all())
    if (index.has_additions()) context_.unlocked([&] { index.apply_additions(); });
}

std::vector<IndexUpdater::Overrun> FilterTable::take_overruns() {
  std::vector<IndexUpdater::Overrun> overruns;
  for (IndexUpdater& index : indexes_.all()) std::ranges::move(index.take_overruns(), std::back_inserter(overruns));
  return overruns;
}

void FilterTable::set_phase(FilterVersion version, Phase next) {
  addresses_.set_phase(version, next);
  if (indexes_.tenants().empty()) return;
  const Session* const session = session_of(version);
  if (session && session->state == Session::State::live) indexes_.note_live(session->account);
}

FilterVersion FilterTable::add(Session& session, wire::SubscriptionId id, CompiledFilter& compiled,
                               FilterVersion replaces) {
  constexpr std::uint32_t kMostWork = (1 << 24) - 1;
  WEIR_CHECK(compiled.cost.bytes <= UINT32_MAX);
  const FilterVersion version = versions_.reserve();
  const Summary::Member like = replaces == kNoVersion ? kNone : versions_[replaces].member;
  const Summary::Member member =
      like == kNone ? summary_.add(compiled.filter) : summary_.add_beside(like, compiled.filter);
  Entry& entry = versions_[version] = {&session, id, member};
  addresses_.add(version, session, id, Phase::waiting);
  entry.work = std::min<Work>(compiled.cost.work, kMostWork);
  entry.bytes = compiled.cost.bytes;
  entry.text_bytes = compiled.text_bytes;
  session.loaded.edit() += cost(version);
  if (Account* const account = session.account) {
    const std::uint64_t bytes_of_dimensions = forms_.add(*account, compiled.form, compiled.filter);
    account->loaded_bytes += entry.bytes;
    entry.form = compiled.form.hash;
    entry.counted = keys_.add(*account, compiled.keys, counted(replaces) ? &versions_[replaces].counted : nullptr);
    entry.counted.share += bytes_of_dimensions;
    session.summary_share.edit() += entry.counted.share;
  }
  indexes_.for_new_filters_of(session.account)
      .add({std::exchange(compiled.filter, {}), version, replaces, &session, compiled.cost.work_to_load()});
  return version;
}

FilterVersion FilterTable::add_borrowed(Session& session, wire::SubscriptionId id) {
  const FilterVersion version = versions_.insert({&session, id, kNone});
  addresses_.add(version, session, id, Phase::steady);
  return version;
}

void FilterTable::drop_borrowed(FilterVersion version) {
  addresses_.retire(version, *versions_[version].session);
  addresses_.erase(version);
  versions_.erase(version);
}

void FilterTable::prefetch_for_adding(std::size_t count) const {
  for (std::size_t after = 0; after < count; ++after) prefetch(versions_.upcoming(after));
  for (std::size_t after = 0; after < count; ++after) prefetch_phase(versions_.upcoming(after));
  for (std::size_t after = 0; after < count; ++after) summary_.prefetch_upcoming(after);
}

void FilterTable::prefetch_counts(const CompiledFilter& compiled, FilterVersion replaces) const {
  if (!KeyCounts::has_same_keys(counted(replaces), compiled.keys)) keys_.prefetch(compiled.keys.hashes);
  forms_.prefetch(compiled.form.hash);
}

void FilterTable::retire(FilterVersion version) {
  if (phase(version) == Phase::retired) return;
  Entry& entry = versions_[version];
  addresses_.retire(version, *entry.session);
  entry.session->loaded.edit() -= cost(version);
  if (counted(version)) {
    entry.session->summary_share.edit() -= entry.counted.share;
    entry.session->account->loaded_bytes -= entry.bytes;
    keys_.remove(*entry.session->account, entry.counted);
  }
  indexes_.holding(version).remove({version, /*is_retired=*/true, cost(version).work_to_load()});
}

void FilterTable::remove_from_summary(FilterVersion version) {
  constexpr std::size_t kMostUnused = 1024;
  const Summary::Member member = std::exchange(versions_[version].member, kNone);
  if (member == kNone) return;
  Filter filter = summary_.take(member);
  if (unused_filters_.size() < kMostUnused && cost(version).bytes <= kMostCostKept)
    unused_filters_.push_back(std::move(filter));
}

void FilterTable::take_unused_filters(std::size_t count, std::vector<Filter>& out) {
  for (; count > 0 && !unused_filters_.empty(); --count) {
    out.push_back(std::move(unused_filters_.back()));
    unused_filters_.pop_back();
  }
}

void FilterTable::remove_from_index(FilterVersion version) {
  indexes_.holding(version).remove({version, /*is_retired=*/false, cost(version).work_to_load()});
}

Work FilterTable::apply_index_removals(Work most, bool are_many) {
  Work work = 0;
  for (IndexUpdater& index : indexes_.all())
    if (index.has_removals() && work <= most)
      work += context_.unlocked([&] { return index.apply_removals(most - work, are_many, to_clear_); });
  return work;
}

void FilterTable::adapt_index() {
  for (IndexUpdater& index : indexes_.all())
    if (index.index().is_adapting()) context_.unlocked([&] { index.index().adapt(); });
}

/// A version that matches nothing stays where it is, since its removal may be in that index's queue.
Work FilterTable::move_filters(EdgeIndexes::Tenant& tenant, Work most) {
  constexpr Work kWorkOfALook = 20;
  IndexUpdater& from = indexes_.all()[tenant.is_returning ? tenant.index : 0];
  IndexUpdater& to = indexes_.all()[tenant.is_returning ? 0 : tenant.index];
  index_queued();
  return context_.unlocked([&] {
    Stopwatch stopwatch(context_.work_clock);
    FilterVersion& version = tenant.next_to_move;
    Work estimated = 0, measured = 0;
    for (; version < versions_.end() && std::max(estimated, measured) <= most; ++version) {
      estimated += kWorkOfALook;
      if (!from.has(version) || account_of(version) != tenant.account) continue;
      const Filter* const filter = summary_.filter_of(versions_[version].member);
      WEIR_CHECK(filter);
      from.remove_now(version);
      to.add({*filter, version, kNoVersion, session_of(version), cost(version).work_to_load()});
      estimated += cost(version).work_to_load();
      if (!to.has_enough_additions()) continue;
      to.apply_additions();
      measured += stopwatch.lap();
    }
    to.apply_additions();
    if (version >= versions_.end()) version = kNoVersion;
    return std::max(estimated, measured + stopwatch.lap());
  });
}

Work FilterTable::clear_some() {
  constexpr std::size_t kTogether = 128;
  constexpr Work kMostWork = 200'000;
  const std::size_t first = to_clear_.size() - std::min(to_clear_.size(), kTogether);
  std::size_t cleared = 0;
  Work work = 0;
  for_each_pipelined(
      std::span(to_clear_).subspan(first),
      [this](FilterVersion version) {
        prefetch(version);
        prefetch_phase(version);
      },
      [this](FilterVersion version) {
        if (versions_[version].member != kNone) summary_.prefetch_member(versions_[version].member);
        if (counted(version)) forms_.prefetch(versions_[version].form);
      },
      [&](FilterVersion version) {
        if (work >= kMostWork) return;
        work += clear(version);
        ++cleared;
      });
  to_clear_.erase(to_clear_.begin() + first, to_clear_.begin() + first + cleared);
  return work;
}

Work FilterTable::clear(FilterVersion version) {
  WEIR_CHECK(phase(version) == Phase::retired);
  const Work estimated = cost(version).work_to_load() / 2;
  if (counted(version)) forms_.remove(versions_[version].form);
  remove_from_summary(version);
  addresses_.erase(version);
  versions_.erase(version);
  return estimated;
}

std::size_t FilterTable::spare_bytes() const {
  return spare_bytes_of_index() + summary_.spare_bytes() + versions_.spare_bytes() + addresses_.spare_bytes() +
         (to_clear_.capacity() - to_clear_.size()) * sizeof(FilterVersion);
}

std::vector<wire::SubscriptionId> FilterTable::accepting(const Session& session, Bytes event) {
  std::vector<FilterVersion> matches;
  index_queued();
  for (IndexUpdater& index : indexes_.all()) index.index().match(event, matches);
  if (session.is_borrowing()) {
    const BorrowedIndexes::Borrowed& borrowed = borrowed_.by_source[session.borrows_from()];
    Matches tags;
    Index::Scratch scratch;
    borrowed.index->match({&event, 1}, tags, scratch);
    for (const std::uint32_t tag : tags.all())
      if (borrowed.versions[tag] != kNoVersion) matches.push_back(borrowed.versions[tag]);
  }
  std::vector<wire::SubscriptionId> ids;
  for (const FilterVersion version : matches) {
    const Entry& entry = versions_[version];
    if (entry.session == &session && (phase(version) == Phase::steady || phase(version) == Phase::leaving))
      ids.push_back(entry.id);
  }
  return ids;
}

}  // namespace weir
