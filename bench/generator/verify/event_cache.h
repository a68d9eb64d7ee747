#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// Makes published events again from the workload, a block at a time, so that a transcript need only name them. It
/// keeps the blocks that it made last, and copies of the sources from which to make any other, so its memory is bounded
/// however late a delivery comes. The RunState owns it. It is thread-safe.
class EventCache {
 public:
  /// Finds events for one thread, and seldom takes a lock.
  class Reader;

  EventCache(const Workload& workload, std::size_t most_bytes);

 private:
  static constexpr std::uint32_t kEventsInABlock = 256;

  /// For each event, when it was due and then its row. The last block of a publisher is short.
  using Block = std::shared_ptr<const std::vector<Datum>>;

  struct Publisher {
    std::mutex mutex;
    std::map<std::uint32_t, std::unique_ptr<EventSource>> sources;  ///< By the block that they would make next.
    std::map<std::uint32_t, Block> blocks;
  };

  Block block(std::uint32_t publisher, std::uint32_t number);
  Block make_block(std::uint32_t publisher, std::uint32_t number);
  void evict_for(std::uint32_t publisher, std::uint32_t number);

  const Workload& workload_;
  const std::size_t width_, most_blocks_;
  std::vector<Publisher> publishers_;
  std::mutex kept_mutex_;
  std::deque<std::pair<std::uint32_t, std::uint32_t>> kept_;  ///< Publishers and blocks, oldest first.
};

class EventCache::Reader {
 public:
  explicit Reader(EventCache& cache) : cache_(cache), width_(cache.width_) {}

  /// Returns when the event was due, followed by its row, or null if the workload has no such event. That stays valid
  /// until release().
  const Datum* find(std::uint32_t publisher, std::uint32_t sequence) {
    const std::uint32_t number = (sequence - 1) / kEventsInABlock;
    Slot& slot = slots_[((publisher * 0x9e3779b9 >> (32 - kSlotBits)) + number) % (1 << kSlotBits)];
    if (slot.publisher != publisher || slot.number != number) [[unlikely]]
      fill(slot, publisher, number);
    const std::size_t at = (sequence - 1) % kEventsInABlock * width_;
    return at < slot.values.size() ? &slot.values[at] : nullptr;
  }
  void release() { replaced_.clear(); }

 private:
  static constexpr int kSlotBits = 11;

  struct Slot {
    std::uint32_t publisher = UINT32_MAX, number = 0;
    std::span<const Datum> values;
    Block block;
  };

  void fill(Slot& slot, std::uint32_t publisher, std::uint32_t number);

  EventCache& cache_;
  std::size_t width_;
  std::vector<Slot> slots_ = std::vector<Slot>(1 << kSlotBits);
  std::vector<Block> replaced_;
};

}  // namespace weir::bench
