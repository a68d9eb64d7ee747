// A replica while it does not lead: following, taking over, and finding its feet after a restart.

#include <algorithm>
#include <span>

#include "base/check.h"
#include "core/log/replica.h"

namespace weir {

using namespace replication;

namespace {
constexpr Offset kFirstEntry = offset_at(0, 1);
}

void Replica::stand_by() {
  const BrokerId self = context_.cluster.self;
  if (follower() && follower()->is_gone()) on_source_lost();
  if (follower() || placement_.names(self))
    backfill_.work({follower() ? follower()->link().peer : placement_.partner_of(self), placement_.former});
  if (auto* following = std::get_if<Following>(&state_)) return follow(*following);

  // Nobody is telling us what happens to the log, so we must ask.
  if (placements_.read_at(id()) < std::max(since_, context_.clock.now - context_.settings.heartbeat_timeout))
    placements_.refresh(id());
  if (proposal_) return;
  if (const auto* taking_over = std::get_if<TakingOver>(&state_)) return take_over(*taking_over);
  if (auto* waiting = std::get_if<Waiting>(&state_)) return offer(*waiting);
  found_log();
}

void Replica::on_source_lost() {
  since_ = context_.clock.now;
  if (is_trusted())
    enter<TakingOver>(Cause::source_lost);
  else if (placement_.revision == 0)
    enter<Founding>(Cause::source_lost);
  else
    enter<Waiting>(Cause::source_lost);
}

void Replica::follow(Following& following) {
  Follower& follower = following.follower;
  if (context_.clock.housekeeping) {
    peers_.reach(follower.link().peer);
    follower.set_intent(planner_.intent_if_leading());
  }
  follower.work();
  if (!follower.is_in_step()) return;
  proposal_tokens_[follower.link().peer] = follower.proposal_token();
  // Its source is then our partner, or an operator's choice.
  if (placement_.names(context_.cluster.self)) following.is_trusted = true;
}

void Replica::take_over(const TakingOver& taking_over) {
  WEIR_CHECK(!proposal_);
  // Our snapshot may replace the partner's copy, which must not be the only complete one on a disk. The takeover could
  // not be proposed before this flush anyway.
  if (learner_ || !copy_.is_complete_on_disk()) return;
  // A partner that may be up, and has not told us that it restarted, is probably about to invite us.
  const BrokerId partner = placement_.partner_of(context_.cluster.self);
  const bool partner_may_lead = placement_.names(context_.cluster.self) && !taking_over.partner_restarted &&
                                !taking_over.forced_era &&
                                (peers_.reach(partner) || peers_.is_being_redialled(partner));
  if (!partner_may_lead || context_.clock.due(since_ + context_.settings.heartbeat_timeout)) enlist_stand_in();
}

void Replica::found_log() {
  const auto& choices = selector_.holders();
  const auto rank = std::ranges::find(choices, context_.cluster.self) - choices.begin();
  // A copy with real entries and no placement means that the directory was lost, which is for an operator to judge.
  const bool is_new = placements_.read_at(id()) != Instant{} && local_log().head() <= kFirstEntry;
  // The first entry would never reach a disk that hangs, and meanwhile we would keep our learner from founding the log.
  const auto founders = std::span(choices).first(std::min<std::size_t>(choices.size(), kPossibleFounders));
  const auto is_faster = [this](BrokerId founder) {
    return peers_.disk_of(context_.cluster.self).is_slow() && peers_.reach(founder) &&
           selector_.is_worth_leaving(context_.cluster.self, founder);
  };
  if (std::ranges::any_of(founders, is_faster)) return dismiss_learner();
  if (learner_ || !is_new ||
      !context_.clock.due(std::max(next_invite_, since_ + rank * context_.settings.failback_delay)))
    return;
  if (!local_log().is_complete()) copy_.discard();  // Another founder got half-way through recruiting us.
  if (local_log().head() == 0) copy_.append(kFirstEntry, {});
  // Brokers start at slightly different times. Waiting for the right backup saves moving it later.
  if (rank == 0 && choices.size() > 1 && context_.clock.now < since_ + context_.settings.failback_delay)
    return enlist(choices[1]);
  enlist_stand_in();
}

void Replica::offer(Waiting& waiting) {
  const bool is_member = placement_.names(context_.cluster.self);
  const BrokerId judge = is_member ? placement_.partner_of(context_.cluster.self) : placement_.primary;
  if (!is_member && local_log().head() == 0) return;
  const Link link = peers_.reach_by_any_path(judge);
  if (!link || context_.clock.now < waiting.next_offer) return;
  waiting.next_offer = context_.clock.now + context_.settings.heartbeat;
  // With its holes filled this copy might be the better one, so it is not offered before that has been tried.
  if (is_member && !local_log().is_complete() && !backfill_.was_refused_by(judge))
    return peers_.send(link, News{id(), placement_});
  peers_.send(link, Offer{id(), placement_, local_log().head(), local_log().saved(), local_log().is_complete()});
}

void Replica::on(Link from, const Offer& theirs) {
  const BrokerId self = context_.cluster.self;
  if (theirs.placement.revision < placement_.revision) return peers_.send(from, News{id(), placement_});
  if (!placement_.names(from.peer)) {
    if (is_leading() && standing().settled) peers_.send(from, Release{id(), placement_});
    return;
  }
  if (is_leading() || follower() || !placement_.names(self)) return;
  if (auto* taking_over = std::get_if<TakingOver>(&state_)) taking_over->partner_restarted = true;
  if (is_trusted() || !local_log().is_complete()) return;

  // Both restarted. Whatever was acknowledged reached both disks, and at most one of them can have let us down, so the
  // copy that goes further has it all. Each side works this out for itself.
  const bool goes_further = !theirs.complete || local_log().head() > theirs.head ||
                            (local_log().head() == theirs.head && placement_.primary == self);
  const bool has_all_saved = local_log().head() >= std::max({placement_.saved, theirs.saved, local_log().saved()});
  if (!goes_further || !has_all_saved) return;
  enter<TakingOver>(Cause::best_copy).partner_restarted = true;
  notice("recovered_from_disk");
}

void Replica::on(Link, const Release& release) {
  const bool is_spare = !placement_.names(context_.cluster.self) && !follower() && !is_trusted();
  // The sender may have been deposed, with us as the new backup, and neither of us know it yet.
  if (!is_spare || release.placement.revision != placement_.revision || epoch_of(local_log().head()) > placement_.epoch)
    return;
  copy_.discard();
  proposal_tokens_.clear();  // Should such a placement turn up after all, an empty copy must not be trusted.
}

bool Replica::follows_another_than(BrokerId source) const {
  return follower() && !follower()->is_gone() && follower()->link().peer != source;
}

bool Replica::may_accept(Link from, const Invite& invite) const {
  if (invite.placement.revision < placement_.revision || is_leading() || proposal_) return false;
  if (invite.forced) return true;
  // While the disk hangs, whatever we take on stays in memory. A log's own holders hold back what they send.
  const Journal& journal = copy_.host().journal;
  const bool is_backed_up =
      journal.disk_health().is_slow() && journal.unflushed_bytes() > context_.settings.unsaved_bytes;
  if (is_backed_up && !placement_.names(context_.cluster.self)) return false;
  // After a restart our disk may know of a later epoch than we do, and a deposed primary must not overwrite it.
  // If the directory does not know that epoch either, it was lost in a rebuild, and no invitation will ever name it.
  // Its entries may then go, unless some were saved.
  const bool has_read_directory = placements_.read_at(id()) != Instant{};
  if (epoch_of(has_read_directory ? local_log().saved() : local_log().head()) > invite.placement.epoch) return false;
  if (follows_another_than(from.peer) && source_lock_.is_held(context_.clock.now)) return false;
  // When two invite each other at once, one must not give way, or both would, and again each time they retried.
  const bool we_go_first =
      placement_.revision ? placement_.primary == context_.cluster.self : context_.cluster.self < from.peer;
  if (learner_ && learner() == from.peer && we_go_first) return false;
  if (placement_.revision == 0) return local_log().head() <= kFirstEntry;
  return placement_.names(from.peer);
}

void Replica::on(Link from, const Invite& invite) {
  if (!may_accept(from, invite)) return peers_.send(from, Part{id(), invite.replication_id, placement_});
  dismiss_learner();
  if (follows_another_than(from.peer)) source_lock_.on_source_changed(context_.clock.now, context_.settings.heartbeat);
  if (follower()) peers_.send(follower()->link(), Part{id(), follower()->replication_id(), placement_});
  if (invite.forced) proposal_tokens_.clear();
  // Trust that rests only on an operator's order ends when we give way to another source.
  const bool trusted = is_trusted() && !forced_era();
  enter<Following>(Cause::invited, copy_, from, invite, is_party_, trusted);
}

void Replica::on(Link from, const Begin& begin) {
  if (!follower() || !follower()->is(from, begin.replication_id)) return;
  if (!follower()->expects(begin)) return peers_.disconnect(from, "it began a pairing out of turn");
  if (begin.from_snapshot) {
    std::get<Following>(state_).is_trusted = false;
    if (begin.head > kFirstEntry) notice("snapshot_installed");
  }
  follower()->on(begin);
  if (begin.from_snapshot && !follower()->is_in_step()) proposal_tokens_.clear();
}

Error Replica::force(bool empty) {
  hear(placements_.of(id()));
  if (is_leading() || follower() || proposal_ || (is_trusted() && local_log().is_complete()))
    return {Code::invalid_request, "this log is working, or is recovering by itself"};
  if (!empty && (!local_log().is_complete() ||
                 local_log().head() < std::max({placement_.saved, local_log().saved(), kFirstEntry})))
    return {Code::data_lost, "this broker's copy is missing saved entries; try the other holder, or start it empty"};
  enter<TakingOver>(Cause::forced).forced_era = placement_.era + empty;
  proposal_tokens_.clear();
  if (empty) {
    // Beginning above everything that ever was makes every cursor into the old log fall in the trimmed part.
    const Offset fresh = offset_at(std::max(placement_.epoch, epoch_of(local_log().head())) + 1, 0);
    local_log().trim(fresh);
    local_log().note_saved(fresh);
    copy_.install_snapshot(fresh);
  }
  notice("recovery_forced", empty ? "from nothing" : "from this copy");
  return {};
}

bool Replica::is_finished() const {
  return is<Waiting>() && !placement_.names(context_.cluster.self) && local_log().head() == 0;
}

}  // namespace weir
