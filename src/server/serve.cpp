#include "server/serve.h"

#include <fmt/core.h>

#include <future>
#include <thread>

#include "core/broker/broker.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "gateway/service/gateway.h"
#include "protocol/stored_records.h"
#include "runtime/disk/drill.h"
#include "runtime/disk/file_disk.h"
#include "runtime/disk/label.h"
#include "runtime/etcd/etcd_store.h"
#include "runtime/heap/heap.h"
#include "runtime/os/exit_helper.h"
#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "runtime/workers/pool.h"
#include "runtime/workers/thread_work_clock.h"
#include "server/backup_source.h"
#include "server/budgets.h"
#include "server/crash_reporter.h"
#include "server/endpoints.h"
#include "server/options.h"
#include "server/resources.h"
#include "server/security.h"
#include "server/settings.h"
#include "server/signals.h"
#include "server/thread_loads.h"
#include "server/threads.h"

namespace weir::server {
namespace {

/// Connects a Broker to real sockets, files and etcd, and owns them all. The loop is declared first, and so is
/// destroyed last, because the other members' threads post to it.
class BrokerProcess final : public loop::Protocol {
 public:
  BrokerProcess(const Config& config, Resources resources, const net::TcpNetwork::Options& network, const Tls& tls,
                const std::optional<disk::Label>& label, std::uint64_t drill)
      : tls_(tls),
        has_threads_(threads_of(config.tuning) > 1),
        loop_(network),
        pool_({.threads = threads_of(config.tuning) - 1,
               .wake_loop = std::bind_front(&BrokerProcess::on_job_ended, this),
               .longest_part = config.tuning[setting::heartbeat_timeout] / 4}),
        disk_(std::move(resources.folder), {.event_fd = loop_.event_fd(Turn::transit),
                                            .segment_bytes = config.tuning[setting::segment_bytes],
                                            .always_on_thread = config.tuning[setting::flush_on_thread],
                                            .reserve_bytes = config.tuning[setting::disk_reserve_bytes],
                                            .predates_seals = label && label->predates_seals()}),
        backup_source_(disk_, config.data, std::bind_front(&loop::EventLoop::post, &loop_)),
        store_({config.etcd, config.etcd_prefix(), network.source, std::bind_front(&loop::EventLoop::post, &loop_),
                os::log, tls.etcd, random_number(), /*may_be_plain=*/!config.security}),
        broker_(broker_options(
                    config, loop_, pool_, work_clock_, thread_loads_, acceptor_metrics_, stomp_metrics_,
                    runtime_for_directory(config, label), store_, tls.with_certificates(),
                    std::bind_front(&BrokerProcess::check_gateway, this), backup_source_,
                    [this] { return memory_for_shedding(stomp_metrics_, acceptor_metrics_, http_); }, drill),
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
  /// Events that nobody wants just now reach an edge only as progress, which takes a heartbeat for each of two links. A
  /// backup of the stopped cluster can give its sessions only the events that their edges had heard of.
  void serve_until_edges_have_heard(Duration heartbeat) {
    const Instant end = Instant::clock::now() + std::min<Duration>(heartbeat * 5 / 2, 500ms);
    for (Instant due; !failure_ && !must_restart_ && Instant::clock::now() < end;)
      due = std::min(loop_.turn(*this, due), end);
  }
  /// Gives the broker a few more turns, in which it records how far its logs are saved.
  void write_last_marks() {
    const Instant deadline = Instant::clock::now() + 500ms;
    broker_.begin_stopping();
    for (Instant due; !broker_.is_ready_to_stop() && Instant::clock::now() < deadline;)
      due = std::min(loop_.turn(*this, due), deadline);
  }
  void announce_stop() {
    broker_.announce_stop();
    loop_.network().send_to_peers();
  }
  bool must_restart() const { return must_restart_; }

  bool allows_transit_thread() const override { return has_threads_ && broker_.is_serving(); }
  bool may_take_transit_turn(Instant now) override { return broker_.may_take_transit_turn(now); }
  void begin_turn(Turn turn, Instant now) override {
    turn_ = turn;
    if (turn != Turn::transit) {
      if (take_sighup()) reload_ = std::async(std::launch::async, &Tls::reload, &tls_);
      pool_.set_slowdown(loop_.slowdown());
      time_at_work_ += pool_.wait_for_stuck_parts(now);
      thread_loads_.on_turn(now, pool_);
    }
    thread_local Duration counted{};
    const Duration own = workers::CallersWorkClock::of_this_thread().read_actual();
    time_at_work_ += own - std::exchange(counted, own);
    broker_.begin_turn(turn, now, loop_.slowdown(), time_at_work_);
  }
  void note_only_input() override { broker_.note_only_input(); }
  Instant end_turn() override {
    // Asked for after the input has been read, since a flush often ends meanwhile and only the work needs to know.
    if (const auto token = turn_ == Turn::shard ? std::nullopt : disk_.take_flushed()) broker_.on_flushed(*token);
    return broker_.end_turn();
  }
  bool take_news_for_shard() override { return broker_.take_news_for_shard(); }
  Duration wait(Duration row) const override { return broker_.wait(row); }
  bool is_for_transit(ConnectionId connection, Bytes frame) const override {
    return broker_.is_for_transit(connection, frame);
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

  /// Runs on a worker's thread. A live job that nobody waits for is nearly always a relay's, so transit ends its rest.
  void on_job_ended(Workers::Priority priority) {
    if (priority == Workers::Priority::live) eventfd_write(loop_.event_fd(Turn::transit), 1);
    loop_.notify();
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

  directory::Runtime runtime_for_directory(const Config& config, const std::optional<disk::Label>& found) {
    // Earlier builds refuse the folder once its format is raised, so that waits until this broker has joined.
    const auto label = [&config, found](std::uint64_t cluster) {
      if (found && found->format == disk::Label::kFormat) return;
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
                      "copy, stop that one, give it a copy of this folder, and run weir restore --moved there"};
      loop_.stop();
    };
    const auto stay_out = [this, &config] {
      failure_ = {Code::invalid_config, "the data folder " + config.data.string() +
                                            " is newer than the backup from which the cluster was restored, and the "
                                            "cluster has gone on without it; move it aside and start this broker on an "
                                            "empty one, or see 'After a restore from backups' in the runbooks"};
      loop_.stop();
    };
    return {found ? std::optional(found->cluster) : std::nullopt,
            label,
            refuse,
            restart,
            give_way,
            stay_out,
            disk::label_names(config.data, config.broker.name),
            os::network_stack_id() + ' ' + os::listen_host_for(config.listen_host, config.broker.address),
            os::identity_of(config.data),
            found && found->format < disk::Label::kFormat};
  }

  const Tls& tls_;
  const bool has_threads_;
  workers::CallersWorkClock work_clock_;
  std::future<void> reload_;
  loop::EventLoop loop_;
  workers::Pool pool_;
  ThreadLoads thread_loads_;
  std::optional<Error> failure_;
  Duration time_at_work_{};
  Turn turn_ = Turn::whole;
  bool must_restart_ = false;
  disk::FileDisk disk_;
  BackupSource backup_source_;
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

enum class ExitReason { stopped, restart };

Result<ExitReason> run_broker(const Config& config, const Tls& tls) {
  auto resources = acquire_resources(config);
  if (!resources) return resources.error();
  const auto label = disk::check_label(config.data, config.broker.name);
  if (!label) return label.error();
  const auto drill = disk::read_drill(*resources->folder);
  if (!drill) return drill.error();
  const net::TcpNetwork::Options network = network_options(config.tuning, resources->peer, tls.network);
  // It keeps the folder locked until any write in progress has ended.
  const os::ExitHelper exit_helper(*resources->folder);
  BrokerProcess process(config, std::move(*resources), network, tls, *label, *drill);
  os::log("started", fmt::format("{} in site {}, for up to {} connections at {}", config.broker.name,
                                 config.broker.site, network.most_connections, config.broker.address.text()));
  if (const std::uint64_t limit = with_memory_limit(config.tuning)[setting::memory_limit];
      limit < config.tuning[setting::memory_limit])
    os::log("memory_limit_lowered", fmt::format("to {} MiB, two thirds of what this process may have", limit >> 20));
  const bool was_signalled = run_until_stopped(process.loop(), process);
  if (was_signalled) process.serve_until_edges_have_heard(config.tuning[setting::heartbeat]);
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
    return Error{Code::invalid_config, fmt::format("in the data folder {}, {}", config.data.string(), error.what())};
  } catch (const DiskError& error) {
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
  handle_signals();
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
