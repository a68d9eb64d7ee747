#pragma once

#include <algorithm>
#include <memory_resource>
#include <span>

#include "matching/filter/constraint_view.h"
#include "matching/filter/small_bytes.h"

namespace weir {

/// The memory of the terms of one expansion, which is all freed together. Most selectors need only its own bytes.
class DraftMemory {
 public:
  template <class T>
  T* allocate(std::size_t count) {
    return static_cast<T*>(resource_.allocate(std::max<std::size_t>(count, 1) * sizeof(T), alignof(T)));
  }

  Bytes keep(Bytes bytes) {
    char* const kept = allocate<char>(bytes.size());
    return {kept, store_short_bytes(kept, bytes)};
  }
  ConstraintView keep(const Constraint& constraint) {
    ConstraintView view = ConstraintView::of(constraint);
    view.attribute = keep(view.attribute);
    view.keys = keep(view.keys);
    return view;
  }

 private:
  alignas(std::max_align_t) char first_bytes_[8192];
  std::pmr::monotonic_buffer_resource resource_{first_bytes_, sizeof first_bytes_, std::pmr::new_delete_resource()};
};

/// A list in DraftMemory. A copy refers to the same items, so only one of the two may be used further.
template <class T>
class DraftList {
 public:
  T* begin() const { return items_; }
  T* end() const { return items_ + size_; }
  T& operator[](std::size_t index) const { return items_[index]; }
  T& back() const { return items_[size_ - 1]; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  /// Returns a list of its own, with room for so many more items.
  DraftList clone(DraftMemory& memory, std::size_t room) const {
    DraftList cloned = *this;
    cloned.capacity_ = size_ + room;
    cloned.items_ = memory.allocate<T>(cloned.capacity_);
    std::uninitialized_copy(begin(), end(), cloned.items_);
    return cloned;
  }
  void insert(DraftMemory& memory, std::size_t index, const T& item) {
    constexpr std::size_t kUsualItems = 4;
    if (size_ == capacity_) *this = clone(memory, size_ + kUsualItems);
    for (std::size_t at = size_++; at > index; --at) std::construct_at(items_ + at, items_[at - 1]);
    std::construct_at(items_ + index, item);
  }
  void push_back(DraftMemory& memory, const T& item) { insert(memory, size_, item); }
  void shrink_to(std::size_t size) { size_ = size; }
  void clear() { size_ = 0; }

 private:
  T* items_ = nullptr;
  std::uint32_t size_ = 0, capacity_ = 0;
};

/// A Term while it is being built. Its names point into the program or into DraftMemory, so nothing is allocated or
/// copied for them.
using DraftTerm = DraftList<ConstraintView>;

}  // namespace weir
