#pragma once

#include <algorithm>
#include <memory>

namespace weir::match {

/// A vector of plain data that may be written past its end. A loop can then always write, and count only what it means
/// to keep, where a branch would be mispredicted half the time.
template <class T>
class WorkList {
 public:
  T* begin() const { return items_.get(); }
  T* end() const { return end_; }
  std::size_t size() const { return end_ - begin(); }
  bool empty() const { return end_ == begin(); }
  T& operator[](std::size_t at) const { return items_[at]; }

  /// The end, with room after it for this many more.
  T* room(std::size_t more) {
    if (more > static_cast<std::size_t>(limit_ - end_)) [[unlikely]]
      grow(more);
    return end_;
  }
  void commit_to(T* end) { end_ = end; }
  void push(const T& item) {
    *room(1) = item;
    ++end_;
  }
  void clear() { end_ = begin(); }

 private:
  [[gnu::noinline]] void grow(std::size_t more) {
    const std::size_t capacity = 2 * size() + 2 * more;
    auto larger = std::make_unique_for_overwrite<T[]>(capacity);
    end_ = std::copy(begin(), end_, larger.get());
    limit_ = larger.get() + capacity;
    items_ = std::move(larger);
  }

  std::unique_ptr<T[]> items_;
  T *end_ = nullptr, *limit_ = nullptr;
};

}  // namespace weir::match
