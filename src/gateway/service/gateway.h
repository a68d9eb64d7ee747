#pragma once

#include <atomic>
#include <memory>

#include "ports/gateway_health.h"
#include "protocol/client/opening.h"
#include "protocol/web_policy.h"
#include "runtime/accept/acceptor.h"
#include "weir/client_options.h"

namespace weir::gateway {

/// Written by the gateway's thread, and read by any.
struct Metrics {
  std::atomic<std::uint64_t> connections, accepted, refused, events_taken, messages_sent, errors_sent;
  std::atomic<std::uint64_t> descriptors, held_bytes, dropped_for_memory;
};

struct Options {
  /// Asks the broker whether a credential is valid. It is called on the gateway's thread, and may call back on any.
  /// `on_started` is called when the broker begins the check. `done` follows at once if the broker knows the
  /// credential, and otherwise when etcd has answered.
  using Authenticate =
      std::function<void(std::string credential, std::function<void()> on_started, std::function<void(Error)> done)>;
  /// Asks the broker for a rank (see wire::Open). It too may call back on any thread.
  using IssueRank = std::function<void(std::function<void(Result<std::uint64_t>)> done)>;
  /// Tells the broker how many of a tenant's STOMP connections have no native one, so that its quota counts them too.
  using ReportIdle = std::function<void(const std::string& tenant, std::size_t connections)>;

  std::string broker;     ///< The name of the broker that it runs in.
  ClientOptions cluster;  ///< How to reach that broker as a native client.
  tls::Context tls;       ///< For STOMP clients, if the cluster is secure.
  Authenticate authenticate;
  IssueRank issue_rank;
  ReportIdle report_idle = [](const std::string&, std::size_t) {};
  std::size_t most_descriptors = 0, most_bytes = 0;
  std::optional<WebPolicy> web_policy;  ///< If the cluster has no security.
  bool reads_json_bodies = false;
};

/// Serves STOMP on its own thread. The broker process owns it. It reaches the cluster only through native clients, so
/// it needs nothing from the broker but ranks and the checking of credentials.
class Gateway {
 public:
  Gateway(Options options, Metrics& metrics);
  ~Gateway();

  /// Makes a listener for an Acceptor, which hands a connection to this gateway once its first bytes have arrived.
  accept::Listener listener(os::Descriptor socket);
  /// As a CheckGateway, but it calls back on the gateway's thread.
  void check(OnGatewayProgress on_progress);

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace weir::gateway
