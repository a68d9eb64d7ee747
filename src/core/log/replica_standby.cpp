// A replica while it does not lead: following, taking over, founding a log, and recovering after a restart.

#include <algorithm>
#include <span>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "core/log/settings.h"

namespace weir {

using namespace replication;

namespace {
constexpr Offset kFirstEntry = offset_at(0, 1);
}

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
  if (auto* waiting = std::get_if<Waiting>(&state_)) return report_copy(*waiting);
  found_log();
}

void Replica::on_source_lost() {
  changed_at_ = context_.clock.now;
  if (is_trusted())
    enter<TakingOver>(Cause::source_lost);
  else if (placement_.revision == 0)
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
  // A holder that is in sync with its source holds every committed entry, because that source is its partner or was
  // chosen by an operator.
  if (placement_.names(context_.cluster.self)) following.is_trusted = true;
}

void Replica::take_over(const TakingOver& taking_over) {
  WEIR_CHECK(!proposal_);
  // With no room for the history we can never take over, but a partner that has restarted can. Its disk has all that
  // was committed, because the disk of a backup without the history does not count for that.
  if (backfill_.lacks_room() && taking_over.partner_restarted && context_.clock.housekeeping)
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
                                (peers_.reach(partner) || peers_.is_being_redialled(partner));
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
  if (!heir.is_gone() && !heir.progress().lacks_room && !peers_.disk_of(learner()).is_slow() &&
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
    return peers_.disk_of(context_.cluster.self).is_slow() && peers_.reach(founder) &&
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
  if (!link || context_.clock.now < waiting.next_report) return;
  waiting.next_report = context_.clock.now + context_.settings[setting::heartbeat];
  // The mark of an interrupted recovery would make our partner's copy seem out of date, though it may be the whole log.
  if (is_member && has_unrecorded_restart()) return peers_.send(link, PlacementUpdate{id(), placement_});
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
  if (has_unrecorded_restart()) return;

  // Damage may have cut later entries off from either head. We compare only once we have tried to reach them.
  storage_.advance();
  if (may_fill_a_hole_from(from.peer)) return;
  if (theirs.furthest > theirs.head && is_plausible(theirs.furthest)) local_log().aim_for(theirs.furthest);
  // A partner without the history cannot take over, but may have acknowledged entries that our disk has lost.
  if (!theirs.complete && is_plausible(theirs.head)) local_log().aim_for(theirs.head);
  if (may_fill_a_hole_from(from.peer)) return;

  // Both holders have restarted. Every acknowledged entry reached both disks, and at most one disk may have failed, so
  // the longer copy has them all. Each side makes this comparison for itself.
  const bool goes_further = !theirs.complete || local_log().head() > theirs.head ||
                            (local_log().head() == theirs.head && placement_.primary == self);
  const bool has_all_saved = local_log().head() >= std::max({placement_.saved, theirs.saved, local_log().saved()});
  if (!goes_further || !has_all_saved || is_last_entry_spoiled_on_both(theirs)) return;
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
  // neither of us knows it yet. Of a recovery, the directory can tell us that it never took effect.
  const bool is_abandoned = has_unrecorded_restart() && placements_.read_at(id()) > changed_at_;
  const bool may_be_newer = epoch_of(local_log().head()) > placement_.epoch && !is_abandoned;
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
  // If two forced recoveries invite each other and both give way, both discard the entries that they have salvaged.
  if (invite.forced)
    return !(forced_reset_count() && learner_ && learner() == from.peer && context_.cluster.self < from.peer);
  // While our disk hangs, whatever we are sent stays in memory. So we take on no further logs, and accept only for
  // those that we already hold.
  const Journal& journal = storage_.services().journal;
  const bool is_backed_up =
      journal.disk_health().is_slow() && journal.unflushed_bytes() > context_.settings[setting::unsaved_bytes];
  if (is_backed_up && !placement_.names(context_.cluster.self)) return false;
  // After a restart our disk may know of a later epoch than we do, and a deposed primary must not overwrite it.
  // If the directory does not know that epoch either, it was lost in a rebuild, and no invitation will ever name it.
  // Its entries may then go, unless some were saved.
  const bool has_read_directory = placements_.read_at(id()) != Instant{};
  if (epoch_of(has_read_directory ? local_log().saved() : local_log().head()) > invite.placement.epoch) return false;
  if (follows_another_than(from.peer) && source_lock_.is_held(context_.clock.now)) return false;
  // When two brokers invite each other at once, only one may accept. Otherwise both would give way, and would do so
  // again at each retry.
  const bool we_go_first =
      placement_.revision ? placement_.primary == context_.cluster.self : context_.cluster.self < from.peer;
  if (learner_ && learner() == from.peer && we_go_first) return false;
  if (placement_.revision == 0) return local_log().head() <= kFirstEntry;
  return placement_.names(from.peer);
}

void Replica::on(Link from, const Invite& invite) {
  if (!may_accept(from, invite)) return peers_.send(from, Unpair{id(), invite.replication_id, placement_});
  drop_learner();
  if (follows_another_than(from.peer))
    source_lock_.on_source_changed(context_.clock.now, context_.settings[setting::heartbeat]);
  if (follower()) peers_.send(follower()->link(), Unpair{id(), follower()->replication_id(), placement_});
  if (invite.forced) proposal_tokens_.clear();
  // An abandoned recovery's marks of what is saved and trimmed may lie beyond all of a forced source's entries.
  // Its placeholders must not join any source's copy, which may have the entries that they stand for.
  // A restart from nothing has no entry to lose, and its mark would trim a log that has since passed that epoch.
  const bool is_holder = placement_.names(context_.cluster.self);
  if ((!is_holder && local_log().is_bare_restart()) || ((invite.forced || !is_holder) && has_unrecorded_restart())) {
    storage_.abandon_incoming_snapshot();
    storage_.withdraw_recovery();
    proposal_tokens_.clear();
  }
  // Trust that rests only on an operator's order ends when we give way to another source.
  const bool trusted = is_trusted() && !forced_reset_count();
  // A source drops a learner that lacks room at once, before it could find out that room has been made.
  if (!is_holder) backfill_.forget_old_lack_of_room();
  enter<Following>(Cause::invited, storage_, from, invite, is_same_process_, trusted);
}

void Replica::on(Link from, const Begin& begin) {
  if (!follower() || !follower()->is(from, begin.replication_id)) return;
  if (!follower()->expects(begin)) return peers_.disconnect(from, "it began a pairing out of turn");
  if (!follower()->may_take(begin)) return refuse_unlisted_names();
  if (begin.from_snapshot && begin.head > kFirstEntry) notice("snapshot_installed");
  // A holder has every saved entry, unless its disk has gone back. If that disk ends with a recovery's mark, the
  // recovery may be an abandoned one, whose placeholders stand for entries that the source has.
  const bool has_gone_back_to_a_mark =
      placement_.names(context_.cluster.self) && local_log().ends_with_recovery() && local_log().head() < begin.saved;
  if (begin.from_snapshot && (has_stray_placeholders() || has_gone_back_to_a_mark))
    local_log().withdraw_stray_placeholders(begin.saved);
  follower()->on(begin);
  if (!begin.from_snapshot || follower()->is_in_sync()) return;
  // The source did not send the whole tail with its snapshot, so we may lack committed entries until we fetch it.
  std::get<Following>(state_).is_trusted = false;
  proposal_tokens_.clear();
}

std::string Replica::flaw_in_copy() const {
  // A former holder's copy looks whole, but ends where the log went on without it.
  if (placement_.revision != 0 && !placement_.names(context_.cluster.self))
    return "this broker does not hold the log, which is on " + context_.cluster.name_of(placement_.primary) + " and " +
           context_.cluster.name_of(placement_.backup);
  if (has_unrecorded_restart()) return "this broker's copy is what an interrupted recovery has left";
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
  return std::max({placement_.saved, local_log().saved(), saved_by_partner_, local_log().spoiled(), kFirstEntry});
}

bool Replica::is_fetching_history() const {
  const bool lacks_entries =
      local_log().wanted() && !storage_.is_repair_stuck() && !local_log().has_tried_every_target();
  return placement_.names(context_.cluster.self) && lacks_entries && !backfill_.has_asked_everyone();
}

/// Whether our head only marks where a recovery would start the log afresh, and no placement has come of that. The
/// holders may have returned and gone on in their own, far lower epochs, so that head says nothing of the log.
bool Replica::has_unrecorded_restart() const {
  const Offset head = local_log().head();
  // A holder may be carrying the recovery out. If that has kept the end of the log, it can also be taken up again.
  const bool is_holder = placement_.names(context_.cluster.self);
  if (is_holder && (is_trusted() || count_of(head) != 0)) return false;
  if (placement_.revision == 0 || local_log().furthest() != head) return false;
  // Another recovery may have been recorded since, and then the placement's epoch does not tell ours from that one.
  if (!is_holder && local_log().ends_with_recovery()) return true;
  // Earlier builds began a recovery from nothing in the very next epoch.
  if (local_log().is_bare_restart() && epoch_of(head) > placement_.epoch) return true;
  return epoch_of(head) > placement_.epoch + kEpochsSkippedByForce / 2 &&
         epoch_of(local_log().newest_below(head)) < epoch_of(head);
}

/// Nothing says whether their recovery was recorded. A holder's were, since its copy came after any that it discarded.
bool Replica::has_stray_placeholders() const {
  return !placement_.names(context_.cluster.self) && local_log().has_stray_placeholders();
}

CopyState Replica::copy_state() const {
  const LocalLog& ours = local_log();
  if (has_unrecorded_restart()) {
    // A restart may have brought back the marks of earlier attempts, whose counts are zero.
    Offset newest = ours.newest_below(ours.head());
    while (count_of(newest) == 0 && epoch_of(newest) > placement_.epoch) newest = ours.newest_below(newest);
    // A holder's mark follows the last entry that it knew of. The other holder's copy must reach that to be the log.
    const auto mark = ours.after(ours.head() - 1);
    const bool knows_end =
        placement_.names(context_.cluster.self) && mark != ours.end() && epoch_of(mark->previous) <= placement_.epoch;
    return {.head = ours.head(),
            .saved = knows_end ? mark->previous : 0,
            .newest = newest,
            .history_bytes = ours.history_bytes(),
            .epoch_ends = ours.kept_epoch_ends(placement_.epoch)};
  }
  return {.head = ours.head(),
          .saved = ours.saved(),
          .is_working = placement_.names(context_.cluster.self) && status().complete,
          .is_fetching = is_fetching_history(),
          .is_recoverable = flaw_in_copy().empty(),
          .newest = std::max(ours.furthest(), ours.spoiled()),
          .history_bytes = ours.history_bytes(),
          .epoch_ends = ours.kept_epoch_ends(placement_.epoch)};
}

void Replica::compare_copies(bool empty, std::function<void(const Error&)> done) {
  inquiries_.push_back({CopyInquiry(storage_), empty, std::move(done)});
  context_.clock.wake_at(context_.clock.now);
}

void Replica::advance_inquiries() {
  std::erase_if(inquiries_, [this](Inquiry& inquiry) {
    if (!inquiry.copies.work(placement_)) return false;
    copies_elsewhere_ = inquiry.copies.copies_elsewhere();
    if (is_stranded_learner()) inquiry.copies.note_fetching_in_vain(follower()->link().peer);
    Error objection = inquiry.copies.judge(copy_state(), inquiry.empty);
    if (objection.code == Code::unavailable && is_passing_log_on() && learner_) {
      const std::string heir = context_.cluster.name_of(learner());
      objection.message = "this broker has no room for the history, and is passing the log to " + heir +
                          "; if that does not end, make room here, or recover the log on " + heir;
    }
    inquiry.done(objection);
    return true;
  });
}

/// Whether we follow a source, and need an entry that neither it nor any other broker in reach has. An heir would wait
/// for that for ever, and may be the only broker with room for what is left.
bool Replica::is_stranded_learner() const {
  return follower() && !placement_.names(context_.cluster.self) && !local_log().is_complete() &&
         backfill_.has_asked_everyone();
}

Error Replica::force(bool empty) {
  learn_placement(placements_.of(id()));
  if (is_leading() && !empty && storage_.is_repair_stuck()) {
    may_skip_lost_entries_ = true;
    return {};
  }
  if (is_leading() || (follower() && !is_stranded_learner()) || proposal_ ||
      (is_trusted() && local_log().is_complete()))
    return {Code::invalid_request, "this log is working, or is recovering by itself"};
  std::map<BrokerId, CopyState> copies = std::exchange(copies_elsewhere_, {});
  const CopyState& ours = copies[context_.cluster.self] = copy_state();
  Salvage salvage(storage_, placement_, copies);
  // Without `empty`, the copy must reach as far as the log did, even if damage has left holes in it.
  const std::string flaw = flaw_in_copy();
  const bool has_only_holes = salvage.is_possible() && placement_.names(context_.cluster.self) && has_history() &&
                              ours.newest >= std::max(last_needed(), salvage.newest());
  if (!empty && !flaw.empty() && !has_only_holes)
    return {Code::data_lost, flaw + "; recover the log on one of its holders, or start it empty if neither is left"};
  if (const BrokerId fuller = salvage.holder_of_more_than_fits(); empty && fuller != kNoBroker) {
    const std::string name = context_.cluster.name_of(fuller);
    return {Code::disk_full, "this broker has no room for the events that are left on " + name +
                                 ", so nothing was done; make room here, or recover the log on " + name};
  }
  const bool is_state_lost = empty || !flaw.empty();
  if (is_passing_log_on()) drop_learner();
  if (follower()) {
    peers_.send(follower()->link(), Unpair{id(), follower()->replication_id(), placement_});
    on_source_lost();
  }
  const bool follows_abandoned_recovery = has_unrecorded_restart();
  const bool reopens_gaps = follows_abandoned_recovery || has_stray_placeholders();
  enter<TakingOver>(Cause::forced).forced_reset_count = placement_.reset_count + is_state_lost;
  are_names_in_doubt_ = context_.names_listed_in > 0;
  proposal_tokens_.clear();
  may_skip_lost_entries_ = !is_state_lost || salvage.is_possible();
  salvage_.reset();
  // The new log begins above every offset of the old one, so a reader of the old log finds a gap before it.
  Offset newest = std::max(ours.newest, salvage.newest());
  for (const auto& [broker, copy] : copies)
    if (is_plausible(copy.head)) newest = std::max(newest, copy.head);
  // An earlier recovery from nothing has left no entry, but would make all that we fetch seem trimmed.
  if (follows_abandoned_recovery && local_log().trimmed() == local_log().head()) storage_.discard();
  const Epoch fresh_epoch = std::max(placement_.epoch, epoch_of(newest)) + kEpochsSkippedByForce;
  if (salvage.is_possible()) {
    salvage_.emplace(std::move(salvage));
    // No placeholder will mark the end, so no entry of ours that may have been acknowledged may be left out.
    if (is_state_lost && !empty) salvage_->set_end(ours.newest);
    if (is_state_lost) salvage_->begin(fresh_epoch, /*is_end_lost=*/empty);
    if (reopens_gaps) local_log().reopen_gaps();  // What was given up before may be within reach now.
  } else if (is_state_lost) {
    local_log().trim(offset_at(fresh_epoch, 0));
    storage_.install_snapshot(offset_at(fresh_epoch, 0));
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
  if (!may_skip_lost_entries_) return;
  if (salvage_ ? !salvage_->skip_gap(backfill_)
               : !backfill_.has_asked_everyone() || !local_log().skip_wanted(placeholder))
    return;
  notice("entry_given_up");
  context_.clock.wake_at(context_.clock.now);
}

bool Replica::is_finished() const {
  // Damage may leave a copy with no head, and yet with entries that the holders lack.
  return is<Waiting>() && !placement_.names(context_.cluster.self) && local_log().furthest() == 0 && inquiries_.empty();
}

}  // namespace weir
