#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "base/check.h"
#include "filter/filter.h"
#include "match/node.h"
#include "match/pool.h"

namespace weir::match {

/// What the index knows about one handle. Matching reads it only for doubtful entries.
struct alignas(32) Record {
  boost::container::small_vector<Node*, 2> leaves;  ///< Where each row is, or null if overwritten.
  Filter check;                                     ///< Has the last word, if `checked`.
  std::uint32_t tag = 0;                            ///< In a free record, the next free handle.
  bool live = false, checked = false;
  bool settled = false;  ///< Already judged for the event being matched.

  void moved(Entry entry, Node* from, Node* to) {
    const bool is_placed = entry.doubtful && entry.tag < leaves.size() && leaves[entry.tag] == from;
    (is_placed ? leaves[entry.tag] : *std::find(leaves.begin(), leaves.end(), from)) = to;
  }
};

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
    if (handle < issued_) weir::prefetch(&(*this)[handle], sizeof(Record));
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
  static constexpr std::size_t kChunk = 128;

  std::uint32_t issue() {
    WEIR_CHECK(issued_ < 1u << 31);
    if (issued_ % kChunk == 0) {
      chunks_.push_back(static_cast<Record*>(pool_.allocate(kChunk * sizeof(Record))));
      std::uninitialized_default_construct_n(chunks_.back(), kChunk);
    }
    return issued_++;
  }

  Pool& pool_;
  std::vector<Record*> chunks_;
  std::uint32_t issued_ = 0, live_ = 0, first_free_ = 0;
};

}  // namespace weir::match
