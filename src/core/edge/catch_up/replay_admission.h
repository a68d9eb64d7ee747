#pragma once

#include <list>

#include "core/edge/catch_up/replay_group.h"
#include "core/edge/catch_up/replay_scheduler.h"
#include "core/edge/progress/backlogs.h"

namespace weir {

/// Keeps the sessions that are behind and in no replay group, and chooses which of them start one. CatchUp owns it.
///
/// Sessions that are *far* behind get groups and places of their own, so that they do not hold up those that missed
/// only a moment.
class ReplayAdmission {
 public:
  using Sessions = std::vector<SessionRef>;

  ReplayAdmission(const TurnClock& clock, const Backlogs& backlogs) : clock_(clock), backlogs_(backlogs) {}

  void add(Session& session) { waiting_.push_back(&session); }
  /// Some may have ended since the last forget_ended().
  const Sessions& waiting() const { return waiting_; }
  void forget_ended();

  /// Returns the members of a new group, or nobody if none may start beside those that exist.
  Sessions take_next(const std::list<ReplayGroup>& replay_groups, const Offsets& now, bool far);
  /// The same for sessions that borrow their filters. They need no place, since they do not read the edge's own index.
  Sessions take_borrowers(const Offsets& now);
  /// The same for sessions that have a place already.
  Sessions take_if(const std::function<bool(const Session&)>& goes);

 private:
  bool is_ready(const Session& session, const Offsets& now, bool far) const;

  const TurnClock& clock_;
  const Backlogs& backlogs_;
  Sessions waiting_;
  std::array<ReplayScheduler, 2> schedulers_;  ///< For near replay groups, and for far ones.
};

}  // namespace weir
