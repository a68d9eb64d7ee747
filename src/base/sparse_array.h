#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace weir {

/// An array whose places are each occupied or vacant. It is kept in chunks, so values never move and growth never
/// stalls, and a chunk is freed with its last value. A vacant place holds T{}, and must not be written.
template <class T>
class SparseArray {
 public:
  using Index = std::uint32_t;

  /// The place must be vacant. This does not touch it.
  T& occupy(Index index) {
    while (index >= end()) {
      chunks_.push_back(index < end() + kChunk ? nullptr : blank());
      owned_.emplace_back();
      occupied_.push_back(0);
    }
    if (const Index chunk = index / kChunk; occupied_[chunk]++ == 0) {
      owned_[chunk] = spare_ ? std::move(spare_) : std::make_unique<T[]>(kChunk);
      chunks_[chunk] = owned_[chunk].get();
      allocated_ += kChunk;
    }
    ++size_;
    return (*this)[index];
  }

  void vacate(Index index) {
    std::exchange((*this)[index], T{});  // A string that is merely assigned to keeps its memory.
    --size_;
    if (const Index chunk = index / kChunk; --occupied_[chunk] == 0) {
      spare_ = std::move(owned_[chunk]);
      chunks_[chunk] = blank();
      allocated_ -= kChunk;
    }
  }

  T& operator[](Index index) { return chunks_[index / kChunk][index % kChunk]; }
  const T& operator[](Index index) const { return chunks_[index / kChunk][index % kChunk]; }

  /// How many places are occupied.
  std::size_t size() const { return size_; }
  /// Every index below this may be read.
  std::size_t end() const { return chunks_.size() * kChunk; }
  /// While places below this are being occupied, other threads may read those that are occupied already.
  std::size_t capacity() const { return chunks_.capacity() * kChunk; }
  void reserve(std::size_t places) {
    if (places > capacity()) chunks_.reserve(2 * (places / kChunk + 1));
  }
  /// The memory of the vacant places that share a chunk with occupied ones, beyond the one chunk that it needs to grow.
  std::size_t spare_bytes() const { return (std::max(allocated_ - size_, std::size_t{kChunk}) - kChunk) * sizeof(T); }

 private:
  static constexpr Index kChunk = 256;

  T* blank() {
    if (!blank_) blank_ = std::make_unique<T[]>(kChunk);
    return blank_.get();
  }

  std::vector<T*> chunks_;
  /// For each chunk. The counts lie apart, so that they stay in the cache.
  std::vector<std::unique_ptr<T[]>> owned_;
  std::vector<std::uint16_t> occupied_;
  std::unique_ptr<T[]> blank_;  ///< Stands in for every chunk that has no value.
  /// The last chunk freed, kept so that a value that comes and goes alone costs no allocation.
  std::unique_ptr<T[]> spare_;
  std::size_t size_ = 0, allocated_ = 0;
};

}  // namespace weir
