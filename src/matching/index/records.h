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

/// What the index stores for one handle, in half a cache line. Matching reads it only for candidate entries.
class alignas(32) Record {
 public:
  Record() = default;
  Record(const Record&) = delete;

  /// The leaf that holds each row, or zero if the row was overwritten.
  std::span<NodeId> leaves() { return has_many() ? std::span(many_ + kHead, many_[kSize]) : std::span(few_, count_); }
  void prefetch_leaves() const { prefetch_line(has_many() ? many_ : few_); }

  void reserve(std::size_t rows, Pool& pool) {
    if (rows <= (has_many() ? many_[kCapacity] : std::size(few_))) return;
    const std::size_t lines = Pool::lines_for((kHead + rows) * sizeof(NodeId));
    const Pool::Line line = lines * Pool::kLineBytes <= Pool::kMaxBlockBytes ? pool.allocate(lines) : 0;
    NodeId* larger = line ? reinterpret_cast<NodeId*>(pool[line]) : new NodeId[lines * kWordsInALine];
    larger[kSize] = leaves().size();
    larger[kCapacity] = lines * kWordsInALine - kHead;
    larger[kLine] = line;
    std::ranges::copy(leaves(), larger + kHead);
    drop_leaves(pool);
    many_ = larger;
    count_ = kMany;
  }
  void drop_leaves(Pool& pool) {
    if (has_many()) {
      if (many_[kLine])
        pool.free(many_[kLine], (kHead + many_[kCapacity]) / kWordsInALine);
      else
        delete[] many_;
    }
    count_ = 0;
  }
  /// Room must have been reserved.
  void push(NodeId leaf) {
    if (has_many())
      many_[kHead + many_[kSize]++] = leaf;
    else
      few_[count_++] = leaf;
  }
  NodeId pop() { return has_many() ? many_[kHead + --many_[kSize]] : few_[--count_]; }

  void moved(Entry entry, NodeId from, NodeId to) {
    const std::span<NodeId> all = leaves();
    const bool is_placed = entry.is_candidate() && entry.place() < all.size() && all[entry.place()] == from;
    NodeId& listed = is_placed ? all[entry.place()] : *std::ranges::find(all, from);
    listed = to;
  }

  /// Takes all that `other` has, once this record has dropped its own leaves.
  void take(Record& other) {
    check = std::move(other.check);
    tag = other.tag;
    recheck = other.recheck;
    if (other.has_many())
      many_ = other.many_;
    else
      std::ranges::copy(other.few_, few_);
    count_ = std::exchange(other.count_, 0);
  }

  /// How much of the filter must be run on an event that one of the rows accepts.
  enum class Recheck : std::uint8_t { none, remainder, all };

  bool passes_recheck(EventView event) const {
    return recheck == Recheck::none ||
           (recheck == Recheck::remainder ? check.remainder_accepts(event) : check.accepts(event));
  }
  void prefetch_check() const {
    if (recheck == Recheck::remainder)
      check.prefetch_remainder();
    else
      check.prefetch();
  }

  Filter check;           ///< The filter to run, unless `recheck` is none.
  std::uint32_t tag = 0;  ///< In a free record, the next free handle.
  Recheck recheck = Recheck::none;
  bool live = false;

 private:
  static constexpr std::uint8_t kMany = 255, kWordsInALine = Pool::kLineBytes / sizeof(NodeId);
  /// The words that `many_` begins with. Its line is zero if it is too large for the pool.
  enum : std::size_t { kSize, kCapacity, kLine, kHead };

  bool has_many() const { return count_ == kMany; }

  std::uint8_t count_ = 0;
  union {
    NodeId few_[2] = {};
    NodeId* many_;
  };
};

static_assert(sizeof(Record) == 32);

/// Allocates handles and holds their records, for the Index that owns it. Records are kept in chunks, so that growing
/// never moves them.
class Records {
 public:
  explicit Records(Pool& pool) : pool_(pool) {}
  Records(const Records&) = delete;
  ~Records() {
    for (std::uint32_t handle = 0; handle < issued_; ++handle) (*this)[handle].drop_leaves(pool_);
    for (Record* chunk : chunks_) {
      std::destroy_n(chunk, kChunk);
      pool_.free_unpooled(chunk, kChunkLines);
    }
  }

  std::size_t size() const { return live_; }
  std::size_t vacant_bytes() const { return (issued_ - live_) * sizeof(Record); }
  bool is_live(std::uint32_t handle) { return handle < issued_ && (*this)[handle].live; }
  Record& operator[](std::uint32_t handle) { return chunks_[handle / kChunk][handle % kChunk]; }
  const Record& operator[](std::uint32_t handle) const { return chunks_[handle / kChunk][handle % kChunk]; }
  std::size_t issued() const { return issued_; }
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
    record.live = true;
    prefetch(first_free_);
    return handle;
  }

  void release(std::uint32_t handle) {
    Record& record = (*this)[handle];
    record.drop_leaves(pool_);
    std::destroy_at(&record);
    std::construct_at(&record);
    record.tag = first_free_;
    first_free_ = handle;
    --live_;
  }

 private:
  static constexpr std::size_t kChunk = 512, kChunkLines = Pool::lines_for(kChunk * sizeof(Record));

  std::uint32_t issue() {
    WEIR_CHECK(issued_ < Entry::kCandidate);
    if (issued_ % kChunk == 0) {
      chunks_.push_back(static_cast<Record*>(pool_.allocate_unpooled(kChunkLines)));
      std::uninitialized_default_construct_n(chunks_.back(), kChunk);
    }
    return issued_++;
  }

  Pool& pool_;
  std::vector<Record*> chunks_;
  std::uint32_t issued_ = 0, live_ = 0, first_free_ = 0;
};

}  // namespace weir::match
