#include "core/log/placement/copy_comparison.h"

#include <algorithm>

#include "core/cluster/settings.h"

namespace weir {

using namespace replica_state;
using namespace replication;

CopyComparison::CopyComparison(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, OwnCopy& copy,
                               Recovery& recovery)
    : state_(state),
      backfill_(backfill),
      copy_(copy),
      recovery_(recovery),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      peers_(storage.services().peers) {}

void CopyComparison::report_copy(Waiting& waiting) {
  const bool is_member = placement_.names(context_.cluster.self);
  const BrokerId recipient = is_member ? placement_.partner_of(context_.cluster.self) : placement_.primary;
  if (!is_member && local_log_.furthest() == 0) return;
  const Link link = peers_.reach_by_any_path(recipient);
  if (is_member) copy_.refresh_saved_mark(peers_.incarnation_on(link));
  if (!link || context_.clock.now < waiting.next_report) return;
  waiting.next_report = context_.clock.now + context_.settings[setting::heartbeat];
  // The mark of an interrupted recovery would make our partner's copy seem out of date, though it may be the whole log.
  if (is_member && copy_.has_unfinished_recovery())
    return peers_.send(link, PlacementUpdate{storage_.id(), placement_});
  // This copy might be the better one once its holes are filled, so we do not report it until we have tried to fill
  // them.
  if (is_member && may_fill_a_hole_from(recipient))
    return peers_.send(link, PlacementUpdate{storage_.id(), placement_});
  send_copy_report(link);
}

void CopyComparison::send_copy_report(Link link) {
  const LocalLog& ours = local_log_;
  // A recovery was ordered because entries were lost, so a partner must not go on from those that it kept.
  if (ours.withdrawn())
    return peers_.send(link, CopyReport{storage_.id(), placement_, 0, ours.withdrawn(), false, 0, ours.history_bytes(),
                                        0, report_question()});
  peers_.send(link,
              CopyReport{storage_.id(), placement_, ours.head(), ours.saved(), ours.is_complete(), ours.furthest(),
                         ours.history_bytes(), ours.spoiled_at_most(), report_question(), storage_.is_sealed()});
}

/// Every acknowledged entry reached both disks, so one holder with its seal intact vouches for the log. One that lacks
/// saved entries, as with an empty disk, vouches for nothing, and whatever it is given has its partner's seal.
void CopyComparison::compare_seals(const CopyReport& theirs) {
  const Offset saved = std::max({placement_.saved, theirs.saved, local_log_.saved(), kFirstEntry});
  if (!theirs.is_sealed && local_log_.furthest() < saved) storage_.break_seal();
  // Each side raises its furthest() to the other's, so only what was on our own disk shows that it is no older.
  const bool has_nothing_more =
      std::max(theirs.furthest, theirs.spoiled) <= std::max(local_log_.head(), furthest_on_disk_);
  if (theirs.is_sealed && saved <= theirs.furthest && has_nothing_more) storage_.mend_seal();
}

bool CopyComparison::may_fill_a_hole_from(BrokerId partner) const {
  if (backfill_.lacks_room()) return false;
  if (!local_log_.is_complete()) return !backfill_.was_refused_by(partner) || !backfill_.has_asked_everyone();
  return local_log_.wants_to_advance() && !local_log_.has_tried_every_target();
}

void CopyComparison::compare_with(Link from, const CopyReport& theirs) {
  const BrokerId self = context_.cluster.self;
  if (state_.is_leading() || state_.follower() || !placement_.names(self)) return;
  copy_.note_saved_by_partner(theirs.saved);
  if (auto* taking_over = state_.get_if<TakingOver>()) taking_over->partner_restarted = true;
  if (state_.is_trusted()) return;
  compare_seals(theirs);
  if (!local_log_.is_complete()) return;
  // The recovery was ordered in the belief that the partner's copy was gone. To go on with it would destroy that copy.
  if (copy_.has_unfinished_recovery()) return;

  // Damage may have cut later entries off from either head. We compare only once we have tried to reach them.
  storage_.advance();
  if (may_fill_a_hole_from(from.peer)) return;
  if (theirs.furthest > theirs.head && is_plausible(theirs.furthest)) local_log_.aim_for(theirs.furthest);
  // A partner without the history cannot take over, but may have acknowledged entries that our disk has lost.
  if (!theirs.complete && is_plausible(theirs.head)) local_log_.aim_for(theirs.head);
  if (may_fill_a_hole_from(from.peer)) return;

  // Both holders have restarted. Every acknowledged entry reached both disks, so the longer copy has them all, unless
  // both disks have gone back. Only the saved mark can show that. Each side makes this comparison for itself.
  if (!copy_.refresh_saved_mark(peers_.incarnation_on(peers_.reach_by_any_path(from.peer)))) return;
  compare_seals(theirs);  // Our head may have advanced.
  const bool goes_further = !theirs.complete || local_log_.head() > theirs.head ||
                            (local_log_.head() == theirs.head && placement_.primary == self);
  const bool has_all_saved = local_log_.head() >= std::max({placement_.saved, placement_.recovery.saved,
                                                            copy_.saved_mark(), theirs.saved, local_log_.saved()});
  if (std::max(local_log_.furthest(), theirs.furthest) < copy_.saved_mark() && copy_.take_first_report_of_loss())
    state_.notice("saved_entries_missing", "both copies end before what was saved, so the log waits; see weir recover");
  if (!goes_further || !has_all_saved || is_last_entry_spoiled_on_both(theirs)) return;
  if (placement_.recovery.is_final()) return;
  if (placement_.recovery.is_pending) return recovery_.record(placement_.recovery.cancelled());
  if (std::max(local_log_.last_remains(), theirs.spoiled) > local_log_.head())
    state_.notice("unfinished_entry_dropped", "neither holder has it intact, and its write was probably interrupted");
  TakingOver& taking_over = state_.enter<TakingOver>(Cause::best_copy);
  taking_over.partner_restarted = true;
  // Whoever had the later copies would have put their placement back, so there is nothing to wait for.
  if (copy_.was_left_behind()) {
    state_.notice("saved_entries_missing", "the log had gone on from both copies, and its clients are told");
    taking_over.loss = LogStart::Loss::since_backup;
    taking_over.has_lost_names = !context_.cluster.membership.is_stream(storage_.id()) &&
                                 context_.listing.emptied_in > generation_of(placement_.revision);
  }
  state_.are_names_in_doubt = context_.names_listed_in > 0;
  if (!storage_.is_sealed())
    state_.notice("restored_from_a_copy", "no holder has its original files, so clients are told");
  state_.notice("recovered_from_disk");
}

/// No record says yet that the last entries were saved. But an entry that reached both disks whole may have been
/// acknowledged, and so may one that reached ours, if the other disk has lost what it had.
bool CopyComparison::is_last_entry_spoiled_on_both(const CopyReport& theirs) const {
  const Offset head = local_log_.head(), saved = std::max(placement_.saved, local_log_.saved());
  const bool is_their_disk_lost = std::max({theirs.head, theirs.furthest, theirs.spoiled}) < saved;
  return local_log_.spoiled_at_most() > head && (theirs.spoiled > head || is_their_disk_lost);
}

void CopyComparison::on(Link, const DiscardCopy& discard) {
  const bool is_spare = !placement_.names(context_.cluster.self) && !state_.follower() && !state_.is_trusted();
  // A copy with entries of a later epoch is kept: the sender may have been deposed, with us as the new backup, although
  // neither of us knows it yet.
  const bool may_be_newer = epoch_of(local_log_.head()) > placement_.epoch;
  // A source that we have followed since our report may have proposed us.
  const bool may_be_proposed = discard.answer != report_question();
  if (!is_spare || discard.placement.revision != placement_.revision || may_be_newer || may_be_proposed) return;
  storage_.discard();
  state_.proposal_tokens.clear();  // An empty copy must not be trusted, even if such a placement appears later.
}

}  // namespace weir
