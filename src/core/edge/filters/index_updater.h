#pragma once

#include <deque>
#include <vector>

#include "core/edge/sessions/session.h"
#include "matching/index/index.h"
#include "ports/work_clock.h"

namespace weir {

/// One of an edge's indexes, with the updates that wait for it. An update is mostly a chain of cache misses, so they
/// are applied a few dozen at a time, which lets the chains overlap. The EdgeIndexes own it.
class IndexUpdater {
 public:
  struct Addition {
    Filter filter;
    FilterVersion version;
    FilterVersion similar;  ///< A version that resembles it, which makes adding quicker, or kNoVersion.
    SessionRef session;
    Work estimated;
  };
  /// Some additions of one tenant took this much longer than it has been charged.
  struct Overrun {
    SessionRef session;
    Work work;
  };
  struct Removal {
    FilterVersion version;
    bool is_retired;  ///< If not, it will be removed again once it is, which does nothing.
    Work estimated;
  };

  IndexUpdater(WorkClock* const& clock, LoadMarker& marker) : clock_(clock), marker_(marker) {}

  void add(Addition addition);
  /// Whether more additions would gain nothing by waiting with these.
  bool has_enough_additions() const;
  bool has_additions() const { return !additions_.empty(); }
  void apply_additions();
  std::vector<Overrun> take_overruns() { return std::exchange(overruns_, {}); }

  void remove(Removal removal) {
    work_of_removals_ += removal.estimated;
    removals_.push_back(removal);
  }
  Work work_of_removals() const { return work_of_removals_; }
  /// Does not wait in the queue. The version must be in the index.
  void remove_now(FilterVersion version);
  bool has_removals() const { return !removals_.empty(); }
  /// Stops once it has taken more than `most`, by the estimates or by the clock, and returns what it took. It appends
  /// the retired versions that have left. For `are_many`, see Index::remove_one_of_many().
  Work apply_removals(Work most, bool are_many, std::vector<FilterVersion>& retired);

  /// Whether the version is in the index, or is waiting to be added.
  bool has(FilterVersion version) const { return version < handles_.size() && handles_[version] != kNotIndexed; }
  /// It lacks the additions that are waiting.
  Index& index() { return index_; }
  const Index& index() const { return index_; }
  std::size_t size() const { return index_.size() + additions_.size(); }
  std::size_t spare_bytes() const;

 private:
  static constexpr Index::Handle kNotIndexed = ~0u, kQueued = ~1u;

  Index::Handle& handle_of(FilterVersion version);
  void prefetch_additions(std::span<const Addition> additions);
  void prefetch_removals();

  WorkClock* const& clock_;
  LoadMarker& marker_;
  Index index_;
  std::vector<Index::Handle> handles_;  ///< By version.
  std::vector<Addition> additions_;
  Work work_of_additions_ = 0, work_of_removals_ = 0;
  std::deque<Removal> removals_;
  std::vector<Overrun> overruns_;
};

}  // namespace weir
