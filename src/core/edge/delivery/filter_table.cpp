#include "core/edge/delivery/filter_table.h"

#include "base/check.h"
#include "base/pipelined.h"

namespace weir {

Version FilterTable::create(Session& session, wire::SubscriptionId id, const CompiledFilter& compiled,
                            Version replaces) {
  constexpr std::uint32_t kMostWork = (1 << 24) - 1;
  WEIR_CHECK(compiled.cost.bytes <= UINT32_MAX && has_room_for(1));
  const Version version = versions_.reserve();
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
  return version;
}

Version FilterTable::add(Session& session, wire::SubscriptionId id, CompiledFilter& compiled, Version replaces) {
  const Version version = create(session, id, compiled, replaces);
  updater_.add(
      {std::exchange(compiled.filter, {}), version, replaces, &session, session.account, compiled.cost.work_to_load()});
  return version;
}

Version FilterTable::add_in_force(Session& session, wire::SubscriptionId id, const CompiledFilter& compiled) {
  const Version version = create(session, id, compiled, kNoVersion);
  updater_.add_now(compiled.filter, version);
  set_phase(version, Phase::steady);
  return version;
}

Version FilterTable::add_borrowed(Session& session, wire::SubscriptionId id) {
  WEIR_CHECK(!is_frozen_);
  const Version version = versions_.insert({&session, id, kNone});
  addresses_.add(version, session, id, Phase::steady);
  return version;
}

void FilterTable::drop_borrowed(Version version) {
  WEIR_CHECK(!is_frozen_);
  addresses_.retire(version, *versions_[version].session);
  addresses_.erase(version);
  versions_.erase(version);
}

void FilterTable::prefetch_for_adding(std::size_t count) const {
  for (std::size_t after = 0; after < count; ++after) prefetch(versions_.upcoming(after));
  for (std::size_t after = 0; after < count; ++after) prefetch_phase(versions_.upcoming(after));
  for (std::size_t after = 0; after < count; ++after) summary_.prefetch_upcoming(after);
}

void FilterTable::prefetch_counts(const CompiledFilter& compiled, Version replaces) const {
  if (!KeyCounts::has_same_keys(counted(replaces), compiled.keys)) keys_.prefetch(compiled.keys.hashes);
  forms_.prefetch(compiled.form.hash);
}

Work FilterTable::collect_index_updates() {
  return updater_.collect(
      [this](IndexUpdater::Addition& added) {
        if (added.measured <= added.estimated || !added.account) return;
        const Work charged = added.estimated * FormCounts::surcharge(added.account);
        if (added.measured > charged) overruns_.push_back({std::move(added.session), added.measured - charged});
      },
      [this](const IndexUpdater::Removal& removed) {
        if (removed.is_retired) to_clear_.push_back(removed.version);
      });
}

void FilterTable::freeze() {
  await_index();
  versions_.make_room_for(2 * kVersionsOfATurn);
  addresses_.make_room_for(2 * kVersionsOfATurn);
  is_frozen_ = true;
}

void FilterTable::retire(Version version) {
  WEIR_CHECK(!is_frozen_ || phase(version) == Phase::leaving);
  if (phase(version) == Phase::retired) return;
  Entry& entry = versions_[version];
  addresses_.retire(version, *entry.session);
  entry.session->loaded.edit() -= cost(version);
  if (counted(version)) {
    entry.session->summary_share.edit() -= entry.counted.share;
    entry.session->account->loaded_bytes -= entry.bytes;
    keys_.remove(*entry.session->account, entry.counted);
  }
  const IndexUpdater::Removal removal{version, /*is_retired=*/true, cost(version).work_to_load()};
  if (entry.session->is_active() && cost(version).bytes <= kMostCostKept)
    replaced_.push_back(removal);
  else
    updater_.remove(removal);
}

void FilterTable::remove_replaced(std::size_t kept) {
  for (; replaced_.size() > kept; replaced_.pop_front()) updater_.remove(replaced_.front());
}

void FilterTable::remove_from_summary(Version version) {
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

void FilterTable::remove_from_index(Version version) {
  updater_.remove({version, /*is_retired=*/false, cost(version).work_to_load()});
}

Work FilterTable::clear_some() {
  constexpr std::size_t kTogether = 128;
  constexpr Work kMostWork = 200'000;
  const std::size_t first = to_clear_.size() - std::min(to_clear_.size(), kTogether);
  std::size_t cleared = 0;
  Work work = 0;
  for_each_pipelined(
      std::span(to_clear_).subspan(first),
      [this](Version version) {
        prefetch(version);
        prefetch_phase(version);
      },
      [this](Version version) {
        if (versions_[version].member != kNone) summary_.prefetch_member(versions_[version].member);
        if (counted(version)) forms_.prefetch(versions_[version].form);
      },
      [&](Version version) {
        if (work >= kMostWork) return;
        work += clear(version);
        ++cleared;
      });
  to_clear_.erase(to_clear_.begin() + first, to_clear_.begin() + first + cleared);
  return work;
}

Work FilterTable::clear(Version version) {
  WEIR_CHECK(phase(version) == Phase::retired && !is_frozen_);
  const Work estimated = cost(version).work_to_load() / 2;
  if (counted(version)) forms_.remove(versions_[version].form);
  remove_from_summary(version);
  addresses_.erase(version);
  versions_.erase(version);
  return estimated;
}

std::size_t FilterTable::spare_bytes() const {
  return updater_.spare_bytes() + summary_.spare_bytes() + versions_.spare_bytes() + addresses_.spare_bytes() +
         (to_clear_.capacity() - to_clear_.size()) * sizeof(Version);
}

std::vector<wire::SubscriptionId> FilterTable::accepting(const Session& session, Bytes event) {
  std::vector<Version> matches;
  updater_.index().match(event, matches);
  if (session.is_borrowing()) {
    const BorrowedIndexes::Borrowed& borrowed = borrowed_.by_source[session.borrows_from()];
    Matches tags;
    Index::Scratch scratch;
    borrowed.index->match({&event, 1}, tags, scratch);
    for (const std::uint32_t tag : tags.all())
      if (borrowed.versions[tag] != kNoVersion) matches.push_back(borrowed.versions[tag]);
  }
  std::vector<wire::SubscriptionId> ids;
  for (const Version version : matches) {
    const Entry& entry = versions_[version];
    if (entry.session == &session && (phase(version) == Phase::steady || phase(version) == Phase::leaving))
      ids.push_back(entry.id);
  }
  return ids;
}

}  // namespace weir
