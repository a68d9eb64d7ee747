#pragma once

#include <memory>
#include <string>
#include <vector>

#include "matching/index/placer.h"
#include "matching/index/planner.h"

namespace weir::match {

/// Keeps an index fitted to its load. It decides when to plan again, and then moves the filters that the new plan
/// stores differently. Additions and matching pay for that, in proportion to their own work, and it is spent in slices.
/// It uses no clock, so the same calls give the same index. The Index owns it.
class Adapter {
 public:
  Adapter(Catalog& catalog, Records& records, Placer& placer, BitTable& bits, const Kernels& kernels)
      : catalog_(catalog), records_(records), placer_(placer), bits_(bits), kernels_(kernels) {}

  /// It wants to see one event in this many. Zero means none.
  std::size_t sampling_interval() const;
  /// Takes the sampled events, and is told what matching has taken since the last call.
  void on_matched(std::vector<std::string>& sampled, const MatchCounts& counts);
  void on_added(std::size_t rows, bool is_unplanned);
  void on_removed();
  void use_spare_time();

  bool is_adapting() const { return planner_ || unmoved_ > 0 || bits_.trees().is_adapting(); }

 private:
  void watch_for_shifts(std::size_t matched, Work in_rows, Work in_vain);
  bool is_plan_due() const;
  /// Shows the bit table some of the sampled events, if it has many new filters.
  void teach_bits();
  void spend(Work credit);
  Work plan();
  Work move_some();

  Catalog& catalog_;
  Records& records_;
  Placer& placer_;
  BitTable& bits_;
  const Kernels& kernels_;
  SplitMix random_{1};

  std::vector<std::string> events_;
  std::size_t oldest_event_ = 0;
  // Since planning last began.
  std::size_t new_events_ = 0, added_ = 0, unplanned_ = 0, size_at_planning_ = 0;

  std::size_t lessons_ = 0, next_lesson_ = 0;  ///< The second is in additions to the bit table.
  bool are_programs_outdated_ = false;         ///< They are written again once it has been shown the new events.

  // Recent sums, since filters last moved.
  double recent_events_ = 0, recent_work_ = 0;
  bool are_events_dear_ = false;
  std::size_t watched_events_ = 0;
  Work watched_work_ = 0, watched_in_vain_ = 0;
  Work usual_work_ = 0;     ///< For each event: what the plan expects, or more if planning again did not help.
  Work usual_in_vain_ = 0;  ///< For each event, of the checks that the bit table leads to.

  std::int64_t credit_ = 0;
  std::unique_ptr<Planner> planner_;
  bool is_plan_urgent_ = false;  ///< It is the first from these events, as opposed to a routine review.
  /// Of the last plan. Nothing can be matched while filters move, so matching pays much only if this is large.
  double saving_ = 1;
  std::uint32_t unmoved_ = 0;  ///< The handles below this may be stored by an earlier plan.
};

}  // namespace weir::match
