#pragma once

#include <algorithm>
#include <boost/iterator/filter_iterator.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "base/prefetch.h"

namespace weir {

/// A hash table from small keys to 32-bit values. It probes linearly, so unlike a general hash table it usually finds a
/// value in one cache line, which can be prefetched. `kAbsent` stands for no value. Its memory follows its size.
template <class Key, class Hash, std::uint32_t kAbsent>
class ProbedMap {
 public:
  struct Slot {
    Key key{};
    std::uint32_t value = kAbsent;
  };

  std::uint32_t get(Key key) const { return slots_ ? slots_[find(key)].value : kAbsent; }
  /// Setting kAbsent erases the key.
  void set(Key key, std::uint32_t value) {
    update(key, [value](std::uint32_t) { return value; });
  }
  /// Sets the value to `next(get(key))`, and returns it.
  template <class Next>
  std::uint32_t update(Key key, Next next) {
    if (3 * std::size_t{size_} >= 2 * std::size_t{capacity_}) resize(std::max(kFewestSlots, 2 * capacity_));
    const std::size_t index = find(key);
    const std::uint32_t before = slots_[index].value, after = next(before);
    if (after != kAbsent) {
      slots_[index] = {key, after};
      size_ += before == kAbsent;
    } else if (before != kAbsent) {
      vacate(index);
    }
    return after;
  }
  void prefetch(Key key) const {
    if (slots_) prefetch_to_write(&slots_[home_of(key)], 2 * sizeof(Slot));
  }
  /// The same, for a table that several threads read.
  void prefetch_to_read(Key key) const {
    if (slots_) prefetch_line(&slots_[home_of(key)]);
  }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::size_t capacity() const { return capacity_; }
  void clear() { *this = {}; }

  auto begin() const { return iterator_at(0); }
  auto end() const { return iterator_at(capacity_); }

 private:
  static constexpr std::uint32_t kFewestSlots = 8;

  struct IsOccupied {
    bool operator()(const Slot& slot) const { return slot.value != kAbsent; }
  };

  boost::filter_iterator<IsOccupied, const Slot*> iterator_at(std::size_t index) const {
    return {slots_.get() + index, slots_.get() + capacity_};
  }
  std::size_t wrapped(std::size_t index) const { return index & (capacity_ - 1); }
  std::size_t home_of(Key key) const { return wrapped(Hash{}(key)); }

  /// The slot that has the key, or else the vacant one where it belongs.
  std::size_t find(Key key) const {
    std::size_t index = home_of(key);
    while (slots_[index].value != kAbsent && slots_[index].key != key) index = wrapped(index + 1);
    return index;
  }

  /// Later slots of the same run move into the hole, unless that would put one before its own home.
  void vacate(std::size_t hole) {
    for (std::size_t next = wrapped(hole + 1); slots_[next].value != kAbsent; next = wrapped(next + 1)) {
      if (wrapped(next - home_of(slots_[next].key)) < wrapped(next - hole)) continue;
      slots_[hole] = slots_[next];
      hole = next;
    }
    slots_[hole] = {};
    --size_;
    if (capacity_ > kFewestSlots && size_ < capacity_ / 8) resize(capacity_ / 2);
  }

  [[gnu::noinline]] void resize(std::uint32_t capacity) {
    const std::unique_ptr<Slot[]> old = std::exchange(slots_, std::make_unique<Slot[]>(capacity));
    for (const Slot& slot : std::span(old.get(), std::exchange(capacity_, capacity)))
      if (slot.value != kAbsent) slots_[find(slot.key)] = slot;
  }

  std::unique_ptr<Slot[]> slots_;
  std::uint32_t capacity_ = 0;  ///< Zero or a power of two.
  std::uint32_t size_ = 0;
};

}  // namespace weir
