#pragma once

#include "core/broker/broker.h"
#include "gateway/service/gateway.h"
#include "runtime/etcd/etcd_store.h"
#include "runtime/loop/event_loop.h"
#include "runtime/workers/pool.h"
#include "server/backup_source.h"
#include "server/config.h"
#include "server/crash_reporter.h"
#include "server/thread_loads.h"

namespace weir::server {

// The options of each part of a broker's process, as they follow from its configuration and its budgets.

net::TcpNetwork::Options network_options(const Settings& tuning, const os::Descriptor& listener, net::TlsContexts tls);

/// Pending connections may use the descriptors that established ones are not using, and an eighth of the reserve. Their
/// handshakes may take as much memory as an eighth of the limit.
accept::Acceptor::Options acceptor_options(const Settings& tuning, const net::TcpNetwork& network,
                                           const gateway::Metrics& stomp);

std::uint64_t random_number();

BrokerOptions broker_options(const Config& config, loop::EventLoop& loop, workers::Pool& workers, WorkClock& work_clock,
                             const ThreadLoads& thread_loads, const accept::Metrics& acceptor,
                             const gateway::Metrics& stomp, directory::Runtime runtime, etcd::EtcdStore& store,
                             std::vector<tls::Context> tls, CheckGateway check_gateway, BackupSource& backup_source,
                             std::function<std::uint64_t()> read_memory, std::uint64_t drill);

/// Options for a native client inside this process. It uses the broker's source address, so that a firewall treats the
/// two alike.
ClientOptions as_own_client(const Config& config, const net::TcpNetwork::Options& network, const Broker& broker);

/// A secure cluster needs none, since a foreign page has no credential.
std::optional<WebPolicy> web_policy_for(const Config& config);

gateway::Options gateway_options(const Config& config, const net::TcpNetwork::Options& network, const Broker& broker,
                                 gateway::Options::Authenticate authenticate, gateway::Options::IssueRank issue_rank,
                                 gateway::Options::ReportIdle report_idle);

/// Peers take a broker for dead `heartbeat_timeout` after its last heartbeat, so a stall has to be reported well before
/// that.
CrashReporter::Options reporter_options(const Config& config, const net::TcpNetwork::Options& network,
                                        const Broker& broker, const workers::Pool& pool);

}  // namespace weir::server
