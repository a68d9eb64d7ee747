#pragma once

#include <deque>

#include "core/cluster/context.h"
#include "core/edge/filters/filter_table.h"

namespace weir {

/// What matching has cost, for live events and replays together, whichever tenants caused it.
struct MatchingTime {
  Work total = 0, walk_of_retired = 0, missed_by_estimates = 0;
};

/// Clears versions that match nothing out of the FilterTable, a slice at a time, lets the index adapt, and moves the
/// filters of separated tenants. The Dispatcher owns it.
class FilterSweeper {
 public:
  /// Removing and clearing each get at least this much work in a turn, once they can wait no longer.
  static constexpr Work kLeastWork = 2'000'000;

  FilterSweeper(Context& context, FilterTable& filters) : context_(context), filters_(filters) {}

  /// Takes all the versions of a session that is stopping. They match nothing once it has stopped, but there may be
  /// millions, so sweep() retires them a slice at a time. The same name may be opened again meanwhile.
  void retire_all(Session& session, std::vector<FilterVersion> versions);
  /// Retires some versions, and takes some out of the index and the summary. Call it with what matching has taken since
  /// the last call, and the time that changes have left.
  void sweep(const MatchingTime& time, Work spare);
  /// Matching then has little time, since nearly all of it would go on filters that are about to leave the index.
  bool is_clearing_for_a_shed_tenant() const { return clears_index_first_ && !context_.tenants.shedder.shed().empty(); }

 private:
  /// A session that has stopped, and its versions that have yet to be retired.
  struct Departure {
    SessionRef session;
    std::vector<FilterVersion> versions;
    std::size_t out_of_index = 0;  ///< So many at the front are on their way out of the index.
  };

  void move_separated(Work spare);
  void retire_departed(Work most);
  bool rests_from_clearing();
  bool may_removals_wait() const;
  void clear_retired(Work most);
  /// Queues the removal of some versions that are not yet retired. Returns whether any were left.
  bool remove_departed_from_index();

  Context& context_;
  FilterTable& filters_;
  std::deque<Departure> departures_;
  bool clears_index_first_ = false;          ///< Until every version that matches nothing has left the index.
  bool has_cleared_a_large_filter_ = false;  ///< In the previous turn.
  Instant next_clearing_;
};

}  // namespace weir
