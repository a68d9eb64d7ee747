#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "matching/filter/filter.h"
#include "matching/index/node.h"
#include "matching/index/pool.h"

namespace weir::match {

/// The leaves that hold one handle's rows. A few are kept inline. The owner must call drop() before destroying it.
class Leaves {
 public:
  std::span<NodeId> all() { return {capacity_ > kFew ? many_.leaves : few_.data(), size_}; }
  void prefetch() { prefetch_line(all().data()); }

  void reserve(std::size_t rows, Pool& pool) {
    if (rows <= capacity_) return;
    const std::size_t lines = Pool::lines_for(rows * sizeof(NodeId));
    const Pool::Line line = lines * Pool::kLineBytes <= Pool::kMaxBlockBytes ? pool.allocate(lines) : 0;
    auto* larger = static_cast<NodeId*>(line ? pool[line] : pool.allocate_unpooled(lines));
    std::ranges::copy(all(), larger);
    free(pool);
    many_ = {larger, line};
    capacity_ = lines * kInALine;
  }
  void drop(Pool& pool) {
    free(pool);
    *this = {};
  }
  /// Room must have been reserved.
  void push(NodeId leaf) {
    ++size_;
    all().back() = leaf;
  }

 private:
  static constexpr std::uint32_t kFew = 4, kInALine = Pool::kLineBytes / sizeof(NodeId);

  struct Many {
    NodeId* leaves;
    Pool::Line line;  ///< Zero if it is too large for the pool.
  };

  void free(Pool& pool) {
    if (capacity_ == kFew) return;
    if (many_.line)
      pool.free(many_.line, capacity_ / kInALine);
    else
      pool.free_unpooled(many_.leaves, capacity_ / kInALine);
  }

  std::uint32_t size_ = 0, capacity_ = kFew;
  union {
    std::array<NodeId, kFew> few_{};
    Many many_;
  };
};

/// What the index stores for one handle, in one cache line. Matching reads it only to run the whole filter.
struct alignas(Pool::kLineBytes) Record {
  Filter filter;
  Leaves leaves;
  Pool::Line checks = 0;  ///< The block of its checks, if it has any.
  std::uint32_t check_lines = 0;
  std::uint32_t tag = 0;  ///< In a free record, the next free handle.
  bool is_live = false;
  std::uint64_t placement = 0;  ///< A hash of the layouts of its terms, which tells whether a new plan moves it.
};

static_assert(sizeof(Record) == Pool::kLineBytes);

/// Allocates handles and holds their records, for the Index that owns it. Records are kept in chunks, so that growing
/// never moves them.
class Records {
 public:
  explicit Records(Pool& pool) : pool_(pool) {}
  Records(const Records&) = delete;
  ~Records() {
    for (std::uint32_t handle = 0; handle < issued_; ++handle) (*this)[handle].leaves.drop(pool_);
    for (Record* chunk : chunks_) {
      std::destroy_n(chunk, kChunk);
      pool_.free_unpooled(chunk, kChunk);
    }
  }

  std::size_t size() const { return live_; }
  /// Every handle is below this.
  std::size_t issued() const { return issued_; }
  std::size_t vacant_bytes() const { return (issued_ - live_) * sizeof(Record); }
  bool is_live(std::uint32_t handle) const { return handle < issued_ && (*this)[handle].is_live; }
  Record& operator[](std::uint32_t handle) { return chunks_[handle / kChunk][handle % kChunk]; }
  const Record& operator[](std::uint32_t handle) const { return chunks_[handle / kChunk][handle % kChunk]; }
  void prefetch(std::uint32_t handle) const {
    if (handle < issued_) prefetch_line(&(*this)[handle]);
  }

  void prefetch_next_free() { prefetch(first_free_); }

  std::uint32_t acquire(std::uint32_t tag) {
    const bool reused = live_++ < issued_;
    const std::uint32_t handle = reused ? first_free_ : issue();
    Record& record = (*this)[handle];
    first_free_ = record.tag;
    record.tag = tag;
    record.is_live = true;
    prefetch(first_free_);
    return handle;
  }

  void release(std::uint32_t handle) {
    Record& record = (*this)[handle];
    record.leaves.drop(pool_);
    record = {.tag = std::exchange(first_free_, handle)};
    --live_;
  }

 private:
  static constexpr std::size_t kChunk = 256;

  std::uint32_t issue() {
    WEIR_CHECK(issued_ < kCandidate);
    if (issued_ % kChunk == 0) {
      chunks_.push_back(static_cast<Record*>(pool_.allocate_unpooled(kChunk)));
      std::uninitialized_default_construct_n(chunks_.back(), kChunk);
    }
    return issued_++;
  }

  Pool& pool_;
  std::vector<Record*> chunks_;
  std::uint32_t issued_ = 0, live_ = 0, first_free_ = 0;
};

}  // namespace weir::match
