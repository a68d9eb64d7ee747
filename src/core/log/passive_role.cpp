#include "core/log/passive_role.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {

using namespace replica_state;
using namespace replication;

PassiveRole::PassiveRole(ReplicaStorage& storage, ReplicaState& state, Backfill& backfill, HolderSelector& selector,
                         MovePlanner& planner, OwnCopy& copy, PlacementChange& change, Recovery& recovery,
                         CopyComparison& comparison)
    : state_(state),
      backfill_(backfill),
      selector_(selector),
      planner_(planner),
      copy_(copy),
      change_(change),
      recovery_(recovery),
      comparison_(comparison),
      placement_(state.placement),
      storage_(storage),
      local_log_(storage.local_log()),
      context_(storage.services().context),
      peers_(storage.services().peers),
      placements_(storage.services().placements) {}

void PassiveRole::stand_by() {
  const BrokerId self = context_.cluster.self;
  if (state_.follower() && state_.follower()->is_gone()) on_source_lost();
  // In the other states a source or a learner may have been told where our head is.
  if (state_.is<Waiting>()) storage_.advance();
  if (state_.follower() || placement_.names(self) || recovery_.is_salvaging())
    backfill_.work(
        {state_.follower() ? state_.follower()->link().peer : placement_.partner_of(self), placement_.former});
  if (auto* following = state_.get_if<Following>()) return follow(*following);

  // We have no source to tell us when the placement changes, so we poll the directory.
  if (placements_.read_at(storage_.id()) <
      std::max(state_.changed_at, context_.clock.now - context_.settings[setting::heartbeat_timeout]))
    placements_.refresh(storage_.id());
  if (change_.proposal()) return;
  if (const auto* taking_over = state_.get_if<TakingOver>()) return take_over(*taking_over);
  recovery_.attend_to_recorded_order();
  if (auto* waiting = state_.get_if<Waiting>()) return comparison_.report_copy(*waiting);
  if (!placement_.recovery.is_pending && !recovery_.has_orders()) found_log();
}

void PassiveRole::on_source_lost() {
  state_.changed_at = context_.clock.now;
  if (state_.is_trusted())
    state_.enter<TakingOver>(Cause::source_lost);
  else if (!placement_.has_holders())
    state_.enter<Founding>(Cause::source_lost);
  else
    state_.enter<Waiting>(Cause::source_lost);
}

/// The source invites us again, and is followed once the rebuild has ended.
void PassiveRole::refuse_unlisted_names() {
  refused_generation_ = state_.follower()->next_generation();
  leave_source();
}

void PassiveRole::leave_source() {
  peers_.send(state_.follower()->link(), Unpair{storage_.id(), state_.follower()->replication_id(), placement_});
  on_source_lost();
}

void PassiveRole::follow(Following& following) {
  Follower& follower = following.follower;
  if (context_.clock.housekeeping) {
    peers_.reach(follower.link().peer);
    follower.set_intent(planner_.intent_if_leading());
  }
  follower.set_lacks_room(backfill_.lacks_room());
  follower.work();
  if (follower.is_third_copy()) {
    has_third_copy_ = follower.is_in_sync();
    if (context_.clock.housekeeping && !may_keep_third_copy(/*most_percent_of_memory=*/70)) leave_source();
    return;
  }
  if (!follower.is_in_sync()) return;
  state_.proposal_tokens[follower.link().peer] = follower.proposal_token();
  // A holder that is in sync with its partner holds every committed entry. An order may yet be cancelled.
  if (placement_.names(context_.cluster.self) && !placement_.recovery.is_pending) following.is_trusted = true;
}

void PassiveRole::take_over(const TakingOver& taking_over) {
  WEIR_CHECK(!change_.proposal());
  // With no room for the history we can never take over, but a partner that has restarted can. Its disk has all that
  // was committed, because the disk of a backup without the history does not count for that.
  if (backfill_.lacks_room() && taking_over.partner_restarted && !taking_over.forced_reset_count &&
      context_.clock.housekeeping)
    if (const Link link = peers_.reach_by_any_path(placement_.partner_of(context_.cluster.self)))
      comparison_.send_copy_report(link);
  if (state_.is_passing_log_on() && backfill_.lacks_room() && !change_.has_learner() && context_.clock.housekeeping &&
      context_.clock.now >= state_.changed_at + context_.settings[setting::heartbeat_timeout]) {
    change_.add_learner(selector_.choose_transferee());
    if (change_.has_learner()) state_.notice("transferee_chosen", context_.cluster.name_of(change_.learner()));
  }
  // Wait until our copy is complete on disk, because our snapshot may replace the partner's copy, which may be the only
  // other complete one. The takeover could not be proposed before this flush anyway.
  if (change_.has_learner() || !storage_.is_complete_on_disk() || recovery_.is_salvaging()) return;
  // A partner that may be up, and has not told us that it restarted, is probably about to invite us.
  const BrokerId partner = placement_.partner_of(context_.cluster.self);
  const bool partner_may_lead = placement_.names(context_.cluster.self) && !taking_over.partner_restarted &&
                                !taking_over.forced_reset_count &&
                                (peers_.reach(partner) || peers_.detector().is_being_redialled(partner));
  if (!partner_may_lead || context_.clock.due(state_.changed_at + context_.settings[setting::heartbeat_timeout]))
    change_.add_replacement_as_learner();
}

/// Unlike a stream's, a group's placement is known to few brokers. If etcd may have lost it, an operator must decide.
bool PassiveRole::may_have_been_founded() {
  const Membership& membership = context_.cluster.membership;
  if (membership.is_stream(storage_.id())) return false;
  const std::uint64_t first = membership.first_generation_of(storage_.id());
  return first < context_.listing.intact_since &&
         (first < context_.listing.placed_since || copy_.may_have_a_kept_mark());
}

void PassiveRole::found_log() {
  if (may_have_been_founded()) return change_.drop_learner();
  const auto& choices = selector_.holders();
  const auto position = std::ranges::find(choices, context_.cluster.self) - choices.begin();
  // If we have real entries but there is no placement, the directory has been lost, and an operator must decide what to
  // do.
  const bool is_new = placements_.read_at(storage_.id()) != Instant{} && local_log_.head() <= kFirstEntry;
  // If our disk hangs, leave the founding to a faster broker. Our first entry would never be flushed, and meanwhile our
  // learner could not found the log.
  const auto founders = std::span(choices).first(std::min<std::size_t>(choices.size(), kPossibleFounders));
  const auto is_faster = [this](BrokerId founder) {
    return peers_.gossip().disk_of(context_.cluster.self).is_slow() && peers_.reach(founder) &&
           selector_.is_worth_leaving(context_.cluster.self, founder);
  };
  if (std::ranges::any_of(founders, is_faster)) return change_.drop_learner();
  if (change_.has_learner() || !is_new) return;
  // The founders take turns from when they could first act. If the directory was slow to answer, all their turns would
  // otherwise have come at once.
  known_new_at_ = std::min(known_new_at_, context_.clock.now);
  const Instant first_turn = std::max(state_.changed_at, known_new_at_);
  if (!context_.clock.due(
          std::max(change_.next_invite(), first_turn + position * context_.settings[setting::failback_delay])))
    return;
  if (!local_log_.is_complete()) storage_.discard();  // Another founder had sent us part of its copy.
  if (local_log_.head() == 0) storage_.append(kFirstEntry, {});
  // Brokers start at slightly different times. Waiting for the right backup saves moving it later.
  if (position == 0 && choices.size() > 1 &&
      context_.clock.now < first_turn + context_.settings[setting::failback_delay])
    return change_.add_learner(choices[1]);
  change_.add_replacement_as_learner();
}

bool PassiveRole::follows_another_than(BrokerId source) const {
  const Follower* follower = state_.follower();
  return follower && !follower->is_gone() && !follower->is_third_copy() && follower->link().peer != source;
}

/// A broker that has a token may have been proposed as a holder, and its copy would then be relied on.
bool PassiveRole::may_keep_third_copy(std::uint64_t most_percent_of_memory) const {
  const auto [used, limit] = context_.tenants.shedder.reading();
  return !placement_.names(context_.cluster.self) && state_.proposal_tokens.empty() &&
         !placement_.recovery.is_pending && !recovery_.has_orders() &&
         (limit == 0 || used + storage_.state_machine().bulk_bytes() <= limit / 100 * most_percent_of_memory);
}

bool PassiveRole::may_accept(Link from, const Invite& invite) const {
  if (invite.placement.revision < placement_.revision || state_.is_leading() || change_.proposal()) return false;
  if (invite.is_for_third_copy && !(state_.is<Waiting>() && may_keep_third_copy(/*most_percent_of_memory=*/40)))
    return false;
  // It would only send the same again.
  if (refused_generation_ == invite.next_generation) return false;
  const bool has_read_directory = placements_.read_at(storage_.id()) != Instant{};
  if (copy_.has_better_copy() && !placement_.recovery.is_final()) return false;  // We are about to cancel the order.
  if (invite.forced) return has_read_directory || epoch_of(local_log_.head()) <= placement_.recovery.epoch;
  // While our disk hangs, whatever we are sent stays in memory. So we take on no further logs, and accept only for
  // those that we already hold.
  const Journal& journal = storage_.services().journal;
  const bool is_backed_up =
      journal.disk_health().is_slow() && journal.unflushed_bytes() > context_.settings[setting::unsaved_bytes];
  if (is_backed_up && !placement_.names(context_.cluster.self)) return false;
  // After a restart our disk may know of a later epoch than we do, and a deposed primary must not overwrite it.
  // If the directory does not know that epoch either, it was lost in a rebuild, and no invitation will ever name it.
  // Its entries may then go, unless some were saved.
  if (epoch_of(has_read_directory ? local_log_.saved() : local_log_.head()) > invite.placement.epoch) return false;
  if (follows_another_than(from.peer) && source_lock_.is_held(context_.clock.now)) return false;
  // When two brokers invite each other at once, only one may accept. Otherwise both would give way, and would do so
  // again at each retry.
  const bool we_go_first =
      placement_.has_holders() ? placement_.primary == context_.cluster.self : context_.cluster.self < from.peer;
  if (change_.has_learner() && change_.learner() == from.peer && we_go_first) return false;
  if (!placement_.has_holders()) return local_log_.head() <= kFirstEntry;
  return placement_.names(from.peer);
}

void PassiveRole::on(Link from, const Invite& invite) {
  if (!may_accept(from, invite)) return peers_.send(from, Unpair{storage_.id(), invite.replication_id, placement_});
  change_.drop_learner();
  if (follows_another_than(from.peer))
    source_lock_.on_source_changed(context_.clock.now, context_.settings[setting::heartbeat]);
  if (state_.follower())
    peers_.send(state_.follower()->link(), Unpair{storage_.id(), state_.follower()->replication_id(), placement_});
  if (invite.forced) state_.proposal_tokens.clear();
  // Its marks of what is saved and trimmed may lie beyond all of the source's entries.
  copy_.withdraw_abandoned_recovery();
  // Trust that rests only on an operator's order ends when we give way to another source.
  const bool trusted = state_.is_trusted() && !state_.forced_reset_count();
  // A source drops a learner that lacks room at once, before it could find out that room has been made.
  if (!placement_.names(context_.cluster.self)) backfill_.forget_old_lack_of_room();
  state_.enter<Following>(Cause::invited, storage_, from, invite, state_.is_same_process,
                          std::exchange(has_third_copy_, false), trusted);
}

void PassiveRole::on(Link from, const Begin& begin) {
  if (!state_.follower() || !state_.follower()->is(from, begin.replication_id)) return;
  if (!state_.follower()->expects(begin)) return peers_.disconnect(from, "it began a pairing out of turn");
  if (!state_.follower()->may_take(begin)) return refuse_unlisted_names();
  if (begin.from_snapshot && begin.head > kFirstEntry)
    state_.notice(state_.follower()->is_third_copy() ? "third_copy_installed" : "snapshot_installed");
  state_.follower()->on(begin);
  if (!begin.from_snapshot || state_.follower()->is_in_sync()) return;
  // The source did not send the whole tail with its snapshot, so we may lack committed entries until we fetch it.
  state_.get_if<Following>()->is_trusted = false;
  state_.proposal_tokens.clear();
}

}  // namespace weir
