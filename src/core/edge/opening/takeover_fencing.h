#pragma once

#include "core/cluster/takeovers.h"
#include "core/edge/sessions/session_registry.h"
#include "core/flow/upstream.h"

namespace weir {

/// Keeps a session group's deposed primary from delivering what was published after another process had taken a session
/// over. Such a primary may be cut off from its backup and from etcd, and still reach its relays and clients. The Edge
/// owns this. It uses no clock, and no event waits for it. `tests/model/takeover.pml` checks it.
///
/// A new primary adds itself to the Takeovers, and sends a fence. Each stream saves the takeover in its log before it
/// answers that fence. Only then may a new process open a session. So a later event lies after the takeover in its
/// stream, every broker that sends the event knows of the takeover, and the deposed primary hears of that first.
///
/// After a handover, the one predecessor that is not fenced is the backup. It has heard once it has saved an entry.
class TakeoverFencing {
 public:
  TakeoverFencing(Takeovers& takeovers, Upstream& upstream, SessionRegistry& sessions);
  TakeoverFencing(const TakeoverFencing&) = delete;

  void on_leading(SessionGroup& group);
  /// Call it after peers' frames have been read, and before any of their events is delivered.
  void stop_deposed_groups();
  /// Tells the logs whose predecessors are fenced, so that a handover can say so.
  void do_housekeeping();
  /// Whether the group's earlier primaries will deliver nothing that is published from now on.
  bool are_predecessors_fenced(const SessionGroup& group) const { return upstream_.passed() >= group.takeover.fence; }

 private:
  void stop_if_deposed(LogId log);

  Takeovers& takeovers_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  Takeovers::Generation seen_ = 0;
};

}  // namespace weir
