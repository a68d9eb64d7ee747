#include "gateway/service/gateway.h"

#include <sys/epoll.h>

#include <unordered_map>

#include "gateway/service/visit.h"
#include "runtime/os/inbox.h"
#include "runtime/os/process.h"

namespace weir::gateway {
namespace {

constexpr int kArrivalsPerRound = 32;
constexpr Duration kStopCheck = 200ms;

std::string tls_is_needed() {
  return stomp::encode(stomp::error_frame({Code::unauthenticated, "this port needs TLS"}, stomp::Version::v1_0),
                       stomp::Version::v1_0);
}

}  // namespace

/// Lets callers in, and owns their visits.
class Gateway::Porter final : public client::Reactor::Actor {
 public:
  Porter(Options options, Metrics& metrics) : commons_{std::move(options), metrics} {
    commons_.reactor->watch(inbox_.bell(), *this, 0, EPOLLIN);
    thread_ = std::jthread([this](std::stop_token stop) { run(stop); });
  }

  accept::Listener listener(os::Descriptor socket) {
    return {
        .socket = std::move(socket),
        .tls = commons_.options.tls,
        .caller = "a STOMP client",
        .answer_to_plain = tls_is_needed(),
        .judge = [](Bytes bytes) { return bytes.empty() ? accept::Opening::incomplete : accept::Opening::complete; },
        .on_arrival =
            [this](std::shared_ptr<accept::Arrival> arrival) {
              inbox_.post([this, arrival = std::move(arrival)] { arrivals_.push_back(arrival); });
            }};
  }

 private:
  using Id = accept::BySource::Id;

  /// Each pass of this loop is a round (time_share.h).
  void run(std::stop_token stop) {
    os::name_this_thread("weir-stomp");
    const std::function<void(Actor&)> wake = [this](Actor& actor) { commons_.reactor->wake(actor); };
    while (!stop.stop_requested()) {
      const Instant now = Instant::clock::now();
      take_arrivals(now);
      const Instant due = commons_.tenants.review(now);
      commons_.metrics.descriptors = commons_.tenants.descriptors() + commons_.strangers.size();
      commons_.metrics.held_bytes = commons_.tenants.bytes();

      commons_.strangers_time.begin_round(wake);
      bool is_anyone_in_line = commons_.strangers_time.has_line();
      for (auto& [name, tenant] : commons_.tenants.all()) {
        tenant.time.begin_round(wake);
        is_anyone_in_line |= tenant.time.has_line();
      }
      commons_.reactor->poll(is_anyone_in_line ? 0s : std::min(due, now + kStopCheck) - now);
    }
  }

  Instant turn(Instant, int) override {
    inbox_.hush();
    inbox_.run_all();
    return kNever;
  }

  /// Arrivals wait while earlier ones are being attended to, or a crowd of honest callers would evict each other.
  void take_arrivals(Instant now) {
    for (int count = 0; count < kArrivalsPerRound && !arrivals_.empty(); ++count, arrivals_.pop_front()) {
      if (commons_.strangers_time.has_line() || unseen_ > commons_.most_strangers / 2) return;
      admit(*arrivals_.front(), now);
    }
  }

  void admit(accept::Arrival& arrival, Instant now) {
    ++commons_.metrics.accepted;
    const Id id = ++last_id_;
    const Visit::Owner owner{.authenticate = std::bind_front(&Porter::authenticate, this, id),
                             .on_over = std::bind_front(&Porter::remove, this, id)};
    visits_.emplace(id, std::make_unique<Visit>(commons_, id, arrival, now, owner));
    if (commons_.strangers.size() <= commons_.most_strangers) return;
    ++commons_.metrics.turned_away;
    remove(commons_.strangers.first_to_drop());
  }

  void authenticate(Id id, const std::string& credential) {
    ++unseen_;
    const auto on_seen = [this] { inbox_.post([this] { --unseen_; }); };
    commons_.options.authenticate(credential, on_seen, [this, id](Error verdict) {
      inbox_.post([this, id, verdict] {
        if (const auto found = visits_.find(id); found != visits_.end()) found->second->on_verdict(verdict);
      });
    });
  }

  void remove(Id id) { commons_.reactor->retire(std::move(visits_.extract(id).mapped())); }

  Commons commons_;
  os::Inbox inbox_;
  std::deque<std::shared_ptr<accept::Arrival>> arrivals_;
  std::size_t unseen_ = 0;  ///< Credentials that the broker's event loop has yet to look at.
  Id last_id_ = 0;
  std::unordered_map<Id, std::unique_ptr<Visit>> visits_;
  std::jthread thread_;
};

Gateway::Gateway(Options options, Metrics& metrics) : porter_(std::make_unique<Porter>(std::move(options), metrics)) {}

Gateway::~Gateway() = default;

accept::Listener Gateway::listener(os::Descriptor socket) { return porter_->listener(std::move(socket)); }

}  // namespace weir::gateway
