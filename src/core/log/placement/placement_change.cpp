#include "core/log/placement/placement_change.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/placement/id_floor.h"
#include "core/log/placement/recovery_order.h"
#include "core/log/placement/salvage.h"
#include "core/log/placement/site_lease.h"

namespace weir {

using namespace replica_state;
using namespace replication;

PlacementChange::PlacementChange(ReplicaStorage& storage, ReplicaState& state, HolderSelector& selector,
                                 MovePlanner& planner, const OwnCopy& copy)
    : state_(state),
      selector_(selector),
      planner_(planner),
      copy_(copy),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      peers_(storage.services().peers),
      placements_(storage.services().placements) {}

void PlacementChange::add_learner(Link link) {
  // Only a broker that holds every committed entry may pass its copy on, or else the founder of a new log.
  WEIR_CHECK(state_.is<Leading>() || state_.is<TakingOver>() || state_.is<Founding>());
  WEIR_CHECK(!learner_ && !proposal_);
  if (!link || !selector_.may_pair_with(link.peer)) return;
  placements_.expect_change();
  using enum Replicator::Purpose;
  learner_ = Learner{
      std::make_unique<Replicator>(storage_, link, placement_, state_.forced_reset_count() ? forced_holder : holder)};
  // Only the first attempt is timed. A proposal needs a read of the directory that began after this time, and two
  // brokers that keep taking one learner from each other would otherwise never have one.
  if (learner_added_at_ < state_.changed_at) learner_added_at_ = context_.clock.now;
}

void PlacementChange::add_replacement_as_learner() {
  if (context_.clock.due(next_invite_)) add_learner(selector_.choose_replacement(state_.changed_at));
}

void PlacementChange::make_backup_a_learner() {
  drop_learner();
  learner_ = Learner{std::move(state_.leading().backup)};
}

void PlacementChange::drop_learner() {
  if (learner_) learner_->replicator->unpair(placement_);
  learner_.reset();
  if (state_.is_leading()) state_.leading().evacuation.reset();
}

std::unique_ptr<Replicator> PlacementChange::release_learner() {
  std::unique_ptr<Replicator> replicator = std::move(learner_->replicator);
  learner_.reset();
  return replicator;
}

void PlacementChange::watch_learner() {
  if (state_.is_passing_log_on()) {
    if (learner_ && !proposal_) watch_transferee();
  } else {
    if (learner_ && !proposal_ && context_.clock.housekeeping) replace_slow_learner();
    if (learner_ && !proposal_ && !state_.is<Founding>()) replace_stalled_learner();
  }
}

/// Gives up a transferee that has no room either, or that makes no progress. take_over() then chooses the next.
void PlacementChange::watch_transferee() {
  const Replicator& transferee = *learner_->replicator;
  if (!transferee.is_gone() && !transferee.progress().lacks_room && !peers_.gossip().disk_of(learner()).is_slow() &&
      !learner_watch_.has_stalled(transferee, context_.clock.now, selector_.patience_with(transferee.link())))
    return;
  selector_.pass_over(learner());
  state_.notice("learner_passed_over", context_.cluster.name_of(learner()));
  drop_learner();
}

/// Drops a learner that has turned out to be slow, unless no better one is available.
void PlacementChange::replace_slow_learner() {
  const BrokerId broker = learner();
  if (state_.is_evacuating() || peers_.gossip().is_fit_for(broker, storage_.id())) return;
  if (state_.backup()) {
    // This is a planned move, which can wait. Only a drain is worth going on with.
    if (!selector_.is_draining_a_holder() || selector_.is_worth_leaving(broker, context_.cluster.self)) drop_learner();
  } else if (const BrokerId faster = selector_.find_faster_than(broker, kNoBroker); faster != kNoBroker) {
    drop_learner();
    add_learner(faster);
  }
}

/// Passes over a learner that keeps declining, makes no progress, or cannot keep up with a log that need not move.
void PlacementChange::replace_stalled_learner() {
  const Link link = learner_->replicator->link();
  if (learner_->replicator->is_gone() && !peers_.is_alive(link)) return;  // It is replaced as any dead broker is.
  const bool is_move_optional = state_.backup() && !state_.is_evacuating() && !selector_.is_draining_a_holder() &&
                                !state_.is_disk_nearly_full() && !selector_.shares_our_domain(placement_.backup);
  if (!learner_watch_.has_stalled(*learner_->replicator, context_.clock.now, selector_.patience_with(link)) &&
      !(is_move_optional && learner_->replicator->is_falling_behind()))
    return;
  selector_.pass_over(link.peer);
  state_.notice("learner_passed_over", context_.cluster.name_of(link.peer));
  if (state_.backup()) return drop_learner();
  // With no backup, even this learner is better than none.
  if (const Link next = selector_.choose_replacement(state_.changed_at); next && next.peer != link.peer) {
    drop_learner();
    add_learner(next);
  }
}

/// Whether the learner has been told to leave since it was chosen. A draining broker will do in an emergency, but not
/// for a planned move.
bool PlacementChange::is_learner_leaving() {
  const BrokerId broker = learner();
  if (!context_.cluster.membership.has(broker) || !context_.cluster.membership[broker].draining ||
      placement_.names(broker))
    return false;
  if (context_.cluster.membership[broker].retired) return true;
  return state_.backup() && !state_.is_evacuating() && std::ranges::count(selector_.holders(), broker) == 0;
}

bool PlacementChange::directory_is_answering() {
  const Instant read_at = placements_.read_at(storage_.id());
  const bool is_since_change = read_at >= std::max(state_.changed_at, learner_added_at_);
  const Duration age = context_.clock.now - read_at, lifetime = 4 * context_.settings[setting::heartbeat_timeout];
  // Begin the next read before this one expires, so that the answer stays true while we wait for a distant learner or
  // directory.
  if (!is_since_change || age > lifetime / 2) placements_.refresh(storage_.id());
  return is_since_change && age <= lifetime + 2 * std::min(placements_.read_took(storage_.id()), kLongestRoundTrip);
}

bool PlacementChange::may_evacuate_to(const Replicator& successor) {
  // When a stall of all disks ends, one broker's heartbeat says so before another's does. So between two disks that
  // have both been slow, the difference must outlast a round of heartbeats.
  const bool is_confirmed =
      peers_.gossip().disk_of(state_.leading().evacuation->to).is_healthy() ||
      context_.clock.due(state_.leading().evacuation->began + 3 * context_.settings[setting::heartbeat]);
  return directory_is_answering() && is_confirmed &&
         successor.progress().flushed >= state_.leading().evacuation->test_entry;
}

void PlacementChange::advance_learner() {
  if (state_.backup() && !state_.is_evacuating() && learner_->replicator->progress().lacks_room) {
    next_invite_ = context_.clock.now + context_.settings[setting::failback_delay];
    return drop_learner();
  }
  bool may_be_full = !state_.backup() || state_.is_evacuating() || selector_.is_draining_a_holder() ||
                     state_.backup()->progress().lacks_room;
  // It is also worth some of the learner's reserve to get the copies into separate domains, while it has any to give.
  if (!may_be_full && selector_.shares_our_domain(placement_.backup) && !selector_.shares_our_domain(learner())) {
    may_be_full = !learner_->replicator->progress().disk_exhausted;
    if (!may_be_full) planner_.on_reserve_exhausted();
  }
  if (learner_->replicator->is_gone() || is_learner_leaving() || !selector_.may_pair_with(learner()) ||
      (learner_->replicator->progress().disk_nearly_full && !may_be_full)) {
    next_invite_ = context_.clock.now + context_.settings[setting::heartbeat] / 4;
    return drop_learner();
  }
  const Progress& progress = learner_->replicator->progress();
  const bool knows_takeovers =
      !is_starting_from_disks() || !context_.cluster.membership.is_stream(storage_.id()) || read_takeovers();
  const bool is_transferee = state_.is_passing_log_on();
  // A working backup is replaced only by a learner that has a complete copy, and only such a one can lead.
  bool is_ready = state_.backup() || is_transferee ? progress.complete : learner_->replicator->is_in_sync();
  if (state_.is_evacuating()) is_ready = may_evacuate_to(*learner_->replicator);
  const bool counted = learner_->counts;
  learner_->counts = directory_is_answering() && is_ready;
  // The learner may have died while we waited for the directory, so it must answer one more probe first.
  if (state_.is_leading() && learner_->counts && !counted) {
    learner_->round = state_.confirm();
    learner_->replicator->probe(learner_->round);
  }
  if (state_.backup() && progress.round < learner_->round) return;
  if (!learner_->counts ||
      progress.head < (state_.is_leading() ? state_.leading().commits.committed() : local_log_.head()))
    return;
  // After a power cut only the disks of the two named brokers are compared, so each must have all that was
  // acknowledged. A broker that is taking over cannot tell how much of its copy was.
  if (progress.flushed == 0 || progress.flushed < (state_.is_leading() ? local_log_.saved() : local_log_.head()))
    return;
  // Flush our own copy first. The holder that leaves may be the only one with the log on disk, and a power cut would
  // then lose it.
  if (!state_.is_leading() && storage_.flushed() < local_log_.head()) return;
  if (!knows_takeovers) return;
  if (is_transferee) return propose(learner(), *learner_->replicator);
  if (!state_.is_leading() && !storage_.is_complete_on_disk()) return;
  // The first placement records that a first entry is saved, so that two erased disks are never mistaken for a new log.
  if (!placement_.has_holders()) local_log_.note_saved(local_log_.head());
  propose(context_.cluster.self, *learner_->replicator);
}

bool PlacementChange::is_starting_from_disks() const {
  return state_.forced_reset_count() || (placement_.has_holders() && !state_.is_same_process);
}

/// A stream's disks may have forgotten takeovers, so it learns them from the directory before it starts from those. The
/// learner hears of them before it hears of the placement. It reads the streams' placements too, for
/// LogStart::number. Returns whether all have been read.
bool PlacementChange::read_takeovers() {
  const Membership& membership = context_.cluster.membership;
  bool has_all = true;
  for (std::uint32_t number = 0; number < membership.log_count(); ++number) {
    const LogId log{number};
    if (placements_.read_at(log) < state_.changed_at) {
      placements_.refresh(log);
      has_all = false;
    } else if (const Directory::Revision deposed = placements_.of(log).deposed_revision; deposed != 0) {
      peers_.gossip().takeovers().note(log, deposed + 1);
    }
  }
  return has_all;
}

void PlacementChange::propose(BrokerId primary, const Replicator& partner) {
  const BrokerId self = context_.cluster.self, other = partner.link().peer;
  WEIR_CHECK(state_.is<Leading>() || state_.is<TakingOver>() || state_.is<Founding>());
  WEIR_CHECK(!proposal_ && selector_.may_pair_with(other));
  WEIR_CHECK(placement_.recovery.is_pending == state_.forced_reset_count().has_value());
  WEIR_CHECK(primary == self ? local_log_.is_complete() : primary == other && partner.progress().complete);
  // The partner has all that has been committed, and from now on nothing commits without it.
  WEIR_CHECK(partner.is_in_sync() &&
             (!state_.is_leading() || partner.progress().head >= state_.leading().commits.committed()));
  WEIR_CHECK(&partner == state_.backup() || (learner_ && learner_->counts));
  Placement next = placement_;
  next.recovery = {.order = placement_.recovery.order, .epoch = placement_.recovery.epoch};
  next.epoch = std::max({placement_.epoch, placement_.recovery.epoch, epoch_of(local_log_.furthest())}) + 1;
  const bool has_lost_names = state_.is<TakingOver>() && state_.get_if<TakingOver>()->has_lost_names;
  if (state_.forced_reset_count() || has_lost_names) next.epoch += kEpochsSkippedByForce;
  next.primary = primary;
  next.backup = primary == self ? other : self;
  choose_grantors(context_.cluster.membership, storage_.id(), next);
  next.replication_id = partner.proposal_token();
  next.saved = state_.is_leading() ? local_log_.saved() : local_log_.head();
  WEIR_CHECK(!learner_ || partner.progress().flushed >= next.saved);
  if (context_.cluster.membership.is_stream(storage_.id()))
    next.epoch_ends = epoch_ends_of(local_log_, placement_.epoch_ends);
  next.proposed_by_primary = state_.is_leading() ? self : kNoBroker;
  next.is_fenced_handover = primary != self && state_.is_leading() && state_.leading().are_predecessors_fenced;
  const bool has_new_primary = placement_.has_holders() && (primary != self || !state_.is_leading());
  if (has_new_primary && !context_.cluster.membership.is_stream(storage_.id()))
    next.deposed_revision = placement_.revision;
  // The state may have been started afresh by an order that the directory has lost, or never recorded.
  const bool was_reset = epoch_of(local_log_.head()) >= placement_.epoch + kEpochsSkippedByForce || has_lost_names;
  next.reset_count = std::max(state_.forced_reset_count().value_or(0), placement_.reset_count + was_reset);
  if (next.reset_count > placement_.reset_count) {
    next.reset_at = context_.read_time_of_day() / 1ns;
    next.reset_revision = placement_.revision;
  }
  if (is_starting_from_disks()) {
    next.recovered_in = next.epoch;
    ++next.recovery_count;
    next.start = next_start(next);
    next.last_seen = next.start.last_seen;
    next.started_after = {storage_.state_machine().history().latest_id(), local_log_.head()};
    const bool is_ordered = state_.forced_reset_count() && !placement_.recovery.is_of_a_restore;
    if (context_.cluster.membership.is_stream(storage_.id())) {
      constexpr std::size_t kMostRestarts = 16;
      if (next.restarts.size() >= kMostRestarts) next.restarts.erase(next.restarts.begin());
      next.restarts.push_back({next.start.id, placement_.beginning(), is_ordered});
    }
    if (context_.cluster.membership.is_stream(storage_.id()))
      next.id_floor = next_id_floor(next, placements_.highest_id_floor(), context_.read_time_of_day());
  } else {
    next.last_seen = std::max(next.last_seen, placements_.last_seen_by(storage_.id(), local_log_.saved()));
  }
  if (next.id_lead == 0 && context_.cluster.membership.is_stream(storage_.id())) {
    const std::uint64_t rebuilds = context_.names_listed_in, known = placements_.highest_id_lead();
    next.id_lead = known != 0 ? known : 1 + (rebuilds == 0 ? 0 : rebuilds + placements_.stream_resets());
  }
  if (next.commits_saved_since == 0) next.commits_saved_since = next.epoch;
  // The holder that is leaving is the best source of history besides us, unless it never got a complete copy itself.
  const BrokerId leaving = placement_.partner_of(self);
  if (leaving != other && (!state_.is_leading() || state_.leading().backup_was_complete)) next.former = leaving;
  proposal_ = Proposal{next, peers_.incarnation_of(other), next.epoch};
  send_proposal();
}

LogStart PlacementChange::next_start(const Placement& next) const {
  constexpr std::uint64_t kRandomRange = 1 << 20;  // It tells two histories apart even if a clock has stopped.
  const LogHistory& history = storage_.state_machine().history();
  const std::uint64_t logged = history.latest_id();
  // A start that our copy lacks passes on what was known of it.
  LogStart start = placement_.start.id > logged ? placement_.start : LogStart{};
  if (start.id != 0 && !start.is_lone && !start.is_afresh) start.lost = {start.id, placement_.started_after};
  const Restores& restores = context_.restores;
  const bool was_to_begin_a_timeline = start.is_break() && !start.is_lone && start.id > restores.timeline();
  if (!start.is_break()) start.names_kept_from = restores.names_kept_from(storage_.id());
  const std::uint64_t now = std::max<std::int64_t>(context_.read_time_of_day() / 1ns, 0);
  start.id = std::max({now, logged, placement_.start.id, restores.latest_known_break()}) + 1 +
             next.replication_id % kRandomRange;
  start.is_afresh |= next.reset_count > placement_.reset_count;
  start.voids_filters |= placement_.recovery.is_pending && placement_.recovery.voids_filters;
  if (const auto* taking_over = state_.get_if<TakingOver>()) start.loss = std::max(start.loss, taking_over->loss);
  if (!storage_.is_sealed()) start.loss = std::max(start.loss, LogStart::Loss::since_backup);
  // A stream has seen its own start, and a group the one that it was numbered after.
  const std::uint64_t number = history.starts().empty() ? 0 : history.starts().back().number;
  const std::uint64_t seen = number == 0 || context_.cluster.membership.is_stream(storage_.id()) ? number : number - 1;
  start.last_seen = std::max({seen, placement_.last_seen, copy_.last_seen_by_mark()});
  start.number = std::max(start.last_seen, placements_.highest_start_number()) + 1;
  start.is_lone = !was_to_begin_a_timeline && peers_.gossip().has_a_stream_run_since(start.last_seen);
  return start;
}

void PlacementChange::send_proposal() {
  Placement& next = proposal_->placement;
  const Epoch epoch = std::max(next.epoch, first_unused_epoch(placement_, peers_.gossip().known_write()));
  for (Epoch* same : {&next.recovered_in, &next.commits_saved_since})
    if (*same == next.epoch) *same = epoch;
  next.epoch = epoch;
  placements_.propose(storage_.id(), next);
}

void PlacementChange::keep_proposed_learner() {
  if (!learner_->replicator->is_gone() || !state_.backup()->is_in_sync()) return;
  const Link link = peers_.reach(learner());
  if (!link || peers_.incarnation_of(link.peer) != proposal_->partners_incarnation || !context_.clock.due(next_invite_))
    return;
  next_invite_ = context_.clock.now + context_.settings[setting::heartbeat] / 4;
  learner_->replicator = std::make_unique<Replicator>(storage_, link, placement_, Replicator::Purpose::holder,
                                                      proposal_->placement.replication_id);
  state_.notice("learner_invited_again", context_.cluster.name_of(link.peer));
}

bool PlacementChange::has_proposed(const Placement& next) const {
  return proposal_ && proposal_->placement.replication_id == next.replication_id &&
         proposal_->first_epoch <= next.epoch && next.epoch <= proposal_->placement.epoch &&
         proposal_->placement.primary == next.primary && proposal_->placement.backup == next.backup;
}

}  // namespace weir
