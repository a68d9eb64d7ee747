#pragma once

#include "core/broker/logs.h"
#include "core/directory/guard.h"

namespace weir {

/// Makes the breaks of the logs that this broker leads known to all others: in its heartbeats at once, and in the
/// membership when etcd takes that. It reports a timeline that it has only heard of too, since the broken log may be
/// lost before etcd is back. Roles owns it. See Restores.
class BreakAnnouncer {
 public:
  BreakAnnouncer(LogServices& services, directory::Guard& directory, MembershipWatcher& membership_watcher, Logs& logs)
      : context_(services.context),
        gossip_(services.peers.gossip()),
        directory_(directory),
        membership_watcher_(membership_watcher),
        logs_(logs) {}

  void work();

 private:
  void tell_of_running_streams();
  void report();

  Context& context_;
  PeerGossip& gossip_;
  directory::Guard& directory_;
  MembershipWatcher& membership_watcher_;
  Logs& logs_;
};

}  // namespace weir
