#include "core/log/storage/entry_index.h"

#include <algorithm>

#include "base/check.h"

namespace weir {

EntryIndex::Entry EntryIndex::entry_at(std::int64_t number) const {
  WEIR_CHECK(first_number_ <= number && number < end_number());
  // Readers are nearly always close to the head.
  if (number >= ranges_.back().number) return entry_in(ranges_.back(), number);
  return entry_in(*std::prev(std::ranges::upper_bound(ranges_, number, {}, &Range::number)), number);
}

EntryIndex::Entry EntryIndex::entry_in(const Range& range, std::int64_t number) const {
  const Offset offset = range.first + (number - range.number);
  const Place place = places_[number - first_number_];
  return {
      offset == range.first ? range.previous : offset - 1, offset, {range.segment, place.byte_offset, place.length}};
}

std::deque<EntryIndex::Range>::const_iterator EntryIndex::range_after(Offset offset) const {
  if (empty() || ranges_.back().last <= offset) return ranges_.end();
  if (ranges_.back().previous <= offset) return std::prev(ranges_.end());
  return std::ranges::upper_bound(ranges_, offset, {}, &Range::last);
}

EntryIndex::Iterator EntryIndex::after(Offset offset) const {
  const auto range = range_after(offset);
  if (range == ranges_.end()) return end();
  const std::int64_t passed = offset < range->first ? 0 : offset - range->first + 1;
  return {*this, range->number + passed};
}

bool EntryIndex::contains(Offset offset) const {
  if (offset == 0) return false;
  const auto range = range_after(offset - 1);
  return range != ranges_.end() && range->first <= offset;
}

std::uint64_t EntryIndex::bytes_within(std::uint64_t segment) const {
  // History that was fetched from another holder lies in the journal newest first, so segments are in no order here.
  std::uint64_t bytes = 0;
  for (const Range& range : ranges_)
    if (range.segment <= segment) bytes += range.bytes;
  return bytes;
}

std::uint64_t EntryIndex::bytes_through(Offset offset) const {
  std::uint64_t bytes = 0;
  const auto partial = range_after(offset);
  for (auto range = ranges_.begin(); range != partial; ++range) bytes += range->bytes;
  if (partial == ranges_.end()) return bytes;
  for (Iterator entry(*this, partial->number), last = after(offset); entry != last; ++entry)
    bytes += entry->location.length;
  return bytes;
}

Offset EntryIndex::end_of_oldest(std::uint64_t bytes) const {
  if (bytes == 0) return 0;
  auto range = ranges_.begin();
  for (; range != ranges_.end() && range->bytes < bytes; ++range) bytes -= range->bytes;
  WEIR_CHECK(range != ranges_.end());
  if (range->bytes == bytes) return range->last;
  Offset offset = range->first;
  for (auto place = places_.begin() + (range->number - first_number_); place->length < bytes; ++place, ++offset)
    bytes -= place->length;
  return offset;
}

std::optional<std::uint64_t> EntryIndex::first_segment_after(Offset offset) const {
  const auto first = std::ranges::min_element(range_after(offset), ranges_.end(), {}, &Range::segment);
  if (first == ranges_.end()) return std::nullopt;
  return first->segment;
}

std::optional<EntryIndex::Entry> EntryIndex::first_range_in(std::span<const std::uint64_t> segments,
                                                            Offset offset) const {
  for (auto range = range_after(offset); range != ranges_.end(); ++range)
    if (range->first > offset && std::ranges::binary_search(segments, range->segment))
      return entry_in(*range, range->number);
  return std::nullopt;
}

std::optional<EntryIndex::Entry> EntryIndex::first_in(std::span<const std::uint64_t> segments, Offset offset) const {
  for (auto range = range_after(offset); range != ranges_.end(); ++range)
    if (std::ranges::binary_search(segments, range->segment)) return *after(std::max(offset, range->previous));
  return std::nullopt;
}

void EntryIndex::for_each_segment(const std::function<void(std::uint64_t, std::uint64_t, std::uint64_t)>& visit) const {
  for (const Range& range : ranges_) visit(range.segment, range.last - range.first + 1, range.bytes);
}

void EntryIndex::push_back(const Entry& entry) {
  WEIR_CHECK(empty() || entry.previous == ranges_.back().last);
  const std::uint64_t segment = entry.location.segment;
  if (!empty() && entry.offset == entry.previous + 1 && segment == ranges_.back().segment) {
    ranges_.back().last = entry.offset;
  } else {
    ranges_.push_back({entry.previous, entry.offset, entry.offset, segment, end_number(), 0});
  }
  ranges_.back().bytes += entry.location.length;
  places_.push_back({entry.location.byte_offset, entry.location.length});
}

void EntryIndex::push_front(const Entry& entry) {
  WEIR_CHECK(empty() || entry.offset == ranges_.front().previous);
  const std::uint64_t segment = entry.location.segment;
  --first_number_;
  if (!empty() && entry.offset + 1 == ranges_.front().first && segment == ranges_.front().segment) {
    ranges_.front() = {entry.previous, entry.offset,  ranges_.front().last,
                       segment,        first_number_, ranges_.front().bytes};
  } else {
    ranges_.push_front({entry.previous, entry.offset, entry.offset, segment, first_number_, 0});
  }
  ranges_.front().bytes += entry.location.length;
  places_.push_front({entry.location.byte_offset, entry.location.length});
}

void EntryIndex::pop_back() {
  WEIR_CHECK(!empty());
  Range& range = ranges_.back();
  range.bytes -= places_.back().length;
  places_.pop_back();
  if (range.first == range.last) return ranges_.pop_back();
  --range.last;
}

void EntryIndex::pop_front() {
  WEIR_CHECK(!empty());
  shorten_at_front(ranges_.begin());
  places_.pop_front();
  ++first_number_;
}

void EntryIndex::shorten_at_front(std::deque<Range>::iterator range) {
  if (range->first == range->last) {
    ranges_.erase(range);
    return;
  }
  range->bytes -= places_[range->number - first_number_].length;
  range->previous = range->first++;
  ++range->number;
}

void EntryIndex::split_before(Offset offset) {
  WEIR_CHECK(contains(offset));
  const auto range = ranges_.begin() + (range_after(offset - 1) - ranges_.cbegin());
  if (range->first == offset) return;
  Range earlier{range->previous, range->first, offset - 1, range->segment, range->number, 0};
  for (const std::uint64_t bytes = range->bytes; range->first < offset; earlier.bytes = bytes - range->bytes)
    shorten_at_front(range);
  ranges_.insert(range, earlier);
}

void EntryIndex::relocate(Offset offset, Location location) {
  split_before(offset);
  const std::size_t at = range_after(offset - 1) - ranges_.cbegin();
  WEIR_CHECK(at < ranges_.size() && ranges_[at].first == offset);
  const Range moved{ranges_[at].previous, offset, offset, location.segment, ranges_[at].number, location.length};
  shorten_at_front(ranges_.begin() + at);
  places_[moved.number - first_number_] = {location.byte_offset, location.length};
  if (at > 0 && offset == moved.previous + 1 && ranges_[at - 1].segment == location.segment) {
    ranges_[at - 1].last = offset;
    ranges_[at - 1].bytes += location.length;
  } else {
    ranges_.insert(ranges_.begin() + at, moved);
  }
}

void EntryIndex::join(EntryIndex older) {
  if (older.size() < size()) {
    for (; !older.empty(); older.pop_back()) push_front(older.back());
    return;
  }
  for (; !empty(); pop_front()) older.push_back(front());
  *this = std::move(older);
}

}  // namespace weir
