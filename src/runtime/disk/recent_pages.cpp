#include "runtime/disk/recent_pages.h"

namespace weir::disk {

void RecentPages::add_page(std::uint64_t segment, std::uint64_t byte_offset) {
  std::unique_ptr<Memory> memory;
  for (; pages_.size() >= keep_pages_ && pages_.front().taken == pages_.front().filled; pages_.pop_front())
    memory = std::move(pages_.front().memory);
  pages_.push_back({segment, byte_offset, memory ? std::move(memory) : std::make_unique_for_overwrite<Memory>()});
}

void RecentPages::append(std::uint64_t segment, Bytes bytes) {
  while (!bytes.empty()) {
    if (pages_.empty() || pages_.back().segment != segment) add_page(segment, 0);
    if (pages_.back().filled == kPageBytes) add_page(segment, pages_.back().byte_offset + kPageBytes);
    Page& page = pages_.back();
    const std::size_t count = bytes.copy(page.memory->bytes + page.filled, kPageBytes - page.filled);
    page.filled += count;
    bytes.remove_prefix(count);
  }
}

std::vector<Write> RecentPages::take_writes() {
  auto page = pages_.end();
  while (page != pages_.begin() && std::prev(page)->taken < std::prev(page)->filled) --page;
  std::vector<Write> writes;
  for (; page != pages_.end(); ++page) {
    const std::size_t from = page->taken / kBlockBytes * kBlockBytes;
    page->taken = page->filled;
    const std::size_t to = (page->filled + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    std::memset(page->memory->bytes + page->filled, 0, to - page->filled);
    if (writes.empty() || writes.back().segment != page->segment || writes.back().parts.size() == UIO_MAXIOV)
      writes.push_back({page->segment, page->byte_offset + from});
    writes.back().parts.push_back({page->memory->bytes + from, to - from});
    writes.back().length += to - from;
  }
  return writes;
}

std::deque<RecentPages::Page>::const_iterator RecentPages::find(std::uint64_t segment,
                                                                std::uint64_t byte_offset) const {
  const auto key_of = [](const Page& page) { return std::pair(page.segment, page.byte_offset); };
  const std::pair key(segment, byte_offset / kPageBytes * kPageBytes);
  const auto page = std::ranges::lower_bound(pages_, key, {}, key_of);
  return page != pages_.end() && key_of(*page) == key && !page->forgotten ? page : pages_.end();
}

std::string RecentPages::read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) const {
  std::string bytes;
  std::size_t from = byte_offset % kPageBytes;
  for (auto page = find(segment, byte_offset); page != pages_.end() && page->segment == segment; ++page, from = 0) {
    bytes += Bytes(page->memory->bytes, page->filled).substr(std::min(from, page->filled), length - bytes.size());
    if (bytes.size() == length) break;
  }
  return bytes;
}

void RecentPages::forget(std::uint64_t segment) {
  for (Page& page : pages_) page.forgotten |= page.segment == segment;
}

}  // namespace weir::disk
