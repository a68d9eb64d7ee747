// Times snapshots and a replay on a fresh cluster that keeps events, and how long they delay a bystander's events.
//
//     weir up --dir DIR --brokers 9 --set keep=1h &
//     keys_bench HOST:PORT,... [KEYS] [SESSIONS]

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <random>
#include <sstream>
#include <thread>

#include "weir/client.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kPublishers = 12, kConnections = 400, kSnapshotsOfASession = 8;

double ms_since(Clock::time_point start) { return (Clock::now() - start) / 1.0ms; }
std::string symbol(int key) { return fmt::format("S{}", key); }
std::string filter_for(int key) { return fmt::format("symbol = '{}' AND price > 0", symbol(key)); }

void require(bool holds, std::string_view what) {
  if (holds) return;
  fmt::print(stderr, "failed: {}\n", what);
  std::quick_exit(1);
}
void require(const weir::Error& outcome) { require(outcome.code == weir::Code::ok, outcome.message); }

/// Sends itself one event at a time, on a thread of its own.
class Bystander {
 public:
  explicit Bystander(const weir::ClientOptions& cluster)
      : thread_([this, cluster](const std::stop_token& stop) { run(cluster, stop); }) {}
  double take_longest_ms() { return longest_ms_.exchange(0); }

 private:
  void run(const weir::ClientOptions& cluster, const std::stop_token& stop) {
    weir::Loop loop;
    weir::Client client(loop, cluster);
    bool has_come = false;
    weir::Session session = client.session({.on_event = [&](const weir::Delivery&) { has_come = true; }});
    session.subscribe(1, "probe");
    require(session.flush());
    weir::Publisher publisher = client.publisher();
    require(publisher.wait_for_name());
    while (!stop.stop_requested()) {
      const auto start = Clock::now();
      publisher.publish(weir::Event().set("probe", true));
      while (!std::exchange(has_come, false)) loop.poll(1s);
      longest_ms_ = std::max(longest_ms_.load(), ms_since(start));
      std::this_thread::sleep_for(2ms);
    }
  }

  std::atomic<double> longest_ms_ = 0;
  std::jthread thread_;
};

class Phases {
 public:
  Phases(std::vector<std::string> servers, int keys) : servers_(std::move(servers)), keys_(keys) {}

  void publish() {
    std::vector<weir::Publisher> publishers(kPublishers);
    for (int number = 0; number < kPublishers; ++number)
      publishers[number] = client(number).publisher({.name = fmt::format("feed{}", number), .key = "symbol"});
    weir::Event event;
    for (int key = 0; key < keys_; ++key)
      publishers[key % kPublishers].publish(
          event.clear().set("symbol", symbol(key)).set("price", 100.25).set("volume", 300));
    for (weir::Publisher& publisher : publishers) require(publisher.close());
    report("publishing every key");
  }

  void look_up() {
    weir::Session session = client(0).session(counting());
    std::vector<double> took_ms;
    for (int id = 0; id <= 200; ++id) {
      const auto start = Clock::now();
      session.subscribe(id, filter_for(random_() % keys_), 0, {.snapshot = true});
      await_count(1);
      if (id > 0) took_ms.push_back(ms_since(start));
    }
    require(session.close());
    std::sort(took_ms.begin(), took_ms.end());
    report(fmt::format("200 snapshots of one key (median {:.1f} ms, longest {:.1f})", took_ms[100], took_ms.back()));
  }

  void read_everything() {
    weir::Session session = client(1).session(counting());
    session.subscribe(1, "price > 0", 0, {.snapshot = true});
    await_count(keys_);
    report("a snapshot of everything");
    require(session.close());
  }

  void replay() {
    weir::SessionOptions options = counting();
    options.from = {.time = began_};
    weir::Session session = client(1).session(std::move(options));
    session.subscribe(1, "price > 0");
    await_count(keys_);
    report("a replay of every event");
    require(session.close());
  }

  void open_many(int count) {
    std::vector<weir::Session> sessions;
    for (int connection = 0; connection < kConnections; ++connection) {
      weir::Client shared = client(connection);
      for (int left = count / kConnections; left > 0; --left) sessions.push_back(shared.session(counting()));
    }
    for (weir::Session& session : sessions) session.subscribe(0, "FALSE");
    for (weir::Session& session : sessions) require(session.flush());
    report(fmt::format("opening {} sessions", sessions.size()));
    for (weir::Session& session : sessions)
      for (int id = 1; id <= kSnapshotsOfASession; ++id)
        session.subscribe(id, filter_for(random_() % keys_), 0, {.snapshot = true});
    await_count(sessions.size() * kSnapshotsOfASession);
    report(fmt::format("{} snapshots for each of them", kSnapshotsOfASession));
  }

 private:
  weir::Client client(std::size_t number) {
    return weir::Client(loop_, {.servers = {servers_[number % servers_.size()]}});
  }
  weir::SessionOptions counting() {
    const auto count = [this](const weir::Delivery&) { ++count_; };
    const auto on_ended = [](const weir::Ending& end) {
      require(end.error.code == weir::Code::closed, end.error.message);
    };
    return {.on_event = count, .on_ended = on_ended, .on_snapshot = count};
  }
  void await_count(std::size_t expected) {
    while (count_ < expected) loop_.poll(1s);
    require(std::exchange(count_, 0) == expected, "too many came");
  }
  void report(std::string_view what) {
    fmt::print("{}: {:.0f} ms; bystander {:.1f} ms\n", what, ms_since(phase_began_), bystander_.take_longest_ms());
    std::fflush(stdout);
    phase_began_ = Clock::now();
  }

  const std::vector<std::string> servers_;
  const int keys_;
  const weir::Time began_ = std::chrono::system_clock::now();
  Clock::time_point phase_began_ = Clock::now();
  Bystander bystander_{{.servers = {servers_[1 % servers_.size()]}}};
  weir::Loop loop_;
  std::mt19937 random_{std::random_device()()};
  std::size_t count_ = 0;
};

}  // namespace

int main(int count, char** arguments) {
  require(count > 1, "give the brokers' addresses");
  std::vector<std::string> servers;
  std::istringstream list(arguments[1]);
  for (std::string server; std::getline(list, server, ',');) servers.push_back(server);
  Phases phases(servers, count > 2 ? std::stoi(arguments[2]) : 1'000'000);
  phases.publish();
  phases.look_up();
  phases.read_everything();
  phases.replay();
  phases.open_many(count > 3 ? std::stoi(arguments[3]) : 30'000);
}
