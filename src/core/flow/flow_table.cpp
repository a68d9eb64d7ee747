#include "core/flow/flow_table.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/batch_frames.h"

namespace weir {

bool FlowTable::complete(Link from, flow::Batch& batch) {
  if (flow::complete(peers, from, batch)) {
    context.clock.count_work(batch.count);
    return true;
  }
  context.telemetry.notice("malformed_batch", "from " + context.cluster.name_of(from.peer));
  peers.disconnect(from, "it sent a malformed batch");
  return false;
}

void FlowTable::keep_links() {
  for (const auto& [id, end] : ends) peers.keep(end->link());
}

void ChildEnd::on(const flow::FlowEnded& ended) {
  if (flows_.context.cluster.membership.is_stream(ended.stream)) flows_.placements.learn(ended.stream, ended.placement);
  detach();
  was_dismissed_ = true;
  retry_at_ = flows_.context.clock.now + flows_.context.settings[setting::heartbeat] / 16;
}

Link ChildEnd::find_primary(flow::Stream stream) {
  const LogId log{stream};
  const Link link = flows_.peers.reach_by_any_path(flows_.placements.of(log).primary);
  // Read the placement again, because the directory's watch may be cut off by the same fault as the primary.
  if (!link || std::exchange(was_dismissed_, false)) flows_.placements.refresh(log);
  if (!link && flows_.peers.detector().is_down(flows_.placements.of(log).primary)) flows_.placements.expect_change();
  return link && may_retry() ? link : Link{};
}

void ChildEnd::attach(Link link, std::uint32_t tier, flow::Stream stream, Offset from, Offset until) {
  attach(link, flow::Attach{0, tier, stream, from, until});
}

void ChildEnd::detach() {
  if (!link_) return;
  send(flow::Detach{id_});
  const bool was_listed = flows_.ends.erase(id_) == 1;
  WEIR_CHECK(was_listed);
  link_ = {};
}

}  // namespace weir
