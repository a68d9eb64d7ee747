#include "core/edge/warm_index/backup_index.h"

#include <boost/container/static_vector.hpp>

namespace weir {
namespace {
constexpr Work kWorkOfANote = 100, kWorkOfARemoval = 1000;
/// Indexing so much takes less time than a takeover's snapshot (journal/deferred-backup-index.md).
constexpr Work kMostDeferredWork = 30'000'000;
constexpr std::size_t kMostDeferredBytes = 4 << 20, kMostAxisBytes = 8 << 20;
/// The cache misses of so many updates of the index overlap.
constexpr std::size_t kUpdatedTogether = 16, kNotesTogether = 16 * kUpdatedTogether;
using Handles = boost::container::static_vector<Index::Handle, kUpdatedTogether>;
bool is_far_larger_than_its_text(const Filter& filter, Bytes selector) {
  constexpr std::size_t kForAny = 4096, kForAByte = 64;
  return filter.footprint().cost(selector.size()).bytes > kForAny + kForAByte * selector.size();
}

}  // namespace

void BackupIndex::follow(Number session, std::string name, std::shared_ptr<const Restriction> entitlement) {
  sessions_.emplace(session, Followed{std::move(name), std::move(entitlement), {}});
}

bool BackupIndex::is_outdated(Number session, const Restriction& entitlement) const {
  const auto found = sessions_.find(session);
  return found != sessions_.end() && found->second.entitlement && *found->second.entitlement != entitlement;
}

void BackupIndex::forget(Number session) {
  for (const auto& [id, place] : take(session))
    if (place.tag != kNotIndexed) leftovers_.push_back(place);
}

BackupIndex::Filters BackupIndex::take(Number session) {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return {};
  Filters filters = std::move(found->second.filters);
  sessions_.erase(found);
  if (wanted_ > 0)
    for (auto& [id, place] : filters) drop_deferred(place);
  return filters;
}

std::size_t BackupIndex::read(Bytes notes, Work most, Blame blame) {
  Bytes rest = notes, note;
  for (Work work = 0; work < most;) {
    // A few notes are read between two rounds of updates, so that each has enough to prefetch.
    const std::size_t most_notes = has_work() ? 0 : kNotesTogether;
    prefetch_places(rest, most_notes);
    for (std::size_t count = 0; count < most_notes; ++count, work += kWorkOfANote) {
      if (wire::split_frame(rest, note, rest.size()) != wire::Split::frame) break;
      using Table = SessionTable;
      wire::dispatch<Table::FilterPut, Table::FilterRemoved, Table::FilterRun>(note,
                                                                               [&](const auto& one) { apply(one); });
      wire::dispatch<Table::Ended, Table::Erased, Table::FiltersDropped>(note,
                                                                         [&](const auto& end) { forget(end.session); });
    }
    work += index_oldest(blame) + remove_leftovers();
    if (rest.empty() && !has_work()) break;
  }
  if (deferred_.empty()) selectors_.release();
  return notes.size() - rest.size();
}

/// The tables cannot be prefetched, but the cache misses of lookups in a tight loop overlap too.
void BackupIndex::prefetch_places(Bytes notes, std::size_t count) const {
  boost::container::static_vector<std::pair<const Filters*, wire::SubscriptionId>, kNotesTogether> sought;
  for (Bytes note; count > 0 && wire::split_frame(notes, note, notes.size()) == wire::Split::frame; --count)
    wire::dispatch<SessionTable::FilterPut, SessionTable::FilterRemoved>(note, [&](const auto& change) {
      if (const auto session = sessions_.find(change.session); session != sessions_.end())
        sought.emplace_back(&session->second.filters, change.id);
    });
  for (const auto& [filters, id] : sought)
    if (const auto found = filters->find(id); found != filters->end()) prefetch(&found->second, sizeof(Place));
}

void BackupIndex::apply(const SessionTable::FilterPut& note) {
  const auto session = sessions_.find(note.session);
  if (session == sessions_.end()) return;
  if (note.selector.size() > kLongestSelector) return apply(SessionTable::FilterRemoved{note.session, note.id});
  Place& place = session->second.filters[note.id];
  drop_deferred(place);
  deferred_.push_back({note.session, static_cast<std::uint32_t>(note.selector.size()), note.id});
  selectors_.append(note.selector);
  place.deferred = last_deferred();
  ++wanted_;
}

/// Restated filters are no more likely to change than any others, so they are due at once.
void BackupIndex::apply(const SessionTable::FilterRun& note) {
  for (Selectors::Iterator next(note.records); next != std::default_sentinel; ++next)
    apply(SessionTable::FilterPut{note.session, next->id, next->selector});
  restated_through_ = last_deferred();
}

void BackupIndex::apply(const SessionTable::FilterRemoved& note) {
  const auto session = sessions_.find(note.session);
  if (session == sessions_.end()) return;
  Filters& filters = session->second.filters;
  const auto found = filters.find(note.id);
  if (found == filters.end()) return;
  drop_deferred(found->second);
  if (found->second.tag != kNotIndexed) leftovers_.push_back(found->second);
  filters.erase(found);
}

void BackupIndex::drop_deferred(Place& place) {
  if (place.deferred == 0) return;
  deferred_[std::exchange(place.deferred, 0) - first_deferred_].session = 0;
  --wanted_;
}

bool BackupIndex::is_oldest_due() const {
  if (deferred_.empty()) return false;
  if (first_deferred_ <= std::max(due_through_, restated_through_)) return true;
  const std::size_t bytes = selectors_.size() + deferred_.size() * sizeof(Deferred);
  return bytes > bytes_postponed_ && (deferred_work() > kMostDeferredWork || bytes > kMostDeferredBytes);
}

void BackupIndex::pop_oldest() {
  selectors_.consume(deferred_.front().bytes);
  deferred_.pop_front();
  ++first_deferred_;
}

Work BackupIndex::index_oldest(Blame& blame) {
  while (!deferred_.empty() && deferred_.front().session == 0) pop_oldest();
  if (!is_oldest_due()) return 0;
  Handles handles;
  std::size_t count = 0;
  for (std::size_t wanted = 0, bytes = 0;
       count < deferred_.size() && wanted < kUpdatedTogether && bytes < kLongestSelector; ++count) {
    const Deferred& deferred = deferred_[count];
    if (deferred.session == 0) continue;
    const Place& place = sessions_.at(deferred.session).filters.at(deferred.id);
    if (place.tag != kNotIndexed) handles.push_back(place.handle);
    bytes += deferred.bytes;
    ++wanted;
  }
  index_.prefetch({handles.data(), handles.size()});
  Work work = count;
  for (; count > 0; --count) {
    const Deferred deferred = deferred_.front();
    if (deferred.session != 0) work += index(deferred, selectors_.view().substr(0, deferred.bytes), blame);
    pop_oldest();
  }
  return work;
}

Work BackupIndex::index(const Deferred& deferred, Bytes selector, Blame& blame) {
  auto& [name, entitlement, filters] = sessions_.at(deferred.session);
  blame.suspect.report.session = name;
  const StepMarker<const Suspect*>::Step step(blame.marker, &blame.suspect);
  const Result<Filter> filter = entitlement ? entitlement->confine(selector, SelectorOrigin::stored)
                                            : Filter::parse(selector, SelectorOrigin::stored);
  // A session's stored cost need not show the dimensions that its filters test, or copies of a wider entitlement.
  if (!filter || (entitlement && is_far_larger_than_its_text(*filter, selector)) ||
      index_.axis_bytes() > kMostAxisBytes) {
    apply(SessionTable::FilterRemoved{deferred.session, deferred.id});
    return cost_of_text(selector.size()).work_to_load();
  }
  Place& place = filters.at(deferred.id);
  drop_deferred(place);
  if (place.tag != kNotIndexed) {
    index_.replace(place.handle, *filter);
  } else {
    place.tag = unused_tag();
    place.handle = index_.add(*filter, place.tag);
  }
  const Work work = filter->footprint().cost(selector.size()).work_to_load();
  work_of_a_filter_ = (63 * work_of_a_filter_ + work) / 64;
  return work;
}

Work BackupIndex::remove_leftovers() {
  Handles handles;
  for (; !leftovers_.empty() && handles.size() < kUpdatedTogether; leftovers_.pop_back()) {
    handles.push_back(leftovers_.back().handle);
    free_tags_.push_back(leftovers_.back().tag);
  }
  if (handles.empty()) return 0;
  index_.prefetch({handles.data(), handles.size()});
  for (const Index::Handle handle : handles) index_.remove(handle);
  return handles.size() * kWorkOfARemoval;
}

BackupIndex::Tag BackupIndex::unused_tag() {
  if (free_tags_.empty()) return end_of_tags_++;
  const Tag tag = free_tags_.back();
  free_tags_.pop_back();
  return tag;
}

}  // namespace weir
