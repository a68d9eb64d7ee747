#include "core/log/replication/replicator.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {

using namespace replication;

static SnapshotOrder::Urgency urgency_of(const ReplicaStorage& storage, const Placement& placement) {
  using enum SnapshotOrder::Urgency;
  const ClusterView& cluster = storage.services().context.cluster;
  if (cluster.membership.is_stream(storage.id())) return stream;
  return placement.primary == cluster.self ? new_backup : takeover;
}

Replicator::Replicator(ReplicaStorage& storage, Link link, const Placement& placement, Purpose purpose,
                       ReplicationId proposal_token)
    : storage_(storage),
      link_(link),
      replication_id_(storage.services().context.random() | 1),
      proposal_token_(proposal_token ? proposal_token : replication_id_),
      invited_under_(placement.epoch),
      generation_sent_(storage.services().peers.gossip().known_write().generation),
      invited_at_(storage.services().context.clock.now) {
  WEIR_CHECK(link && link.peer != storage.services().context.cluster.self);  // Two copies must be on two brokers.
  if (purpose != Purpose::third_copy) place_.emplace(storage.services().snapshot_order, urgency_of(storage, placement));
  storage_.services().peers.send(
      link_, Invite{storage_.id(), replication_id_, proposal_token_, placement, purpose == Purpose::forced_holder,
                    generation_sent_ + 1, purpose == Purpose::third_copy, storage_.is_sealed()});
}

/// A follower that lacks only the unsaved tail is sent that tail, so its copy stays complete. A third copy may lack a
/// little more. Any other is sent a snapshot, which brings it into sync quickly however far behind it is. An empty
/// follower gets a snapshot too, because its journal may still hold a copy that it discarded, and only a snapshot makes
/// a restart ignore that.
bool Replicator::can_send_entries_after(const Accept& accept) const {
  LocalLog& local_log = storage_.local_log();
  if (accept.head == 0 || accept.head < local_log.start() || !local_log.passes_through(accept.head)) return false;
  if (accept.head >= local_log.saved()) return true;
  if (!accept.has_third_copy) return false;
  std::size_t bytes = 0;
  for (auto entry = local_log.after(accept.head); entry != local_log.after(local_log.saved()); ++entry) {
    bytes += entry->location.length;
    if (bytes > storage_.cache_bytes() || !local_log.fetch(*entry) || !local_log.try_body(*entry)) return false;
  }
  return true;
}

void Replicator::on(const Accept& accept) {
  if (begun_ || snapshot_) return;
  LocalLog& local_log = storage_.local_log();
  if (!can_send_entries_after(accept)) {
    snapshot_.emplace(storage_, link_, replication_id_);
    return;
  }
  begin(/*from_snapshot=*/false, accept.head);
  for (auto entry = local_log.after(accept.head); entry != local_log.end(); ++entry)
    send(entry->previous, entry->offset, local_log.body(*entry));
}

void Replicator::on(const SnapshotAck& ack) {
  if (snapshot_) snapshot_->on(ack);
  if (ack.slices > slices_acknowledged_) advanced_at_ = storage_.services().context.clock.now;
  slices_acknowledged_ = ack.slices;
}

bool Replicator::is_link_backed_up() const {
  const LogServices& services = storage_.services();
  return !is_gone() && services.peers.backlog(link_) > services.context.settings[setting::link_backlog_bytes];
}

bool Replicator::is_falling_behind() const {
  return queued_bytes_ > storage_.services().context.settings[setting::unsaved_bytes] && is_link_backed_up();
}

/// The wait has a limit, since the other snapshot may be large, or its follower slow.
bool Replicator::gives_way() const {
  if (!place_ || !place_->is_behind_another()) return false;
  Context& context = storage_.services().context;
  const bool is_takeover = place_->urgency() == SnapshotOrder::Urgency::takeover;
  return !context.clock.due(invited_at_ + context.settings[setting::heartbeat] / (is_takeover ? 16 : 2));
}

void Replicator::work() {
  if (place_ && (progress_.flushed != 0 || is_gone())) {
    place_.reset();
    storage_.services().context.clock.wake_at(storage_.services().context.clock.now);  // Another may be waiting.
  }
  if (!snapshot_ || is_gone() || gives_way() || !snapshot_->work()) return;
  snapshot_->send_tail();
  snapshot_.reset();
  begin(/*from_snapshot=*/true);
}

void Replicator::begin(bool from_snapshot, Offset from) {
  const LocalLog& local_log = storage_.local_log();
  WEIR_CHECK(!begun_);
  begun_ = true;
  const Offset saved = std::min(std::max(local_log.saved(), local_log.start()), from);
  storage_.services().peers.send(link_, Begin{storage_.id(), replication_id_, from_snapshot,
                                              std::min(local_log.trimmed(), from), saved, local_log.head()});
}

void Replicator::send(Offset previous, Offset offset, Bytes body) {
  WEIR_CHECK(previous < offset && offset <= storage_.local_log().head());
  if (is_gone()) return;
  queued_bytes_ = is_link_backed_up() ? queued_bytes_ + body.size() : 0;
  if (snapshot_) snapshot_->add_entry(offset, body);
  if (!begun_) return;
  const Append append{storage_.id(), replication_id_, previous, offset, std::min(storage_.local_log().saved(), offset),
                      body};
  LogServices& services = storage_.services();
  if (services.context.cluster.membership.is_stream(storage_.id()))
    services.peers.send(link_, append);
  else
    services.peers.send_soon(link_, append);
}

void Replicator::probe(std::uint64_t round) {
  if (!begun_ || unpaired_) return;
  const LocalLog& local_log = storage_.local_log();
  const Offset trimmed = std::max(local_log.trimmed(), asked_to_trim_);
  const bool has_news = trimmed > trimmed_sent_ || local_log.saved() > saved_sent_;
  const std::uint64_t generation = storage_.services().peers.gossip().known_write().generation;
  const bool has_been_rebuilt = generation > generation_sent_;
  TurnClock& clock = storage_.services().context.clock;
  const bool is_due = has_been_rebuilt || (clock.housekeeping && has_news) || (round > round_sent_ && clock.at_tick());
  if (!is_due) return;
  WEIR_CHECK(round >= round_sent_ && trimmed >= trimmed_sent_);
  round_sent_ = round;
  trimmed_sent_ = trimmed;
  saved_sent_ = local_log.saved();
  generation_sent_ = generation;
  storage_.services().peers.send_soon(link_, Probe{storage_.id(), replication_id_, round, trimmed, local_log.saved(),
                                                   has_been_rebuilt ? generation + 1 : 0});
}

void Replicator::unpair(const Placement& placement) {
  if (unpaired_) return;
  unpaired_ = true;

  storage_.services().peers.send(link_, Unpair{storage_.id(), replication_id_, placement});
}

}  // namespace weir
