#pragma once

#include <array>

#include "core/flow/events.h"
#include "matching/index/index.h"

namespace weir {

/// Feeds events to an index several at a time. An index is mostly out of the cache, and this lets the misses overlap.
class BatchMatcher {
 public:
  using Tags = Matches::Tags;

  /// Takes events from `next` until it yields none, and calls visit(event, tags) for each in order.
  /// foresee(tags) is called first with those of a whole group, for the caller to start loads of its own.
  template <class Next, class Foresee, class Visit>
  void run(Index& index, Next&& next, Foresee&& foresee, Visit&& visit) {
    for (std::size_t count = kGroup; count == kGroup;) {
      for (count = 0; count < kGroup && next(events_[count]);) ++count;
      if (count == 0) return;
      for (std::size_t at = 0; at < count; ++at) bodies_[at] = events_[at].publication.event;
      index.match(std::span(bodies_).first(count), matches_);
      foresee(matches_.all());
      for (std::size_t at = 0; at < count; ++at) visit(events_[at], matches_[at]);
    }
  }

 private:
  static constexpr std::size_t kGroup = Matches::kMostEvents;

  std::array<flow::Event, kGroup> events_;
  std::array<Bytes, kGroup> bodies_;
  Matches matches_;
};

}  // namespace weir
