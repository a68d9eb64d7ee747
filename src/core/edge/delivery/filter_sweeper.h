#pragma once

#include <deque>

#include "core/cluster/context.h"
#include "core/edge/delivery/filter_table.h"
#include "core/edge/delivery/matching_charges.h"

namespace weir {

/// Clears versions that match nothing out of the FilterTable, a slice in each turn. The Dispatcher owns it.
class FilterSweeper {
 public:
  FilterSweeper(Context& context, FilterTable& filters) : context_(context), filters_(filters) {}

  /// Takes all the versions of a session that is stopping. They match nothing once it has stopped, but there may be
  /// millions, so sweep() retires them a slice at a time. The same name may be opened again meanwhile.
  void retire_all(Session& session, std::vector<Version> versions);
  /// Retires some versions, and clears some from the index and the summary. Call it at the end of each turn, with what
  /// matching has taken since the last call.
  void sweep(const MatchingTime& time);
  /// Matching then has little time, since nearly all of it would go on filters that are about to leave the index.
  bool is_clearing_for_a_shed_tenant() const { return clears_index_first_ && !context_.tenants.shedder.shed().empty(); }

 private:
  /// A session that has stopped, and its versions that have yet to be retired.
  struct Departure {
    SessionRef session;
    std::vector<Version> versions;
    std::size_t out_of_index = 0;  ///< So many at the front have left the index.
  };

  void retire_departed(Work most);
  bool rests_from_clearing();
  void clear_retired(Work most);
  /// Returns whether it has finished.
  bool clear_index_first();
  /// Goes on from the version at `done` while the turn has time, and adds to `work`. Returns whether it has finished.
  bool take_out_of_index(std::span<const Version> versions, std::size_t& done, Work& work);

  Context& context_;
  FilterTable& filters_;
  std::deque<Departure> departures_;
  std::size_t retired_out_of_index_ = 0;     ///< So many of the first retired versions have left the index.
  bool clears_index_first_ = false;          ///< Until every version that matches nothing has left the index.
  bool has_cleared_a_large_filter_ = false;  ///< In the previous turn.
  Instant next_clearing_;
};

}  // namespace weir
