#pragma once

#include <span>
#include <vector>

#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

/// An array of rows in no order. A removed row leaves a hole for the next, so rows move only when the array shrinks.
struct Page {
  static constexpr std::size_t kMaxRows = 256;

  Pool::Line line = 0;
  std::uint16_t capacity = 0, size = 0;
  std::uint16_t holes = 0, first_hole = 0;

  Row* rows(const Pool& pool) const { return reinterpret_cast<Row*>(pool[line]); }
  bool is_full() const { return size - holes == kMaxRows; }
  /// Where add() will put a row.
  std::size_t next_position() const { return holes > 0 ? first_hole : size; }
  std::size_t add(Pool& pool, const Row& row);
  /// Removes and returns a row that has the link. It is at `position` unless it has moved.
  Row remove(Pool& pool, Link link, std::size_t position);

 private:
  void reallocate(Pool& pool, std::size_t room);
};

/// The rows of one key. Most have one page, which lies in the hash table itself.
struct Bucket {
  std::uint32_t key = 0;  ///< Zero in an unused slot of the hash table.
  Page page;              ///< If there are several, this has no capacity, and its line says where Buckets keeps them.

  bool has_several_pages() const { return page.capacity < page.size; }
  bool empty() const { return page.size == 0; }
};

static_assert(sizeof(Bucket) == 16);

/// Adds rows to the buckets of one table and removes them, in a time that does not depend on a bucket's size.
class Buckets {
 public:
  explicit Buckets(Pool& pool) : pool_(pool) {}

  /// Returns the row's position.
  std::uint32_t add(Bucket& bucket, const Row& row);
  Row remove(Bucket& bucket, Link link, std::uint32_t position);
  /// Prefetches the row at that position, and the place for the next one.
  void prefetch(const Bucket& bucket, std::uint32_t position) const;

  std::span<const Page> pages(const Bucket& bucket) const {
    return bucket.has_several_pages() ? std::span(lists_[bucket.page.line].pages) : std::span(&bucket.page, 1);
  }

 private:
  struct PageList {
    std::vector<Page> pages;
    std::vector<std::uint32_t> with_room;
    std::size_t rows = 0;
  };

  void begin_list(Bucket& bucket);

  Pool& pool_;
  std::vector<PageList> lists_;
  std::vector<std::uint32_t> unused_lists_;
};

}  // namespace weir::match
