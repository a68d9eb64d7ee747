#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/step_marker.h"
#include "matching/filter/long_check.h"
#include "matching/index/work_list.h"

namespace weir {

namespace match {
class Lookup;

/// What is about to be done with the handles that are being prefetched.
struct Intent {
  bool adds = true, removes = true;
};
}  // namespace match

/// A *check* decides whether a filter accepts an event that passed one of its rows. The caller of Index::match
/// implements this interface to learn what checks and the walk through the index cost, and to stop matching early.
class CheckObserver {
 public:
  /// Reports a sample of the checks, as a profiler would, so that the figures are right on average and cost very
  /// little. `work` is to be charged to the filter with that tag, which is being run on the event with that
  /// index. If this returns false, that event and the later ones are left unmatched.
  virtual bool on_check(std::uint32_t tag, Work work, std::size_t event) = 0;

  /// Reports a sample of the walk through the index, in the same way. `tag` is that of a filter whose table or row
  /// was read, whether or not it matched.
  virtual void on_walk(std::uint32_t tag, Work work) = 0;

  enum class Verdict { accept, reject, stop };
  /// A check that searches a string longer than kAssumedStringBytes is left to the observer, and on_check() leaves out
  /// the work of reading that string. The observer may answer in place of the filter, or stop matching as above.
  virtual Verdict run_long_check(std::uint32_t tag, const LongCheck& check, std::size_t event) = 0;

  /// While `wants_only_some` is set, this is asked before every check. A filter that is not wanted is not run, and does
  /// not match. Asking counts as much work as a match.
  virtual bool wants(std::uint32_t tag) const = 0;
  bool wants_only_some = false;
  /// Says that wants() is about to be asked about these, so that their cache misses can overlap.
  virtual void prefetch_wants(std::span<const std::uint32_t> /*tags*/) const {}

  /// The marker holds the tag of the filter that is being run.
  using Marker = StepMarker<std::uint32_t>;
  Marker check_marker;

 protected:
  ~CheckObserver() = default;
};

/// What matching has taken so far. Tests and benchmarks read it, since unlike time it is the same on every machine.
struct MatchCounts {
  std::uint64_t events = 0, matches = 0;
  std::uint64_t lookups = 0;  ///< Of keys in hash tables, not counting those that a Bloom filter turned away.
  std::uint64_t visits = 0;   ///< To a node, to eight rows or to 32 digests, each of which is a few cache lines.
  std::uint64_t checks = 0;
  std::uint64_t filters_run = 0;      ///< Where a check was not enough.
  std::uint64_t bit_programs = 0;     ///< Each is run on a whole group of events.
  std::uint64_t constant_visits = 0;  ///< To a node of the trees of subscribers' own constants.
  std::uint64_t bit_checks = 0;       ///< The part of `checks` that those two led to.

  friend MatchCounts operator-(const MatchCounts& a, const MatchCounts& b) {
    return {a.events - b.events,
            a.matches - b.matches,
            a.lookups - b.lookups,
            a.visits - b.visits,
            a.checks - b.checks,
            a.filters_run - b.filters_run,
            a.bit_programs - b.bit_programs,
            a.constant_visits - b.constant_visits,
            a.bit_checks - b.bit_checks};
  }
};

/// The tags that each of a group of events matched. The caller owns it, and reuses it to save allocations.
class Matches {
 public:
  static constexpr std::size_t kMaxEvents = 512;
  using Tags = std::span<const std::uint32_t>;

  /// If the caller sets this, a filter that would have to search a long string is taken to accept the event, and
  /// a tag need not be listed for each of its filters that does.
  bool is_for_routing = false;

  /// How many of the events were matched. It is all of them unless there was a CheckObserver.
  std::size_t events() const { return events_; }
  Tags operator[](std::size_t event) const {
    return {tags_.begin() + starts_[event], tags_.begin() + starts_[event + 1]};
  }
  /// The tags of all the events, in the order of the events.
  Tags all() const { return {tags_.begin(), tags_.end()}; }

  /// Says that none of so many events has a match.
  void clear(std::size_t events) {
    events_ = events;
    tags_.clear();
    std::fill_n(starts_.begin(), events + 1, 0);
  }
  /// Takes the matches of both, for the events that both have. Unless `new_tags` is empty, each tag of `second` is
  /// replaced by its element of that, and is left out if that is UINT32_MAX.
  void merge(const Matches& first, const Matches& second, std::span<const std::uint32_t> new_tags) {
    clear(std::min(first.events_, second.events_));
    std::uint32_t* end = tags_.room(first.tags_.size() + second.tags_.size());
    for (std::size_t event = 0; event < events_; ++event) {
      end = std::ranges::copy(first[event], end).out;
      for (const std::uint32_t tag : second[event]) {
        *end = new_tags.empty() ? tag : new_tags[tag];
        end += *end != UINT32_MAX;
      }
      starts_[event + 1] = end - tags_.begin();
    }
    tags_.commit_to(end);
  }

 private:
  friend class match::Lookup;

  std::size_t events_ = 0;
  match::WorkList<std::uint32_t> tags_;
  std::array<std::uint32_t, kMaxEvents + 1> starts_{};
};

}  // namespace weir
