#include "matching/index/bucket.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace weir::match {
namespace {

constexpr std::size_t kRowsInALine = Pool::kLineBytes / sizeof(Row);

}  // namespace

std::size_t Page::add(Pool& pool, const Row& row) {
  const std::size_t position = next_position();
  if (holes > 0) {
    --holes;
    first_hole = rows(pool)[position].link;
  } else {
    if (size == capacity) reallocate(pool, size + 1);
    ++size;
  }
  rows(pool)[position] = row;
  return position;
}

Row Page::remove(Pool& pool, const Row& like, std::size_t position) {
  Row* const all = rows(pool);
  const auto is_wanted = [&](const Row& row) { return row.has_link_of(like); };
  if (position >= size || !is_wanted(all[position])) position = std::find_if(all, all + size, is_wanted) - all;
  WEIR_CHECK(position < size);
  const Row removed = std::exchange(all[position], Row::hole(first_hole));
  first_hole = position;
  ++holes;
  if (holes == size || holes >= kRowsInALine + size / 3) reallocate(pool, size - holes);
  return removed;
}

// The last rows fill the holes, so that the others keep their positions.
void Page::reallocate(Pool& pool, std::size_t room) {
  const Page old = std::exchange(*this, {});
  if (room > 0) {
    capacity = std::bit_ceil(std::max(room, kRowsInALine));
    line = pool.allocate(capacity / kRowsInALine);
    size = old.size - old.holes;
  }
  if (old.capacity == 0) return;
  const Row *from = old.rows(pool), *last = from + old.size;
  for (std::size_t position = 0; position < size; ++position) {
    const Row* kept = from + position;
    while (kept->is_hole()) kept = --last;
    rows(pool)[position] = *kept;
  }
  pool.free(old.line, old.capacity / kRowsInALine);
}

std::uint32_t Pages::add(Bucket& bucket, const Row& row) {
  if (bucket.page.is_full()) begin_list(bucket);
  if (!bucket.has_several_pages()) return bucket.page.add(pool_, row);
  PageList& list = lists_[bucket.page.line];
  if (list.with_room.empty()) {
    list.with_room.push_back(list.pages.size());
    list.pages.emplace_back();
  }
  const std::size_t number = list.with_room.back(), position = list.pages[number].add(pool_, row);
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

Row Pages::remove(Bucket& bucket, const Row& like, std::uint32_t position) {
  if (!bucket.has_several_pages()) return bucket.page.remove(pool_, like, position);
  PageList& list = lists_[bucket.page.line];
  Page& page = list.pages[position / Page::kMaxRows];
  if (page.is_full()) list.with_room.push_back(position / Page::kMaxRows);
  const Row removed = page.remove(pool_, like, position % Page::kMaxRows);
  if (--list.rows == 0) {
    list = {};
    unused_lists_.push_back(std::exchange(bucket.page, {}).line);
  }
  return removed;
}

void Pages::prefetch(const Bucket& bucket, std::uint32_t position) const {
  if (bucket.empty()) return;
  const Page& page = of(bucket)[position / Page::kMaxRows];
  if (page.capacity == 0) return;
  prefetch_to_write(page.rows(pool_) + position % Page::kMaxRows);
  prefetch_to_write(page.rows(pool_) + page.next_position());
}

}  // namespace weir::match
