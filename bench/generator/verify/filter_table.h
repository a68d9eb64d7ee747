#pragma once

#include <utility>
#include <vector>

#include "bench/generator/oracle/predicate.h"

namespace weir::bench {

/// One session's filters by subscription id. It is a hash table by hand only because a library's cannot be asked to
/// prefetch a key.
class FilterTable {
 public:
  void prefetch(std::int64_t id) const { weir::prefetch(&slots_[home(id)]); }

  /// Empty if there is none.
  const Predicate& operator[](std::int64_t id) const { return slots_[place(id)].filter; }

  /// An empty filter erases.
  void set(std::int64_t id, Predicate filter) {
    if (4 * (used_ + 1) > 3 * slots_.size()) rebuild();
    Slot& slot = slots_[place(id)];
    used_ += !std::exchange(slot.used, true);
    slot.id = id;
    slot.filter = std::move(filter);
  }

 private:
  /// Stays used when its filter is erased, so that searches go on past it.
  struct alignas(32) Slot {
    std::int64_t id = 0;
    Predicate filter;
    bool used = false;
  };

  std::size_t home(std::int64_t id) const { return (static_cast<std::uint64_t>(id) * 0x9e3779b97f4a7c15) >> shift_; }

  std::size_t place(std::int64_t id) const {
    std::size_t at = home(id);
    while (slots_[at].used && slots_[at].id != id) at = (at + 1) & (slots_.size() - 1);
    return at;
  }

  void rebuild() {
    std::vector<Slot> live = std::move(slots_);
    std::erase_if(live, [](const Slot& slot) { return !slot.filter; });
    slots_ = std::vector<Slot>(std::bit_ceil(live.size() * 7 / 4 + 4));
    shift_ = 64 - std::countr_zero(slots_.size());
    used_ = live.size();
    for (Slot& slot : live) slots_[place(slot.id)] = std::move(slot);
  }

  std::vector<Slot> slots_ = std::vector<Slot>(4);
  std::uint32_t shift_ = 62, used_ = 0;
};

}  // namespace weir::bench
