#include "core/flow/flow_table.h"

#include "base/check.h"
#include "core/flow/events.h"

namespace weir {

void FlowTable::receive(Link from, const flow::Batch& batch) {
  if (flow::is_well_formed(batch)) return receive<flow::Batch>(from, batch);
  context.telemetry.notice("malformed_batch", "from " + context.cluster.name_of(from.peer));
  peers.cut(from, "it sent a malformed batch");
}

void ChildEnd::on(const flow::Dismiss& dismiss) {
  if (board_.context.cluster.membership.is_stream(dismiss.stream))
    board_.placements.learn(dismiss.stream, dismiss.placement);
  detach();
  was_dismissed_ = true;
  retry_at_ = board_.context.clock.now + board_.context.settings.heartbeat / 16;
}

Link ChildEnd::find_primary(flow::Stream stream) {
  const LogId log{stream};
  const Link link = board_.peers.reach_by_any_path(board_.placements.of(log).primary);
  // The watch may be stuck behind the very fault that we are waiting out.
  if (!link || std::exchange(was_dismissed_, false)) board_.placements.refresh(log);
  if (!link && board_.peers.is_down(board_.placements.of(log).primary)) board_.placements.expect_change();
  return link && may_retry() ? link : Link{};
}

void ChildEnd::attach(Link link, std::uint32_t tier, flow::Stream stream, Offset from, Offset until) {
  attach(link, flow::Attach{0, tier, stream, from, until});
}

void ChildEnd::detach() {
  if (!link_) return;
  send(flow::Detach{id_});
  const bool was_listed = board_.ends.erase(id_) == 1;
  WEIR_CHECK(was_listed);
  link_ = {};
}

}  // namespace weir
