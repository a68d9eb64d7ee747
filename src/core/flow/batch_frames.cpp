#include "core/flow/batch_frames.h"

#include "base/check.h"
#include "core/flow/events.h"

namespace weir::flow {
namespace {

/// On a broker's link to itself, a count with no events says that they have been sent beside the frame.
void send_to_self(Peers& peers, Batch batch) {
  WEIR_CHECK(batch.count > 0);
  peers.send_beside_loopback(std::exchange(batch.events, {}));
  peers.send(peers.self(), batch);
}

}  // namespace

void send(Peers& peers, Link link, const Batch& batch) {
  if (batch.events.empty()) return peers.send_soon(link, batch);
  if (!batch.events.owner || !peers.is_alive(link)) return peers.send(link, batch);
  if (link == peers.self()) return send_to_self(peers, batch);
  Buffer& out = peers.output(link);
  const std::size_t start = wire::begin_frame(out, Batch::kType);
  std::size_t not_in_output = 0;
  boost::pfr::for_each_field(batch, [&]<class Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, SharedBytes>) {
      out.append_varint(field.size());
      const std::size_t end = out.size() + field.size();
      peers.share(link, field);
      not_in_output = end - out.size();
    } else {
      encode(out, field);
    }
  });
  store(out.data() + start, static_cast<std::uint32_t>(out.size() + not_in_output - start - wire::kLengthBytes));
}

bool complete(Peers& peers, Link from, Batch& batch) {
  // What this broker sends itself has been checked or made here.
  if (from == peers.self() && batch.count > 0) {
    if (batch.events.empty()) batch.events = peers.take_beside_loopback();
    return true;
  }
  const std::optional<std::uint32_t> count = count_events(batch);
  batch.count = count.value_or(0);
  batch.events.owner = peers.retain(batch.events);
  return count.has_value();
}

}  // namespace weir::flow
