// How a log's placement changes. The steps are the same after a backup or a primary dies, after both restart, for a new
// log and for a planned move: add a learner, wait until it is in sync, and propose the pair to the directory.

#include "core/log/replica.h"

#include <fmt/format.h>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/id_floor.h"
#include "protocol/publication.h"

namespace weir {

using namespace replication;

Replica::Replica(LogServices& services, LogId id, std::unique_ptr<LocalLog> found,
                 std::unique_ptr<StateMachine> state_machine, std::function<void(bool)> on_leading)
    : context_(services.context),
      peers_(services.peers),
      placements_(services.placements),
      latest_known_(placements_.of(id)),
      storage_(services, id, std::move(found), std::move(state_machine)),
      on_leading_(std::move(on_leading)),
      changed_at_(context_.clock.now) {}

void Replica::work() {
  if (latest_known_.revision > placement_.revision) adopt_placement(latest_known_);
  orders_.remove_if([this](UnrecordedOrder& waiting) { return advance(waiting); });
  storage_.work();
  if (context_.cluster.membership.is_stream(id())) local_log().keep_epoch_ends(placement_.epoch);
  for (Replicator* paired : {backup(), learners_replicator()})
    if (paired) paired->work();
  if (proposal_) send_proposal();
  if (is_leading())
    lead();
  else
    stand_by();
  if (is_passing_log_on()) {
    if (learner_ && !proposal_) watch_heir();
  } else {
    if (learner_ && !proposal_ && context_.clock.housekeeping) replace_slow_learner();
    if (learner_ && !proposal_ && !is<Founding>()) replace_stalled_learner();
  }
  if (may_skip_lost_entries_) skip_lost_entries();
  if (learner_ && !proposal_) advance_learner();
  if (context_.clock.housekeeping && placement_.names(context_.cluster.self)) selector_.keep_links_open();
  if (context_.clock.housekeeping) check_invariants();
}

bool Replica::is_trusted() const {
  if (const auto* following = std::get_if<Following>(&state_)) return following->is_trusted;
  return is<TakingOver>() || is<Leading>();
}

/// After a rebuild of etcd the name may have had IDs from any stream, and those events may yet be delivered. So each
/// upset begins a later series. It skips two, because the earlier IDs may have run on into the next.
std::uint64_t Replica::least_unused_id(std::uint64_t upsets) const {
  if (context_.names_listed_in == 0) return placement_.id_floor;
  return placements_.highest_id_floor() + (2 * upsets << wire::kBitsWithinSeries);
}

std::optional<std::uint32_t> Replica::forced_reset_count() const {
  return is<TakingOver>() ? std::get<TakingOver>(state_).forced_reset_count : std::nullopt;
}

/// Checks what must hold between one turn and the next.
void Replica::check_invariants() const {
  const LocalLog& local_log = storage_.local_log();
  WEIR_CHECK(local_log.trimmed() <= local_log.saved());
  WEIR_CHECK(local_log.start() <= local_log.head());
  WEIR_CHECK(!is<Founding>() || !placement_.has_holders());
  WEIR_CHECK(!is<Waiting>() || placement_.has_holders());
  if (is<Following>() || is<Waiting>()) WEIR_CHECK(!learner_ && !proposal_);
  WEIR_CHECK(!learner_ || learner_->replicator);
  WEIR_CHECK(!proposal_ || proposal_->placement.revision == placement_.revision);
  if (!is_leading()) return;
  WEIR_CHECK(placement_.primary == context_.cluster.self);
  WEIR_CHECK(local_log.is_complete());
  WEIR_CHECK(epoch_of(local_log.head()) == placement_.epoch);
  WEIR_CHECK(!backup() || backup()->link().peer == placement_.backup);
  WEIR_CHECK(!leading().handover || backup());
  WEIR_CHECK(!leading().evacuation || (backup() && (leading().evacuation->from == context_.cluster.self) == !learner_));
  leading().commits.check_invariants();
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
    proposal_.reset();  // It has failed, and is made again.
    return;
  }
  // An order ends all trust, since it may replace the copy on any broker.
  const bool may_trust = !has_same_holders && !after.is_pending;
  const bool is_our_proposal = may_trust && proposal_ && proposal_->placement.replication_id == next.replication_id &&
                               proposal_->first_epoch <= next.epoch && next.epoch <= proposal_->placement.epoch &&
                               proposal_->placement.primary == next.primary &&
                               proposal_->placement.backup == next.backup;
  const auto proposal_token = proposal_tokens_.find(next.partner_of(self));
  const bool can_lead =
      local_log().is_complete() && next.epoch > epoch_of(std::max(local_log().head(), local_log().saved()));
  const bool we_were_its_learner = proposal_token != proposal_tokens_.end() &&
                                   proposal_token->second == next.replication_id && next.primary != next.backup &&
                                   (next.backup == self || (next.primary == self && can_lead));
  const bool trusted = is_our_proposal || (may_trust && we_were_its_learner);
  const bool is_handover = !is_our_proposal && next.backup == placement_.primary;
  was_forced_ = is_our_proposal && forced_reset_count();
  placement_ = next;
  proposal_.reset();
  is_same_process_ = trusted;
  changed_at_ = context_.clock.now;
  next_invite_ = {};
  source_lock_ = {};

  if (backup()) backup()->unpair(placement_);
  std::unique_ptr<Replicator> new_backup;
  if (is_our_proposal && next.primary == self) {
    WEIR_CHECK(learner_ && learner() == next.backup);
    new_backup = std::move(learner_->replicator);
    learner_.reset();
    peers_.send(new_backup->link(), PlacementUpdate{id(), placement_});
  }
  drop_learner();
  if (!trusted || next.primary == self) proposal_tokens_.clear();

  if (auto* following = std::get_if<Following>(&state_)) {
    const Link source = following->follower.link();
    if (trusted && next.primary == source.peer) {
      following->is_trusted = true;
      return;
    }
    peers_.send(source, Unpair{id(), following->follower.replication_id(), placement_});
  }
  if (!trusted || next.primary != self) return step_back(trusted);
  // If the log was handed over to us, our backup was its primary, and has its history whatever state its disk is in.
  start_epoch(std::move(new_backup), /*backup_was_complete=*/is_handover);
}

/// Enters the state for a new placement under which we neither lead nor have a source.
void Replica::step_back(bool trusted) {
  const bool was_leading = is_leading();
  if (trusted)
    enter<TakingOver>(Cause::new_placement);
  else if (placement_.has_holders())
    enter<Waiting>(Cause::new_placement);
  else
    enter<Founding>(Cause::new_placement);
  may_skip_lost_entries_ = false;
  salvage_.reset();
  if (!was_leading) return;
  notice(trusted ? "handed_over" : "deposed");
  on_leading_(false);
}

/// Does nothing if there is no link.
void Replica::add_learner(Link link) {
  // Only a broker that holds every committed entry may pass its copy on, or else the founder of a new log.
  WEIR_CHECK(is<Leading>() || is<TakingOver>() || is<Founding>());
  WEIR_CHECK(!learner_ && !proposal_);
  if (!link) return;
  placements_.expect_change();
  learner_ = Learner{std::make_unique<Replicator>(storage_, link, placement_, forced_reset_count().has_value())};
  // Only the first attempt is timed. A proposal needs a read of the directory that began after this time, and two
  // brokers that keep taking one learner from each other would otherwise never have one.
  if (learner_added_at_ < changed_at_) learner_added_at_ = context_.clock.now;
}

void Replica::add_replacement_as_learner() {
  if (context_.clock.due(next_invite_)) add_learner(selector_.choose_replacement(changed_at_));
}

/// This also ends any attempt to leave a slow disk.
void Replica::drop_learner() {
  if (learner_) learner_->replicator->unpair(placement_);
  learner_.reset();
  if (is_leading()) leading().evacuation.reset();
}

/// Whether the directory has recently answered a read. We propose only if it has, because a proposal cannot be
/// withdrawn and restricts what we may do until it is decided.
bool Replica::directory_is_answering() {
  const Instant read_at = placements_.read_at(id());
  const bool is_since_change = read_at >= std::max(changed_at_, learner_added_at_);
  const Duration age = context_.clock.now - read_at, lifetime = 4 * context_.settings[setting::heartbeat_timeout];
  // Begin the next read before this one expires, so that the answer stays true while we wait for a distant learner or
  // directory.
  if (!is_since_change || age > lifetime / 2) placements_.refresh(id());
  return is_since_change && age <= lifetime + 2 * std::min(placements_.read_took(id()), kLongestRoundTrip);
}

/// Whether the learner has been told to leave since it was chosen. A draining broker will do in an emergency, but not
/// for a planned move.
bool Replica::is_learner_leaving() {
  const BrokerId broker = learner();
  if (!context_.cluster.membership.has(broker) || !context_.cluster.membership[broker].draining ||
      placement_.names(broker))
    return false;
  if (context_.cluster.membership[broker].retired) return true;
  return backup() && !is_evacuating() && std::ranges::count(selector_.holders(), broker) == 0;
}

/// Drops a learner whose disk has turned out to be slow, unless no better one is available.
void Replica::replace_slow_learner() {
  const BrokerId broker = learner();
  if (is_evacuating() || peers_.gossip().disk_of(broker).is_healthy()) return;
  if (backup()) {
    // This is a planned move, which can wait. Only a drain is worth going on with.
    if (!selector_.is_draining_a_holder() || selector_.is_worth_leaving(broker, context_.cluster.self)) drop_learner();
  } else if (const BrokerId faster = selector_.find_faster_than(broker, kNoBroker); faster != kNoBroker) {
    drop_learner();
    add_learner(faster);
  }
}

/// Passes over a learner that keeps declining, makes no progress, or cannot keep up with a log that need not move.
void Replica::replace_stalled_learner() {
  const Link link = learner_->replicator->link();
  if (learner_->replicator->is_gone() && !peers_.is_alive(link)) return;  // It is replaced as any dead broker is.
  const bool is_move_optional = backup() && !is_evacuating() && !selector_.is_draining_a_holder() &&
                                !is_disk_nearly_full() && !selector_.shares_our_machine(placement_.backup);
  if (!learner_watch_.has_stalled(*learner_->replicator, context_.clock.now, selector_.patience_with(link)) &&
      !(is_move_optional && learner_->replicator->is_falling_behind()))
    return;
  selector_.pass_over(link.peer);
  notice("learner_passed_over", context_.cluster.name_of(link.peer));
  if (backup()) return drop_learner();
  // With no backup, even this learner is better than none.
  if (const Link next = selector_.choose_replacement(changed_at_); next && next.peer != link.peer) {
    drop_learner();
    add_learner(next);
  }
}

void Replica::advance_learner() {
  if (backup() && !is_evacuating() && learner_->replicator->progress().lacks_room) {
    next_invite_ = context_.clock.now + context_.settings[setting::failback_delay];
    return drop_learner();
  }
  bool may_be_full =
      !backup() || is_evacuating() || selector_.is_draining_a_holder() || backup()->progress().lacks_room;
  // It is also worth some of the learner's reserve to get the copies onto separate machines, while it has any to give.
  if (!may_be_full && selector_.shares_our_machine(placement_.backup) && !selector_.shares_our_machine(learner())) {
    may_be_full = !learner_->replicator->progress().disk_exhausted;
    if (!may_be_full) planner_.on_reserve_exhausted();
  }
  if (learner_->replicator->is_gone() || is_learner_leaving() ||
      (learner_->replicator->progress().disk_nearly_full && !may_be_full)) {
    next_invite_ = context_.clock.now + context_.settings[setting::heartbeat] / 4;
    return drop_learner();
  }
  const Progress& progress = learner_->replicator->progress();
  const bool is_heir = is_passing_log_on();
  // A working backup is replaced only by a learner that has a complete copy, and only such a one can lead.
  bool is_ready = backup() || is_heir ? progress.complete : learner_->replicator->is_in_sync();
  if (is_evacuating()) is_ready = may_evacuate_to(*learner_->replicator);
  const bool counted = learner_->counts;
  learner_->counts = directory_is_answering() && is_ready;
  // The learner may have died while we waited for the directory, so it must answer one more probe first.
  if (is_leading() && learner_->counts && !counted) {
    learner_->round = confirm();
    learner_->replicator->probe(learner_->round);
  }
  if (backup() && progress.round < learner_->round) return;
  if (!learner_->counts || progress.head < (is_leading() ? committed() : local_log().head())) return;
  // After a power cut only the disks of the two named brokers are compared, so each must have all that was
  // acknowledged. A broker that is taking over cannot tell how much of its copy was.
  if (progress.flushed == 0 || progress.flushed < (is_leading() ? local_log().saved() : local_log().head())) return;
  // Flush our own copy first. The holder that leaves may be the only one with the log on disk, and a power cut would
  // then lose it.
  if (!is_leading() && storage_.flushed() < local_log().head()) return;
  if (is_heir) return propose(learner(), *learner_->replicator);
  if (!is_leading() && !storage_.is_complete_on_disk()) return;
  // The first placement records that a first entry is saved, so that two erased disks are never mistaken for a new log.
  if (!placement_.has_holders()) local_log().note_saved(local_log().head());
  propose(context_.cluster.self, *learner_->replicator);
}

void Replica::propose(BrokerId primary, const Replicator& partner) {
  const BrokerId self = context_.cluster.self, other = partner.link().peer;
  WEIR_CHECK(is<Leading>() || is<TakingOver>() || is<Founding>());
  WEIR_CHECK(!proposal_);
  WEIR_CHECK(placement_.recovery.is_pending == forced_reset_count().has_value());
  WEIR_CHECK(primary == self ? local_log().is_complete() : primary == other && partner.progress().complete);
  // The partner has all that has been committed, and from now on nothing commits without it.
  WEIR_CHECK(partner.is_in_sync() && (!is_leading() || partner.progress().head >= committed()));
  WEIR_CHECK(&partner == backup() || (learner_ && learner_->counts));
  Placement next = placement_;
  next.recovery = {.order = placement_.recovery.order, .epoch = placement_.recovery.epoch};
  next.epoch = std::max({placement_.epoch, placement_.recovery.epoch, epoch_of(local_log().furthest())}) + 1;
  if (forced_reset_count()) next.epoch += kEpochsSkippedByForce;
  next.primary = primary;
  next.backup = primary == self ? other : self;
  next.replication_id = partner.proposal_token();
  next.saved = is_leading() ? local_log().saved() : local_log().head();
  WEIR_CHECK(!learner_ || partner.progress().flushed >= next.saved);
  if (context_.cluster.membership.is_stream(id())) next.epoch_ends = epoch_ends_of(local_log(), placement_.epoch_ends);
  next.proposed_by_primary = is_leading() ? self : kNoBroker;
  // The state may have been started afresh by an order that the directory has lost, or never recorded.
  const bool was_reset = epoch_of(local_log().head()) >= placement_.epoch + kEpochsSkippedByForce;
  next.reset_count = std::max(forced_reset_count().value_or(0), placement_.reset_count + was_reset);
  if (forced_reset_count() || (placement_.has_holders() && !is_same_process_)) {
    next.recovered_in = next.epoch;
    ++next.recovery_count;
    if (context_.cluster.membership.is_stream(id()))
      next.id_floor = next_id_floor(next, placements_.highest_id_floor(), context_.read_time_of_day());
  }
  if (next.commits_saved_since == 0) next.commits_saved_since = next.epoch;
  // The holder that is leaving is the best source of history besides us, unless it never got a complete copy itself.
  const BrokerId leaving = placement_.partner_of(self);
  if (leaving != other && (!is_leading() || leading().backup_was_complete)) next.former = leaving;
  proposal_ = Proposal{next, peers_.incarnation_of(other), next.epoch};
  send_proposal();
}

void Replica::send_proposal() {
  Placement& next = proposal_->placement;
  const Epoch epoch = std::max(next.epoch, first_unused_epoch(placement_, peers_.gossip().known_write()));
  for (Epoch* same : {&next.recovered_in, &next.commits_saved_since})
    if (*same == next.epoch) *same = epoch;
  next.epoch = epoch;
  placements_.propose(id(), next);
}

Replicator* Replica::replicator(Link link, ReplicationId replication_id) {
  for (Replicator* candidate : {backup(), learners_replicator()})
    if (candidate && candidate->is(link, replication_id)) return candidate;
  return nullptr;
}

void Replica::on(Link from, const Accept& accept) {
  // A restarted backup cannot know whether its earlier process deposed us, or proposed to with a request that is still
  // on its way to the directory. So it is treated as a learner, and nothing commits until a proposal of our own has
  // succeeded, which rules out both.
  // The answer is about the placement that the invitation named. If that is an earlier one, the backup was invited as a
  // proposed learner, and so is known to be the same process.
  if (backup() && backup()->is(from, accept.replication_id) && !accept.is_same_process &&
      backup()->invited_under() == placement_.epoch) {
    if (proposal_) return backup()->unpair(placement_);
    drop_learner();
    learner_ = Learner{std::move(leading().backup)};
    leading().backup_restarted = true;
  }
  if (Replicator* paired = replicator(from, accept.replication_id)) return paired->on(accept);
  peers_.send(from, Unpair{id(), accept.replication_id, placement_});
}

void Replica::on(Link from, const Progress& progress) {
  Replicator* paired = replicator(from, progress.replication_id);
  if (!paired) return peers_.send(from, Unpair{id(), progress.replication_id, placement_});
  if (progress.flushed > progress.head || progress.head > local_log().head() || progress.round > round_)
    return peers_.disconnect(from, "it claimed to have what we never sent");
  paired->on(progress);
}

void Replica::on(Link from, const SnapshotAck& ack) {
  if (Replicator* paired = replicator(from, ack.replication_id)) return paired->on(ack);
  peers_.send(from, Unpair{id(), ack.replication_id, placement_});
}

void Replica::on(Link from, const Unpair& unpair) {
  if (Replicator* paired = replicator(from, unpair.replication_id)) paired->on(unpair);
  if (follower() && follower()->is(from, unpair.replication_id)) follower()->on(unpair);
}

void Replica::on(Link from, const PlacementUpdate& update) {
  for (UnrecordedOrder& waiting : orders_) waiting.copies.on(from, update);
  if (update.question != 0)
    return peers_.send(from, PlacementUpdate{id(), placement_, 0, update.question, copy_state()});
  if (update.placement.revision < placement_.revision) peers_.send(from, PlacementUpdate{id(), placement_});
}

Replica::Status Replica::status() const {
  const BrokerId self = context_.cluster.self;
  Status status{"spare", "keeping a copy", kNoBroker, local_log().is_complete() && is_trusted(), false};
  if (follower()) status.state = "catching up as a learner";
  if (salvage_ && backfill_.lacks_room()) status.state = "no room for the history";
  if (!placement_.names(self)) return status;
  status.role = placement_.primary == self ? "primary" : "backup";
  status.partner = placement_.partner_of(self);
  if (is_leading()) {
    status.settled = backup() && !backup()->is_gone() && backup()->progress().complete &&
                     !(learner_ && learner_->counts) && !proposal_ && !leading().handover;
    status.state = status.settled ? "leading" : backup() ? "waiting for the backup's copy" : "looking for a backup";
    if (backup() && backup()->progress().lacks_room) status.state = "the backup has no room for the history";
  } else if (follower()) {
    status.settled = is_trusted() && follower()->is_settled() && !follower()->is_gone();
    status.state = status.settled ? "following" : "catching up";
  } else {
    status.state = status.complete ? "taking over" : "waiting for the other copy";
    if (!is_trusted() && local_log().spoiled() > local_log().head())
      status.state = "waiting for the other copy of a damaged entry";
    else if (!is_trusted() && local_log().furthest() < saved_mark())
      status.state = "missing saved entries; if the other copy is too, see weir recover";
  }
  if (is<Waiting>() && placement_.recovery.is_pending)
    status.state = "waiting for a recovery; if that was interrupted, run weir recover again";
  if (backfill_.lacks_room()) status.state = "no room for the history";
  if (storage_.is_repairing()) {
    status.complete = status.settled = false;
    status.state = storage_.is_repair_stuck() ? "damaged, and no copy in reach can repair it; see weir recover"
                                              : "repairing damage on its disk";
  }
  return status;
}

void Replica::notice(std::string_view what, std::string_view detail) const {
  context_.telemetry.notice(what, fmt::format("{} at epoch {}{}{}", context_.cluster.membership.name_of(id()),
                                              placement_.epoch, detail.empty() ? "" : ": ", detail));
}

}  // namespace weir
