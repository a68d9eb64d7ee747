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
  if (follower_ && follower_->is_gone()) {
    follower_.reset();
    since_ = context_.clock.now;
    next_offer_ = {};
  }
  const bool is_member = placement_.names(self);
  if (follower_ || is_member)
    backfill_.work({follower_ ? follower_->link().peer : placement_.partner_of(self), placement_.former});

  if (follower_) {
    if (context_.clock.housekeeping) peers_.reach(follower_->link().peer);
    if (context_.clock.housekeeping) follower_->set_intent(intent_if_leading());
    follower_->work();
    if (!follower_->is_in_step()) return;
    proposal_tokens_[follower_->link().peer] = follower_->proposal_token();
    trusted_ |= is_member;  // Its source is then our partner, or an operator's choice.
    return;
  }
  // Nobody is telling us what happens to the log, so we must ask.
  if (placements_.read_at(id()) < std::max(since_, context_.clock.now - context_.settings.silence))
    placements_.refresh(id());
  if (proposal_) return;
  if (trusted_) return take_over();
  placement_.revision == 0 ? found_log() : offer();
}

void Replica::take_over() {
  WEIR_CHECK(trusted_ && !follower_ && !proposal_);
  // Our snapshot may replace the partner's copy, which must not be the only complete one on a disk. The takeover could
  // not be proposed before this flush anyway.
  if (learner_ || !copy_.is_complete_on_disk()) return;
  // A partner that may be up, and has not told us that it restarted, is probably about to invite us.
  const BrokerId partner = placement_.partner_of(context_.cluster.self);
  const bool partner_may_lead = placement_.names(context_.cluster.self) && !partner_restarted_ && !forced_era_ &&
                                (peers_.reach(partner) || peers_.is_being_recalled(partner));
  if (!partner_may_lead || context_.clock.due(since_ + context_.settings.silence)) enlist_stand_in();
}

void Replica::found_log() {
  const auto& choices = holders();
  const auto rank = std::ranges::find(choices, context_.cluster.self) - choices.begin();
  // A copy with real entries and no placement means that the directory was lost, which is for an operator to judge.
  const bool is_new = placements_.read_at(id()) != Instant{} && local_log().head() <= kFirstEntry;
  // The first entry would never reach a disk that hangs, and meanwhile we would keep our learner from founding the log.
  const auto founders = std::span(choices).first(std::min<std::size_t>(choices.size(), kPossibleFounders));
  const auto is_faster = [this](BrokerId founder) {
    return peers_.disk_of(context_.cluster.self).is_slow() && peers_.reach(founder) &&
           is_worth_leaving(context_.cluster.self, founder);
  };
  if (std::ranges::any_of(founders, is_faster)) return dismiss_learner();
  if (learner_ || !is_new || !context_.clock.due(std::max(next_invite_, since_ + rank * context_.settings.settle)))
    return;
  if (!local_log().is_complete()) copy_.discard();  // Another founder got half-way through recruiting us.
  if (local_log().head() == 0) copy_.append(kFirstEntry, {});
  // Brokers start at slightly different times. Waiting for the right backup saves moving it later.
  if (rank == 0 && choices.size() > 1 && context_.clock.now < since_ + context_.settings.settle)
    return enlist(choices[1]);
  enlist_stand_in();
}

void Replica::offer() {
  WEIR_CHECK(!trusted_ && placement_.revision != 0);
  const bool is_member = placement_.names(context_.cluster.self);
  const BrokerId judge = is_member ? placement_.partner_of(context_.cluster.self) : placement_.primary;
  if (!is_member && local_log().head() == 0) return;
  const Link link = peers_.reach_by_any_path(judge);
  if (!link || context_.clock.now < next_offer_) return;
  next_offer_ = context_.clock.now + context_.settings.heartbeat;
  // With its holes filled this copy might be the better one, so it is not offered before that has been tried.
  if (is_member && !local_log().is_complete() && !backfill_.was_refused_by(judge))
    return peers_.send(link, News{id(), placement_});
  peers_.send(link, Offer{id(), placement_, local_log().head(), local_log().saved(), local_log().is_complete()});
}

void Replica::on(Link from, const Offer& theirs) {
  const BrokerId self = context_.cluster.self;
  if (theirs.placement.revision < placement_.revision) return peers_.send(from, News{id(), placement_});
  if (!placement_.names(from.peer)) {
    if (leading_ && standing().settled) peers_.send(from, Release{id(), placement_});
    return;
  }
  if (leading_ || follower_ || !placement_.names(self)) return;
  partner_restarted_ = true;
  if (trusted_ || !local_log().is_complete()) return;

  // Both restarted. Whatever was acknowledged reached both disks, and at most one of them can have let us down, so the
  // copy that goes further has it all. Each side works this out for itself.
  const bool goes_further = !theirs.complete || local_log().head() > theirs.head ||
                            (local_log().head() == theirs.head && placement_.primary == self);
  const bool has_all_saved = local_log().head() >= std::max({placement_.saved, theirs.saved, local_log().saved()});
  if (!goes_further || !has_all_saved) return;
  trusted_ = true;
  notice("recovered_from_disk");
}

void Replica::on(Link, const Release& release) {
  const bool is_spare = !placement_.names(context_.cluster.self) && !follower_ && !trusted_;
  // The sender may have been deposed, with us as the new backup, and neither of us know it yet.
  if (!is_spare || release.placement.revision != placement_.revision || epoch_of(local_log().head()) > placement_.epoch)
    return;
  WEIR_CHECK(!leading_);
  copy_.discard();
  proposal_tokens_.clear();  // Should such a placement turn up after all, an empty copy must not be trusted.
}

bool Replica::follows_another_than(BrokerId source) const {
  return follower_ && !follower_->is_gone() && follower_->link().peer != source;
}

bool Replica::may_accept(Link from, const Invite& invite) const {
  if (invite.placement.revision < placement_.revision || leading_ || proposal_) return false;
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
  if (learner_ && learner_->link().peer == from.peer && we_go_first) return false;
  if (placement_.revision == 0) return local_log().head() <= kFirstEntry;
  return placement_.names(from.peer);
}

void Replica::on(Link from, const Invite& invite) {
  if (!may_accept(from, invite)) return peers_.send(from, Part{id(), invite.replication_id, placement_});
  dismiss_learner();
  if (follows_another_than(from.peer)) source_lock_.on_source_changed(context_.clock.now, context_.settings.heartbeat);
  if (follower_) peers_.send(follower_->link(), Part{id(), follower_->replication_id(), placement_});
  if (std::exchange(forced_era_, std::nullopt)) trusted_ = false;
  if (invite.forced) proposal_tokens_.clear();
  partner_restarted_ = false;
  follower_.emplace(copy_, from, invite, is_party_);
}

void Replica::on(Link from, const Begin& begin) {
  if (!follower_ || !follower_->is(from, begin.replication_id)) return;
  if (!follower_->expects(begin)) return peers_.cut(from, "it began a pairing out of turn");
  if (begin.from_snapshot) {
    trusted_ = false;
    if (begin.head > kFirstEntry) notice("snapshot_installed");
  }
  follower_->on(begin);
  if (begin.from_snapshot && !follower_->is_in_step()) proposal_tokens_.clear();
}

Error Replica::force(bool empty) {
  hear(placements_.of(id()));
  if (leading_ || follower_ || proposal_ || (trusted_ && local_log().is_complete()))
    return {Code::invalid_request, "this log is working, or is recovering by itself"};
  if (!empty && (!local_log().is_complete() ||
                 local_log().head() < std::max({placement_.saved, local_log().saved(), kFirstEntry})))
    return {Code::data_lost, "this broker's copy is missing saved entries; try the other holder, or start it empty"};
  forced_era_ = placement_.era + empty;
  proposal_tokens_.clear();
  trusted_ = true;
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
  const bool is_spare = placement_.revision != 0 && !placement_.names(context_.cluster.self) && !follower_ && !trusted_;
  return is_spare && local_log().head() == 0;
}

}  // namespace weir
