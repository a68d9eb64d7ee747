#include "log/entry_index.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace weir {

EntryIndex::Entry EntryIndex::entry_at(std::int64_t number) const {
  WEIR_CHECK(first_number_ <= number && number < end_number());
  // Readers are nearly always close to the head.
  if (number >= ranges_.back().number) return entry_in(ranges_.back(), number);
  return entry_in(*std::prev(std::ranges::upper_bound(ranges_, number, {}, &Range::number)), number);
}

EntryIndex::Entry EntryIndex::entry_in(const Range& range, std::int64_t number) const {
  const Position position = range.first + (number - range.number);
  const Place place = places_[number - first_number_];
  return {
      position == range.first ? range.previous : position - 1, position, {range.segment, place.offset, place.length}};
}

std::deque<EntryIndex::Range>::const_iterator EntryIndex::range_after(Position position) const {
  if (empty() || ranges_.back().last <= position) return ranges_.end();
  if (ranges_.back().previous <= position) return std::prev(ranges_.end());
  return std::ranges::upper_bound(ranges_, position, {}, &Range::last);
}

EntryIndex::Iterator EntryIndex::after(Position position) const {
  const auto range = range_after(position);
  if (range == ranges_.end()) return end();
  const std::int64_t passed = position < range->first ? 0 : position - range->first + 1;
  return {*this, range->number + passed};
}

bool EntryIndex::contains(Position position) const {
  if (position == 0) return false;
  const auto range = range_after(position - 1);
  return range != ranges_.end() && range->first <= position;
}

Position EntryIndex::last_within(std::uint64_t segment) const {
  // History that was fetched from another holder lies in the journal newest first, so segments are in no order here.
  for (const Range& range : ranges_ | std::views::reverse)
    if (range.segment <= segment) return range.last;
  return 0;
}

void EntryIndex::for_each_segment(const std::function<void(std::uint64_t, std::uint64_t, std::uint64_t)>& visit) const {
  auto place = places_.begin();
  for (const Range& range : ranges_) {
    const std::uint64_t count = range.last - range.first + 1;
    std::uint64_t bytes = 0;
    for (std::uint64_t i = 0; i < count; ++i, ++place) bytes += place->length;
    visit(range.segment, count, bytes);
  }
}

void EntryIndex::push_back(const Entry& entry) {
  WEIR_CHECK(empty() || entry.previous == ranges_.back().last);
  const std::uint64_t segment = entry.location.segment;
  if (!empty() && entry.position == entry.previous + 1 && segment == ranges_.back().segment) {
    ranges_.back().last = entry.position;
  } else {
    ranges_.push_back({entry.previous, entry.position, entry.position, segment, end_number()});
  }
  places_.push_back({entry.location.offset, entry.location.length});
}

void EntryIndex::push_front(const Entry& entry) {
  WEIR_CHECK(empty() || entry.position == ranges_.front().previous);
  const std::uint64_t segment = entry.location.segment;
  --first_number_;
  if (!empty() && entry.position + 1 == ranges_.front().first && segment == ranges_.front().segment) {
    ranges_.front() = {entry.previous, entry.position, ranges_.front().last, segment, first_number_};
  } else {
    ranges_.push_front({entry.previous, entry.position, entry.position, segment, first_number_});
  }
  places_.push_front({entry.location.offset, entry.location.length});
}

void EntryIndex::pop_back() {
  WEIR_CHECK(!empty());
  places_.pop_back();
  Range& range = ranges_.back();
  if (range.first == range.last) return ranges_.pop_back();
  --range.last;
}

void EntryIndex::pop_front() {
  WEIR_CHECK(!empty());
  places_.pop_front();
  ++first_number_;
  Range& range = ranges_.front();
  if (range.first == range.last) return ranges_.pop_front();
  range = {range.first, range.first + 1, range.last, range.segment, first_number_};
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
