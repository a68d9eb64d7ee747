// A replica while it does not lead: following, taking over, founding a log, and recovering after a restart.

#include <algorithm>
#include <span>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "core/log/settings.h"

namespace weir {

using namespace replication;

void Replica::stand_by() {
  const BrokerId self = context_.cluster.self;
  if (follower() && follower()->is_gone()) on_source_lost();
  // In the other states a source or a learner may have been told where our head is.
  if (is<Waiting>()) storage_.advance();
  if (follower() || placement_.names(self) || salvage_)
    backfill_.work({follower() ? follower()->link().peer : placement_.partner_of(self), placement_.former});
  if (auto* following = std::get_if<Following>(&state_)) return follow(*following);

  // We have no source to tell us when the placement changes, so we poll the directory.
  if (placements_.read_at(id()) <
      std::max(changed_at_, context_.clock.now - context_.settings[setting::heartbeat_timeout]))
    placements_.refresh(id());
  if (proposal_) return;
  if (const auto* taking_over = std::get_if<TakingOver>(&state_)) return take_over(*taking_over);
  attend_to_recorded_order();
  if (auto* waiting = std::get_if<Waiting>(&state_)) return report_copy(*waiting);
  if (!placement_.recovery.is_pending && orders_.empty()) found_log();
}

void Replica::on_source_lost() {
  changed_at_ = context_.clock.now;
  if (is_trusted())
    enter<TakingOver>(Cause::source_lost);
  else if (!placement_.has_holders())
    enter<Founding>(Cause::source_lost);
  else
    enter<Waiting>(Cause::source_lost);
}

/// The source invites us again, and is followed once the rebuild has ended.
void Replica::refuse_unlisted_names() {
  refused_generation_ = follower()->next_generation();
  peers_.send(follower()->link(), Unpair{id(), follower()->replication_id(), placement_});
  on_source_lost();
}

void Replica::follow(Following& following) {
  Follower& follower = following.follower;
  if (context_.clock.housekeeping) {
    peers_.reach(follower.link().peer);
    follower.set_intent(planner_.intent_if_leading());
  }
  follower.set_lacks_room(backfill_.lacks_room());
  follower.work();
  if (!follower.is_in_sync()) return;
  proposal_tokens_[follower.link().peer] = follower.proposal_token();
  // A holder that is in sync with its partner holds every committed entry. An order may yet be cancelled.
  if (placement_.names(context_.cluster.self) && !placement_.recovery.is_pending) following.is_trusted = true;
}

void Replica::take_over(const TakingOver& taking_over) {
  WEIR_CHECK(!proposal_);
  // With no room for the history we can never take over, but a partner that has restarted can. Its disk has all that
  // was committed, because the disk of a backup without the history does not count for that.
  if (backfill_.lacks_room() && taking_over.partner_restarted && !taking_over.forced_reset_count &&
      context_.clock.housekeeping)
    if (const Link link = peers_.reach_by_any_path(placement_.partner_of(context_.cluster.self)))
      send_copy_report(link);
  if (is_passing_log_on() && backfill_.lacks_room() && !learner_ && context_.clock.housekeeping &&
      context_.clock.now >= changed_at_ + context_.settings[setting::heartbeat_timeout]) {
    add_learner(selector_.choose_heir());
    if (learner_) notice("heir_chosen", context_.cluster.name_of(learner()));
  }
  // Wait until our copy is complete on disk, because our snapshot may replace the partner's copy, which may be the only
  // other complete one. The takeover could not be proposed before this flush anyway.
  if (learner_ || !storage_.is_complete_on_disk()) return;
  // A partner that may be up, and has not told us that it restarted, is probably about to invite us.
  const BrokerId partner = placement_.partner_of(context_.cluster.self);
  const bool partner_may_lead = placement_.names(context_.cluster.self) && !taking_over.partner_restarted &&
                                !taking_over.forced_reset_count &&
                                (peers_.reach(partner) || peers_.detector().is_being_redialled(partner));
  if (!partner_may_lead || context_.clock.due(changed_at_ + context_.settings[setting::heartbeat_timeout]))
    add_replacement_as_learner();
}

/// A backup that has no room for the history cannot lead when its primary is lost. But it is trusted, so it can do as a
/// primary does in a handover: bring a learner into sync, and propose that one as the primary and itself as the backup.
/// The learner must first have a complete copy, for which it fetches the history from whoever has it.
bool Replica::is_passing_log_on() const {
  return is<TakingOver>() && !forced_reset_count() && !local_log().is_complete();
}

/// Gives up an heir that has no room either, or that makes no progress. take_over() then chooses the next.
void Replica::watch_heir() {
  const Replicator& heir = *learner_->replicator;
  if (!heir.is_gone() && !heir.progress().lacks_room && !peers_.gossip().disk_of(learner()).is_slow() &&
      !learner_watch_.has_stalled(heir, context_.clock.now, selector_.patience_with(heir.link())))
    return;
  selector_.pass_over(learner());
  notice("learner_passed_over", context_.cluster.name_of(learner()));
  drop_learner();
}

void Replica::found_log() {
  // Unlike a stream's, a group's placement is known to few brokers. If etcd may have lost it, an operator must decide.
  if (const Membership& membership = context_.cluster.membership;
      !membership.is_stream(id()) && membership.first_generation_of(id()) < context_.listing.intact_since)
    return drop_learner();
  const auto& choices = selector_.holders();
  const auto rank = std::ranges::find(choices, context_.cluster.self) - choices.begin();
  // If we have real entries but there is no placement, the directory has been lost, and an operator must decide what to
  // do.
  const bool is_new = placements_.read_at(id()) != Instant{} && local_log().head() <= kFirstEntry;
  // If our disk hangs, leave the founding to a faster broker. Our first entry would never be flushed, and meanwhile our
  // learner could not found the log.
  const auto founders = std::span(choices).first(std::min<std::size_t>(choices.size(), kPossibleFounders));
  const auto is_faster = [this](BrokerId founder) {
    return peers_.gossip().disk_of(context_.cluster.self).is_slow() && peers_.reach(founder) &&
           selector_.is_worth_leaving(context_.cluster.self, founder);
  };
  if (std::ranges::any_of(founders, is_faster)) return drop_learner();
  if (learner_ || !is_new ||
      !context_.clock.due(std::max(next_invite_, changed_at_ + rank * context_.settings[setting::failback_delay])))
    return;
  if (!local_log().is_complete()) storage_.discard();  // Another founder had sent us part of its copy.
  if (local_log().head() == 0) storage_.append(kFirstEntry, {});
  // Brokers start at slightly different times. Waiting for the right backup saves moving it later.
  if (rank == 0 && choices.size() > 1 && context_.clock.now < changed_at_ + context_.settings[setting::failback_delay])
    return add_learner(choices[1]);
  add_replacement_as_learner();
}

void Replica::report_copy(Waiting& waiting) {
  const bool is_member = placement_.names(context_.cluster.self);
  const BrokerId recipient = is_member ? placement_.partner_of(context_.cluster.self) : placement_.primary;
  if (!is_member && local_log().furthest() == 0) return;
  const Link link = peers_.reach_by_any_path(recipient);
  if (is_member) mark_reader_.refresh(placement_, peers_.incarnation_on(link));
  if (!link || context_.clock.now < waiting.next_report) return;
  waiting.next_report = context_.clock.now + context_.settings[setting::heartbeat];
  // The mark of an interrupted recovery would make our partner's copy seem out of date, though it may be the whole log.
  if (is_member && has_unfinished_recovery()) return peers_.send(link, PlacementUpdate{id(), placement_});
  // This copy might be the better one once its holes are filled, so we do not report it until we have tried to fill
  // them.
  if (is_member && may_fill_a_hole_from(recipient)) return peers_.send(link, PlacementUpdate{id(), placement_});
  send_copy_report(link);
}

void Replica::send_copy_report(Link link) {
  const LocalLog& ours = local_log();
  // A recovery was ordered because entries were lost, so a partner must not go on from those that it kept.
  if (ours.withdrawn())
    return peers_.send(
        link, CopyReport{id(), placement_, 0, ours.withdrawn(), false, 0, ours.history_bytes(), 0, report_question()});
  peers_.send(link, CopyReport{id(), placement_, ours.head(), ours.saved(), ours.is_complete(), ours.furthest(),
                               ours.history_bytes(), ours.spoiled(), report_question()});
}

bool Replica::may_fill_a_hole_from(BrokerId partner) const {
  if (backfill_.lacks_room()) return false;
  if (!local_log().is_complete()) return !backfill_.was_refused_by(partner) || !backfill_.has_asked_everyone();
  return local_log().wants_to_advance() && !local_log().has_tried_every_target();
}

void Replica::on(Link from, const CopyReport& theirs) {
  const BrokerId self = context_.cluster.self;
  if (theirs.placement.revision < placement_.revision) return peers_.send(from, PlacementUpdate{id(), placement_});
  if (!placement_.names(from.peer)) {
    selector_.note_copy(from.peer, theirs.history_bytes);
    if (is_leading() && status().settled) note_spare_copy(from, theirs.question);
    return;
  }
  if (is_leading() || follower() || !placement_.names(self)) return;
  saved_by_partner_ = std::max(saved_by_partner_, theirs.saved);
  if (auto* taking_over = std::get_if<TakingOver>(&state_)) taking_over->partner_restarted = true;
  if (is_trusted() || !local_log().is_complete()) return;
  // The recovery was ordered in the belief that the partner's copy was gone. To go on with it would destroy that copy.
  if (has_unfinished_recovery()) return;

  // Damage may have cut later entries off from either head. We compare only once we have tried to reach them.
  storage_.advance();
  if (may_fill_a_hole_from(from.peer)) return;
  if (theirs.furthest > theirs.head && is_plausible(theirs.furthest)) local_log().aim_for(theirs.furthest);
  // A partner without the history cannot take over, but may have acknowledged entries that our disk has lost.
  if (!theirs.complete && is_plausible(theirs.head)) local_log().aim_for(theirs.head);
  if (may_fill_a_hole_from(from.peer)) return;

  // Both holders have restarted. Every acknowledged entry reached both disks, so the longer copy has them all, unless
  // both disks have gone back. Only the saved mark can show that. Each side makes this comparison for itself.
  if (!mark_reader_.refresh(placement_, peers_.incarnation_on(peers_.reach_by_any_path(from.peer)))) return;
  const bool goes_further = !theirs.complete || local_log().head() > theirs.head ||
                            (local_log().head() == theirs.head && placement_.primary == self);
  const bool has_all_saved = local_log().head() >= std::max({placement_.saved, placement_.recovery.saved, saved_mark(),
                                                             theirs.saved, local_log().saved()});
  if (std::max(local_log().furthest(), theirs.furthest) < saved_mark() && mark_reader_.take_first_report())
    notice("saved_entries_missing", "both copies end before what was saved, so the log waits; see weir recover");
  if (!goes_further || !has_all_saved || is_last_entry_spoiled_on_both(theirs)) return;
  if (placement_.recovery.is_final()) return;
  if (placement_.recovery.is_pending) return record(placement_.recovery.cancelled());
  if (std::max(local_log().last_remains(), theirs.spoiled) > local_log().head())
    notice("unfinished_entry_dropped", "neither holder has it intact, and its write was probably interrupted");
  enter<TakingOver>(Cause::best_copy).partner_restarted = true;
  are_names_in_doubt_ = context_.names_listed_in > 0;
  notice("recovered_from_disk");
}

/// No record says yet that the last entries were saved. But an entry that reached both disks whole may have been
/// acknowledged, and so may one that reached ours, if the other disk has lost what it had.
bool Replica::is_last_entry_spoiled_on_both(const CopyReport& theirs) const {
  const Offset head = local_log().head(), saved = std::max(placement_.saved, local_log().saved());
  const bool is_their_disk_lost = std::max({theirs.head, theirs.furthest, theirs.spoiled}) < saved;
  return local_log().spoiled() > head && (theirs.spoiled > head || is_their_disk_lost);
}

void Replica::on(Link, const DiscardCopy& discard) {
  const bool is_spare = !placement_.names(context_.cluster.self) && !follower() && !is_trusted();
  // A copy with entries of a later epoch is kept: the sender may have been deposed, with us as the new backup, although
  // neither of us knows it yet.
  const bool may_be_newer = epoch_of(local_log().head()) > placement_.epoch;
  // A source that we have followed since our report may have proposed us.
  const bool may_be_proposed = discard.answer != report_question();
  if (!is_spare || discard.placement.revision != placement_.revision || may_be_newer || may_be_proposed) return;
  storage_.discard();
  proposal_tokens_.clear();  // An empty copy must not be trusted, even if such a placement appears later.
}

bool Replica::follows_another_than(BrokerId source) const {
  return follower() && !follower()->is_gone() && follower()->link().peer != source;
}

bool Replica::may_accept(Link from, const Invite& invite) const {
  if (invite.placement.revision < placement_.revision || is_leading() || proposal_) return false;
  // It would only send the same again.
  if (refused_generation_ == invite.next_generation) return false;
  const bool has_read_directory = placements_.read_at(id()) != Instant{};
  if (has_better_copy() && !placement_.recovery.is_final()) return false;  // We are about to cancel the order.
  if (invite.forced) return has_read_directory || epoch_of(local_log().head()) <= placement_.recovery.epoch;
  // While our disk hangs, whatever we are sent stays in memory. So we take on no further logs, and accept only for
  // those that we already hold.
  const Journal& journal = storage_.services().journal;
  const bool is_backed_up =
      journal.disk_health().is_slow() && journal.unflushed_bytes() > context_.settings[setting::unsaved_bytes];
  if (is_backed_up && !placement_.names(context_.cluster.self)) return false;
  // After a restart our disk may know of a later epoch than we do, and a deposed primary must not overwrite it.
  // If the directory does not know that epoch either, it was lost in a rebuild, and no invitation will ever name it.
  // Its entries may then go, unless some were saved.
  if (epoch_of(has_read_directory ? local_log().saved() : local_log().head()) > invite.placement.epoch) return false;
  if (follows_another_than(from.peer) && source_lock_.is_held(context_.clock.now)) return false;
  // When two brokers invite each other at once, only one may accept. Otherwise both would give way, and would do so
  // again at each retry.
  const bool we_go_first =
      placement_.has_holders() ? placement_.primary == context_.cluster.self : context_.cluster.self < from.peer;
  if (learner_ && learner() == from.peer && we_go_first) return false;
  if (!placement_.has_holders()) return local_log().head() <= kFirstEntry;
  return placement_.names(from.peer);
}

void Replica::on(Link from, const Invite& invite) {
  if (!may_accept(from, invite)) return peers_.send(from, Unpair{id(), invite.replication_id, placement_});
  drop_learner();
  if (follows_another_than(from.peer))
    source_lock_.on_source_changed(context_.clock.now, context_.settings[setting::heartbeat]);
  if (follower()) peers_.send(follower()->link(), Unpair{id(), follower()->replication_id(), placement_});
  if (invite.forced) proposal_tokens_.clear();
  // Its marks of what is saved and trimmed may lie beyond all of the source's entries.
  withdraw_abandoned_recovery();
  // Trust that rests only on an operator's order ends when we give way to another source.
  const bool trusted = is_trusted() && !forced_reset_count();
  // A source drops a learner that lacks room at once, before it could find out that room has been made.
  if (!placement_.names(context_.cluster.self)) backfill_.forget_old_lack_of_room();
  enter<Following>(Cause::invited, storage_, from, invite, is_same_process_, trusted);
}

void Replica::on(Link from, const Begin& begin) {
  if (!follower() || !follower()->is(from, begin.replication_id)) return;
  if (!follower()->expects(begin)) return peers_.disconnect(from, "it began a pairing out of turn");
  if (!follower()->may_take(begin)) return refuse_unlisted_names();
  if (begin.from_snapshot && begin.head > kFirstEntry) notice("snapshot_installed");
  follower()->on(begin);
  if (!begin.from_snapshot || follower()->is_in_sync()) return;
  // The source did not send the whole tail with its snapshot, so we may lack committed entries until we fetch it.
  std::get<Following>(state_).is_trusted = false;
  proposal_tokens_.clear();
}

std::string Replica::flaw_in_copy() const {
  // A former holder's copy looks whole, but ends where the log went on without it.
  if (placement_.has_holders() && !placement_.names(context_.cluster.self))
    return "this broker does not hold the log, which is on " + context_.cluster.name_of(placement_.primary) + " and " +
           context_.cluster.name_of(placement_.backup);
  if (!placement_.has_holders() && local_log().head() <= kFirstEntry) return "this broker has no copy of the log";
  if (has_unfinished_recovery()) return "this broker's copy is what an interrupted recovery has left";
  if (!has_history() || local_log().head() < last_needed()) return "this broker's copy is missing saved entries";
  return {};
}

bool Replica::has_history() const {
  if (local_log().is_complete()) return true;
  // The copy must go on below its hole, in the same epoch or in one that is known to have come before.
  const Offset older = local_log().newest_below(local_log().start());
  const auto is_in = [&](const std::vector<Offset>& ends) {
    return std::ranges::count(ends, epoch_of(older), epoch_of) > 0;
  };
  const bool spans_epochs = older > local_log().trimmed() &&
                            (is_in(placement_.epoch_ends) || is_in(local_log().kept_epoch_ends(placement_.epoch)));
  return (local_log().can_skip_start() || spans_epochs) && !state_machine().placeholder().empty();
}

Offset Replica::last_needed() const {
  return std::max({placement_.saved, placement_.recovery.saved, saved_mark(), local_log().saved(), saved_by_partner_,
                   local_log().spoiled(), kFirstEntry});
}

bool Replica::is_fetching_history() const {
  const bool lacks_entries =
      local_log().wanted() && !storage_.is_repair_stuck() && !local_log().has_tried_every_target();
  return placement_.names(context_.cluster.self) && lacks_entries && !backfill_.has_asked_everyone();
}

CopyState Replica::copy_state() const {
  const LocalLog& ours = local_log();
  if (has_unfinished_recovery()) {
    // A restart may have brought back the marks of earlier attempts, whose counts are zero.
    Offset newest = ours.newest_below(ours.head());
    while (count_of(newest) == 0 && epoch_of(newest) > placement_.epoch) newest = ours.newest_below(newest);
    return {.head = ours.head(),
            .saved = end_before_recovery(),
            .newest = newest,
            .history_bytes = ours.history_bytes(),
            .epoch_ends = ours.kept_epoch_ends(placement_.epoch)};
  }
  return {.head = ours.head(),
          .saved = std::max(ours.saved(), end_before_recovery()),
          .is_working = placement_.names(context_.cluster.self) && status().complete,
          .is_fetching = is_fetching_history(),
          .is_recoverable = flaw_in_copy().empty(),
          .newest = std::max(ours.furthest(), ours.spoiled()),
          .history_bytes = ours.history_bytes(),
          .epoch_ends = ours.kept_epoch_ends(placement_.epoch)};
}

bool Replica::is_finished() const {
  // Damage may leave a copy with no head, and yet with entries that the holders lack.
  return is<Waiting>() && !placement_.names(context_.cluster.self) && local_log().furthest() == 0 && orders_.empty();
}

}  // namespace weir
