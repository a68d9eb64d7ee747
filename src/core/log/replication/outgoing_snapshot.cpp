#include "core/log/replication/outgoing_snapshot.h"

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

bool OutgoingSnapshot::work() {
  Context& context = storage_.services().context;
  Buffer slice;
  for (std::uint64_t slices = 0; sent_ - acknowledged_ < kMostUnacknowledged; ++slices) {
    if (slices == kSlicesInATurn) {
      context.clock.wake_at(context.clock.now);
      break;
    }
    slice.clear();
    bool is_last = false;
    while (!is_last && slice.size() < context.settings[setting::chunk_bytes])
      is_last = storage_.state_machine().write_snapshot_part(slice, cursor_);
    ++sent_;
    send(slice.view());
    if (is_last) return true;
  }
  return false;
}

void OutgoingSnapshot::add_entry(Offset offset, Bytes body) {
  if (sent_ == 0) return;  // The first slice will show it.
  Buffer entry;
  storage_.state_machine().write_snapshot_entry(entry, offset, body);
  send(entry.view());
}

void OutgoingSnapshot::send_tail() {
  LocalLog& local_log = storage_.local_log();
  for (auto entry = local_log.after(local_log.saved()); entry != local_log.end(); ++entry) {
    const std::optional<Bytes> body = local_log.try_body(*entry);
    if (!body) continue;  // The follower will fetch it, from us once it is repaired or from another copy.
    storage_.services().peers.send(
        link_, replication::SnapshotPart{
                   storage_.id(), replication_id_, {}, false, sent_, entry->previous, entry->offset, *body});
  }
}

void OutgoingSnapshot::send(Bytes parts) {
  const LogServices& services = storage_.services();
  const std::size_t chunk = services.context.settings[setting::chunk_bytes];
  while (!parts.empty()) {
    Bytes whole = parts.substr(0, storage_.state_machine().divide_snapshot(parts, chunk));
    parts.remove_prefix(whole.size());
    // What cannot be divided may still be larger than a frame can be.
    while (!whole.empty()) {
      const Bytes piece = whole.substr(0, 2 * chunk);
      whole.remove_prefix(piece.size());
      services.peers.send(link_,
                          replication::SnapshotPart{storage_.id(), replication_id_, piece, whole.empty(), sent_});
    }
  }
}

}  // namespace weir
