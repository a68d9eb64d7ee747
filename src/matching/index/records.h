#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "matching/filter/filter.h"
#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

/// Where one row lies.
struct Location {
  std::uint64_t key;
  std::uint32_t table;
  std::uint32_t position;  ///< In the bucket's pages, or else its leaf.
};

/// The locations of one handle's rows. A few are kept inline. The owner must call drop() before destroying it.
class Locations {
 public:
  std::span<Location> all() { return {size_ > kFew ? many_.locations : few_.data(), size_}; }
  std::span<const Location> all() const { return {size_ > kFew ? many_.locations : few_.data(), size_}; }
  std::size_t size() const { return size_; }

  /// It must be empty.
  void assign(std::size_t rows, Pool& pool) {
    size_ = rows;
    if (rows <= kFew) return;
    const Pool::Line line = lines() * Pool::kLineBytes <= Pool::kMaxBlockBytes ? pool.allocate(lines()) : 0;
    many_ = {static_cast<Location*>(line ? pool[line] : pool.allocate_unpooled(lines())), line};
  }
  void drop(Pool& pool) {
    if (size_ > kFew && many_.line)
      pool.free(many_.line, lines());
    else if (size_ > kFew)
      pool.free_unpooled(many_.locations, lines());
    *this = {};
  }

 private:
  static constexpr std::uint32_t kFew = 2;

  struct Many {
    Location* locations;
    Pool::Line line;  ///< Zero if it is too large for the pool.
  };

  std::size_t lines() const { return Pool::lines_for(size_ * sizeof(Location)); }

  union {
    std::array<Location, kFew> few_{};
    Many many_;
  };
  std::uint32_t size_ = 0;
};

/// What the index stores for one handle, in one cache line. Matching reads it only to run the whole filter.
struct alignas(Pool::kLineBytes) Record {
  Filter filter;
  [[no_unique_address]] Locations rows;
  Link check = 0;
  std::uint32_t tag = 0;     ///< In a free record, the next free handle.
  std::uint32_t plan = 0;    ///< The number of the plan by which it was stored.
  Pool::Line bit_entry = 0;  ///< If it is in the bit table, in which case it has no rows.
  bool is_live = false;
  std::uint8_t bit_edition = 0;  ///< See Placer::outdate_programs().
};

static_assert(sizeof(Record) == Pool::kLineBytes);

/// Allocates handles and holds their records, for the Index that owns it. Records are kept in chunks, so that growing
/// never moves them.
class Records {
 public:
  explicit Records(Pool& pool) : pool_(pool) {}
  Records(const Records&) = delete;
  ~Records() {
    for (std::uint32_t handle = 0; handle < issued_; ++handle) (*this)[handle].rows.drop(pool_);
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
    record.rows.drop(pool_);
    record = {.tag = std::exchange(first_free_, handle)};
    --live_;
  }

 private:
  static constexpr std::size_t kChunk = 256;

  std::uint32_t issue() {
    WEIR_CHECK(issued_ < INT32_MAX);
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
