#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace weir::summary {

/// A slab of values with small indexes, which are reused. It grows in chunks, so values never move and growth never
/// stalls. A vacant slot holds T{}, and must not be written. A chunk is freed with its last value.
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
      if (end_ % kChunk == 0) {
        chunks_.emplace_back();
        owned_.emplace_back();
      }
      vacant_.push_back(end_++);
    }
    const Index index = vacant_.back();
    vacant_.pop_back();
    if (Owned& chunk = owned_[index / kChunk]; chunk.taken++ == 0) {
      chunk.values = spare_ ? std::move(spare_) : std::make_unique<T[]>(kChunk);
      chunks_[index / kChunk] = chunk.values.get();
    }
    return index;
  }

  void erase(Index index) {
    (*this)[index] = T{};
    vacant_.push_back(index);
    if (Owned& chunk = owned_[index / kChunk]; --chunk.taken == 0) {
      spare_ = std::move(chunk.values);
      if (!blank_) blank_ = std::make_unique<T[]>(kChunk);
      chunks_[index / kChunk] = blank_.get();
    }
  }

  T& operator[](Index index) { return chunks_[index / kChunk][index % kChunk]; }
  const T& operator[](Index index) const { return chunks_[index / kChunk][index % kChunk]; }

  std::size_t size() const { return end_ - vacant_.size(); }
  /// Above every index in use.
  Index end() const { return end_; }

 private:
  static constexpr Index kChunk = 256;

  struct Owned {
    std::unique_ptr<T[]> values;
    Index taken = 0;
  };

  std::vector<T*> chunks_;
  std::vector<Owned> owned_;    ///< For each chunk.
  std::unique_ptr<T[]> blank_;  ///< Stands in for every chunk that has been freed.
  /// The last chunk freed, kept so that a value that comes and goes alone costs no allocation.
  std::unique_ptr<T[]> spare_;
  std::vector<Index> vacant_;
  Index end_ = 0;
};

}  // namespace weir::summary
