#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <limits>
#include <optional>
#include <span>

#include "base/prefetch.h"
#include "protocol/client/frames.h"

namespace weir {

/// The text of one session's filters, by subscription. The session's record in the SessionTable owns it.
///
/// It is written at every change and hardly ever read, so a change is only appended to a block of memory. Obsolete
/// records are dropped when the block is full or is read. That copies the whole block, so a large session has several
/// blocks, each for a range of ids.
class Selectors {
  struct Block;

 public:
  struct Item {
    wire::SubscriptionId id = 0;
    Bytes selector;  ///< Valid until the next change.
  };

  /// Visits the subscriptions by ascending id.
  class Iterator {
   public:
    explicit Iterator(std::span<const Block> blocks) : later_(blocks), rest_(Bytes{}) { ++*this; }
    /// The run must be well formed.
    explicit Iterator(Bytes run) : rest_(run) { ++*this; }
    const Item& operator*() const { return item_; }
    const Item* operator->() const { return &item_; }
    Iterator& operator++();
    bool operator==(std::default_sentinel_t) const { return is_done_; }

   private:
    std::span<const Block> later_;
    Reader rest_;
    Item item_;
    bool is_done_ = false;
  };

  /// Some subscriptions by ascending id, as a block holds them. Snapshots store runs, which are copied and not rebuilt.
  struct Run {
    Bytes records;
    std::optional<wire::SubscriptionId> next;  ///< Where the next run begins, if there may be one.
  };
  /// The subscriptions from that id on, until they have at least so many bytes. It is valid until the next change.
  Run run_from(wire::SubscriptionId first, std::size_t bytes) const;
  /// How many subscriptions a run has, or nothing if it is malformed.
  static std::optional<std::size_t> count_run(Bytes records);
  /// Puts each subscription of a run. Returns false, and does nothing, if that is malformed.
  [[nodiscard]] bool put_run(Bytes records);

  void put(wire::SubscriptionId id, Bytes selector) { append(id, selector); }
  void remove(wire::SubscriptionId id) { append(id, std::nullopt); }
  /// Prefetches what the next change will touch.
  void prefetch() const { weir::prefetch(blocks_.front().bytes.get() + blocks_.front().used, 128); }

  std::size_t size() const;
  /// All the memory that it has, whether or not that is in use.
  std::size_t bytes_held() const;
  /// Drops the text of filters that have been removed or replaced.
  void release_spare() { compact(); }
  /// It is asked at every change, so it rewrites no block unless every subscription may have been removed.
  bool empty() const;
  /// Takes time in proportion to size().
  std::optional<Bytes> find(wire::SubscriptionId id) const;
  Iterator begin() const { return Iterator(compact()); }
  /// Begins after that many subscriptions. It reads at most one block to get there.
  Iterator after(std::size_t count) const;
  /// Visits the subscriptions from that id on, until `visit` declines one, whose id is returned. It reads no others
  /// but those in the same blocks.
  std::optional<wire::SubscriptionId> visit_from(wire::SubscriptionId first,
                                                 const std::function<bool(const Item&)>& visit) const;
  std::default_sentinel_t end() const { return {}; }

 private:
  /// The first `sorted` bytes hold `count` records by ascending id. Later ones override them.
  struct Block {
    std::unique_ptr<char[]> bytes;
    std::size_t used = 0, capacity = 0, sorted = 0, count = 0;
    std::size_t removals = 0;  ///< Among the later records.
    wire::SubscriptionId first_id = std::numeric_limits<wire::SubscriptionId>::min();

    Bytes records() const { return {bytes.get(), used}; }
    /// Drops the obsolete records, and leaves at least that many bytes free.
    void rewrite(std::size_t room);
  };

  void append(wire::SubscriptionId id, std::optional<Bytes> selector);
  Block& block_for(wire::SubscriptionId id);
  /// Divides a block that has just been rewritten into two of about equal size.
  void split(Block& block);
  std::span<const Block> compact() const;

  /// Sorted by `first_id`. There is always one, and the first begins at the lowest id.
  mutable boost::container::small_vector<Block, 1> blocks_ = boost::container::small_vector<Block, 1>(1);
};

}  // namespace weir
