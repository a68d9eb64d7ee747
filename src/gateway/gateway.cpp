#include "gateway/gateway.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <unordered_map>

#include "gateway/visit.h"
#include "os/process.h"

namespace weir::gateway {
namespace {
constexpr int kAcceptsPerTurn = 64;
constexpr Duration kStopCheck = 200ms;
}  // namespace

/// Lets callers in, and owns their visits.
class Gateway::Porter final : public client::Reactor::Actor {
 public:
  Porter(os::Descriptor listener, Options options, Figures& figures)
      : commons_{std::move(options), figures}, listener_(std::move(listener)) {
    listen(EPOLLIN);
    thread_ = std::jthread([this](std::stop_token stop) { run(stop); });
  }

 private:
  void run(std::stop_token stop) {
    os::name_this_thread("weir-stomp");
    while (!stop.stop_requested()) commons_.reactor->poll(kStopCheck);
  }

  Instant turn(Instant now, int) override {
    for (int count = 0; count < kAcceptsPerTurn; ++count) {
      os::Descriptor socket(::accept4(*listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket && errno == EAGAIN) break;
      // Most likely out of descriptors, which trying again at once would not mend.
      if (!socket && errno != ECONNABORTED) return listen(0), now + 100ms;
      if (socket) admit(std::move(socket), now);
    }
    return listen(EPOLLIN), kNever;
  }

  void admit(os::Descriptor socket, Instant now) {
    if (!commons_.has_room_for(1)) return void(++commons_.figures.turned_away);
    ++commons_.figures.accepted;
    auto visit = std::make_unique<Visit>(commons_, std::move(socket), now, [this](Visit& over) {
      commons_.reactor->retire(std::move(visits_.extract(&over).mapped()));
    });
    Visit* const key = visit.get();
    visits_.emplace(key, std::move(visit));
  }

  void listen(std::uint32_t events) {
    commons_.reactor->watch(*listener_, *this, std::exchange(watched_, events), events);
  }

  Commons commons_;
  os::Descriptor listener_;
  std::uint32_t watched_ = 0;
  std::unordered_map<Visit*, std::unique_ptr<Visit>> visits_;
  std::jthread thread_;
};

Gateway::Gateway(os::Descriptor listener, Options options, Figures& figures)
    : porter_(std::make_unique<Porter>(std::move(listener), std::move(options), figures)) {}

Gateway::~Gateway() = default;

}  // namespace weir::gateway
