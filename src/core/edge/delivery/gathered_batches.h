#pragma once

#include "base/check.h"
#include "base/time.h"
#include "core/flow/events.h"

namespace weir {

/// A copy of the live batches that one round delivers, in the order of their arrival. The Dispatcher owns it.
class GatheredBatches {
 public:
  void add(const flow::Batch& batch, Instant now) {
    if (empty()) began_ = now;
    heads_.push_back({batch, bytes_.size()});
    bytes_.append(batch.events);
    if (batch.events.empty()) return;
    WEIR_CHECK(batch.count > 0);
    events_ += batch.count;
  }
  void clear() {
    heads_.clear();
    bytes_.clear();
    if (bytes_.capacity() > kMostBytesKept) bytes_.release();
    events_ = 0;
  }

  bool empty() const { return heads_.empty(); }
  /// When the first batch arrived.
  Instant began() const { return began_; }
  std::size_t events() const { return events_; }
  std::size_t bytes() const { return bytes_.size() + heads_.size() * sizeof(Head); }

  template <class Visit>
  void for_each(Visit visit) const {
    for (auto [batch, start] : heads_) {
      batch.events = bytes_.view().substr(start, batch.events.size());
      visit(batch);
    }
  }

  /// Decodes the events from the index `first` and before `end`, counting through all the batches.
  void decode(std::size_t first, std::size_t end, flow::EventList& into) const {
    std::size_t passed = 0;
    for_each([&](const flow::Batch& batch) {
      if (batch.events.empty()) return;
      const std::size_t from = std::max(first, passed), to = std::min(end, passed + batch.count);
      if (from < to) into.add(batch, from - passed, to - from);
      passed += batch.count;
    });
  }

 private:
  static constexpr std::size_t kMostBytesKept = 4 << 20;

  struct Head {
    flow::Batch batch;  ///< Only the size of its `events` is good.
    std::size_t start;
  };

  std::vector<Head> heads_;
  Buffer bytes_;
  std::size_t events_ = 0;
  Instant began_;
};

}  // namespace weir
