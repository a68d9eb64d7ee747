#include "log/follower.h"

namespace weir {

using namespace replication;

Follower::Follower(Copy& copy, Link link, const Placement& placement, bool forced, Ticket title)
    : copy_(copy), link_(link), ticket_(copy.host().context.random() | 1), title_(title ? title : ticket_) {
  copy_.host().peers.send(link_, Invite{copy_.id(), ticket_, title_, placement, forced});
}

void Follower::on(const Accept& accept) {
  if (std::exchange(begun_, true)) return;
  Chain& chain = copy_.chain();
  // One that is only missing the unsaved tail is simply sent it, and so never stops being complete. Any other gets a
  // snapshot, which makes it useful at once however far behind it is. So does an empty one, whose journal may still
  // hold a copy that it gave up: only a snapshot tells a restart to disregard that.
  const Position saved = std::max(chain.saved(), chain.start());
  const bool is_close = accept.head != 0 && accept.head >= saved && chain.passes_through(accept.head);
  if (!is_close) send_snapshot();
  copy_.host().peers.send(link_, Begin{copy_.id(), ticket_, !is_close, chain.trimmed(), saved, chain.head()});
  if (!is_close) return;
  for (auto entry = chain.after(accept.head); entry != chain.end(); ++entry)
    send(entry->previous, entry->position, chain.body(*entry));
}

void Follower::send_snapshot() {
  Buffer state;
  copy_.machine().write_snapshot(state);
  const std::size_t chunk = copy_.host().context.settings.chunk_bytes;
  for (std::size_t sent = 0; sent < state.size(); sent += chunk)
    copy_.host().peers.send(link_, SnapshotPart{copy_.id(), ticket_, state.view().substr(sent, chunk)});
}

void Follower::send(Position previous, Position position, Bytes body) {
  if (begun_ && !parted_)
    copy_.host().peers.send(link_, Append{copy_.id(), ticket_, previous, position, copy_.chain().saved(), body});
}

void Follower::probe(std::uint64_t round) {
  const Chain& chain = copy_.chain();
  const bool has_news = round > round_told_ || (copy_.host().context.chores && chain.trimmed() > trimmed_told_);
  if (!begun_ || parted_ || !has_news) return;
  round_told_ = round;
  trimmed_told_ = chain.trimmed();
  copy_.host().peers.send(link_, Probe{copy_.id(), ticket_, round, chain.trimmed(), chain.saved()});
}

void Follower::part(const Placement& placement) {
  if (!std::exchange(parted_, true)) copy_.host().peers.send(link_, Part{copy_.id(), ticket_, placement});
}

}  // namespace weir
