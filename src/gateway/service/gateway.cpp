#include "gateway/service/gateway.h"

#include <sys/epoll.h>

#include <unordered_map>

#include "gateway/service/connection.h"
#include "gateway/service/credential_watch.h"
#include "runtime/os/inbox.h"
#include "runtime/os/process.h"

namespace weir::gateway {
namespace {

constexpr int kAcceptsPerRound = 32;
/// Credentials are checked again between polls.
constexpr Duration kLongestPollWithClients = 200ms;

std::string tls_required_reply() {
  return stomp::encode(stomp::error_frame({Code::unauthenticated, "this port needs TLS"}, stomp::Version::v1_0),
                       stomp::Version::v1_0);
}

}  // namespace

/// The gateway's thread. It takes connections from the acceptor and owns them.
class Gateway::Loop final : public client::Reactor::Actor {
 public:
  Loop(Options options, Metrics& metrics) : shared_{std::move(options), metrics} {
    shared_.reactor->watch(inbox_.event_fd(), *this, 0, EPOLLIN);
    thread_ = std::jthread([this](std::stop_token stop) { run(stop); });
  }

  accept::Listener listener(os::Descriptor socket) {
    return {.socket = std::move(socket),
            .tls = shared_.options.tls,
            .client_kind = "a STOMP client",
            .reply_to_plaintext = tls_required_reply(),
            .check_first_message =
                [](Bytes bytes) {
                  return bytes.empty() ? accept::FirstMessage::incomplete : accept::FirstMessage::complete;
                },
            .on_accepted =
                [this](std::shared_ptr<accept::AcceptedConnection> accepted) {
                  inbox_.post([this, accepted = std::move(accepted)] { accepted_.push_back(accepted); });
                }};
  }

  void check(OnGatewayProgress on_progress) {
    inbox_.post([this, on_progress = std::move(on_progress)] { shared_.connection_check.request(on_progress); });
  }

 private:
  using Id = accept::BySource::Id;

  /// Each pass of this loop is a round (time_share.h).
  void run(std::stop_token stop) {
    os::name_this_thread("weir-stomp");
    const std::function<void(Actor&)> wake = [this](Actor& actor) { shared_.reactor->wake(actor); };
    const std::stop_callback wake_to_stop(stop, [this] { inbox_.notify(); });
    while (!stop.stop_requested()) {
      const Instant now = Instant::clock::now();
      take_accepted(now);
      for (const std::string& credential : credentials_.take_due(now)) check_again(credential);
      const Instant due = std::min(shared_.tenants.review(now), shared_.connection_check.work(now));
      shared_.metrics.descriptors = shared_.tenants.descriptors() + shared_.unauthenticated.size();
      shared_.metrics.held_bytes = shared_.tenants.bytes();

      shared_.unauthenticated_time.begin_round(wake);
      bool has_waiters = shared_.unauthenticated_time.has_waiters();
      for (auto& [name, tenant] : shared_.tenants.all()) {
        tenant.time.begin_round(wake);
        has_waiters |= tenant.time.has_waiters();
        const std::size_t idle = tenant.usage.idle_connections;
        if (std::exchange(tenant.reported_idle_connections, idle) != idle) shared_.options.report_idle(name, idle);
      }
      shared_.reactor->poll(
          has_waiters ? 0s : std::min(due, now + (connections_.empty() ? 1h : kLongestPollWithClients)) - now);
    }
  }

  Instant turn(Instant, int) override {
    inbox_.clear_notification();
    inbox_.run_all();
    return kNever;
  }

  /// New connections wait while earlier ones are being served. Otherwise a burst of honest clients would evict each
  /// other.
  void take_accepted(Instant now) {
    for (int count = 0; count < kAcceptsPerRound && !accepted_.empty(); ++count, accepted_.pop_front()) {
      if (shared_.unauthenticated_time.has_waiters() || queued_authentications_ > shared_.most_unauthenticated / 2)
        return;
      admit(*accepted_.front(), now);
    }
  }

  void admit(accept::AcceptedConnection& accepted, Instant now) {
    ++shared_.metrics.accepted;
    const Id id = ++last_id_;
    const Connection::Owner owner{.authenticate = std::bind_front(&Loop::authenticate, this, id),
                                  .issue_rank = std::bind_front(&Loop::issue_rank, this, id),
                                  .on_over = std::bind_front(&Loop::remove, this, id)};
    connections_.emplace(id, std::make_unique<Connection>(shared_, id, accepted, now, owner));
    if (shared_.unauthenticated.size() <= shared_.most_unauthenticated) return;
    ++shared_.metrics.refused;
    remove(shared_.unauthenticated.first_to_drop());
  }

  void authenticate(Id id, const std::string& credential) {
    ++queued_authentications_;
    const auto on_started = [this] { inbox_.post([this] { --queued_authentications_; }); };
    shared_.options.authenticate(credential, on_started, [this, id, credential](Error result) {
      inbox_.post([this, id, credential, result] {
        const auto found = connections_.find(id);
        if (found == connections_.end()) return;
        if (result.code == Code::ok) credentials_.add(id, credential);
        found->second->on_auth_result(result);
      });
    });
  }

  void issue_rank(Id id, const stomp::Environment::OnRank& done) {
    shared_.options.issue_rank([this, id, done](Result<std::uint64_t> rank) {
      inbox_.post([this, id, done, rank] {
        if (connections_.contains(id)) done(rank);
      });
    });
  }

  /// A broker answers `ok` at once for a credential that is valid as far as it knows. So any other answer, even that
  /// etcd cannot be reached, means that it has heard of a revocation or cannot rule one out.
  void check_again(const std::string& credential) {
    const auto on_result = [this, credential](Error result) {
      inbox_.post([this, credential, result] {
        for (const Id id : credentials_.on_checked(credential, result.code != Code::ok))
          connections_.at(id)->on_revoked(result);
      });
    };
    shared_.options.authenticate(
        credential, [] {}, on_result);
  }

  void remove(Id id) {
    credentials_.remove(id);
    shared_.reactor->retire(std::move(connections_.extract(id).mapped()));
  }

  SharedState shared_;
  os::Inbox inbox_;
  std::deque<std::shared_ptr<accept::AcceptedConnection>> accepted_;
  std::size_t queued_authentications_ = 0;  ///< Credentials that the broker's event loop has yet to look at.
  CredentialWatch credentials_;
  Id last_id_ = 0;
  std::unordered_map<Id, std::unique_ptr<Connection>> connections_;
  std::jthread thread_;
};

Gateway::Gateway(Options options, Metrics& metrics) : loop_(std::make_unique<Loop>(std::move(options), metrics)) {}

Gateway::~Gateway() = default;

accept::Listener Gateway::listener(os::Descriptor socket) { return loop_->listener(std::move(socket)); }

void Gateway::check(OnGatewayProgress on_progress) { loop_->check(std::move(on_progress)); }

}  // namespace weir::gateway
