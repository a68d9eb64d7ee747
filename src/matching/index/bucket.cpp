#include "matching/index/bucket.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace weir::match {

std::size_t Pages::add(Page& page, const Row& row, Digest digest) {
  const std::size_t position = page.next_position();
  if (page.holes > 0) {
    --page.holes;
    page.first_hole = page.rows(pool_)[position].link;
  } else {
    if (page.size == page.capacity) reallocate(page, page.size + 1);
    ++page.size;
  }
  page.rows(pool_)[position] = row;
  if (page.lines_of_digests() > 0) page.digests(pool_)[position] = digest;
  return position;
}

Row Pages::remove(Page& page, const Row& like, std::size_t position, Sparse sparse) {
  Row* const all = page.rows(pool_);
  const auto is_wanted = [&](const Row& row) { return row.has_link_of(like); };
  if (position >= page.size || !is_wanted(all[position]))
    position = std::find_if(all, all + page.size, is_wanted) - all;
  WEIR_CHECK(position < page.size);
  const Row removed = std::exchange(all[position], Row::hole(page.first_hole));
  page.first_hole = position;
  ++page.holes;
  if (page.holes == page.size || (sparse == Sparse::compact && page.holes >= 4 + page.size / 3))
    reallocate(page, page.size - page.holes);
  return removed;
}

// The last rows fill the holes, so that the others keep their positions.
void Pages::reallocate(Page& page, std::size_t room) {
  const Page old = std::exchange(page, {});
  if (room > 0) {
    page.capacity = std::bit_ceil(std::max(room, Pool::kLineBytes / sizeof(Row)));
    page.line = pool_.allocate(page.lines());
    page.size = old.size - old.holes;
  }
  if (old.capacity == 0) return;
  const Row* rows = old.rows(pool_);
  for (std::size_t to = 0, last = old.size; to < page.size; ++to) {
    std::size_t from = to;
    while (rows[from].is_hole()) from = --last;
    page.rows(pool_)[to] = rows[from];
    if (page.lines_of_digests() == 0) continue;
    const Digest digest = old.lines_of_digests() > 0 ? old.digests(pool_)[from] : 0;
    page.digests(pool_)[to] = digest ? digest : digester_.of(rows[from]);
  }
  pool_.free(old.line, old.lines());
}

std::uint32_t Pages::add(Bucket& bucket, const Row& row, Digest digest) {
  if (bucket.page.is_full()) begin_list(bucket);
  if (!bucket.has_several_pages()) return add(bucket.page, row, digest);
  PageList& list = lists_[bucket.page.line];
  if (list.with_room.empty()) {
    list.with_room.push_back(list.pages.size());
    list.pages.emplace_back();
  }
  const std::size_t number = list.with_room.back(), position = add(list.pages[number], row, digest);
  if (list.pages[number].is_full()) list.with_room.pop_back();
  ++list.rows;
  return number * Page::kMaxRows + position;
}

void Pages::begin_list(Bucket& bucket) {
  if (unused_lists_.empty()) {
    lists_.resize(std::max<std::size_t>(lists_.size(), 1) + 1);
    unused_lists_.push_back(lists_.size() - 1);
  }
  lists_[unused_lists_.back()] = {.pages = {bucket.page}, .rows = Page::kMaxRows};
  bucket.page = {.line = unused_lists_.back(), .size = 1};
  unused_lists_.pop_back();
}

Row Pages::remove(Bucket& bucket, const Row& like, std::uint32_t position, Sparse sparse) {
  if (!bucket.has_several_pages()) return remove(bucket.page, like, position, sparse);
  PageList& list = lists_[bucket.page.line];
  Page& page = list.pages[position / Page::kMaxRows];
  if (page.is_full()) list.with_room.push_back(position / Page::kMaxRows);
  const Row removed = remove(page, like, position % Page::kMaxRows, sparse);
  if (--list.rows == 0) {
    list = {};
    unused_lists_.push_back(std::exchange(bucket.page, {}).line);
  }
  return removed;
}

void Pages::prefetch_row(const Bucket& bucket, std::uint32_t position) const {
  prefetch_to_write(of(bucket)[position / Page::kMaxRows].rows(pool_) + position % Page::kMaxRows);
}

void Pages::prefetch_room(const Bucket& bucket) const {
  const Page& page = bucket.page;
  if (page.capacity == 0) return;
  prefetch_to_write(page.rows(pool_) + page.next_position());
  prefetch_to_write(page.digests(pool_) + page.next_position());
}

}  // namespace weir::match
