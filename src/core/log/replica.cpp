#include "core/log/replica.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "protocol/publication.h"

namespace weir {

using namespace replica_state;
using namespace replication;

Replica::Replica(LogServices& services, LogId id, std::unique_ptr<LocalLog> found,
                 std::unique_ptr<StateMachine> state_machine, std::function<void(bool)> on_leading)
    : context_(services.context),
      peers_(services.peers),
      placements_(services.placements),
      latest_known_(placements_.of(id)),
      storage_(services, id, std::move(found), std::move(state_machine)),
      on_leading_(std::move(on_leading)) {}

void Replica::work() {
  if (latest_known_.revision > placement_.revision) adopt_placement(latest_known_);
  recovery_.advance_orders();
  storage_.work();
  if (context_.cluster.membership.is_stream(id())) local_log().keep_epoch_ends(placement_.epoch);
  for (Replicator* paired : {state_.backup(), change_.learners_replicator()})
    if (paired) paired->work();
  if (change_.proposal()) change_.send_proposal();
  if (state_.is_leading()) {
    primary_.lead();
    if (state_.backup()) mover_.consider_moving();
  } else {
    passive_.stand_by();
  }
  // The log has saved its start, so no later one needs a break for the same reason.
  if (state_.is_same_process && epoch_of(local_log().saved()) >= placement_.epoch) storage_.mend_seal();
  third_copy_.work();
  change_.watch_learner();
  recovery_.skip_lost_entries();
  if (change_.has_learner() && !change_.proposal()) change_.advance_learner();
  if (context_.clock.housekeeping && placement_.names(context_.cluster.self)) selector_.keep_links_open();
  if (context_.clock.housekeeping) check_invariants();
}

/// After a rebuild of etcd the name may have had IDs from any stream. Nothing that a restore could undo puts IDs
/// further ahead of the clock.
std::uint64_t Replica::least_unused_id() const {
  if (context_.names_listed_in == 0) return placement_.id_floor;
  return placements_.highest_id_floor() + (2 * (placements_.highest_id_lead() - 1) << wire::kBitsWithinSeries);
}

/// Checks what must hold between one turn and the next.
void Replica::check_invariants() const {
  const LocalLog& local_log = storage_.local_log();
  WEIR_CHECK(local_log.trimmed() <= local_log.saved());
  WEIR_CHECK(local_log.start() <= local_log.head());
  WEIR_CHECK(!state_.is<Founding>() || !placement_.has_holders());
  WEIR_CHECK(!state_.is<Waiting>() || placement_.has_holders());
  if (state_.is<Following>() || state_.is<Waiting>()) WEIR_CHECK(!change_.has_learner() && !change_.proposal());
  WEIR_CHECK(!change_.has_learner() || change_.learners_replicator());
  WEIR_CHECK(!change_.proposal() || change_.proposal()->revision == placement_.revision);
  if (!state_.is_leading()) return;
  WEIR_CHECK(placement_.primary == context_.cluster.self);
  WEIR_CHECK(local_log.is_complete());
  WEIR_CHECK(epoch_of(local_log.head()) == placement_.epoch);
  WEIR_CHECK(!state_.backup() || state_.backup()->link().peer == placement_.backup);
  WEIR_CHECK(!state_.leading().handover || state_.backup());
  WEIR_CHECK(!state_.leading().evacuation || (state_.backup() && (state_.leading().evacuation->from ==
                                                                  context_.cluster.self) == !change_.has_learner()));
  state_.leading().commits.check_invariants();
}

void Replica::learn_placement(const Placement& placement) {
  placements_.learn(id(), placement);
  if (const Placement& known = placements_.of(id()); known.revision > placement_.revision) adopt_placement(known);
}

void Replica::adopt_placement(const Placement& next) {
  WEIR_CHECK(next.revision > placement_.revision);
  const BrokerId self = context_.cluster.self;
  const bool has_same_holders = next.epoch == placement_.epoch && next.replication_id == placement_.replication_id;
  const RecoveryRecord &before = placement_.recovery, &after = next.recovery;
  if (has_same_holders && before.is_pending == after.is_pending && (!after.is_pending || before.order == after.order)) {
    placement_ = next;
    change_.forget_proposal();  // It has failed, and is made again.
    return;
  }
  // An order ends all trust, since it may replace the copy on any broker.
  const bool may_trust = !has_same_holders && !after.is_pending;
  const bool is_our_proposal = may_trust && change_.has_proposed(next);
  const auto proposal_token = state_.proposal_tokens.find(next.partner_of(self));
  const bool can_lead =
      local_log().is_complete() && next.epoch > epoch_of(std::max(local_log().head(), local_log().saved()));
  const bool we_were_its_learner = proposal_token != state_.proposal_tokens.end() &&
                                   proposal_token->second == next.replication_id && next.primary != next.backup &&
                                   (next.backup == self || (next.primary == self && can_lead));
  const bool trusted = is_our_proposal || (may_trust && we_were_its_learner);
  const bool is_handover = !is_our_proposal && next.backup == placement_.primary;
  placement_ = next;
  change_.forget_proposal();
  state_.is_same_process = trusted;
  state_.changed_at = context_.clock.now;
  change_.invite_nobody_until({});
  passive_.on_new_placement();

  if (state_.backup()) state_.backup()->unpair(placement_);
  std::unique_ptr<Replicator> new_backup;
  if (is_our_proposal && next.primary == self) {
    WEIR_CHECK(change_.has_learner() && change_.learner() == next.backup);
    new_backup = change_.release_learner();
    peers_.send(new_backup->link(), PlacementUpdate{id(), placement_});
  }
  change_.drop_learner();
  if (!trusted || next.primary == self) state_.proposal_tokens.clear();

  if (auto* following = state_.get_if<Following>()) {
    const Link source = following->follower.link();
    if (trusted && next.primary == source.peer) {
      following->is_trusted = true;
      return;
    }
    peers_.send(source, Unpair{id(), following->follower.replication_id(), placement_});
  }
  if (!trusted || next.primary != self) return step_back(trusted);
  const bool was_leading = state_.is_leading();
  // If the log was handed over to us, our backup was its primary, and has its history whatever state its disk is in.
  primary_.start_epoch(std::move(new_backup), /*backup_was_complete=*/is_handover);
  if (!was_leading) on_leading_(true);
}

/// Enters the state for a new placement under which we neither lead nor have a source.
void Replica::step_back(bool trusted) {
  const bool was_leading = state_.is_leading();
  if (trusted)
    state_.enter<TakingOver>(Cause::new_placement);
  else if (placement_.has_holders())
    state_.enter<Waiting>(Cause::new_placement);
  else
    state_.enter<Founding>(Cause::new_placement);
  recovery_.stop_skipping();
  if (!was_leading) return;
  state_.notice(trusted ? "handed_over" : "deposed");
  on_leading_(false);
}

Replicator* Replica::replicator(Link link, ReplicationId replication_id) {
  for (Replicator* candidate : {state_.backup(), change_.learners_replicator(), third_copy_.replicator()})
    if (candidate && candidate->is(link, replication_id)) return candidate;
  return nullptr;
}

void Replica::on(Link from, const Accept& accept) {
  // A restarted backup cannot know whether its earlier process deposed us, or proposed to with a request that is still
  // on its way to the directory. So it is treated as a learner, and nothing commits until a proposal of our own has
  // succeeded, which rules out both.
  // The answer is about the placement that the invitation named. If that is an earlier one, the backup was invited as a
  // proposed learner, and so is known to be the same process.
  if (state_.backup() && state_.backup()->is(from, accept.replication_id) && !accept.is_same_process &&
      state_.backup()->invited_under() == placement_.epoch) {
    if (change_.proposal()) return state_.backup()->unpair(placement_);
    change_.make_backup_a_learner();
    state_.leading().backup_restarted = true;
  }
  if (Replicator* paired = replicator(from, accept.replication_id)) return paired->on(accept);
  peers_.send(from, Unpair{id(), accept.replication_id, placement_});
}

void Replica::on(Link from, const Progress& progress) {
  Replicator* paired = replicator(from, progress.replication_id);
  if (!paired) return peers_.send(from, Unpair{id(), progress.replication_id, placement_});
  if (progress.flushed > progress.head || progress.head > local_log().head() || progress.round > state_.round)
    return peers_.disconnect(from, "it claimed to have what we never sent");
  paired->on(progress);
}

void Replica::on(Link from, const Append& append) {
  const Offset head = local_log().head();
  passive_.on(from, append);
  if (local_log().head() != head) third_copy_.on_appended(append);
}

void Replica::on(Link from, const SnapshotAck& ack) {
  if (Replicator* paired = replicator(from, ack.replication_id)) return paired->on(ack);
  peers_.send(from, Unpair{id(), ack.replication_id, placement_});
}

void Replica::on(Link from, const Unpair& unpair) {
  if (Replicator* paired = replicator(from, unpair.replication_id)) paired->on(unpair);
  if (state_.follower() && state_.follower()->is(from, unpair.replication_id)) state_.follower()->on(unpair);
}

void Replica::on(Link from, const PlacementUpdate& update) {
  recovery_.note_answer(from, update);
  primary_.lease().note_answer(from, update);
  if (update.question != 0) {
    Instant& consulted_at = storage_.services().consulted_by_recovery_at;
    if (from.peer != update.placement.primary) consulted_at = context_.clock.now;
    const std::uint64_t quiet_ms = (context_.clock.now - consulted_at) / 1ms;
    return peers_.send(from, PlacementUpdate{id(), placement_, 0, update.question, copy_.copy_state(), quiet_ms});
  }
  if (update.placement.revision < placement_.revision) peers_.send(from, PlacementUpdate{id(), placement_});
}

Replica::Status Replica::status() const {
  const BrokerId self = context_.cluster.self;
  Status status{"spare", "keeping a copy", kNoBroker, local_log().is_complete() && state_.is_trusted(), false};
  if (state_.follower())
    status.state = state_.follower()->is_third_copy() ? "keeping a third copy" : "catching up as a learner";
  if (recovery_.is_salvaging() && backfill_.lacks_room()) status.state = "no room for the history";
  if (!placement_.names(self)) return status;
  status.role = placement_.primary == self ? "primary" : "backup";
  status.partner = placement_.partner_of(self);
  if (state_.is_leading()) {
    status.settled = primary_.has_two_complete_copies();
    status.has_complete_backup = primary_.has_complete_backup();
    status.state = status.settled    ? "leading"
                   : state_.backup() ? "waiting for the backup's copy"
                                     : "looking for a backup";
    if (state_.backup() && state_.backup()->progress().lacks_room)
      status.state = "the backup has no room for the history";
  } else if (state_.follower()) {
    status.settled = state_.is_trusted() && state_.follower()->is_settled() && !state_.follower()->is_gone();
    status.state = status.settled ? "following" : "catching up";
  } else {
    status.state = status.complete ? "taking over" : "waiting for the other copy";
    if (!state_.is_trusted() && local_log().spoiled() > local_log().head())
      status.state = "waiting for the other copy of a damaged entry";
    else if (!state_.is_trusted() && local_log().furthest() < copy_.saved_mark())
      status.state = "missing saved entries; if the other copy is too, see weir recover";
  }
  if (state_.is<Waiting>() && placement_.recovery.is_pending)
    status.state = "waiting for a recovery; if that was interrupted, run weir recover again";
  if (backfill_.lacks_room()) status.state = "no room for the history";
  if (storage_.is_repairing()) {
    status.complete = status.settled = status.has_complete_backup = false;
    status.state = storage_.is_repair_stuck() ? "damaged, and no copy in reach can repair it; see weir recover"
                                              : "repairing damage on its disk";
  }
  return status;
}

bool Replica::is_stuck_without_backup() const {
  if (!state_.is_leading()) return true;
  // Wait longer if a learner is taking its snapshot, or is in sync. Then only the directory's answer is missing, which
  // is often due to a short election in etcd.
  const Settings& settings = context_.settings;
  const Duration moment = 2 * settings[setting::heartbeat];
  const Replicator* learner = change_.learners_replicator();
  const bool has_prospect =
      learner && (learner->is_in_sync() || learner->has_advanced_since(context_.clock.now - moment));
  const Duration patience = has_prospect ? 4 * settings[setting::heartbeat_timeout] : moment;
  return !state_.backup() && context_.clock.now - state_.leading().backup_changed_at > patience;
}

std::uint64_t Replica::spare_bytes() const {
  const std::uint64_t ours = storage_.services().journal.spare_bytes();
  const Peers& peers = storage_.services().peers;
  return peers.gossip().has_told_its_room(placement().backup)
             ? std::min(ours, peers.gossip().spare_bytes(placement().backup))
             : ours;
}

bool Replica::could_overrun_reserve(std::uint64_t waiting_bytes) const {
  // Several logs share each disk, and what the backup has to spare is known only as of its last heartbeat.
  constexpr std::uint64_t kShareOfReserve = 8, kShareOfSpare = 64;
  if (!state_.is_leading()) return false;
  const std::uint64_t bytes = state_.leading().commits.unsaved_bytes() + waiting_bytes;
  return bytes > context_.settings[setting::disk_reserve_bytes] / kShareOfReserve &&
         bytes > spare_bytes() / kShareOfSpare;
}

std::uint64_t Replica::disk_capacity() const {
  const std::uint64_t ours = storage_.services().journal.capacity();
  const std::uint64_t theirs = state_.backup() ? state_.backup()->progress().disk_capacity : 0;
  return theirs != 0 ? std::min(ours, theirs) : ours;
}

bool Replica::is_disk_exhausted() const {
  return storage_.services().journal.is_exhausted() || (state_.backup() && state_.backup()->progress().disk_exhausted);
}

Shortage Replica::shortage() const {
  return worse_of(storage_.shortage(), state_.backup() ? state_.backup()->progress().shortage : Shortage{});
}

std::optional<std::uint64_t> Replica::room_of_stuck_backup() const {
  if (!state_.backup() || !state_.backup()->progress().lacks_room || change_.has_learner()) return std::nullopt;
  return storage_.services().peers.gossip().spare_bytes(placement_.backup);
}

std::optional<Duration> Replica::earliest_time_of_day() const {
  if (!state_.backup() || !state_.backup()->is_in_sync()) return std::nullopt;
  return std::min(context_.read_time_of_day(), state_.backup()->followers_time_of_day());
}

void Replica::trim_backup_first(Offset offset) {
  if (!state_.backup()) return;
  offset = std::min(offset, local_log().saved());
  state_.backup()->ask_to_trim(offset);
  trim(std::min(offset, trimmed_by_backup()));
}

Offset Replica::trimmed_by_backup() const { return state_.backup() ? state_.backup()->progress().trimmed : 0; }

Replica::Goal Replica::set_goal() {
  WEIR_CHECK(state_.is_leading());
  return {placement_.epoch, local_log().head(), state_.confirm()};
}

bool Replica::has_reached(const Goal& goal) const {
  return can_append() && confirmed() >= goal.round && local_log().saved() >= goal.head;
}

std::string Replica::obstacle_to(const Goal& goal) const {
  if (state_.is_leading() && state_.leading().handover) return "a handover to the backup";
  if (primary_.lease().has_run_out())
    return "a word from etcd or more brokers, since this stream may have been given up";
  if (storage_.flushed() < goal.head) return "its own disk";
  if (!state_.backup()) return "a backup to replace " + context_.cluster.name_of(placement_.backup);
  for (const Replicator* follower :
       {state_.backup(), change_.does_learner_count() ? change_.learners_replicator() : nullptr}) {
    if (!follower) continue;
    const std::string name = context_.cluster.name_of(follower->link().peer);
    if (follower->is_gone() || follower->progress().round < goal.round) return "an answer from the backup " + name;
    if (follower->progress().flushed < goal.head) return "the disk of the backup " + name;
  }
  return "a change of holders to be settled in etcd";
}

void Replica::on(Link from, const CopyReport& theirs) {
  if (theirs.placement.revision < placement_.revision) return peers_.send(from, PlacementUpdate{id(), placement_});
  if (!placement_.names(from.peer)) {
    selector_.note_copy(from.peer, theirs.history_bytes);
    if (state_.is_leading() && primary_.has_two_complete_copies()) primary_.note_spare_copy(from, theirs.question);
    return;
  }
  comparison_.compare_with(from, theirs);
}

bool Replica::is_finished() const {
  // Damage may leave a copy with no head, and yet with entries that the holders lack.
  return state_.is<Waiting>() && !placement_.names(context_.cluster.self) && local_log().furthest() == 0 &&
         !recovery_.has_orders();
}

}  // namespace weir
