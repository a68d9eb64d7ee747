#include "core/log/placement/own_copy.h"

#include <algorithm>
#include "core/log/placement/site_lease.h"

namespace weir {

using namespace replica_state;
using namespace replication;

OwnCopy::OwnCopy(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, MarkKeepers& keepers)
    : state_(state),
      backfill_(backfill),
      keepers_(keepers),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      placements_(storage.services().placements) {}

std::string OwnCopy::flaw_in_copy() const {
  // A former holder's copy looks whole, but ends where the log went on without it. One that was saved in a later epoch
  // shows that a rebuild of etcd has brought back an old placement.
  const bool is_placement_old = epoch_of(local_log_.saved()) > placement_.epoch && context_.listing.generation > 0;
  if (placement_.has_holders() && !placement_.names(context_.cluster.self) && !is_placement_old)
    return "this broker does not hold the log, which is on " + context_.cluster.name_of(placement_.primary) + " and " +
           context_.cluster.name_of(placement_.backup);
  if (!placement_.has_holders() && local_log_.head() <= kFirstEntry) return "this broker has no copy of the log";
  if (has_unfinished_recovery()) return "this broker's copy is what an interrupted recovery has left";
  if (!has_history() || local_log_.head() < last_needed()) return "this broker's copy is missing saved entries";
  return {};
}

CopyState OwnCopy::copy_state() const {
  const LocalLog& ours = local_log_;
  if (has_unfinished_recovery()) {
    // A restart may have brought back the marks of earlier attempts, whose counts are zero.
    Offset newest = ours.newest_below(ours.head());
    while (count_of(newest) == 0 && epoch_of(newest) > placement_.epoch) newest = ours.newest_below(newest);
    return {.head = ours.head(),
            .saved = end_before_recovery(),
            .newest = newest,
            .history_bytes = ours.history_bytes(),
            .epoch_ends = ours.kept_epoch_ends(placement_.epoch),
            .is_primary_long_silent = is_primary_long_silent(storage_.services(), placement_)};
  }
  return {.head = ours.head(),
          .saved = std::max(ours.saved(), end_before_recovery()),
          .is_working = placement_.names(context_.cluster.self) && ours.is_complete() && state_.is_trusted() &&
                        !storage_.is_repairing(),
          .is_fetching = is_fetching_history(),
          .is_recoverable = flaw_in_copy().empty(),
          .newest = std::max(ours.furthest(), ours.spoiled()),
          .history_bytes = ours.history_bytes(),
          .epoch_ends = ours.kept_epoch_ends(placement_.epoch),
          .is_primary_long_silent = is_primary_long_silent(storage_.services(), placement_)};
}

bool OwnCopy::is_fetching_history() const {
  const bool lacks_entries = local_log_.wanted() && !storage_.is_repair_stuck() && !local_log_.has_tried_every_target();
  return placement_.names(context_.cluster.self) && lacks_entries && !backfill_.has_asked_everyone();
}

bool OwnCopy::has_history() const {
  if (local_log_.is_complete()) return true;
  // The copy must go on below its hole, in the same epoch or in one that is known to have come before.
  const Offset older = local_log_.newest_below(local_log_.start());
  const auto is_in = [&](const std::vector<Offset>& ends) {
    return std::ranges::count(ends, epoch_of(older), epoch_of) > 0;
  };
  const bool spans_epochs = older > local_log_.trimmed() &&
                            (is_in(placement_.epoch_ends) || is_in(local_log_.kept_epoch_ends(placement_.epoch)));
  return (local_log_.can_skip_start() || spans_epochs) && !storage_.state_machine().placeholder().empty();
}

Offset OwnCopy::last_needed() const {
  return std::max({placement_.saved, placement_.recovery.saved, saved_mark(), local_log_.saved(), saved_by_partner_,
                   local_log_.spoiled(), kFirstEntry});
}

bool OwnCopy::was_left_behind() const {
  const LogPosition latest = keepers_.latest();
  const std::uint64_t start = std::max(placement_.start.id, storage_.state_machine().history().latest_id());
  return latest.start > start ||
         (latest.start == start && epoch_of(latest.offset) > placement_.epoch && latest.offset > local_log_.head());
}

bool OwnCopy::is_whole() const {
  return !local_log_.withdrawn() && !has_unfinished_recovery() &&
         local_log_.head() >= std::max({local_log_.saved(), local_log_.spoiled(), kFirstEntry});
}

bool OwnCopy::is_whole_as_of_a_restore() {
  const RecoveryRecord& recovery = placement_.recovery;
  const bool has_etcd_gone_back = context_.listing.lost_writes_in > generation_of(placement_.revision);
  if (!recovery.is_of_a_restore && (recovery.is_pending || !has_etcd_gone_back)) return false;
  return is_whole() && (knows_saved_mark() || mark_reader_.refresh(placement_, 0)) &&
         local_log_.head() >= mark_reader_.under(placement_);
}

bool OwnCopy::has_better_copy() const {
  const RecoveryRecord& recovery = placement_.recovery;
  return recovery.is_pending && recovery.from != context_.cluster.self && !state_.is_trusted() &&
         state_.proposal_tokens.empty() && local_log_.head() > recovery.compared && flaw_in_copy().empty();
}

bool OwnCopy::has_unfinished_recovery() const {
  if (state_.is_trusted() || !local_log_.ends_with_recovery()) return false;
  const Offset head = local_log_.head();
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
bool OwnCopy::has_abandoned_recovery() const {
  const RecoveryRecord& recovery = placement_.recovery;
  const Epoch epoch = epoch_of(local_log_.saved());
  // A placement that knows nothing of that epoch may just be out of date.
  if (epoch > std::max(placement_.epoch, recovery.epoch) && placements_.read_at(storage_.id()) == Instant{})
    return false;
  if (has_unfinished_recovery()) return !recovery.is_pending || epoch != recovery.epoch;
  return state_.is<Waiting>() && !placement_.names(context_.cluster.self) && local_log_.has_stray_placeholders();
}

void OwnCopy::withdraw_abandoned_recovery() {
  if (!has_abandoned_recovery()) return;
  storage_.abandon_incoming_snapshot();
  storage_.withdraw_recovery(std::max(end_before_recovery(), kFirstEntry));
  state_.proposal_tokens.clear();
}

/// A holder's mark follows the last entry that it knew of. The other holder's copy must reach that to be the log.
Offset OwnCopy::end_before_recovery() const {
  const LocalLog& ours = local_log_;
  const auto mark = has_unfinished_recovery() ? ours.after(ours.head() - 1) : ours.end();
  const Offset end = mark == ours.end() ? ours.withdrawn() : mark->previous;
  return placement_.names(context_.cluster.self) && epoch_of(end) <= placement_.epoch ? end : 0;
}

}  // namespace weir
