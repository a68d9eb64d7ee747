#pragma once

#include <deque>
#include "base/bursts.h"

#include "core/cluster/context.h"
#include "core/edge/delivery/filter_table.h"
#include "core/edge/delivery/matching_charges.h"

namespace weir {

/// Gives the updates of the index their share of the time, and clears versions that match nothing out of the
/// FilterTable, a slice at a time. The Dispatcher owns it.
class FilterSweeper {
 public:
  FilterSweeper(Context& context, FilterTable& filters) : context_(context), filters_(filters) {}

  /// Takes all the versions of a session that is stopping. They match nothing once it has stopped, but there may be
  /// millions, so sweep() retires them a slice at a time. The same name may be opened again meanwhile.
  void retire_all(Session& session, std::vector<Version> versions);
  /// Retires some versions, starts a slice of updates to the index, and clears some versions from the summary. Call it
  /// while nothing is being matched, with what matching has taken since the last call.
  /// If a round on the workers is sure to follow, the updates may be left to that.
  void sweep(const MatchingTime& time, bool is_round_coming, bool has_time_to_spare = false);
  /// Takes note of the updates that the index has had. sweep() does so too.
  void collect();
  /// Matching then has little time, since nearly all of it would go on filters that are about to leave the index.
  bool is_clearing_for_a_shed_tenant() const { return clears_index_first_ && !context_.tenants.shedder.shed().empty(); }

 private:
  /// A session that has stopped, and its versions that have yet to be retired.
  struct Departure {
    SessionRef session;
    std::vector<Version> versions;
    std::size_t out_of_index = 0;  ///< So many at the front are on their way out of the index.
  };

  void retire_departed(Work most);
  bool rests_from_clearing();
  void remove_replaced();
  void clear_retired(Work most);
  /// Queues the removal of some versions that are not yet retired. Returns whether any were left.
  bool remove_departed_from_index();

  Context& context_;
  FilterTable& filters_;
  Postponement postponement_;
  std::size_t postponed_ = 0;  ///< The replaced versions that the last sweep left in the index.
  std::deque<Departure> departures_;
  bool clears_index_first_ = false;          ///< Until every version that matches nothing has left the index.
  bool has_cleared_a_large_filter_ = false;  ///< In the previous turn.
  Instant next_clearing_;
};

}  // namespace weir
