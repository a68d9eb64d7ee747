#include "core/log/third_copy.h"

#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {

/// A third copy of a stream takes all its events too, so its last values must be larger to be worth one.
bool ThirdCopy::is_wanted() const {
  constexpr std::uint64_t kTimesForLastValues = 4;
  const Follower* follower = state_.follower();
  if (!follower || !follower->is_settled() || !state_.is_trusted()) return false;
  const std::uint64_t large = kTimesForLastValues * storage_.services().context.settings[setting::third_copy_bytes];
  const StateMachine& machine = storage_.state_machine();
  return machine.wants_third_copy() || machine.bulk_bytes() > large / (replicator_ ? 2 : 1);
}

BrokerId ThirdCopy::choose_keeper() {
  constexpr std::uint64_t kTimesItsSize = 16;
  const ClusterView& cluster = storage_.services().context.cluster;
  Peers& peers = storage_.services().peers;
  const std::uint64_t bytes = storage_.local_log().snapshot_bytes() + storage_.local_log().bytes_since_snapshot();
  for (const BrokerId holder : selector_.holders()) {
    if (state_.placement.names(holder) || selector_.shares_our_domain(holder) || peers.detector().is_down(holder))
      continue;
    // Bandwidth between sites is dear. The room that is asked for differs, so that the copy does not come and go.
    const std::uint64_t room = (replicator_ ? 1 : 4) * kTimesItsSize * bytes;
    const bool is_fit = cluster.membership[holder].site == cluster.membership[cluster.self].site &&
                        peers.gossip().is_fit_for(holder, storage_.id()) && peers.gossip().spare_bytes(holder) > room;
    return is_fit ? holder : kNoBroker;
  }
  return kNoBroker;
}

void ThirdCopy::work() {
  const Context& context = storage_.services().context;
  const Duration pause = context.settings[setting::failback_delay];
  if (replicator_ && (!has_same_source() || replicator_->is_gone() || replicator_->is_falling_behind() ||
                      (context.clock.housekeeping && (!is_wanted() || choose_keeper() != replicator_->link().peer)))) {
    replicator_->unpair(state_.placement);
    replicator_.reset();
    next_invite_ = context.clock.now + pause;
  }
  if (replicator_) {
    replicator_->work();
    replicator_->probe(0);
    return;
  }
  // Just after the log has moved, its sessions need all the time there is.
  const bool has_just_moved = state_.placement.epoch > 1 && context.clock.now < state_.changed_at + pause;
  if (!context.clock.housekeeping || context.clock.now < next_invite_ || has_just_moved || !is_wanted()) return;
  const BrokerId keeper = choose_keeper();
  const Link link = keeper == kNoBroker ? Link{} : storage_.services().peers.reach(keeper);
  if (!link) return;
  source_ = state_.follower()->replication_id();
  replicator_.emplace(storage_, link, state_.placement, Replicator::Purpose::third_copy);
}

void ThirdCopy::on_appended(const replication::Append& append) {
  if (replicator_ && has_same_source()) replicator_->send(append.previous, append.offset, append.body);
}

}  // namespace weir
