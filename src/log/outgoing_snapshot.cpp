#include "log/outgoing_snapshot.h"

#include "base/check.h"

namespace weir {

bool OutgoingSnapshot::work() {
  Context& context = copy_.host().context;
  for (std::uint64_t slices = 0; sent_ - acknowledged_ < kMostUnacknowledged; ++slices) {
    if (slices == kSlicesInATurn) {
      context.wake_at(context.now);
      break;
    }
    Buffer slice;
    bool is_last = false;
    while (!is_last && slice.size() < context.settings.chunk_bytes)
      is_last = copy_.machine().write_snapshot_part(slice, cursor_);
    ++sent_;
    send(slice.view());
    if (is_last) return true;
  }
  return false;
}

void OutgoingSnapshot::add_entry(Position position, Bytes body) {
  WEIR_CHECK(sent_ > 0);
  Buffer entry;
  copy_.machine().write_snapshot_entry(entry, position, body);
  send(entry.view());
}

/// One part, such as a session with very many filters, may be larger than a frame can be.
void OutgoingSnapshot::send(Bytes parts) {
  const Host& host = copy_.host();
  while (!parts.empty()) {
    const Bytes piece = parts.substr(0, 2 * host.context.settings.chunk_bytes);
    parts.remove_prefix(piece.size());
    host.peers.send(link_, replication::SnapshotPart{copy_.id(), ticket_, piece, parts.empty(), sent_});
  }
}

}  // namespace weir
