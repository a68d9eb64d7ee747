#pragma once

#include <array>

#include "core/flow/events.h"
#include "matching/index/index.h"

namespace weir {

/// Matches events against an index in small groups. A large index is mostly out of the CPU cache, and matching several
/// events together lets their cache misses overlap. It holds only scratch space, which its owner reuses.
class BatchMatcher {
 public:
  using Tags = Matches::Tags;

  /// Calls next(event) until it returns false, and calls visit(event, tags) for each event in order.
  template <class Next, class Visit>
  void run(const Index& index, Next&& next, Visit&& visit) {
    for (std::size_t count = kGroupSize; count == kGroupSize;) {
      for (count = 0; count < kGroupSize && next(events_[count]);) ++count;
      if (count == 0) return;
      for (std::size_t at = 0; at < count; ++at) bodies_[at] = events_[at].publication.event;
      index.match(std::span(bodies_).first(count), matches_, scratch_);
      for (std::size_t at = 0; at < count; ++at) visit(events_[at], matches_[at]);
    }
  }
  /// Lets the index learn from the events that have been matched. Nobody may be matching meanwhile.
  void report_to(Index& index) { index.absorb(scratch_); }

 private:
  static constexpr std::size_t kGroupSize = Matches::kMaxEvents;

  std::array<flow::Event, kGroupSize> events_;
  std::array<Bytes, kGroupSize> bodies_;
  Matches matches_;
  Index::Scratch scratch_;
};

}  // namespace weir
