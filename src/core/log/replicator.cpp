#include "core/log/replicator.h"

#include "base/check.h"

namespace weir {

using namespace replication;

Replicator::Replicator(Copy& copy, Link link, const Placement& placement, bool forced, ReplicationId proposal_token)
    : copy_(copy),
      link_(link),
      replication_id_(copy.host().context.random() | 1),
      proposal_token_(proposal_token ? proposal_token : replication_id_) {
  WEIR_CHECK(link && link.peer != copy.host().context.cluster.self);  // Two copies must be on two brokers.
  copy_.host().peers.send(link_, Invite{copy_.id(), replication_id_, proposal_token_, placement, forced});
}

void Replicator::on(const Accept& accept) {
  if (begun_ || snapshot_) return;
  LocalLog& local_log = copy_.local_log();
  // One that is only missing the unsaved tail is simply sent it, and so never stops being complete. Any other gets a
  // snapshot, which makes it useful at once however far behind it is. So does an empty one, whose journal may still
  // hold a copy that it gave up: only a snapshot tells a restart to disregard that.
  const Offset saved = std::max(local_log.saved(), local_log.start());
  const bool is_close = accept.head != 0 && accept.head >= saved && local_log.passes_through(accept.head);
  if (!is_close) {
    snapshot_.emplace(copy_, link_, replication_id_);
    return work();
  }
  begin(/*from_snapshot=*/false);
  for (auto entry = local_log.after(accept.head); entry != local_log.end(); ++entry)
    send(entry->previous, entry->offset, local_log.body(*entry));
}

void Replicator::on(const SnapshotAck& ack) {
  if (snapshot_) snapshot_->on(ack);
}

void Replicator::work() {
  if (!snapshot_ || is_gone() || !snapshot_->work()) return;
  snapshot_.reset();
  begin(/*from_snapshot=*/true);
}

void Replicator::begin(bool from_snapshot) {
  const LocalLog& local_log = copy_.local_log();
  WEIR_CHECK(!begun_);
  WEIR_CHECK(local_log.is_complete());  // Or the follower could not fetch from us the history that it lacks.
  begun_ = true;
  const Offset saved = std::max(local_log.saved(), local_log.start());
  copy_.host().peers.send(
      link_, Begin{copy_.id(), replication_id_, from_snapshot, local_log.trimmed(), saved, local_log.head()});
}

void Replicator::send(Offset previous, Offset offset, Bytes body) {
  WEIR_CHECK(previous < offset && offset <= copy_.local_log().head());
  if (is_gone()) return;
  if (snapshot_) snapshot_->add_entry(offset, body);
  if (begun_)
    copy_.host().peers.send(link_,
                            Append{copy_.id(), replication_id_, previous, offset, copy_.local_log().saved(), body});
}

void Replicator::probe(std::uint64_t round) {
  const LocalLog& local_log = copy_.local_log();
  const bool has_news =
      round > round_told_ || (copy_.host().context.clock.housekeeping && local_log.trimmed() > trimmed_told_);
  if (!begun_ || parted_ || !has_news) return;
  WEIR_CHECK(round >= round_told_ && local_log.trimmed() >= trimmed_told_);
  round_told_ = round;
  trimmed_told_ = local_log.trimmed();
  copy_.host().peers.send(link_, Probe{copy_.id(), replication_id_, round, local_log.trimmed(), local_log.saved()});
}

void Replicator::part(const Placement& placement) {
  if (!std::exchange(parted_, true)) copy_.host().peers.send(link_, Unpair{copy_.id(), replication_id_, placement});
}

}  // namespace weir
