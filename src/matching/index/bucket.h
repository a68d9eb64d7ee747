#pragma once

#include <span>
#include <vector>

#include "matching/index/digest.h"
#include "matching/index/node.h"

namespace weir::match {

/// An array of rows in no order. A removed row leaves a hole for the next, so rows move only when the array shrinks.
struct Page {
  static constexpr std::size_t kMaxRows = 1024, kDigestsInALine = Pool::kLineBytes / sizeof(Digest);

  Pool::Line line;
  std::uint16_t capacity, size;
  std::uint16_t holes, first_hole;

  /// The rows follow their digests. A page with room for less than a line of those has none.
  std::size_t lines_of_digests() const { return capacity / kDigestsInALine; }
  std::size_t lines() const { return lines_of_digests() + capacity * sizeof(Row) / Pool::kLineBytes; }
  Digest* digests(const Pool& pool) const { return reinterpret_cast<Digest*>(pool[line]); }
  Row* rows(const Pool& pool) const {
    return reinterpret_cast<Row*>(pool[line] + lines_of_digests() * Pool::kLineBytes);
  }
  bool is_full() const { return size - holes == kMaxRows; }
  /// Where add() will put a row.
  std::size_t next_position() const { return holes > 0 ? first_hole : size; }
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
  Pages(Pool& pool, const Digester& digester) : pool_(pool), digester_(digester) {}

  /// Returns the row's position.
  std::uint32_t add(Bucket& bucket, const Row& row, Digest digest);
  /// Removes and returns a row that has the same link. It is at `position` unless it has moved within its page.
  Row remove(Bucket& bucket, const Row& like, std::uint32_t position, Sparse sparse);
  void prefetch_row(const Bucket& bucket, std::uint32_t position) const;
  /// Prefetches the place for the next row.
  void prefetch_room(const Bucket& bucket) const;

  std::span<const Page> of(const Bucket& bucket) const {
    return bucket.has_several_pages() ? std::span(lists_[bucket.page.line].pages) : std::span(&bucket.page, 1);
  }

 private:
  struct PageList {
    std::vector<Page> pages;
    std::vector<std::uint32_t> with_room;
    std::size_t rows = 0;
  };

  std::size_t add(Page& page, const Row& row, Digest digest);
  Row remove(Page& page, const Row& like, std::size_t position, Sparse sparse);
  void reallocate(Page& page, std::size_t room);
  void begin_list(Bucket& bucket);

  Pool& pool_;
  const Digester& digester_;
  std::vector<PageList> lists_;  ///< The first is not used.
  std::vector<std::uint32_t> unused_lists_;
};

}  // namespace weir::match
