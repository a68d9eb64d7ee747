#include "core/log/log_mover.h"

#include "core/cluster/settings.h"

namespace weir {

using namespace replica_state;
using namespace replication;

LogMover::LogMover(ReplicaStorage& storage, ReplicaState& state, HolderSelector& selector, MovePlanner& planner,
                   PlacementChange& change, Primary& primary)
    : state_(state),
      selector_(selector),
      planner_(planner),
      change_(change),
      primary_(primary),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      placements_(storage.services().placements) {}

void LogMover::consider_moving() {
  if (!change_.proposal()) leave_slow_disk();
  if (state_.leading().handover) return hand_over();
  if (!context_.clock.housekeeping || change_.has_learner() || state_.leading().evacuation || change_.proposal())
    return;
  if (state_.backup()->progress().complete)
    rebalance();
  else if (state_.backup()->progress().lacks_room)
    replace_backup_without_room();
}

/// Takes one step toward the best placement. There are two complete copies throughout.
void LogMover::rebalance() {
  using Kind = MovePlanner::Step::Kind;
  if (context_.clock.now - state_.changed_at < 2 * context_.settings[setting::heartbeat] ||
      context_.clock.now < change_.next_invite())
    return;
  const MovePlanner::Step step = planner_.next_step(state_.backup()->progress().intent);
  if (step.kind == Kind::stay) {
    last_content_ = context_.clock.now;
    return;
  }
  // One slow answer must not prolong the wait, so the round trip is measured again meanwhile.
  if (planner_.must_wait(state_.changed_at, std::max(state_.changed_at, last_content_))) {
    if (context_.clock.now - placements_.read_at(storage_.id()) > 2 * context_.settings[setting::heartbeat_timeout])
      placements_.refresh(storage_.id());
    return;
  }
  if (step.kind == Kind::add_learner) return change_.add_learner(step.learner);
  const Instant patience_ends =
      std::max(state_.changed_at, last_content_) + 3 * context_.settings[setting::failback_delay];
  if (state_.backup()->progress().is_warming && context_.clock.now < patience_ends) return;
  if (!planner_.is_backup_ready_to_lead() || !change_.directory_is_answering()) return;
  state_.leading().handover.emplace();
  if (step.kind == Kind::make_way) planner_.on_making_way();
}

/// The backup goes on saving new entries until the learner has a complete copy.
void LogMover::replace_backup_without_room() {
  if (context_.clock.now < change_.next_invite()) return;
  if (const BrokerId roomier = selector_.find_roomier(); roomier != kNoBroker) change_.add_learner(roomier);
}

void LogMover::hand_over() {
  if (!change_.proposal() && state_.backup()->progress().complete &&
      state_.backup()->progress().head == local_log_.head()) {
    change_.propose(placement_.backup, *state_.backup());
    state_.leading().handover->resume_at = context_.clock.now + context_.settings[setting::heartbeat];
  }
  // Appends are paused only so that no entry is left unacknowledged by the handover, which is not worth waiting through
  // an outage of the directory. It is safe to resume: whether or not the proposal succeeds, the same two brokers hold
  // what commits.
  if (change_.proposal() && context_.clock.due(state_.leading().handover->resume_at)) state_.leading().handover.reset();
}

std::optional<std::uint64_t> LogMover::bytes_of_blocked_move() {
  if (!state_.backup() || change_.has_learner()) return std::nullopt;
  return planner_.bytes_of_blocked_move();
}

// ---- Leaving a disk that hangs or crawls, or a broker that lags far behind its peers ----
//
// A slow backup is replaced as a dead one is, by a learner that need only hold the log's tail. A slow primary first
// hands the log over to its backup, which then replaces it in that way. Both are ordinary changes of placement, and
// neither needs anything from the slow disk. No holder is dropped until its successor has flushed an entry, so nothing
// moves if every disk stalls at once.

/// Call it only while we have a backup and no undecided proposal.
void LogMover::leave_slow_disk() {
  if (state_.leading().evacuation &&
      !selector_.is_worth_leaving(state_.leading().evacuation->from, state_.leading().evacuation->to))
    change_.drop_learner();
  // A planned handover would wait for ever for a backup whose disk has hung.
  if (state_.leading().handover && !state_.leading().evacuation && !planner_.is_fit_to_lead(placement_.backup))
    state_.leading().handover.reset();
  if (state_.leading().handover) return;
  if (!state_.leading().evacuation && context_.clock.housekeeping) begin_evacuation();
  if (state_.leading().evacuation && state_.leading().evacuation->from == context_.cluster.self &&
      change_.may_evacuate_to(*state_.backup()))
    state_.leading().handover.emplace();
}

void LogMover::begin_evacuation() {
  BrokerId from = context_.cluster.self, to = placement_.backup;
  if (state_.backup()->progress().complete && selector_.is_worth_leaving(from, to)) {
    change_.drop_learner();
  } else {
    from = placement_.backup;
    to = selector_.find_faster_than(from, /*except=*/placement_.backup);
    if (to == kNoBroker || context_.clock.now < change_.next_invite()) return;
    // The log may have been on its way there already.
    if (change_.has_learner() && change_.learner() != to) change_.drop_learner();
    if (!change_.has_learner()) change_.add_learner(to);
  }
  primary_.append({});
  state_.leading().evacuation = Leading::Evacuation{from, to, local_log_.head(), context_.clock.now};
}

}  // namespace weir
