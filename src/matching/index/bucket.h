#pragma once

#include <span>
#include <vector>

#include "matching/index/node.h"

namespace weir::match {

/// An array of rows in no order. A removed row leaves a hole for the next, so rows move only when the array shrinks.
struct Page {
  static constexpr std::size_t kMaxRows = 256;

  Pool::Line line;
  std::uint16_t capacity, size;
  std::uint16_t holes, first_hole;

  Row* rows(const Pool& pool) const { return reinterpret_cast<Row*>(pool[line]); }
  bool is_full() const { return size - holes == kMaxRows; }
  /// Where add() will put a row.
  std::size_t next_position() const { return holes > 0 ? first_hole : size; }
  std::size_t add(Pool& pool, const Row& row);
  /// Removes and returns a row that has the same link. It is at `position` unless it has moved.
  Row remove(Pool& pool, const Row& like, std::size_t position);

 private:
  void reallocate(Pool& pool, std::size_t room);
};

/// The rows of one key. They are in a tree if the table has boxes, and otherwise in pages.
struct Bucket {
  std::uint64_t key = 0;
  union {
    Tree tree{};
    Page page;  ///< If there are several, this has no capacity, and its line says where Pages keeps them.
  };

  /// This reads the line of a page too.
  bool empty() const { return tree.root == 0; }
  bool has_several_pages() const { return page.capacity < page.size; }
};

static_assert(sizeof(Bucket) == 32);

/// Adds rows to the pages of one table's buckets and removes them, in a time that does not depend on a bucket's size.
class Pages {
 public:
  explicit Pages(Pool& pool) : pool_(pool) {}

  /// Returns the row's position.
  std::uint32_t add(Bucket& bucket, const Row& row);
  Row remove(Bucket& bucket, const Row& like, std::uint32_t position);
  /// Prefetches the row at that position, and the place for the next one.
  void prefetch(const Bucket& bucket, std::uint32_t position) const;

  std::span<const Page> of(const Bucket& bucket) const {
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
  std::vector<PageList> lists_;  ///< The first is not used.
  std::vector<std::uint32_t> unused_lists_;
};

}  // namespace weir::match
