// How a replica obeys an operator's order to recover its log. Nothing is written to the disk until the placement says
// so: first the order, and then each range that is given up. tests/model/orders.pml models this.

#include <algorithm>

#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "protocol/order_lifetime.h"

namespace weir {

using namespace replication;

// ---- Until the order is recorded ----

void Replica::recover(RecoveryOrder order) {
  if (std::ranges::any_of(orders_, [&](const UnrecordedOrder& other) { return other.order.id == order.id; }))
    return order.done({Code::unavailable, "this order has arrived before, and is not recorded yet"});
  orders_.push_back({std::move(order), CopyInquiry(storage_), context_.clock.now + kOrderLifetime});
  context_.clock.wake_at(context_.clock.now);
}

/// Returns true once the order has been carried out, or never will be.
bool Replica::advance(UnrecordedOrder& waiting) {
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
    answer({Code::unavailable, "etcd did not answer"});
  else
    record(*waiting.record);
  return false;
}

std::map<BrokerId, CopyState> Replica::all_copies(const CopyInquiry& inquiry) const {
  std::map<BrokerId, CopyState> copies = inquiry.copies_elsewhere();
  copies[context_.cluster.self] = copy_state();
  return copies;
}

Error Replica::objection_to(UnrecordedOrder& waiting) {
  const bool empty = waiting.order.empty;
  if (is_stranded_learner()) waiting.copies.note_fetching_in_vain(follower()->link().peer);
  Error objection = waiting.copies.judge(copy_state(), empty);
  if (objection.code == Code::unavailable && is_passing_log_on() && learner_) {
    const std::string heir = context_.cluster.name_of(learner());
    objection.message = "this broker has no room for the history, and is passing the log to " + heir +
                        "; if that does not end, make room here, or recover the log on " + heir;
  }
  if (objection.code != Code::ok) return objection;

  if (is_leading() && !empty && storage_.is_repair_stuck()) return {};
  if (is_leading() || (follower() && !is_stranded_learner()) || proposal_ ||
      (is_trusted() && local_log().is_complete()))
    return {Code::invalid_request, "this log is working, or is recovering by itself"};
  if (!empty && is<Waiting>() && placement_.names(context_.cluster.self) && !waiting.record &&
      !mark_reader_.under(placement_))
    return {Code::unavailable, "etcd has yet to say how far this log was saved; try again later"};
  const Salvage salvage(storage_, placement_, all_copies(waiting.copies));
  if (const std::string flaw = flaw_in_copy(); !empty && !flaw.empty() && !has_only_holes(salvage))
    return {Code::data_lost, flaw + "; recover the log on one of its holders, or start it empty if neither is left"};
  if (const BrokerId fuller = salvage.holder_of_more_than_fits(); empty && fuller != kNoBroker) {
    const std::string name = context_.cluster.name_of(fuller);
    return {Code::disk_full, "this broker has no room for the events that are left on " + name +
                                 ", so nothing was done; make room here, or recover the log on " + name};
  }
  return {};
}

/// Whether we follow a source, and need an entry that neither it nor any other broker in reach has. An heir would wait
/// for that for ever, and may be the only broker with room for what is left.
bool Replica::is_stranded_learner() const {
  return follower() && !placement_.names(context_.cluster.self) && !local_log().is_complete() &&
         backfill_.has_asked_everyone();
}

/// Whether this is a holder's copy that reaches as far as the log did, even if damage has left holes in it.
bool Replica::has_only_holes(const Salvage& salvage) const {
  if (!salvage.is_possible() || !placement_.names(context_.cluster.self) || local_log().withdrawn()) return false;
  if (has_unfinished_recovery()) return count_of(local_log().head()) != 0;  // The earlier order found that it does.
  return has_history() && copy_state().newest >= std::max(last_needed(), salvage.newest());
}

RecoveryRecord Replica::record_of(const UnrecordedOrder& waiting) const {
  RecoveryRecord next = placement_.recovery;
  next.order = waiting.order.id;
  if (is_leading()) return next;
  if (!next.is_final()) next.lost_after = next.lost_through = 0;
  next.is_pending = true;
  next.from = waiting.order.empty ? kNoBroker : context_.cluster.self;
  // A later order inherits the doubt, since this record makes the placement look recent.
  const bool is_placement_in_doubt = !context_.cluster.membership.is_stream(id()) &&
                                     !context_.listing.has_all_sessions() &&
                                     generation_of(placement_.revision) < context_.listing.intact_since;
  next.may_be_stale = (next.may_be_stale || is_placement_in_doubt) && !waiting.copies.confirms(copy_state());
  next.compared = 0;
  next.epoch = std::max(next.epoch, placement_.epoch);
  for (const auto& [broker, copy] : all_copies(waiting.copies)) {
    const Offset furthest = std::max({copy.head, copy.saved, copy.newest});
    if (!is_plausible(furthest)) continue;
    next.epoch = std::max(next.epoch, epoch_of(furthest));
    next.saved = std::max(next.saved, copy.saved);
    // If our copy has holes, another with the same head may be better.
    const bool has_holes = broker == context_.cluster.self && !local_log().is_complete();
    if (copy.is_recoverable && !has_holes) next.compared = std::max(next.compared, copy.head);
  }
  // The new log begins above every offset of the old one, so a reader of the old log finds a gap before it. A mark that
  // no placement ever recorded (docs/disk.md) skips exactly kEpochsSkippedByForce, and must not pass for this one.
  next.epoch += kEpochsSkippedByForce + 1;
  return next;
}

/// Call it until the placement has changed.
void Replica::record(const RecoveryRecord& recovery) {
  placements_.propose(id(), with_recovery(placement_, recovery, peers_.gossip().known_write()));
}

// ---- Once it is recorded ----

Error Replica::carry_out(UnrecordedOrder& waiting) {
  if (!placement_.recovery.is_pending) {
    may_skip_lost_entries_ = is_leading();
    return is_leading() ? Error{} : Error{Code::conflict, "the log has just moved, so nothing was done"};
  }
  if (Error objection = objection_to(waiting); objection.code != Code::ok) return objection;
  const bool empty = waiting.order.empty, is_state_lost = empty || !flaw_in_copy().empty();
  const Offset newest = copy_state().newest;
  const Epoch epoch = placement_.recovery.epoch;
  Salvage salvage(storage_, placement_, all_copies(waiting.copies));
  if (epoch_of(std::max(newest, salvage.newest())) >= epoch)
    return {Code::conflict, "a newer copy has just appeared, so nothing was done"};

  withdraw_abandoned_recovery();
  enter<TakingOver>(Cause::forced).forced_reset_count =
      placement_.reset_count + (is_state_lost || placement_.recovery.may_be_stale);
  are_names_in_doubt_ = context_.names_listed_in > 0;
  may_skip_lost_entries_ = !is_state_lost || salvage.is_possible();
  if (salvage.is_possible()) {
    salvage_.emplace(std::move(salvage));
    // No placeholder will mark the end, so no entry of ours that may have been acknowledged may be left out.
    if (is_state_lost && !empty) salvage_->set_end(newest);
    if (is_state_lost) salvage_->begin(epoch, /*is_end_lost=*/empty);
  } else if (is_state_lost) {
    local_log().trim(offset_at(epoch, 0));
    storage_.install_snapshot(offset_at(epoch, 0));
  }
  notice("recovery_forced", !is_state_lost ? "from this copy"
                            : salvage_     ? "from the events that are left"
                                           : "from nothing");
  return {};
}

/// Gives up one entry or range at a time, and each only after every broker in reach has been asked for it.
void Replica::skip_lost_entries() {
  const Bytes placeholder = state_machine().placeholder();
  const bool has_holes = !local_log().is_complete() || storage_.is_repair_stuck();
  may_skip_lost_entries_ = has_holes && !placeholder.empty() && (is_leading() || is<TakingOver>());
  if (!may_skip_lost_entries_ || local_log().is_complete()) salvage_.reset();
  if (!may_skip_lost_entries_ || !backfill_.has_asked_everyone()) return;

  const LocalLog::Hole lost = salvage_ ? salvage_->next_gap(backfill_) : *local_log().wanted();
  if (!placement_.recovery.gives_up(lost.after, lost.newest)) {
    RecoveryRecord next = placement_.recovery;
    next.lost_after = lost.after;
    next.lost_through = lost.newest;
    return record(next);
  }
  if (salvage_)
    local_log().prepend(lost.after, placeholder);
  else if (!local_log().skip_wanted(placeholder))
    return;
  notice("entry_given_up");
  context_.clock.wake_at(context_.clock.now);
}

// ---- On the other brokers, and after a restart ----

/// Call it while we neither are trusted nor follow anybody.
void Replica::attend_to_recorded_order() {
  const BrokerId self = context_.cluster.self;
  const RecoveryRecord& recovery = placement_.recovery;
  const bool may_be_old = placement_.names(self) && !mark_reader_.under(placement_);
  if (has_better_copy() && !may_be_old && !recovery.is_final()) return record(recovery.cancelled());
  // An order to go on from a copy outlasts a restart, and passes to a better copy if it is too late to cancel it. It is
  // given anew, so that the copies are compared again.
  const bool is_ours =
      recovery.is_pending && recovery.from != kNoBroker && (recovery.from == self || has_better_copy());
  if (is_ours && orders_.empty() && context_.clock.due(next_resumption_)) {
    next_resumption_ = context_.clock.now + context_.settings[setting::heartbeat_timeout];
    recover({context_.random() | 1, placement_.revision, /*empty=*/false, [] { return Error{}; }, nullptr});
  }
  // A holder's restart from nothing that no placement recorded has erased what it knew to be saved. So it stays, and
  // keeps the other copy from going on unasked, since that may be an old one.
  const bool has_erased_evidence =
      placement_.names(self) && local_log().is_bare_restart() && epoch_of(local_log().head()) > recovery.epoch;
  if (!has_erased_evidence) withdraw_abandoned_recovery();
}

/// Whether a pending order was given in the belief that this copy was gone.
bool Replica::has_better_copy() const {
  const RecoveryRecord& recovery = placement_.recovery;
  return recovery.is_pending && recovery.from != context_.cluster.self && !is_trusted() && proposal_tokens_.empty() &&
         local_log().head() > recovery.compared && flaw_in_copy().empty();
}

/// Whether our head is a recovery's mark from which the log has not gone on, so that it says nothing of the log.
bool Replica::has_unfinished_recovery() const {
  if (is_trusted() || !local_log().ends_with_recovery()) return false;
  const Offset head = local_log().head();
  const Epoch epoch = epoch_of(head);
  const bool was_recorded = epoch <= placement_.recovery.epoch;
  if (!placement_.has_holders()) return epoch == placement_.recovery.epoch || (was_recorded && count_of(head) == 0);
  const bool is_in_history = epoch == placement_.epoch || head == placement_.saved ||
                             std::ranges::count(placement_.epoch_ends, epoch, epoch_of) > 0;
  if (was_recorded) return !is_in_history;
  // Marks that no placement recorded may share an offset, so only a holder's is known to be the log's own. If it has
  // kept the end of the log, it is as good as any copy.
  if (placement_.names(context_.cluster.self)) return !is_in_history && count_of(head) == 0;
  return !is_in_history || count_of(head) == 0;
}

/// Whether the log never will go on from that mark, or a discard has left placeholders without theirs.
bool Replica::has_abandoned_recovery() const {
  const RecoveryRecord& recovery = placement_.recovery;
  const Epoch epoch = epoch_of(local_log().saved());
  // A placement that knows nothing of that epoch may just be out of date.
  if (epoch > std::max(placement_.epoch, recovery.epoch) && placements_.read_at(id()) == Instant{}) return false;
  if (has_unfinished_recovery()) return !recovery.is_pending || epoch != recovery.epoch;
  return is<Waiting>() && !placement_.names(context_.cluster.self) && local_log().has_stray_placeholders();
}

void Replica::withdraw_abandoned_recovery() {
  if (!has_abandoned_recovery()) return;
  storage_.abandon_incoming_snapshot();
  storage_.withdraw_recovery(std::max(end_before_recovery(), kFirstEntry));
  proposal_tokens_.clear();
}

/// A holder's mark follows the last entry that it knew of. The other holder's copy must reach that to be the log.
Offset Replica::end_before_recovery() const {
  const LocalLog& ours = local_log();
  const auto mark = has_unfinished_recovery() ? ours.after(ours.head() - 1) : ours.end();
  const Offset end = mark == ours.end() ? ours.withdrawn() : mark->previous;
  return placement_.names(context_.cluster.self) && epoch_of(end) <= placement_.epoch ? end : 0;
}

}  // namespace weir
