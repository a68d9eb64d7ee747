#include "server/options.h"

#include <random>

#include "core/cluster/session_owner.h"
#include "core/edge/sessions/settings.h"
#include "runtime/os/process.h"
#include "server/budgets.h"
#include "server/certificate_expiry.h"
#include "server/endpoints.h"
#include "server/threads.h"

namespace weir::server {

net::TcpNetwork::Options network_options(const Settings& tuning, const os::Descriptor& listener, net::TlsContexts tls) {
  const std::size_t files = os::raise_open_file_limit() - files_for_stomp();
  const std::size_t reserve = files_in_reserve();
  return {.source = os::Endpoint::numeric({os::local_address(listener).host, 0}),
          .most_connections = files - reserve,
          .more_for_peers = reserve * 5 / 16,
          // Heartbeats wait too.
          .client_writes = {time_between_client_writes(tuning),
                            std::min<Duration>(tuning[setting::heartbeat_timeout] / 4, 175ms)},
          .share_of_io = tuning[setting::io_offload],
          .most_unread_bytes = 2 * tuning[setting::client_backlog_bytes],
          .tls = std::move(tls)};
}

accept::Acceptor::Options acceptor_options(const Settings& tuning, const net::TcpNetwork& network,
                                           const gateway::Metrics& stomp) {
  static constexpr std::size_t kMostPending = 32'768, kLeastHandshakes = 128;
  const std::size_t reserve = files_in_reserve(), shared = os::raise_open_file_limit() - reserve;
  accept::Acceptor::Options options{.capacity = [&network, &stomp, reserve, shared] {
    const std::size_t in_use = network.connections() + stomp.descriptors;
    return std::min(shared - std::min(shared, in_use) + reserve / 8, kMostPending);
  }};
  const std::size_t affordable =
      with_memory_limit(tuning)[setting::memory_limit] / 8 / accept::Acceptor::kHandshakeBytes;
  options.most_handshakes = std::clamp(affordable, kLeastHandshakes, options.most_handshakes);
  return options;
}

std::uint64_t random_number() {
  std::random_device random;
  return std::uint64_t{random()} << 32 | random();
}

BrokerOptions broker_options(const Config& config, loop::EventLoop& loop, workers::Pool& workers, WorkClock& work_clock,
                             const ThreadLoads& thread_loads, const accept::Metrics& acceptor,
                             const gateway::Metrics& stomp, directory::Runtime runtime, etcd::EtcdStore& store,
                             std::vector<tls::Context> tls, CheckGateway check_gateway, BackupSource& backup_source,
                             std::function<std::uint64_t()> read_memory, std::uint64_t drill) {
  const auto add_to_report = [&loop, &workers, &thread_loads, &acceptor, &stomp, tls](boost::json::object& report) {
    add_runtime_metrics(loop, acceptor, stomp, report);
    thread_loads.add_to(report);
    add_usage(workers, report);
    if (!tls.empty())
      add_certificate_expiry(std::ranges::min(tls, {}, &tls::Context::validity_left).validity_left(), report);
  };
  return {.self = config.broker.member(),
          .founders = config.founders,
          .settings = with_memory_limit(config.tuning)
                          .with(setting::linger, linger_of(config.tuning))
                          .with(setting::idle_work, idle_work_of(config.tuning))
                          .with(setting::checkpoint, checkpoint_of(config.tuning))
                          .with(setting::relay_percent, relay_percent_of(config.tuning)),
          .seed = random_number(),
          .notice = os::log,
          .audit = std::bind_front(os::log_for_sure, "audit"),
          .operator_hash = config.security ? config.security->operator_hash : "",
          .add_to_report = add_to_report,
          .runtime = std::move(runtime),
          .inspect_directory = std::bind_front(&etcd::EtcdStore::inspect, &store),
          .check_gateway = std::move(check_gateway),
          .back_up = std::bind_front(&BackupSource::answer, &backup_source),
          .read_memory = std::move(read_memory),
          .workers = &workers,
          .lock = &loop.shards_lock(),
          .work_clock = &work_clock,
          .read_boot_clock = [] { return Instant(os::time_since_boot()); },
          .read_time_of_day = [] { return std::chrono::system_clock::now().time_since_epoch(); },
          .drill = drill};
}

ClientOptions as_own_client(const Config& config, const net::TcpNetwork::Options& network, const Broker& broker) {
  return {.servers = {config.broker.address.text()},
          .ca = config.security ? config.security->files.authority : "",
          .is_inside_first_server = true,
          .source_host = network.source ? network.source->address().host : "",
          .session_suffix = owner_suffix(config.broker.name, broker.incarnation())};
}

std::optional<WebPolicy> web_policy_for(const Config& config) {
  if (config.security) return std::nullopt;
  return WebPolicy(config.broker.address.host, config.broker.advertised.value_or(config.broker.address).host);
}

gateway::Options gateway_options(const Config& config, const net::TcpNetwork::Options& network, const Broker& broker,
                                 gateway::Options::Authenticate authenticate, gateway::Options::IssueRank issue_rank,
                                 gateway::Options::ReportIdle report_idle) {
  return {.broker = config.broker.name,
          .cluster = as_own_client(config, network, broker),
          .tls = network.tls.for_clients,
          .authenticate = std::move(authenticate),
          .issue_rank = std::move(issue_rank),
          .report_idle = std::move(report_idle),
          .most_descriptors = files_for_stomp(),
          .most_bytes = memory_for_stomp(config.tuning),
          .web_policy = web_policy_for(config),
          .reads_json_bodies = config.tuning[setting::stomp_json_bodies]};
}

CrashReporter::Options reporter_options(const Config& config, const net::TcpNetwork::Options& network,
                                        const Broker& broker, const workers::Pool& pool) {
  const Settings& tuning = config.tuning;
  std::vector<std::string> in_our_site;
  for (const Member& member : config.founders.members)
    if (member.site == config.broker.member().site) in_our_site.push_back(member.peer_address);
  return {.threads = pool.thread_ids(),
          .suspect = std::bind_front(&Broker::suspect, &broker),
          .progress = std::bind_front(&Broker::filter_progress, &broker),
          .hang = std::max<Duration>(tuning[setting::heartbeat_timeout], 500ms),
          .stall = tuning[setting::heartbeat_timeout] / 8,
          .source = network.source,
          .tls = network.tls.as_client,
          .likely_targets = std::move(in_our_site)};
}

}  // namespace weir::server
