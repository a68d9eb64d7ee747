#include "matching/index/key_table.h"

#include <memory>

namespace weir::match {
namespace {

constexpr std::size_t kMinSlots = 4, kMaxSlots = 512;

std::size_t segment_lines(std::size_t slots) { return 1 + Pool::lines_for(slots * (sizeof(Bucket) + 1)); }

}  // namespace

KeyTable::KeyTable(Pool& pool) : pool_(pool), mask_(kMinSlots - 1) { directory_.push_back(make_segment(0)); }

// A segment of depth d is listed at every place that ends in its d bits, the first of which is below 2^d.
KeyTable::~KeyTable() {
  for (std::size_t place = directory_.size(); place-- > 0;) {
    Segment* segment = directory_[place];
    if (place >> segment->depth) continue;
    for (Bucket& bucket : std::span(segment->slots(), mask_ + 1)) bucket.destroy();
    pool_.free_unpooled(segment, segment_lines(mask_ + 1));
  }
}

Bucket& KeyTable::find_or_add(Key key) {
  if (Bucket& found = find(key); !found.empty()) return found;
  const std::uint64_t hash = keyed_hash(key);
  while (segment_of(hash)->size >= (mask_ + 1) * 5 / 8) grow(hash);
  count_in(key);
  ++size_;
  return find(key) = Bucket(key);
}

// Closes the gap with later buckets that were pushed past it, so that there are no tombstones.
void KeyTable::erase(Bucket& bucket) {
  Segment* segment = segment_of(keyed_hash(bucket.key()));
  --segment->size;
  --size_;
  Bucket* slots = segment->slots();
  std::size_t gap = &bucket - slots;
  for (std::size_t at = (gap + 1) & mask_; !slots[at].empty(); at = (at + 1) & mask_) {
    if (((at - home_of(keyed_hash(slots[at].key()))) & mask_) < ((at - gap) & mask_)) continue;
    slots[gap] = std::exchange(slots[at], Bucket());
    gap = at;
  }
  if (++segment->stale > mask_ / 4) renew_sieve(segment);
}

void KeyTable::count_in(Key key) {
  const std::uint64_t hash = keyed_hash(key);
  const Cursor cursor = hasher().cursor_for(key);
  cursor.sieve_word() |= cursor.sieve_bits();
  ++segment_of(hash)->size;
}

void KeyTable::renew_sieve(Segment* segment) {
  std::fill_n(sieve_of(segment), mask_ / 8 + 1, 0);
  segment->size = segment->stale = 0;
  for (const Bucket& bucket : std::span(segment->slots(), mask_ + 1))
    if (!bucket.empty()) count_in(bucket.key());
}

KeyTable::Segment* KeyTable::make_segment(std::uint32_t depth) {
  auto* segment = new (pool_.allocate_unpooled(segment_lines(mask_ + 1))) Segment{depth};
  std::uninitialized_default_construct_n(segment->slots(), mask_ + 1);
  std::uninitialized_fill_n(sieve_of(segment), mask_ / 8 + 1, 0);
  return segment;
}

// The first segment doubles until it is of full size. From then on a segment splits in two.
void KeyTable::grow(std::uint64_t hash) {
  Segment* old = segment_of(hash);
  const std::size_t old_slots = mask_ + 1, stride = std::size_t{1} << old->depth;
  if (old_slots < kMaxSlots) {
    mask_ = 2 * old_slots - 1;
    directory_[0] = make_segment(0);
  } else {
    if (stride == directory_.size()) {
      directory_.resize(2 * stride);
      std::copy_n(directory_.begin(), stride, directory_.begin() + stride);
    }
    Segment* halves[] = {make_segment(old->depth + 1), make_segment(old->depth + 1)};
    for (std::size_t place = place_of(hash) % stride; place < directory_.size(); place += stride)
      directory_[place] = halves[place / stride % 2];
  }
  for (const Bucket& bucket : std::span(old->slots(), old_slots)) {
    if (bucket.empty()) continue;
    find(bucket.key()) = bucket;
    count_in(bucket.key());
  }
  pool_.free_unpooled(old, segment_lines(old_slots));
}

}  // namespace weir::match
