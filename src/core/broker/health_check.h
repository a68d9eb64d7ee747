#pragma once

#include "core/broker/health_probe.h"
#include "core/broker/logs.h"
#include "core/cluster/findings.h"
#include "core/transit/relay/relay.h"
#include "ports/directory_health.h"
#include "ports/gateway_health.h"

namespace weir {

/// Makes a broker prove that it is making progress now, by doing a little of each kind of work that clients wait for.
/// It knows of no particular fault. When a proof is late, it reports what that proof is waiting for.
///
/// - The disk flushes a new record.
/// - Every log that the broker leads has all of its entries saved on both disks, and hears from its backup.
/// - A new fence passes the edge. It comes back behind every event that was committed on any stream, through the same
/// relays, so this covers deliveries as well as changes of filter.
/// - A marker gets through the queues in which changes wait at the edge.
/// - Every replay for sessions that are catching up gets a batch. Replays may take other links than live events do.
/// - etcd answers a read. A few brokers also test each of its members.
/// - The broker is linked to two others, so that it has a new partner for its logs whichever of them fails.
/// - Its STOMP gateway makes a round trip on every connection that it needs.
///
/// Roles owns it. Between checks it does nothing.
class HealthCheck {
 public:
  using Number = HealthProbe::CheckNumber;
  using Relays = std::map<std::uint32_t, Relay>;

  /// `inspect` is null where etcd has no members to test, and `check_gateway` where there is no gateway, as in the
  /// simulator.
  HealthCheck(LogServices& services, Logs& logs, Edge& edge, const Relays& relays, Directory& directory,
              MembershipWatcher& membership_watcher, InspectDirectory inspect, CheckGateway check_gateway);

  /// Asks for a check that begins after this call.
  Number request();
  /// The last check that was asked for. If there has been none, as after a restart, it asks for one.
  Number latest() { return requested_ > 0 ? requested_ : request(); }
  /// Calls `done` in a later work(), once every probe has finished that check or `timeout` has run out.
  void await(Number check, Duration timeout, std::function<void()> done);
  /// Call it after the roles have done their work.
  void work();

  bool has_finished(Number check) const;
  /// Adds what `check` is still waiting for, and whatever else is overdue. Zero asks only for the latter.
  void add_findings(Number check, Findings& findings) const;

 private:
  struct Waiter {
    Number check;
    Instant deadline;
    std::function<void()> done;
  };
  struct LogProbe {
    HealthProbe probe;
    std::optional<Replica::Goal> goal;  ///< Not set while the log is being handed over.
  };

  void answer_waiters();

  void probe_disk();
  void probe_logs();
  void probe_fence();
  void probe_changes();
  void probe_replays();
  void probe_etcd();
  void probe_etcd_members();
  void probe_links();
  void probe_gateway();
  bool inspects_etcd() const;
  bool begin(HealthProbe& probe);

  void add_late_logs(Number check, Findings& findings) const;
  void add_late_streams(Findings& findings) const;
  void add_late_replays(Findings& findings) const;
  void add_etcd_members(Number check, Findings& findings) const;

  LogServices& services_;
  Context& context_;
  Logs& logs_;
  Edge& edge_;
  const Relays& relays_;
  Directory& directory_;
  MembershipWatcher& membership_watcher_;
  const InspectDirectory inspect_;
  const CheckGateway check_gateway_;

  Number requested_ = 0, begun_ = 0;
  Instant next_check_;
  bool is_idle_ = true;
  std::vector<Waiter> waiters_;

  HealthProbe disk_, fence_, changes_, replays_, etcd_, etcd_members_, links_, gateway_;
  std::map<LogId, LogProbe> led_logs_;
  Journal::Mark disk_mark_ = 0;
  flow::FenceNumber fence_number_ = 0;
  SessionRef marker_;
  bool is_reading_etcd_ = false;
  Instant next_etcd_read_;
  std::vector<DirectoryMember> members_;  ///< As the last inspection found them.
  std::vector<BrokerId> unreachable_;     ///< Empty unless the last attempt found too few links.
  std::set<std::string> awaited_by_gateway_;
};

}  // namespace weir
