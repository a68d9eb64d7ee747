#pragma once

#include <array>
#include <numeric>

#include "core/flow/events.h"
#include "matching/index/index.h"
#include "ports/work_clock.h"

namespace weir {

/// Matches events against an index in small groups. A large index is mostly out of the CPU cache, and matching several
/// events together lets their cache misses overlap. It holds only scratch space, which its owner reuses.
class BatchMatcher {
 public:
  using Tags = Matches::Tags;

  BatchMatcher() { matches_.is_for_routing = true; }

  /// Calls next(event) until it returns false, and calls visit(event, tags) for each event in order. The index's
  /// tags are below `tags`. Once matching has proved very dear, the remaining events are given every tag, so that no
  /// summary can hold a parent up for long. A child may always be sent more than it wants. Returns whether all were
  /// matched.
  template <class Next, class Visit>
  bool run(const Index& index, std::size_t tags, WorkClock* clock, Next&& next, Visit&& visit) {
    Stopwatch stopwatch(clock);
    Duration allowed = kTimeForARun;
    for (std::size_t count = kGroupSize; count == kGroupSize;) {
      for (count = 0; count < kGroupSize && next(events_[count]);) ++count;
      if (count == 0) break;
      for (std::size_t at = 0; at < count; ++at) bodies_[at] = events_[at].publication.event;
      index.match(std::span(bodies_).first(count), matches_, scratch_);
      for (std::size_t at = 0; at < count; ++at) visit(events_[at], matches_[at]);
      allowed += kTimeForAnEvent * std::int64_t(count) - 1ns * std::int64_t(stopwatch.lap());
      if (allowed >= 0s || count < kGroupSize) continue;
      pass_all(tags, next, visit);
      return false;
    }
    return true;
  }
  template <class Next, class Visit>
  static void pass_all(std::size_t tags, Next&& next, Visit&& visit) {
    std::vector<std::uint32_t> all(tags);
    std::iota(all.begin(), all.end(), 0);
    for (flow::Event event; next(event);) visit(event, Tags(all));
  }
  /// Lets the index learn from the events that have been matched. Nobody may be matching meanwhile.
  void report_to(Index& index) { index.absorb(scratch_); }

 private:
  static constexpr std::size_t kGroupSize = Matches::kMaxEvents;
  static constexpr Duration kTimeForARun = 5ms, kTimeForAnEvent = 20us;

  std::array<flow::Event, kGroupSize> events_;
  std::array<Bytes, kGroupSize> bodies_;
  Matches matches_;
  Index::Scratch scratch_;
};

}  // namespace weir
