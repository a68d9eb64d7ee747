#include "core/edge/opening/takeover_fencing.h"

namespace weir {

TakeoverFencing::TakeoverFencing(Takeovers& takeovers, Upstream& upstream, SessionRegistry& sessions)
    : takeovers_(takeovers), upstream_(upstream), sessions_(sessions) {}

void TakeoverFencing::stop_deposed_groups() {
  takeovers_.read_since(seen_, [this](LogId group, std::uint64_t) { stop_if_deposed(group); });
}

void TakeoverFencing::on_leading(SessionGroup& group) {
  const Placement& placement = group.log().placement();
  group.takeover.revision = placement.revision;
  if (placement.epoch > 1) {  // A group's first primary has no predecessor.
    takeovers_.note(group.id(), placement.revision);
    group.takeover.fence = upstream_.request_fence();
  }
  if (placement.is_fenced_handover) {
    group.when_saved([&group, epoch = placement.epoch] {
      if (group.log().placement().epoch == epoch) group.takeover.fence = 0;
    });
  }
  stop_if_deposed(group.id());  // We may have heard of our own successor already.
}

void TakeoverFencing::do_housekeeping() {
  for (const auto& [id, group] : sessions_.groups())
    if (are_predecessors_fenced(group)) group.log().note_predecessors_fenced();
}

void TakeoverFencing::stop_if_deposed(LogId log) {
  const auto found = sessions_.groups().find(log);
  if (found == sessions_.groups().end()) return;
  SessionGroup& group = found->second;
  if (takeovers_.revision_of(log) <= group.takeover.revision) return;
  group.takeover.is_deposed = true;
  sessions_.redirect_all(group);
}

}  // namespace weir
