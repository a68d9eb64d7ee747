#include "core/log/storage/entry_records.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace weir {

Bytes read_or_throw(Journal& journal, Location location, std::string& scratch) {
  const std::optional<Bytes> body = journal.read(location, scratch);
  if (!body) throw DiskError(fmt::format("a record in journal segment {} cannot be read", location.segment));
  return *body;
}

EntryRecords::Entry EntryRecords::write(const Record& record) {
  const Entry entry{record.previous, record.offset, journal_.write(record)};
  cache_.push_back({entry.offset, entry.location, std::string(record.body)});
  cached_bytes_ += entry.location.length;
  bytes_ += entry.location.length;
  return entry;
}

EntryRecords::Cached* EntryRecords::find_cached(Location location) {
  const auto order = [](Location of) { return std::pair(of.segment, of.byte_offset); };
  if (cache_.empty() || order(location) < order(cache_.front().location)) return nullptr;
  if (order(location) == order(cache_.back().location)) return &cache_.back();
  const auto found = std::ranges::partition_point(
      cache_, [&](const Cached& cached) { return order(cached.location) < order(location); });
  // Every entry that is written goes into the cache, and the oldest leave first.
  WEIR_CHECK(found != cache_.end() && order(found->location) == order(location));
  return &*found;
}

std::optional<Bytes> EntryRecords::try_body(const Entry& entry) {
  if (const Cached* cached = find_cached(entry.location)) return Bytes(cached->body);
  return journal_.read(entry.location, scratch_);
}

Bytes EntryRecords::body(const Entry& entry) {
  if (const Cached* cached = find_cached(entry.location)) return cached->body;
  return read_or_throw(journal_, entry.location, scratch_);
}

void EntryRecords::evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes, Offset saved) {
  for (; cached_bytes_ > keep_bytes && journal_.is_flushed(cache_.front().location); cache_.pop_front()) {
    if (cache_.front().offset > saved && cached_bytes_ <= keep_unsaved_bytes) break;
    WEIR_CHECK(cached_bytes_ >= cache_.front().location.length);
    cached_bytes_ -= cache_.front().location.length;
  }
}

void EntryRecords::release(const Entry& entry) {
  bytes_ -= entry.location.length;
  // A stream's entries go oldest first, which leaves no gap unless we have said so.
  if (journal_.is_session_group(log_)) {
    journal_.note_replaced(entry.location);
    journal_.release(entry.location);
  } else {
    journal_.release(entry.location.segment, 1);
  }
  if (Cached* cached = find_cached(entry.location)) std::string().swap(cached->body);
}

void EntryRecords::release(EntryIndex& run) {
  // A run may have a day's entries, which would take seconds to release one by one. evict() drops their bodies from the
  // cache later.
  run.for_each_segment([this](std::uint64_t segment, std::uint64_t count, std::uint64_t bytes) {
    bytes_ -= bytes;
    journal_.release(segment, count);
  });
  run = {};
}

void EntryRecords::discard(const std::vector<EntryIndex>& runs) {
  for (const EntryIndex& run : runs)
    run.for_each_segment([this](std::uint64_t segment, std::uint64_t count, std::uint64_t bytes) {
      journal_.note_gap(segment, bytes);  // Other logs may keep the segment for long.
      journal_.discard(segment, count);
    });
  cache_.clear();
  cached_bytes_ = bytes_ = 0;
}

}  // namespace weir
