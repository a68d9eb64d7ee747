#include "matching/index/pool.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace weir::match {

constexpr std::align_val_t kAlignment{Pool::kLineBytes};

Pool::~Pool() {
  for (char* chunk : chunks_) ::operator delete(chunk, kAlignment);
}

Pool::Line Pool::allocate(std::size_t lines) {
  WEIR_CHECK(lines * kLineBytes <= kMaxBlockBytes);
  if (lines >= free_lists_.size()) free_lists_.resize(lines + 1);
  Line block = free_lists_[lines];
  if (block) {
    unlink(block);
    constexpr std::size_t kMostLinesPrefetched = 4;
    if (const Line next = free_lists_[lines])
      prefetch_to_write((*this)[next], std::min(lines, kMostLinesPrefetched) * kLineBytes);
  } else {
    if (left_ < lines) add_chunk(lines);
    left_ -= lines;
    block = std::exchange(next_, next_ + lines);
    occupancy_[block / kChunkLines].issued += lines;
  }
  in_use_ += lines;
  occupancy_[block / kChunkLines].in_use += lines;
  ASAN_UNPOISON_MEMORY_REGION((*this)[block], lines * kLineBytes);
  return block;
}

void Pool::free(Line first, std::size_t lines) {
  constexpr std::size_t kSpareLinesKept = 2 * kChunkLines;
  link(first, lines);
  ASAN_POISON_MEMORY_REGION((*this)[first], lines * kLineBytes);
  in_use_ -= lines;
  const std::size_t chunk = first / kChunkLines;
  occupancy_[chunk].in_use -= lines;
  if (occupancy_[chunk].in_use == 0 && chunk != newest_chunk_ && reserved_ - in_use_ > kSpareLinesKept)
    free_chunk(chunk);
}

void* Pool::allocate_unpooled(std::size_t lines) {
  unpooled_ += lines;
  return ::operator new(lines* kLineBytes, kAlignment);
}

void Pool::free_unpooled(void* memory, std::size_t lines) {
  unpooled_ -= lines;
  ::operator delete(memory, kAlignment);
}

// Free blocks are poisoned, and only these two may touch them.
[[gnu::no_sanitize_address]] void Pool::link(Line block, std::size_t lines) {
  const Line next = std::exchange(free_lists_[lines], block);
  FreeBlock& header = free_block(block);
  header.next = next;
  header.lines = lines;
  if (next) free_block(next).previous = block;
}

[[gnu::no_sanitize_address]] std::size_t Pool::unlink(Line block) {
  const FreeBlock& header = free_block(block);
  if (Line& first = free_lists_[header.lines]; first == block) {
    first = header.next;
  } else {
    free_block(header.previous).next = header.next;
    if (header.next) free_block(header.next).previous = header.previous;
  }
  return header.lines;
}

// The first few chunks are small, because most indexes are.
void Pool::add_chunk(std::size_t at_least) {
  if (free_chunk_ids_.empty()) {
    WEIR_CHECK(chunks_.size() < (1u << 29) / kChunkLines);
    free_chunk_ids_.push_back(chunks_.size());
    chunks_.emplace_back();
    occupancy_.emplace_back();
  }
  newest_chunk_ = free_chunk_ids_.back();
  free_chunk_ids_.pop_back();
  left_ = chunk_lines_ = std::clamp(2 * chunk_lines_, std::bit_ceil(at_least), kChunkLines);
  reserved_ += left_;
  next_ = newest_chunk_ * kChunkLines;
  occupancy_[newest_chunk_] = {.size = std::uint32_t(left_), .issued = 0, .in_use = 0};
  chunks_[newest_chunk_] = static_cast<char*>(::operator new(left_* kLineBytes, kAlignment));
  ASAN_POISON_MEMORY_REGION(chunks_[newest_chunk_], left_ * kLineBytes);
}

/// Frees a chunk that has no block in use. The part of it that was issued consists of free blocks, end to end.
void Pool::free_chunk(std::size_t chunk) {
  const Line first = chunk * kChunkLines;
  for (Line block = first; block < first + occupancy_[chunk].issued;) block += unlink(block);
  reserved_ -= occupancy_[chunk].size;
  ::operator delete(std::exchange(chunks_[chunk], nullptr), kAlignment);
  free_chunk_ids_.push_back(chunk);
}

}  // namespace weir::match
