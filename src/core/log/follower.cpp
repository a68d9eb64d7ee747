#include "core/log/follower.h"

#include "base/check.h"

namespace weir {

using namespace replication;

Follower::Follower(Copy& copy, Link link, const Placement& placement, bool forced, Ticket title)
    : copy_(copy), link_(link), ticket_(copy.host().context.random() | 1), title_(title ? title : ticket_) {
  WEIR_CHECK(link && link.peer != copy.host().context.self);  // Two copies must be on two brokers.
  copy_.host().peers.send(link_, Invite{copy_.id(), ticket_, title_, placement, forced});
}

void Follower::on(const Accept& accept) {
  if (begun_ || snapshot_) return;
  Chain& chain = copy_.chain();
  // One that is only missing the unsaved tail is simply sent it, and so never stops being complete. Any other gets a
  // snapshot, which makes it useful at once however far behind it is. So does an empty one, whose journal may still
  // hold a copy that it gave up: only a snapshot tells a restart to disregard that.
  const Position saved = std::max(chain.saved(), chain.start());
  const bool is_close = accept.head != 0 && accept.head >= saved && chain.passes_through(accept.head);
  if (!is_close) {
    snapshot_.emplace(copy_, link_, ticket_);
    return work();
  }
  begin(/*from_snapshot=*/false);
  for (auto entry = chain.after(accept.head); entry != chain.end(); ++entry)
    send(entry->previous, entry->position, chain.body(*entry));
}

void Follower::on(const SnapshotAck& ack) {
  if (snapshot_) snapshot_->on(ack);
}

void Follower::work() {
  if (!snapshot_ || is_gone() || !snapshot_->work()) return;
  snapshot_.reset();
  begin(/*from_snapshot=*/true);
}

void Follower::begin(bool from_snapshot) {
  const Chain& chain = copy_.chain();
  WEIR_CHECK(!begun_);
  WEIR_CHECK(chain.is_complete());  // Or the follower could not fetch from us the history that it lacks.
  begun_ = true;
  const Position saved = std::max(chain.saved(), chain.start());
  copy_.host().peers.send(link_, Begin{copy_.id(), ticket_, from_snapshot, chain.trimmed(), saved, chain.head()});
}

void Follower::send(Position previous, Position position, Bytes body) {
  WEIR_CHECK(previous < position && position <= copy_.chain().head());
  if (is_gone()) return;
  if (snapshot_) snapshot_->add_entry(position, body);
  if (begun_)
    copy_.host().peers.send(link_, Append{copy_.id(), ticket_, previous, position, copy_.chain().saved(), body});
}

void Follower::probe(std::uint64_t round) {
  const Chain& chain = copy_.chain();
  const bool has_news = round > round_told_ || (copy_.host().context.chores && chain.trimmed() > trimmed_told_);
  if (!begun_ || parted_ || !has_news) return;
  WEIR_CHECK(round >= round_told_ && chain.trimmed() >= trimmed_told_);
  round_told_ = round;
  trimmed_told_ = chain.trimmed();
  copy_.host().peers.send(link_, Probe{copy_.id(), ticket_, round, chain.trimmed(), chain.saved()});
}

void Follower::part(const Placement& placement) {
  if (!std::exchange(parted_, true)) copy_.host().peers.send(link_, Part{copy_.id(), ticket_, placement});
}

}  // namespace weir
