#include "match/pool.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"

namespace weir::match {

constexpr std::align_val_t kAlignment{Pool::kLineBytes};

Pool::~Pool() {
  for (char* chunk : chunks_) ::operator delete(chunk, kAlignment);
}

Pool::Line Pool::allocate(std::size_t lines) {
  WEIR_CHECK(lines * kLineBytes <= kMaxBlockBytes);
  if (lines >= free_lists_.size()) free_lists_.resize(lines + 1);
  in_use_ += lines;
  if (const Line block = free_lists_[lines]) {
    ASAN_UNPOISON_MEMORY_REGION((*this)[block], lines * kLineBytes);
    free_lists_[lines] = *reinterpret_cast<Line*>((*this)[block]);
    return block;
  }
  if (left_ < lines) add_chunk(lines);
  left_ -= lines;
  ASAN_UNPOISON_MEMORY_REGION((*this)[next_], lines * kLineBytes);
  return std::exchange(next_, next_ + lines);
}

void Pool::free(Line first, std::size_t lines) {
  in_use_ -= lines;
  *reinterpret_cast<Line*>((*this)[first]) = std::exchange(free_lists_[lines], first);
  ASAN_POISON_MEMORY_REGION((*this)[first], lines * kLineBytes);
}

// The first few are small, as most indexes are.
void Pool::add_chunk(std::size_t at_least) {
  WEIR_CHECK(chunks_.size() < (1u << 31) / kChunkLines);
  left_ = chunk_lines_ = std::clamp(2 * chunk_lines_, std::bit_ceil(at_least), kChunkLines);
  reserved_ += left_;
  next_ = chunks_.size() * kChunkLines;
  const std::size_t bytes = left_ * kLineBytes;
  chunks_.push_back(static_cast<char*>(::operator new(bytes, kAlignment)));
  ASAN_POISON_MEMORY_REGION(chunks_.back(), bytes);
}

}  // namespace weir::match
