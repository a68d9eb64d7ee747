#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace weir::summary {

/// Values under small numbers that are used again. Grows in chunks, so values never move and growth never stalls.
/// A vacant slot holds T{}.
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
    if (vacant_.empty()) {
      if (end_ % kChunk == 0) chunks_.push_back(std::make_unique<T[]>(kChunk));
      vacant_.push_back(end_++);
    }
    const Index index = vacant_.back();
    vacant_.pop_back();
    return index;
  }

  void erase(Index index) {
    (*this)[index] = T{};
    vacant_.push_back(index);
  }

  T& operator[](Index index) { return chunks_[index / kChunk][index % kChunk]; }
  const T& operator[](Index index) const { return chunks_[index / kChunk][index % kChunk]; }

  std::size_t size() const { return end_ - vacant_.size(); }
  /// Above every index in use.
  Index end() const { return end_; }

 private:
  static constexpr Index kChunk = 256;

  std::vector<std::unique_ptr<T[]>> chunks_;
  std::vector<Index> vacant_;
  Index end_ = 0;
};

}  // namespace weir::summary
