#include "bench/generator/verify/event_cache.h"

namespace weir::bench {

/// A source is kept for each of this many recent blocks, and for one in this many older ones.
constexpr std::uint32_t kBlocksBetweenOldSources = 512;

EventCache::EventCache(const Workload& workload, std::size_t most_bytes)
    : workload_(workload),
      width_(1 + workload.columns.size()),
      most_blocks_(most_bytes / (kEventsInABlock * width_ * sizeof(Datum))),
      publishers_(workload.publishers.size()) {}

EventCache::Block EventCache::block(std::uint32_t publisher, std::uint32_t number) {
  if (publisher >= publishers_.size()) return nullptr;
  std::unique_lock lock(publishers_[publisher].mutex);
  auto& blocks = publishers_[publisher].blocks;
  if (const auto found = blocks.find(number); found != blocks.end()) return found->second;
  Block made = blocks[number] = make_block(publisher, number);
  lock.unlock();
  evict_for(publisher, number);
  return made;
}

EventCache::Block EventCache::make_block(std::uint32_t publisher, std::uint32_t number) {
  auto& sources = publishers_[publisher].sources;
  if (sources.empty()) sources[0] = workload_.publishers[publisher].events();
  const auto nearest = std::prev(sources.upper_bound(number));
  const std::unique_ptr<EventSource> source = nearest->second->clone();
  std::vector<Datum> values(kEventsInABlock * width_);
  std::size_t used = 0;
  for (std::uint32_t next = nearest->first; next <= number;) {
    if (source->due() >= workload_.length) return nullptr;
    for (used = 0; used < values.size() && source->due() < workload_.length; used += width_) {
      values[used] = Datum::of_integer(source->due());
      source->take(std::span(values).subspan(used + 1, width_ - 1));
    }
    if (auto& kept = sources[++next]; !kept) kept = source->clone();
    if (next % kBlocksBetweenOldSources != 0) sources.erase(next - kBlocksBetweenOldSources);
  }
  values.resize(used);
  return std::make_shared<const std::vector<Datum>>(std::move(values));
}

void EventCache::evict_for(std::uint32_t publisher, std::uint32_t number) {
  std::unique_lock lock(kept_mutex_);
  kept_.emplace_back(publisher, number);
  if (kept_.size() <= most_blocks_) return;
  const auto oldest = kept_.front();
  kept_.pop_front();
  lock.unlock();
  const std::lock_guard erasing(publishers_[oldest.first].mutex);
  publishers_[oldest.first].blocks.erase(oldest.second);
}

void EventCache::Reader::fill(Slot& slot, std::uint32_t publisher, std::uint32_t number) {
  replaced_.push_back(std::move(slot.block));
  slot = {publisher, number, {}, cache_.block(publisher, number)};
  if (slot.block) slot.values = *slot.block;
}

}  // namespace weir::bench
