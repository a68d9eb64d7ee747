#pragma once

#include <array>
#include <numeric>

#include "core/flow/events.h"
#include "matching/index/index.h"
#include "ports/work_clock.h"

namespace weir {

/// Matches events against an index of summaries, in groups. A large index is mostly out of the CPU cache, and matching
/// many events together lets their cache misses overlap. Its owner reuses it.
class BatchMatcher : private CheckObserver {
 public:
  using Tags = Matches::Tags;

  /// How long a run may match. Each group of events adds its share as it begins.
  struct Allowance {
    Duration for_a_run, for_an_event;
  };
  /// It is generous, since the workers share live events, and MatchBypass judges them over many runs.
  static constexpr Allowance kForLiveEvents{5ms, 20us};

  BatchMatcher() { matches_.is_for_routing = true; }

  /// Calls next(event) until it returns false, and calls visit(event, tags) for each event in order. The index's
  /// tags are below `tags`. Once the allowance is spent, the remaining events are given every tag, so that no
  /// summary can hold a parent up for long. A child may always be sent more than it wants. Returns whether all were
  /// matched.
  template <class Next, class Visit>
  bool run(const Index& index, std::size_t tags, WorkClock* clock, Next&& next, Visit&& visit,
           Allowance allowance = kForLiveEvents) {
    work_by_tag_.resize(std::max(work_by_tag_.size(), tags));
    stopwatch_ = Stopwatch(clock);
    has_clock_ = clock != nullptr;
    allowed_ = allowance.for_a_run;
    for (std::size_t count = kGroupSize; count == kGroupSize;) {
      for (count = 0; count < kGroupSize && next(events_[count]);) ++count;
      for (std::size_t at = 0; at < count; ++at) bodies_[at] = events_[at].publication.event;
      std::size_t done = 0;
      for (bool may_go_on = allowed_ >= 0s; done < count && may_go_on; may_go_on = has_time_left()) {
        if (done == 0) allowed_ += allowance.for_an_event * std::int64_t(count);
        index.match(std::span(bodies_).subspan(done, count - done), matches_, scratch_, this);
        for (std::size_t at = 0; at < matches_.events(); ++at) visit(events_[done++], matches_[at]);
        if (matches_.events() == 0) break;
      }
      if (done == count) continue;
      const std::vector<std::uint32_t> all = tags_below(tags);
      for (; done < count; ++done) visit(events_[done], Tags(all));
      if (count == kGroupSize) pass_all(tags, next, visit);
      return false;
    }
    return true;
  }
  template <class Next, class Visit>
  static void pass_all(std::size_t tags, Next&& next, Visit&& visit) {
    const std::vector<std::uint32_t> all = tags_below(tags);
    for (flow::Event event; next(event);) visit(event, Tags(all));
  }
  /// Lets the index learn from the events that have been matched. Nobody may be matching meanwhile.
  void report_to(Index& index) { index.absorb(scratch_); }
  /// Adds the work that each tag has been seen to make since the last call.
  void take_work(std::vector<Work>& by_tag) {
    by_tag.resize(std::max(by_tag.size(), work_by_tag_.size()));
    for (std::size_t tag = 0; tag < work_by_tag_.size(); ++tag) by_tag[tag] += std::exchange(work_by_tag_[tag], 0);
  }

 private:
  static constexpr std::size_t kGroupSize = Matches::kMaxEvents;

  static std::vector<std::uint32_t> tags_below(std::size_t end) {
    std::vector<std::uint32_t> tags(end);
    std::iota(tags.begin(), tags.end(), 0);
    return tags;
  }
  bool has_time_left() {
    allowed_ -= 1ns * std::int64_t(stopwatch_.lap());
    return allowed_ >= 0s;
  }
  bool on_check(std::uint32_t tag, Work work, std::size_t) override {
    on_walk(tag, work);
    return has_time_left();
  }
  void on_walk(std::uint32_t tag, Work work) override {
    work_by_tag_[tag] += work;
    if (!has_clock_) allowed_ -= 1ns * std::int64_t(work);
  }
  Verdict run_long_check(std::uint32_t, const LongCheck&, std::size_t) override { return Verdict::accept; }
  bool wants(std::uint32_t) const override { return true; }

  std::array<flow::Event, kGroupSize> events_;
  std::array<Bytes, kGroupSize> bodies_;
  Matches matches_;
  Index::Scratch scratch_;
  Stopwatch stopwatch_{nullptr};
  bool has_clock_ = false;
  Duration allowed_{};
  std::vector<Work> work_by_tag_;
};

}  // namespace weir
