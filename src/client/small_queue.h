#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <utility>

namespace weir::client {

/// A queue that holds a few items in place, so that they are in the cache whenever its owner is.
template <class T, std::size_t kInPlace>
class SmallQueue {
 public:
  bool empty() const { return items_.empty(); }
  std::size_t size() const { return items_.size() - first_; }
  const T& operator[](std::size_t index) const { return items_[first_ + index]; }
  const T& front() const { return items_[first_]; }

  void push_back(const T& item) { items_.push_back(item); }
  /// The rest are moved to the front once as many have been popped.
  void pop_front() {
    if (2 * ++first_ >= items_.size()) items_.erase(items_.begin(), items_.begin() + std::exchange(first_, 0));
  }
  /// Clears, and gives the memory back.
  void release() {
    std::destroy_at(&items_);
    std::construct_at(&items_);
    first_ = 0;
  }

 private:
  std::size_t first_ = 0;
  boost::container::small_vector<T, kInPlace> items_;
};

}  // namespace weir::client
