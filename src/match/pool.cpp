#include "match/pool.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <new>

#include "base/check.h"

namespace weir::match {
namespace {

constexpr std::size_t kFirstChunkBytes = 4 << 10, kLargestChunkBytes = 1 << 20;
constexpr std::align_val_t kLine{64};

}  // namespace

Pool::~Pool() {
  for (const auto [memory, bytes] : chunks_) ::operator delete(memory, kLine);
}

void* Pool::allocate(std::size_t bytes) {
  WEIR_CHECK(bytes % kAlignment == 0 && bytes <= kMaxBlockBytes);
  if (bytes / kAlignment >= free_lists_.size()) free_lists_.resize(bytes / kAlignment + 1);
  in_use_ += bytes;
  void*& first_free = free_lists_[bytes / kAlignment];
  if (void* block = first_free) {
    ASAN_UNPOISON_MEMORY_REGION(block, bytes);
    first_free = *static_cast<void**>(block);
    return block;
  }
  if (left_ < bytes) add_chunk(bytes);
  char* block = next_;
  next_ += bytes, left_ -= bytes;
  ASAN_UNPOISON_MEMORY_REGION(block, bytes);
  return block;
}

void Pool::free(void* block, std::size_t bytes) {
  in_use_ -= bytes;
  void*& first_free = free_lists_[bytes / kAlignment];
  *static_cast<void**>(block) = first_free;
  first_free = block;
  ASAN_POISON_MEMORY_REGION(block, bytes);
}

void Pool::add_chunk(std::size_t at_least) {
  const std::size_t doubled = chunks_.empty() ? kFirstChunkBytes : 2 * chunks_.back().bytes;
  left_ = std::clamp(doubled, std::bit_ceil(at_least), kLargestChunkBytes);
  next_ = static_cast<char*>(::operator new(left_, kLine));
  ASAN_POISON_MEMORY_REGION(next_, left_);
  chunks_.push_back({next_, left_});
}

}  // namespace weir::match
