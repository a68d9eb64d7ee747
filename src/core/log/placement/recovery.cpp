#include "core/log/placement/recovery.h"

#include <algorithm>

#include "core/cluster/settings.h"
#include "core/log/placement/site_lease.h"
#include "protocol/order_lifetime.h"

namespace weir {

using namespace replica_state;
using namespace replication;

/// An etcd that is empty does not show that the disks are a backup, unless every broker has changed its address too.
static bool looks_restored(const Context& context) {
  const auto has_moved = [](const Member& member) { return member.retired || member.tenure > 0; };
  return context.listing.lost_writes_in > context.listing.emptied_in ||
         std::ranges::all_of(context.cluster.membership.members, has_moved);
}

Recovery::Recovery(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, OwnCopy& copy,
                   PlacementChange& change)
    : state_(state),
      backfill_(backfill),
      copy_(copy),
      change_(change),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      peers_(storage.services().peers),
      placements_(storage.services().placements) {}

void Recovery::recover(RecoveryOrder order) {
  if (std::ranges::any_of(orders_, [&](const UnrecordedOrder& other) { return other.order.id == order.id; }))
    return order.done({Code::unavailable, "this order has arrived before, and is not recorded yet"});
  orders_.push_back({std::move(order), CopyInquiry(storage_), context_.clock.now + kOrderLifetime});
  context_.clock.wake_at(context_.clock.now);
}

void Recovery::advance_orders() {
  orders_.remove_if([this](UnrecordedOrder& waiting) { return advance(waiting); });
}

void Recovery::note_answer(Link from, const PlacementUpdate& update) {
  for (UnrecordedOrder& waiting : orders_) waiting.copies.on(from, update);
}

/// Returns true once the order has been carried out, or never will be.
bool Recovery::advance(UnrecordedOrder& waiting) {
  RecoveryOrder& order = waiting.order;
  const auto answer = [&order](const Error& outcome) {
    if (order.done) std::exchange(order.done, nullptr)(outcome);
    return true;
  };
  // It goes on asking the brokers that have not answered, since one may return while the directory decides.
  if (!waiting.copies.work(placement_) && !waiting.record) return false;

  if (waiting.record && placement_.recovery.order == order.id) {
    if (waiting.objection.code == Code::ok) waiting.objection = carry_out(waiting);
    if (waiting.objection.code == Code::ok) return answer({});
    record(placement_.recovery.cancelled());
    return false;
  }
  if (waiting.objection.code != Code::ok) return answer(waiting.objection);
  if (placement_.revision != order.revision)
    return answer({Code::conflict, "the log's placement has just changed, so nothing was done"});

  Error expired = order.check_expiry();
  if (!waiting.record) {
    if (Error objection = objection_to(waiting); objection.code != Code::ok) return answer(objection);
    if (expired.code != Code::ok) return answer(expired);
    waiting.record = record_of(waiting);
  }
  // A swap that has had no answer may yet happen, so the order is kept until the placement changes.
  if (expired.code != Code::ok || context_.clock.due(waiting.give_up_at))
    answer({Code::unavailable, storage_.services().directory.why_unreached()});
  else
    record(*waiting.record);
  return false;
}

std::map<BrokerId, CopyState> Recovery::all_copies(const CopyInquiry& inquiry) const {
  std::map<BrokerId, CopyState> copies = inquiry.copies_elsewhere();
  copies[context_.cluster.self] = copy_.copy_state();
  return copies;
}

Error Recovery::objection_to(UnrecordedOrder& waiting) {
  const bool empty = waiting.order.empty;
  storage_.services().consulted_by_recovery_at = context_.clock.now;
  if (is_stranded_learner()) waiting.copies.note_fetching_in_vain(state_.follower()->link().peer);
  const Salvage salvage(storage_, placement_, all_copies(waiting.copies));
  // Only an operator gives up a retired holder's copy, or entries that etcd knows to have been saved.
  const bool is_operators = !waiting.order.is_of_a_restore || placement_.recovery.is_pending;
  Placement awaited = placement_;
  for (BrokerId* holder : {&awaited.primary, &awaited.backup})
    if (is_operators && !waiting.copies.copies_elsewhere().contains(*holder)) *holder = kNoBroker;
  // If nothing later is left anywhere, the copy is the log as it once was. Its last entries were then saved or under
  // way, so only proof that the log went on without them counts against it.
  const Offset head = local_log_.head();
  const bool is_an_earlier_state =
      copy_.is_whole() && (head == local_log_.saved() || salvage.unless_known_abandoned(head) == head);
  const auto is_all_that_is_left = [&] {
    return state_.is<Waiting>() && (copy_.is_whole_as_of_a_restore() || (is_operators && is_an_earlier_state)) &&
           waiting.copies.shows_nothing_beyond(copy_.copy_state(), awaited, salvage);
  };
  if (waiting.order.is_of_a_restore)
    return is_all_that_is_left() ? Error{} : Error{Code::conflict, "another broker may have more of this log"};
  const bool has_gone_back = placement_.names(context_.cluster.self) ? local_log_.head() < copy_.last_needed()
                                                                     : supersedes_older_copy(waiting.copies, salvage);
  if (!empty && !waiting.record && has_gone_back && is_all_that_is_left()) {
    waiting.order.is_of_a_restore = true;
    return check_lease_has_ended(storage_, placement_, all_copies(waiting.copies));
  }
  Error objection = waiting.copies.judge(copy_.copy_state(), empty);
  if (objection.code == Code::unavailable && state_.is_passing_log_on() && change_.has_learner()) {
    const std::string transferee = context_.cluster.name_of(change_.learner());
    objection.message = "this broker has no room for the history, and is passing the log to " + transferee +
                        "; if that does not end, make room here, or recover the log on " + transferee;
  }
  if (objection.code != Code::ok) return objection;

  if (state_.is_leading() && !empty && storage_.is_repair_stuck()) return {};
  if (state_.is_leading() || (state_.follower() && !is_stranded_learner()) || change_.proposal() ||
      (state_.is_trusted() && local_log_.is_complete()))
    return {Code::invalid_request, "this log is working, or is recovering by itself"};
  if (!empty && state_.is<Waiting>() && placement_.names(context_.cluster.self) && !waiting.record &&
      !copy_.knows_saved_mark())
    return {Code::unavailable, "etcd has yet to say how far this log was saved; try again later"};
  // An order that is recorded has waited already.
  if (!placement_.recovery.is_pending)
    objection = check_lease_has_ended(storage_, placement_, all_copies(waiting.copies));
  if (objection.code != Code::ok) return objection;
  if (const std::string flaw = copy_.flaw_in_copy(); !empty && !flaw.empty() && !has_only_holes(salvage))
    return {
        Code::data_lost,
        flaw + (has_gone_back && is_an_earlier_state
                    ? "; the log can go on from it only if no other has more, and every broker answers or is retired"
                    : "; recover the log on one of its holders, or start it empty if neither is left")};
  if (const BrokerId fuller = salvage.holder_of_more_than_fits(); empty && fuller != kNoBroker) {
    const std::string name = context_.cluster.name_of(fuller);
    return {Code::disk_full, "this broker has no room for the events that are left on " + name +
                                 ", so nothing was done; make room here, or recover the log on " + name};
  }
  return {};
}

/// Whether we follow a source, and need an entry that neither it nor any other broker in reach has. A transferee would
/// wait for that for ever, and may be the only broker with room for what is left.
bool Recovery::is_stranded_learner() const {
  return state_.follower() && !placement_.names(context_.cluster.self) && !local_log_.is_complete() &&
         backfill_.has_asked_everyone();
}

/// Whether we hold no role, but have more than a holder that has gone back to a backup. A learner does if the holders
/// died one after the other. Going on from the holder's copy would then destroy entries, so ours takes its place.
bool Recovery::supersedes_older_copy(const CopyInquiry& inquiry, const Salvage& salvage) const {
  if (!local_log_.is_complete() && !salvage.is_possible()) return false;
  return std::ranges::any_of(inquiry.copies_elsewhere(), [this](const auto& entry) {
    const auto& [broker, copy] = entry;
    return placement_.names(broker) && copy.head >= std::max(copy.saved, kFirstEntry) && copy.head < local_log_.head();
  });
}

/// Whether this is a holder's copy that reaches as far as the log did, even if damage has left holes in it.
bool Recovery::has_only_holes(const Salvage& salvage) const {
  if (!placement_.names(context_.cluster.self) || local_log_.withdrawn()) return false;
  const bool reaches_the_end = copy_.copy_state().newest >= std::max(copy_.last_needed(), salvage.newest());
  if (!context_.cluster.membership.is_stream(storage_.id())) {
    if (copy_.has_unfinished_recovery()) return placement_.recovery.from == context_.cluster.self;
    return local_log_.head() != 0 && reaches_the_end;
  }
  if (!salvage.is_possible()) return false;
  if (copy_.has_unfinished_recovery())
    return count_of(local_log_.head()) != 0;  // The earlier order found that it does.
  return copy_.has_history() && reaches_the_end;
}

RecoveryRecord Recovery::record_of(const UnrecordedOrder& waiting) const {
  RecoveryRecord next = placement_.recovery;
  next.order = waiting.order.id;
  if (state_.is_leading()) return next;
  if (!next.is_final()) next.lost_after = next.lost_through = 0;
  next.voids_filters = waiting.order.voids_filters || (next.is_pending && next.voids_filters);
  next.is_pending = true;
  next.from = waiting.order.empty ? kNoBroker : context_.cluster.self;
  const bool is_group = !context_.cluster.membership.is_stream(storage_.id());
  // A later order inherits the doubt, since this record makes the placement look recent.
  const bool is_placement_in_doubt = is_group && !context_.listing.has_all_sessions() &&
                                     generation_of(placement_.revision) < context_.listing.intact_since;
  next.may_be_stale = (next.may_be_stale || is_placement_in_doubt) && !waiting.copies.confirms(copy_.copy_state());
  next.is_of_a_restore = waiting.order.is_of_a_restore;
  // Later names are simply gone if etcd has gone back too. If it still has them, the reset says that they are lost.
  const bool was_stale = placement_.recovery.is_of_a_restore && placement_.recovery.may_be_stale;
  if (next.is_of_a_restore) next.may_be_stale = is_group && (was_stale || !copy_.is_whole_as_of_a_restore());
  next.compared = 0;
  next.epoch = std::max(next.epoch, placement_.epoch);
  for (const auto& [broker, copy] : all_copies(waiting.copies)) {
    const Offset furthest = std::max({copy.head, copy.saved, copy.newest});
    if (!is_plausible(furthest)) continue;
    next.epoch = std::max(next.epoch, epoch_of(furthest));
    next.saved = std::max(next.saved, copy.saved);
    // If our copy has holes, another with the same head may be better.
    const bool has_holes = broker == context_.cluster.self && !local_log_.is_complete();
    if (copy.is_recoverable && !has_holes) next.compared = std::max(next.compared, copy.head);
  }
  // The new log begins above every offset of the old one, so a reader of the old log finds a gap before it. A mark that
  // no placement ever recorded skips exactly kEpochsSkippedByForce, and must not pass for this one.
  next.epoch += kEpochsSkippedByForce + 1;
  return next;
}

void Recovery::record(const RecoveryRecord& recovery) {
  placements_.propose(storage_.id(), with_recovery(placement_, recovery, peers_.gossip().known_write()));
}

Error Recovery::carry_out(UnrecordedOrder& waiting) {
  if (!placement_.recovery.is_pending) {
    may_skip_lost_entries_ = state_.is_leading();
    return state_.is_leading() ? Error{} : Error{Code::conflict, "the log has just moved, so nothing was done"};
  }
  if (Error objection = objection_to(waiting); objection.code != Code::ok) return objection;
  const bool empty = waiting.order.empty, is_of_a_restore = waiting.order.is_of_a_restore;
  const bool is_state_lost = empty || (!is_of_a_restore && !copy_.flaw_in_copy().empty());
  const Offset newest = copy_.copy_state().newest;
  const Epoch epoch = placement_.recovery.epoch;
  Salvage salvage(storage_, placement_, all_copies(waiting.copies));
  if (epoch_of(std::max(newest, salvage.newest())) >= epoch)
    return {Code::conflict, "a newer copy has just appeared, so nothing was done"};

  const bool keeps_sessions = is_state_lost && !empty && !salvage.is_possible();
  const std::string sessions = keeps_sessions ? snapshot_across_holes(storage_) : "";
  copy_.withdraw_abandoned_recovery();
  TakingOver& taking_over = state_.enter<TakingOver>(Cause::forced);
  if (is_of_a_restore || (!is_state_lost && copy_.was_left_behind())) taking_over.loss = LogStart::Loss::since_backup;
  if (keeps_sessions) taking_over.loss = LogStart::Loss::holes;
  taking_over.forced_reset_count = placement_.reset_count + (is_state_lost || placement_.recovery.may_be_stale);
  state_.are_names_in_doubt = context_.names_listed_in > 0;
  may_skip_lost_entries_ = !is_state_lost || salvage.is_possible();
  if (salvage.is_possible()) {
    salvage_.emplace(std::move(salvage));
    // No placeholder will mark the end, so no entry of ours that may have been acknowledged may be left out.
    if (is_state_lost && !empty) salvage_->set_end(newest);
    if (is_state_lost) salvage_->begin(epoch, /*is_end_lost=*/empty);
  } else if (is_state_lost) {
    local_log_.trim(offset_at(epoch, 0));
    storage_.replace_state(offset_at(epoch, 0), sessions);
  }
  state_.notice("recovery_forced", !is_state_lost ? "from this copy"
                                   : salvage_     ? "from the events that are left"
                                                  : "from nothing");
  return {};
}

void Recovery::skip_lost_entries() {
  if (!may_skip_lost_entries_) return;
  if (salvage_ && state_.is<TakingOver>() && local_log_.is_complete() && !salvage_->rebuild_state()) return;
  const Bytes placeholder = storage_.state_machine().placeholder();
  const bool has_holes = !local_log_.is_complete() || storage_.is_repair_stuck();
  may_skip_lost_entries_ = has_holes && !placeholder.empty() && (state_.is_leading() || state_.is<TakingOver>());
  if (!may_skip_lost_entries_ || local_log_.is_complete()) salvage_.reset();
  if (!may_skip_lost_entries_ || !backfill_.has_asked_everyone()) return;

  const LocalLog::Hole lost = salvage_ ? salvage_->next_gap(backfill_) : *local_log_.wanted();
  if (!placement_.recovery.gives_up(lost.after, lost.newest)) {
    RecoveryRecord next = placement_.recovery;
    next.lost_after = lost.after;
    next.lost_through = lost.newest;
    return record(next);
  }
  if (salvage_)
    local_log_.prepend(lost.after, placeholder);
  else if (!local_log_.skip_wanted(placeholder))
    return;
  state_.notice("entry_given_up");
  context_.clock.wake_at(context_.clock.now);
}

void Recovery::stop_skipping() {
  may_skip_lost_entries_ = false;
  salvage_.reset();
}

void Recovery::attend_to_recorded_order() {
  const BrokerId self = context_.cluster.self;
  const RecoveryRecord& recovery = placement_.recovery;
  const bool may_be_old = placement_.names(self) && !copy_.knows_saved_mark();
  if (copy_.has_better_copy() && !may_be_old && !recovery.is_final()) return record(recovery.cancelled());
  // An order to go on from a copy outlasts a restart, and passes to a better copy if it is too late to cancel it. It is
  // given anew, so that the copies are compared again.
  const bool is_ours =
      recovery.is_pending && recovery.from != kNoBroker && (recovery.from == self || copy_.has_better_copy());
  // A spare copy is soon discarded if the log is working, and a holder's that lacks nothing is compared as usual.
  const Duration timeout = context_.settings[setting::heartbeat_timeout];
  const bool is_of_a_restore = state_.is<Waiting>() && context_.clock.now > state_.changed_at + 2 * timeout &&
                               (recovery.is_of_a_restore || looks_restored(context_)) &&
                               copy_.is_whole_as_of_a_restore() &&
                               (!placement_.names(self) || local_log_.head() < copy_.last_needed());
  if ((is_ours || (is_of_a_restore && !recovery.is_pending)) && orders_.empty() &&
      context_.clock.due(next_resumption_)) {
    next_resumption_ = context_.clock.now + timeout;
    recover({context_.random() | 1, placement_.revision, /*empty=*/false, [] { return Error{}; }, nullptr,
             is_of_a_restore});
  }
  // A holder's restart from nothing that no placement recorded has erased what it knew to be saved. So it stays, and
  // keeps the other copy from going on unasked, since that may be an old one.
  const bool has_erased_evidence =
      placement_.names(self) && local_log_.is_bare_restart() && epoch_of(local_log_.head()) > recovery.epoch;
  if (!has_erased_evidence) copy_.withdraw_abandoned_recovery();
}

}  // namespace weir
