#pragma once

#include "base/sparse_array.h"

namespace weir {

/// A SparseArray that chooses the indexes itself. They are small, and are reused.
template <class T>
class Slots {
 public:
  using Index = std::uint32_t;

  Index insert(T value) {
    const Index index = reserve();
    (*this)[index] = std::move(value);
    return index;
  }

  /// Takes a vacant slot without touching it.
  Index reserve() {
    if (vacant_.empty()) vacant_.push_back(end_++);
    const Index index = vacant_.back();
    vacant_.pop_back();
    values_.occupy(index);
    return index;
  }

  void erase(Index index) {
    values_.vacate(index);
    vacant_.push_back(index);
  }

  /// The slot that reserve() will return after so many others, or end() if that is not known.
  Index upcoming(std::size_t after) const { return after < vacant_.size() ? vacant_.rbegin()[after] : end_; }

  T& operator[](Index index) { return values_[index]; }
  const T& operator[](Index index) const { return values_[index]; }

  /// See SparseArray.
  bool has_room_for(std::size_t more) const { return end_ + more <= values_.capacity(); }

  std::size_t size() const { return values_.size(); }
  /// Above every index in use.
  Index end() const { return end_; }
  /// The memory that it keeps for later values.
  std::size_t spare_bytes() const { return values_.spare_bytes() + vacant_.capacity() * sizeof(Index); }

 private:
  SparseArray<T> values_;
  std::vector<Index> vacant_;
  Index end_ = 0;
};

}  // namespace weir
