#include "server/serve.h"

#include <fmt/core.h>

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "core/broker/broker.h"
#include "core/cluster/session_owner.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "gateway/service/gateway.h"
#include "protocol/stored_records.h"
#include "runtime/disk/file_disk.h"
#include "runtime/disk/label.h"
#include "runtime/etcd/etcd_store.h"
#include "runtime/heap/heap.h"
#include "runtime/os/exit_helper.h"
#include "runtime/os/files.h"
#include "runtime/os/memory.h"
#include "runtime/os/process.h"
#include "runtime/workers/pool.h"
#include "server/certificate_expiry.h"
#include "server/crash_reporter.h"
#include "server/endpoints.h"
#include "server/security.h"
#include "server/settings.h"
#include "server/thread_loads.h"
#include "server/threads.h"

namespace weir::server {
namespace {

/// The folder lock and the listening sockets. Acquiring them can fail, so it is done before anything starts.
struct Resources {
  os::Descriptor folder, client, peer, http, stomp;
};

Result<Resources> acquire_resources(const Config& config) {
  auto folder = os::lock_folder(config.data);
  if (!folder) return folder.error();
  Resources resources{std::move(*folder)};
  const std::string host = os::listen_host_for(config.listen_host, config.broker.address);
  for (const auto& [service, socket] : {std::pair(Service::client, &resources.client),
                                        {Service::peer, &resources.peer},
                                        {Service::http, &resources.http},
                                        {Service::stomp, &resources.stomp}}) {
    auto listener = os::listen_on(address_of(service, {host, config.broker.address.port}));
    if (!listener) return listener.error();
    *socket = std::move(*listener);
  }
  return resources;
}

/// Retries for a while, because a process that was just killed looks dead to its supervisor while its other threads
/// still hold its ports and folder.
Result<Resources> acquire_resources_with_retries(const Config& config) {
  const Instant give_up = Instant::clock::now() + 3s;
  for (;; std::this_thread::sleep_for(20ms)) {
    auto resources = acquire_resources(config);
    if (resources || Instant::clock::now() > give_up) return resources;
  }
}

/// The gateway's share of the files that the process may have open.
std::size_t files_for_stomp() { return os::raise_open_file_limit() / 4; }

/// The descriptors that clients may not use. They are for peers, HTTP, pending connections, the disk and etcd.
std::size_t files_in_reserve() {
  return std::min<std::size_t>((os::raise_open_file_limit() - files_for_stomp()) / 2, 1024);
}

net::TcpNetwork::Options network_options(const Settings& tuning, const os::Descriptor& listener, net::TlsContexts tls) {
  const std::size_t files = os::raise_open_file_limit() - files_for_stomp();
  const std::size_t reserve = files_in_reserve(), threads = threads_of(tuning);
  return {.source = os::Endpoint::numeric({os::local_address(listener).host, 0}),
          .most_connections = files - reserve,
          .more_for_peers = reserve * 5 / 16,
          .linger = linger_of(tuning),
          // Heartbeats wait too.
          .client_writes = {time_between_client_writes(tuning),
                            std::min<Duration>(tuning[setting::heartbeat_timeout] / 4, 175ms)},
          .peer_agents = std::min<std::size_t>((threads + 3) / 4, 4),
          .client_agents = std::min<std::size_t>((threads + 1) / 2, 2 + threads / 5),
          .least_offloaded = tuning[setting::io_offload],
          .most_unread_bytes = 2 * tuning[setting::client_backlog_bytes],
          .tls = std::move(tls)};
}

/// Works out the broker's memory limit. A third of the available memory is left for the logs' index, STOMP, the
/// allocator's spare memory, the kernel's buffers and etcd. When many brokers share a machine, a few need far more than
/// the rest, so a share is never less than one busy broker needs. A configured limit above what the process can have
/// would protect nothing, so it is lowered.
Settings with_memory_limit(const Settings& tuning) {
  constexpr std::uint64_t kLeastShare = 512 << 20;
  const std::uint64_t usable = os::available_memory() / 3 * 2;
  Settings settings = tuning;
  if (settings[setting::memory_limit] == 0)
    settings[setting::memory_limit] =
        std::max(usable / tuning[setting::brokers_on_host], std::min(usable, kLeastShare));
  settings[setting::memory_limit] = std::min(settings[setting::memory_limit], usable);
  return settings;
}

/// Free memory may stay resident up to half of the third that the limit leaves.
std::uint64_t memory_for_spare(const Settings& tuning) {
  constexpr std::uint64_t kLeast = 128 << 20;
  return std::max(with_memory_limit(tuning)[setting::memory_limit] / 4, kLeast);
}

/// Reading the heap is much of an idle broker's work, and one that has hardly run can have allocated little.
std::uint64_t recent_heap_bytes() {
  constexpr std::clock_t kProcessorTimeBetweenReadings = CLOCKS_PER_SEC / 200;
  thread_local std::clock_t next_reading = 0;
  thread_local std::uint64_t bytes = 0;
  if (const std::clock_t now = std::clock(); now >= next_reading) {
    next_reading = now + kProcessorTimeBetweenReadings;
    bytes = heap::bytes_in_use();
  }
  return bytes;
}

/// The memory of the gateway, of handshakes and of HTTP requests is excluded because each has its own limit, and
/// shedding native sessions would not free it.
std::uint64_t memory_for_shedding(const gateway::Metrics& stomp, const accept::Metrics& acceptor,
                                  const http::Server& http) {
  const std::uint64_t all = recent_heap_bytes(), handshakes = acceptor.handshakes * accept::Acceptor::kHandshakeBytes;
  return all - std::min(all, stomp.held_bytes + handshakes + http.body_bytes());
}

std::uint64_t memory_for_stomp(const Settings& tuning) {
  constexpr std::uint64_t kLeast = 32 << 20;
  return std::min(tuning[setting::stomp_bytes], std::max(with_memory_limit(tuning)[setting::memory_limit] / 4, kLeast));
}

/// Pending connections may use the descriptors that established ones are not using, and an eighth of the reserve. Their
/// handshakes may take as much memory as an eighth of the limit.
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

BrokerOptions broker_options(const Config& config, loop::EventLoop& loop, workers::Pool& workers,
                             const ThreadLoads& thread_loads, const accept::Metrics& acceptor,
                             const gateway::Metrics& stomp, directory::Runtime runtime, etcd::EtcdStore& store,
                             const tls::Context& tls, CheckGateway check_gateway,
                             std::function<std::uint64_t()> read_memory) {
  const auto add_to_report = [&loop, &workers, &thread_loads, &acceptor, &stomp, tls](boost::json::object& report) {
    add_runtime_metrics(loop, acceptor, stomp, report);
    thread_loads.add_to(report);
    add_usage(workers, report);
    if (tls) add_certificate_expiry(tls.validity_left(), report);
  };
  return {.self = config.broker.member(),
          .founders = config.founders,
          .settings = with_memory_limit(config.tuning)
                          .with(setting::linger, linger_of(config.tuning))
                          .with(setting::checkpoint, checkpoint_of(config.tuning))
                          .with(setting::relay_work, relay_work_of(config.tuning)),
          .seed = random_number(),
          .notice = os::log,
          .audit = std::bind_front(os::log_for_sure, "audit"),
          .operator_hash = config.security ? config.security->operator_hash : "",
          .add_to_report = add_to_report,
          .runtime = std::move(runtime),
          .inspect_directory = std::bind_front(&etcd::EtcdStore::inspect, &store),
          .check_gateway = std::move(check_gateway),
          .read_memory = std::move(read_memory),
          .workers = &workers,
          .work_clock = &loop.work_clock(),
          .read_boot_clock = [] { return Instant(os::time_since_boot()); },
          .read_time_of_day = [] { return std::chrono::system_clock::now().time_since_epoch(); }};
}

/// Options for a native client inside this process. It uses the broker's source address, so that a firewall treats the
/// two alike.
ClientOptions as_own_client(const Config& config, const net::TcpNetwork::Options& network, const Broker& broker) {
  return {.servers = {config.broker.address.text()},
          .ca = config.security ? config.security->files.authority : "",
          .is_inside_first_server = true,
          .source_host = network.source ? network.source->address().host : "",
          .session_suffix = owner_suffix(config.broker.name, broker.incarnation())};
}

/// A secure cluster needs none, since a foreign page has no credential.
std::optional<WebPolicy> web_policy_for(const Config& config) {
  return config.security ? std::nullopt : std::optional(WebPolicy(config.broker.address.host));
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
          .web_policy = web_policy_for(config)};
}

/// Peers take a broker for dead `heartbeat_timeout` after its last heartbeat, so a stall has to be reported well before
/// that.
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

std::atomic<bool> has_had_sighup;

/// Connects a Broker to real sockets, files and etcd, and owns them all. The loop is declared first, and so is
/// destroyed last, because the other members' threads post to it.
class BrokerProcess final : public loop::Protocol {
 public:
  BrokerProcess(const Config& config, Resources resources, const net::TcpNetwork::Options& network, const Tls& tls,
                std::optional<std::uint64_t> cluster)
      : tls_(tls),
        loop_(network),
        pool_({.threads = threads_of(config.tuning) - 1,
               .own_clock = &loop_.work_clock(),
               .wake_loop = std::bind_front(&BrokerProcess::on_job_ended, this),
               .longest_part = config.tuning[setting::heartbeat_timeout] / 4}),
        disk_(std::move(resources.folder), {.event_fd = loop_.event_fd(),
                                            .segment_bytes = config.tuning[setting::segment_bytes],
                                            .always_on_thread = config.tuning[setting::flush_on_thread],
                                            .reserve_bytes = config.tuning[setting::disk_reserve_bytes]}),
        store_({config.etcd, config.etcd_prefix(), network.source, std::bind_front(&loop::EventLoop::post, &loop_),
                os::log, tls.etcd, random_number(), /*may_be_plain=*/!config.security}),
        broker_(broker_options(config, loop_, pool_, thread_loads_, acceptor_metrics_, stomp_metrics_,
                               runtime_for_directory(config, cluster), store_,
                               config.security ? network.tls.as_client : tls.etcd,
                               std::bind_front(&BrokerProcess::check_gateway, this),
                               [this] { return memory_for_shedding(stomp_metrics_, acceptor_metrics_, http_); }),
                loop_.network(), disk_, store_, Instant::clock::now()),
        crash_reporter_(reporter_options(config, network, broker_, pool_)),
        endpoints_(std::bind_front(&Broker::ask, &broker_), std::bind_front(&Broker::authenticate, &broker_),
                   as_own_client(config, network, broker_)),
        web_policy_(web_policy_for(config)),
        http_(std::bind_front(&BrokerProcess::answer_http, this)),
        gateway_(gateway_options(config, network, broker_, std::bind_front(&BrokerProcess::authenticate, this),
                                 std::bind_front(&BrokerProcess::issue_rank, this),
                                 std::bind_front(&BrokerProcess::report_idle, this)),
                 stomp_metrics_),
        acceptor_(listeners(resources, network.tls), acceptor_options(config.tuning, loop_.network(), stomp_metrics_),
                  acceptor_metrics_) {
    loop_.network().use_workers(&pool_);
  }
  ~BrokerProcess() override { loop_.network().use_workers(nullptr); }

  loop::EventLoop& loop() { return loop_; }
  /// Why the loop stopped, unless it was asked to.
  const std::optional<Error>& failure() const { return failure_; }
  /// Gives the broker a few more turns, in which it records how far its logs are saved.
  void write_last_marks() {
    const Instant deadline = Instant::clock::now() + 500ms;
    broker_.begin_stopping();
    for (Instant due; !broker_.is_ready_to_stop() && Instant::clock::now() < deadline;)
      due = std::min(loop_.turn(*this, due), deadline);
  }
  void announce_stop() {
    broker_.announce_stop();
    loop_.network().send_output(Instant::clock::now());
  }
  bool must_restart() const { return must_restart_; }

  void begin_turn(Instant now) override {
    if (has_had_sighup && has_had_sighup.exchange(false)) reload_ = std::async(std::launch::async, &Tls::reload, &tls_);
    pool_.set_slowdown(loop_.slowdown());
    pool_.wait_for_stuck_parts(now);
    thread_loads_.on_turn(now, pool_);
    broker_.begin_turn(now, loop_.slowdown());
  }
  void note_only_input() override { broker_.note_only_input(); }
  Instant end_turn() override {
    // Asked for after the input has been read, since a flush often ends meanwhile and only the work needs to know.
    if (const auto token = disk_.take_flushed()) broker_.on_flushed(*token);
    return broker_.end_turn();
  }
  void on_accepted(ConnectionId connection, Port port) override { broker_.on_accepted(connection, port); }
  void on_frame(ConnectionId connection, Bytes frame) override { broker_.on_frame(connection, frame); }
  void on_closed(ConnectionId connection) override { broker_.on_closed(connection); }

 private:
  std::vector<accept::Listener> listeners(Resources& resources, const net::TlsContexts& tls) {
    std::vector<accept::Listener> all;
    all.push_back(loop_.network().listener(std::move(resources.peer), Port::peer));
    all.push_back(loop_.network().listener(std::move(resources.client), Port::client));
    all.push_back(gateway_.listener(std::move(resources.stomp)));
    all.push_back(http_.listener(std::move(resources.http), tls.for_clients));
    return all;
  }

  /// Runs on a worker's thread. Events are waiting for a live job, so the loop does not linger.
  void on_job_ended(Workers::Priority priority) {
    if (priority == Workers::Priority::live)
      eventfd_write(loop_.event_fd(), 1);
    else
      loop_.network().notify();
  }

  /// Runs on the HTTP server's thread. The request is never copied, since an unauthenticated client may have made it
  /// large.
  void answer_http(http::Server::Request request, http::Server::Respond respond) {
    if (web_policy_ && !web_policy_->admits(request.host, request.origin))
      return respond({403, std::string(WebPolicy::kRefusal)});
    loop_.post([this, respond, shared = std::make_shared<const http::Server::Request>(std::move(request))] {
      endpoints_.answer(shared, respond);
    });
  }

  /// Runs on the gateway's thread.
  void authenticate(std::string credential, std::function<void()> on_started, std::function<void(Error)> done) {
    loop_.post([=, this] {
      on_started();
      broker_.authenticate(credential, [done](Result<Rights> rights) { done(rights ? Error{} : rights.error()); });
    });
  }

  /// Runs on the gateway's thread.
  void issue_rank(std::function<void(Result<std::uint64_t>)> done) {
    loop_.post([this, done = std::move(done)] { broker_.issue_rank(done); });
  }

  /// Runs on the gateway's thread.
  void report_idle(const std::string& tenant, std::size_t connections) {
    loop_.post([=, this] { broker_.count_idle_connections(tenant, connections); });
  }

  void check_gateway(OnGatewayProgress on_progress) {
    gateway_.check([this, on_progress = std::move(on_progress)](std::set<std::string> awaited) {
      loop_.post(std::bind_front(on_progress, std::move(awaited)));
    });
  }

  directory::Runtime runtime_for_directory(const Config& config, std::optional<std::uint64_t> labelled) {
    const auto label = [&config, labelled](std::uint64_t cluster) {
      if (labelled) return;
      // The broker can run without a label, as when the disk is full. The next start tries again.
      if (const auto error = disk::write_label(config.data, {.cluster = cluster, .broker = config.broker.name}))
        os::log("folder_unlabelled", error->message);
    };
    const auto refuse = [this, &config] {
      failure_ = {
          Code::invalid_config,
          "the data folder " + config.data.string() +
              " belongs to a cluster that this etcd does not hold, and may have the last copy of its data, so do "
              "not empty it yet; start this broker on its own folder, or see 'A cluster was founded by "
              "mistake' in the runbooks"};
      loop_.stop();
    };
    const auto restart = [this] {
      must_restart_ = true;
      loop_.stop();
    };
    const auto give_way = [this](const std::string& why) {
      failure_ = {Code::invalid_config,
                  why +
                      "; leave this one off, and keep its data folder until weir status exits 0. If a log has no other "
                      "copy, stop that one, and start it on a copy of this folder"};
      loop_.stop();
    };
    const auto stay_out = [this, &config] {
      failure_ = {Code::invalid_config, "the data folder " + config.data.string() +
                                            " is newer than the backup from which the cluster was restored, and the "
                                            "cluster has gone on without it; move it aside and start this broker on an "
                                            "empty one, or see 'After a restore from backups' in the runbooks"};
      loop_.stop();
    };
    return {labelled,
            label,
            refuse,
            restart,
            give_way,
            stay_out,
            disk::label_names(config.data, config.broker.name),
            os::network_stack_id() + ' ' + os::listen_host_for(config.listen_host, config.broker.address),
            os::identity_of(config.data)};
  }

  const Tls& tls_;
  std::future<void> reload_;
  loop::EventLoop loop_;
  workers::Pool pool_;
  ThreadLoads thread_loads_;
  std::optional<Error> failure_;
  bool must_restart_ = false;
  disk::FileDisk disk_;
  etcd::EtcdStore store_;
  accept::Metrics acceptor_metrics_;
  gateway::Metrics stomp_metrics_;
  Broker broker_;
  CrashReporter crash_reporter_;
  Endpoints endpoints_;
  const std::optional<WebPolicy> web_policy_;
  http::Server http_;
  gateway::Gateway gateway_;
  accept::Acceptor acceptor_;  ///< Last, because it passes connections to the others.
};

std::atomic<loop::EventLoop*> running_loop;
/// The handler may run on any thread, and the loop must outlive its call.
std::atomic<bool> has_stopped_the_loop;

/// A broker recovers from any kind of exit, so an orderly stop gets only two seconds. A second signal exits at once.
void on_stop_signal(int) {
  loop::EventLoop* loop = running_loop.exchange(nullptr);
  if (!loop) _exit(0);
  loop->stop();
  has_stopped_the_loop = true;
  alarm(2);
}

enum class ExitReason { stopped, restart };

Result<ExitReason> run_broker(const Config& config, const Tls& tls) {
  auto resources = acquire_resources_with_retries(config);
  if (!resources) return resources.error();
  const auto cluster = disk::check_label(config.data, config.broker.name);
  if (!cluster) return cluster.error();
  const net::TcpNetwork::Options network = network_options(config.tuning, resources->peer, tls.network);
  // It keeps the folder locked until any write in progress has ended.
  const os::ExitHelper exit_helper(*resources->folder);
  BrokerProcess process(config, std::move(*resources), network, tls, *cluster);
  os::log("started", fmt::format("{} in site {}, for up to {} connections at {}", config.broker.name,
                                 config.broker.site, network.most_connections, config.broker.address.text()));
  if (const std::uint64_t limit = with_memory_limit(config.tuning)[setting::memory_limit];
      limit < config.tuning[setting::memory_limit])
    os::log("memory_limit_lowered", fmt::format("to {} MiB, two thirds of what this process may have", limit >> 20));
  running_loop = &process.loop();
  process.loop().run(process);
  const bool was_signalled = running_loop.exchange(nullptr) == nullptr;
  while (was_signalled && !has_stopped_the_loop) std::this_thread::yield();
  if (was_signalled && !process.failure() && !process.must_restart()) process.write_last_marks();
  process.announce_stop();
  os::log("stopped", config.broker.name);
  if (process.failure()) return *process.failure();
  return process.must_restart() && !was_signalled ? ExitReason::restart : ExitReason::stopped;
}

Result<ExitReason> run_broker_if_readable(const Config& config, const Tls& tls) {
  try {
    return run_broker(config, tls);
  } catch (const ForeignJournal& error) {
    return disk::refuse_folder(config.data, error.what());
  } catch (const UnreadableRecord& error) {
    running_loop = nullptr;
    return Error{Code::invalid_config, fmt::format("in the data folder {}, {}", config.data.string(), error.what())};
  } catch (const DiskError& error) {
    running_loop = nullptr;
    return Error{Code::io_error, fmt::format("in the data folder {}, {}; start this broker again once its disk works",
                                             config.data.string(), error.what())};
  }
}

/// An I/O error may pass, and nothing has been changed because of it, so the broker starts afresh a few times.
Result<ExitReason> run_broker_with_retries(const Config& config, const Tls& tls) {
  constexpr int kAttempts = 10;
  for (int attempt = 1;; ++attempt) {
    Result<ExitReason> reason = run_broker_if_readable(config, tls);
    if (reason || reason.error().code != Code::io_error || attempt == kAttempts) return reason;
    os::log("starting_again", reason.error().message);
    std::this_thread::sleep_for(500ms);
  }
}

}  // namespace

std::optional<Error> serve(const Config& config) {
  for (const int number : {SIGINT, SIGTERM, SIGALRM}) std::signal(number, on_stop_signal);
  std::signal(SIGHUP, [](int) { has_had_sighup = true; });
  // Otherwise a native client that acts for a STOMP client without a credential would use the process's own.
  for (const char* variable : {"WEIR_CREDENTIAL", "WEIR_CA"}) unsetenv(variable);
  heap::limit_spare(memory_for_spare(config.tuning));
  const auto tls = prepare_security(config);
  if (!tls) return tls.error();
  // Its end waits for stderr, so it must last through the broker's restarts.
  const os::LoggingInBackground logging;
  for (;;) {
    const Result<ExitReason> reason = run_broker_with_retries(config, *tls);
    if (!reason) return reason.error();
    if (*reason == ExitReason::stopped) return std::nullopt;
  }
}

}  // namespace weir::server
