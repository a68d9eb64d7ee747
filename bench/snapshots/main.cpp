// A market's opening: many sessions ask at once for snapshots, by filters that do not name the key. bench/load/overload
// runs it.
//
//     snapshots_bench HOST:PORT,... KEYS SESSIONS
//
// It publishes the keys, opens the sessions and prints "ready". When it has read a line they all subscribe, and it
// exits once each has had exactly its rows.

#include <fmt/format.h>

#include <iostream>
#include <set>
#include <sstream>

#include "weir/client.h"

namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kPublishers = 18, kSessionsOfAConnection = 10, kRowsOfASnapshot = 100;

void require(bool holds, std::string_view what) {
  if (holds) return;
  fmt::print(stderr, "wrong: {}\n", what);
  std::quick_exit(1);
}
void require(const weir::Error& outcome) { require(outcome.code == weir::Code::ok, outcome.message); }

class Opening {
 public:
  Opening(std::vector<std::string> servers, std::int64_t keys) : servers_(std::move(servers)), keys_(keys) {}

  /// Each key has a price of its own, in an order that has nothing to do with the keys'.
  void publish() {
    constexpr std::int64_t kPrime = 15'485'863;
    std::vector<weir::Publisher> publishers;
    for (std::int64_t number = 0; number < kPublishers; ++number)
      publishers.push_back(client(number).publisher({.name = fmt::format("feed{}", number), .key = "symbol"}));
    weir::Event event;
    for (std::int64_t key = 0; key < keys_; ++key) {
      event.clear().set("symbol", fmt::format("S{}", key)).set("price", key * kPrime % keys_).set("volume", 300);
      publishers[key % kPublishers].publish(event);
    }
    for (weir::Publisher& publisher : publishers) require(publisher.close());
  }

  void open(std::int64_t count) {
    prices_.resize(count);
    std::optional<weir::Client> shared;
    for (std::int64_t number = 0; number < count; ++number) {
      if (number % kSessionsOfAConnection == 0) shared = client(number / kSessionsOfAConnection);
      const auto on_row = [this, number](const weir::Delivery& row) {
        const std::int64_t price = std::get<std::int64_t>(row.event.find("price").value()) - lowest_price(number);
        require(price >= 0 && price < kRowsOfASnapshot && prices_[number].insert(price).second, "a row is unwanted");
      };
      const auto on_end = [this, number](weir::SubscriptionId, const weir::Error& outcome) {
        require(outcome);
        require(std::ssize(prices_[number]) == kRowsOfASnapshot, "a row is missing");
        ++ended_;
      };
      sessions_.push_back(shared->session({.on_snapshot = on_row, .on_snapshot_end = on_end}));
      sessions_.back().subscribe(0, "nothing = 0");
    }
    for (weir::Session& session : sessions_) require(session.flush());
  }

  void take_snapshots() {
    for (std::int64_t number = 0; number < std::ssize(sessions_); ++number) {
      const std::int64_t lowest = lowest_price(number);
      sessions_[number].subscribe(
          1, fmt::format("price >= {} AND price < {} AND volume > 0", lowest, lowest + kRowsOfASnapshot), 0,
          {.snapshot = true});
    }
    while (ended_ < sessions_.size()) loop_.poll(1s);
  }

 private:
  weir::Client client(std::size_t number) {
    return weir::Client(loop_, {.servers = {servers_[number % servers_.size()]}});
  }
  std::int64_t lowest_price(std::int64_t session) const {
    return (keys_ - kRowsOfASnapshot) * session / std::ssize(prices_);
  }

  const std::vector<std::string> servers_;
  const std::int64_t keys_;
  weir::Loop loop_;
  std::vector<std::set<std::int64_t>> prices_;
  std::vector<weir::Session> sessions_;
  std::size_t ended_ = 0;
};

}  // namespace

int main(int count, char** arguments) {
  require(count == 4, "give the brokers' addresses, and the numbers of keys and sessions");
  std::vector<std::string> servers;
  std::istringstream list(arguments[1]);
  for (std::string server; std::getline(list, server, ',');) servers.push_back(server);
  Opening opening(servers, std::stoll(arguments[2]));
  opening.publish();
  opening.open(std::stoll(arguments[3]));
  std::cout << "ready" << std::endl;
  std::cin.get();
  opening.take_snapshots();
  std::quick_exit(0);
}
