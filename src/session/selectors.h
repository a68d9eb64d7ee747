#pragma once

#include <optional>

#include "base/prefetch.h"
#include "wire/client_messages.h"

namespace weir {

/// The text of one session's filters, by subscription. It is written at every change and hardly ever read, so a change
/// is only added to the end of one block of memory. What it made obsolete goes when the block is full, or is read.
class Selectors {
 public:
  struct Item {
    wire::SubscriptionId id = 0;
    Bytes selector;  ///< Good until the next change.
  };

  /// Goes by ascending id.
  class Iterator {
   public:
    explicit Iterator(Bytes records) : rest_(records) { ++*this; }
    const Item& operator*() const { return item_; }
    const Item* operator->() const { return &item_; }
    Iterator& operator++();
    bool operator==(std::default_sentinel_t) const { return is_done_; }

   private:
    Reader rest_;
    Item item_;
    bool is_done_ = false;
  };

  void put(wire::SubscriptionId id, Bytes selector) { append(id, selector); }
  void remove(wire::SubscriptionId id) { append(id, std::nullopt); }
  /// Starts to load what the next change will touch.
  void prefetch() const { weir::prefetch(block_.bytes.get() + block_.used, 128); }

  std::size_t size() const { return tidy().count; }
  std::size_t text_bytes() const { return tidy().text_bytes; }
  bool empty() const { return size() == 0; }
  /// Takes time in proportion to size().
  std::optional<Bytes> find(wire::SubscriptionId id) const;
  Iterator begin() const { return Iterator(tidy().records()); }
  std::default_sentinel_t end() const { return {}; }

 private:
  /// The first `sorted` bytes hold `count` records by ascending id. Later ones override them.
  struct Block {
    std::unique_ptr<char[]> bytes;
    std::size_t used = 0, capacity = 0, sorted = 0, count = 0, text_bytes = 0;

    Bytes records() const { return {bytes.get(), used}; }
  };

  void append(wire::SubscriptionId id, std::optional<Bytes> selector);
  const Block& tidy() const;
  /// Leaves only the records that count, and at least that much room.
  void rewrite(std::size_t room) const;

  mutable Block block_;
};

}  // namespace weir
