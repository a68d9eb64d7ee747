#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "filter/filter.h"
#include "match/node.h"
#include "match/pool.h"

namespace weir::match {

/// What the index knows about one handle, in half a cache line. Matching reads it only for doubtful entries.
class alignas(32) Record {
 public:
  Record() = default;
  Record(const Record&) = delete;
  ~Record() {
    if (spilled_) delete[] many_;
  }

  /// Where each row is, or zero if it was overwritten.
  std::span<NodeId> leaves() { return {spilled_ ? many_ + 1 : few_, size_}; }

  void reserve(std::size_t rows) {
    if (rows <= (spilled_ ? many_[0] : std::size(few_))) return;
    WEIR_CHECK(rows < 1 << kSizeBits);
    auto* larger = new NodeId[1 + rows];
    larger[0] = rows;
    std::ranges::copy(leaves(), larger + 1);
    if (spilled_) delete[] many_;
    many_ = larger, spilled_ = true;
  }
  /// Room must have been reserved.
  void push(NodeId leaf) { ++size_, leaves().back() = leaf; }
  NodeId pop() { return leaves().data()[--size_]; }

  void moved(Entry entry, NodeId from, NodeId to) {
    const std::span<NodeId> all = leaves();
    const bool is_placed = entry.is_doubtful() && entry.place() < all.size() && all[entry.place()] == from;
    (is_placed ? all[entry.place()] : *std::ranges::find(all, from)) = to;
  }

  /// Takes all that `other` has, in place of no leaves at all.
  void take(Record& other) {
    if (spilled_) delete[] many_;
    check = std::move(other.check), tag = other.tag, checked = other.checked;
    size_ = other.size_, spilled_ = other.spilled_;
    spilled_ ? void(many_ = other.many_) : void(std::ranges::copy(other.few_, few_));
    other.size_ = 0, other.spilled_ = false;
  }

  Filter check;           ///< Has the last word, if `checked`.
  std::uint32_t tag = 0;  ///< In a free record, the next free handle.
  bool live : 1 = false, checked : 1 = false;
  bool settled : 1 = false;  ///< Already judged for the event being matched.

 private:
  static constexpr int kSizeBits = 28;

  bool spilled_ : 1 = false;
  std::uint32_t size_ : kSizeBits = 0;
  union {
    NodeId few_[2] = {};
    NodeId* many_;  ///< Begins with its capacity.
  };
};

static_assert(sizeof(Record) == 32);

/// Records by handle, in chunks, so that growing never copies them.
class Records {
 public:
  explicit Records(Pool& pool) : pool_(pool) {}
  Records(const Records&) = delete;
  ~Records() {
    for (Record* chunk : chunks_) std::destroy_n(chunk, kChunk);
  }

  std::size_t size() const { return live_; }
  bool is_live(std::uint32_t handle) { return handle < issued_ && (*this)[handle].live; }
  Record& operator[](std::uint32_t handle) { return chunks_[handle / kChunk][handle % kChunk]; }
  void prefetch(std::uint32_t handle) {
    if (handle < issued_) weir::prefetch(&(*this)[handle]);
  }

  std::uint32_t acquire(std::uint32_t tag) {
    const bool reused = live_++ < issued_;
    const std::uint32_t handle = reused ? first_free_ : issue();
    Record& record = (*this)[handle];
    first_free_ = std::exchange(record.tag, tag);
    record.live = true;
    return handle;
  }

  void release(std::uint32_t handle) {
    Record& record = (*this)[handle];
    std::construct_at((std::destroy_at(&record), &record));
    record.tag = std::exchange(first_free_, handle);
    --live_;
  }

 private:
  static constexpr std::size_t kChunk = 512;

  std::uint32_t issue() {
    WEIR_CHECK(issued_ < Entry::kDoubtful);
    if (issued_ % kChunk == 0) {
      chunks_.push_back(reinterpret_cast<Record*>(pool_[pool_.allocate(Pool::lines_for(kChunk * sizeof(Record)))]));
      std::uninitialized_default_construct_n(chunks_.back(), kChunk);
    }
    return issued_++;
  }

  Pool& pool_;
  std::vector<Record*> chunks_;
  std::uint32_t issued_ = 0, live_ = 0, first_free_ = 0;
};

}  // namespace weir::match
