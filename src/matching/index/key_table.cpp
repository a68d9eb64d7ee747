#include "matching/index/key_table.h"

#include <memory>

namespace weir::match {
namespace {

std::size_t segment_lines(std::size_t slots) { return 1 + Pool::lines_for(slots * sizeof(Bucket)); }

}  // namespace

KeyTable::KeyTable(Pool& pool) : pool_(pool) { segments_.push_back(make_segment(0)); }

// A segment of depth d is listed at every place that ends in its d bits, the first of which is below 2^d.
KeyTable::~KeyTable() {
  for (std::size_t place = segments_.size(); place-- > 0;)
    if (place >> segments_[place].header().depth == 0) free_segment(segments_[place], mask_ + 1);
}

const Bucket& KeyTable::near(std::uint64_t key) const {
  const Bucket* slots = segment_of(key).slots;
  std::size_t at = key;
  for (std::size_t left = mask_; left > 0 && slots[at & mask_].empty(); --left) ++at;
  return slots[at & mask_];
}

Bucket& KeyTable::find_or_add(std::uint64_t key) {
  if (Bucket& found = find(key); !found.empty()) return found;
  while (segment_of(key).header().size >= (mask_ + 1) / 2) grow(key);
  count_in(key);
  return find(key) = {key};
}

// Closes the gap with later buckets that were pushed past it, so that there are no tombstones.
void KeyTable::erase(Bucket& bucket) {
  Segment segment = segment_of(std::exchange(bucket, Bucket()).key);
  --segment.header().size;
  Bucket* slots = segment.slots;
  std::size_t gap = &bucket - slots;
  for (std::size_t at = (gap + 1) & mask_; !slots[at].empty(); at = (at + 1) & mask_) {
    if (((at - (slots[at].key & -kSlotsInALine)) & mask_) < ((at - gap) & mask_)) continue;
    slots[gap] = std::exchange(slots[at], Bucket());
    gap = at;
  }
  if (++segment.header().stale > mask_ / 4) renew_sieve(segment);
}

void KeyTable::count_in(std::uint64_t key) {
  const Cursor cursor = directory().cursor_for(key);
  *cursor.sieve_word |= cursor.sieve_bits();
  ++segment_of(key).header().size;
}

void KeyTable::renew_sieve(Segment segment) {
  std::fill_n(segment.sieve, mask_ / 8 + 1, 0);
  segment.header().size = segment.header().stale = 0;
  for (const Bucket& bucket : std::span(segment.slots, mask_ + 1))
    if (!bucket.empty()) count_in(bucket.key);
}

KeyTable::Segment KeyTable::make_segment(std::uint32_t depth) {
  auto* header = new (pool_.allocate_unpooled(segment_lines(mask_ + 1))) Segment::Header{depth};
  const Segment segment{reinterpret_cast<Bucket*>(header + 1),
                        static_cast<std::uint64_t*>(pool_.allocate_unpooled(Pool::lines_for(mask_ + 1)))};
  std::uninitialized_default_construct_n(segment.slots, mask_ + 1);
  std::uninitialized_fill_n(segment.sieve, mask_ / 8 + 1, 0);
  return segment;
}

void KeyTable::free_segment(Segment segment, std::size_t slots) {
  pool_.free_unpooled(&segment.header(), segment_lines(slots));
  pool_.free_unpooled(segment.sieve, Pool::lines_for(slots));
}

// The first segment doubles until it is of full size. From then on a segment splits in two.
void KeyTable::grow(std::uint64_t key) {
  Segment old = segment_of(key);
  const std::size_t old_slots = mask_ + 1, stride = std::size_t{1} << old.header().depth;
  if (old_slots >> kSlotBits == 0) {
    mask_ = 2 * old_slots - 1;
    segments_[0] = make_segment(0);
  } else {
    if (stride == segments_.size()) {
      segments_.resize(2 * stride);
      std::copy_n(segments_.begin(), stride, segments_.begin() + stride);
    }
    Segment halves[] = {make_segment(old.header().depth + 1), make_segment(old.header().depth + 1)};
    for (std::size_t place = place_of(key) % stride; place < segments_.size(); place += stride)
      segments_[place] = halves[place / stride % 2];
  }
  for (const Bucket& bucket : std::span(old.slots, old_slots)) {
    if (bucket.empty()) continue;
    find(bucket.key) = bucket;
    count_in(bucket.key);
  }
  free_segment(old, old_slots);
}

}  // namespace weir::match
