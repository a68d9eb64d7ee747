// Plays a Tidewater trace's events to its standing subscriptions through NATS: a subject for each symbol, and the rest
// of each filter applied here. It speaks the protocol itself, in batches, so that the server is the limit.
//   nats_load TRACE DELIVERIES subscriber|firm        (who has a connection of their own)
// Prints when the clock started, and writes a line for each delivery: subscriber, subscription, event, microseconds
// late.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <map>
#include <thread>

#include "base/check.h"
#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/table_file.h"
#include "bench/generator/workload/workload.h"
#include "runtime/os/descriptor.h"

namespace weir::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kReaders = 5;
constexpr auto kQuantum = 10ms;

/// The body of a message. The symbol is its subject.
struct Trade {
  double price;
  std::int64_t volume;
  std::uint32_t number, due;
  char venue[4], payload[32];
} __attribute__((packed));

struct Subscription {
  int subscriber, id;
  Predicate filter;
};

struct Delivery {
  int subscriber, id;
  std::uint32_t event;
  Micros late;
};

class Connection {
 public:
  Connection() : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in server{AF_INET, htons(14222), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    WEIR_CHECK(::connect(*socket_, reinterpret_cast<const sockaddr*>(&server), sizeof server) == 0);
    ::setsockopt(*socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    output = "CONNECT {\"verbose\":false,\"pedantic\":false}\r\n";
  }
  int socket() const { return *socket_; }

  void flush() {
    if (!output.empty()) WEIR_CHECK(::send(*socket_, output.data(), output.size(), 0) == std::ssize(output));
    output.clear();
  }
  /// False if the server has hung up, as it does on a slow consumer.
  bool receive() {
    char buffer[1 << 16];
    const ssize_t size = ::recv(*socket_, buffer, sizeof buffer, 0);
    if (size > 0) input.append(buffer, size);
    return size > 0;
  }
  /// Returns once the server has acted on all the output.
  void round_trip() {
    output += "PING\r\n";
    flush();
    while (input.find("PONG\r\n") == input.npos) WEIR_CHECK(receive());
    input.clear();
  }

  std::string output, input;

 private:
  os::Descriptor socket_;
};

/// Has the server send each event at most once, however many filters here name its symbol.
class Listener : public Connection {
 public:
  void add(const Subscription& subscription, std::string_view selector) {
    if (!selector.starts_with("symbol IN (")) return any_symbol_.push_back(subscription);
    for (std::size_t at = selector.find('\''); at != selector.npos;) {
      const std::size_t end = selector.find('\'', at + 1);
      by_symbol_[selector.substr(at + 1, end - at - 1)].push_back(subscription);
      at = selector.find('\'', end + 1);
    }
  }

  void subscribe() {
    int sid = 0;
    if (!any_symbol_.empty())
      output += "SUB * 0\r\n";
    else
      for (const auto& [symbol, subscriptions] : by_symbol_) output += fmt::format("SUB {} {}\r\n", symbol, ++sid);
    round_trip();
  }

  /// Returns how many messages there were.
  std::size_t digest(Micros now, std::vector<Delivery>& deliveries) {
    std::string_view rest = input;
    std::size_t messages = 0;
    for (std::size_t end; (end = rest.find('\n')) != rest.npos; rest.remove_prefix(end + 1)) {
      if (rest.starts_with("PING")) output += "PONG\r\n";
      if (!rest.starts_with("MSG ")) continue;
      if (rest.size() < end + sizeof(Trade) + 3) break;
      Trade trade;
      std::memcpy(&trade, &rest[end + 1], sizeof trade);
      filter(rest.substr(4, rest.find(' ', 4) - 4), trade, now, deliveries);
      end += sizeof trade + 2;
      ++messages;
    }
    input.erase(0, input.size() - rest.size());
    flush();
    return messages;
  }

 private:
  void filter(std::string_view symbol, const Trade& trade, Micros now, std::vector<Delivery>& deliveries) const {
    const Datum row[] = {Datum::of_text(symbol), Datum::of_real(trade.price), Datum::of_integer(trade.volume)};
    const auto test = [&](const std::vector<Subscription>& subscriptions) {
      for (const auto& [subscriber, id, filter] : subscriptions)
        if (filter.accepts(row)) deliveries.push_back({subscriber, id, trade.number, now - trade.due});
    };
    test(any_symbol_);
    if (const auto found = by_symbol_.find(symbol); found != by_symbol_.end()) test(found->second);
  }

  std::unordered_map<std::string_view, std::vector<Subscription>> by_symbol_;
  std::vector<Subscription> any_symbol_;
};

Micros since(Clock::time_point start) { return (Clock::now() - start) / 1us; }

/// A thread's share of the listeners.
struct Reader {
  void add(Listener& listener) {
    epoll_event interest{EPOLLIN, {&listener}};
    ::epoll_ctl(*poller, EPOLL_CTL_ADD, listener.socket(), &interest);
  }

  /// Until publishing is over and nothing has come for a second.
  void run(Clock::time_point start, const std::atomic<bool>& publishing) {
    epoll_event ready[256];
    for (int count; (count = ::epoll_wait(*poller, ready, std::size(ready), 1000)) != 0 || publishing;) {
      for (int i = 0; i < count; ++i) {
        auto& listener = *static_cast<Listener*>(ready[i].data.ptr);
        if (!listener.receive()) ::epoll_ctl(*poller, EPOLL_CTL_DEL, listener.socket(), nullptr);
        messages += listener.digest(since(start), deliveries);
      }
    }
  }

  os::Descriptor poller{::epoll_create1(0)};
  std::vector<Delivery> deliveries;
  std::size_t messages = 0;
};

void for_each_line(const TableFile& file, auto visit) {
  for (std::size_t at = file.next_line(0); at < file.size(); at = file.next_line(at)) visit(file.line_at(at));
}

void publish(const TableFile& events, std::map<int, Connection>& publishers, Clock::time_point start) {
  std::uint32_t number = 0;
  Micros now = -1;
  for_each_line(events, [&](Fields fields) {
    Trade trade{.number = number++, .due = fields.number<std::uint32_t>()};
    for (; now < trade.due; now = since(start)) {
      for (auto& [id, publisher] : publishers) publisher.flush();
      std::this_thread::sleep_for(kQuantum);
    }
    std::string& output = publishers.at(fields.number<int>()).output;
    fmt::format_to(std::back_inserter(output), "PUB {} {}\r\n", fields.text(), sizeof trade);
    trade.price = fields.number<double>();
    trade.volume = fields.number<std::int64_t>();
    fields.text().copy(trade.venue, sizeof trade.venue);
    output.append(reinterpret_cast<const char*>(&trade), sizeof trade).append("\r\n");
  });
  for (auto& [id, publisher] : publishers) publisher.flush();
}

void run(const std::filesystem::path& trace, const char* deliveries_path, bool by_firm) {
  const TableFile clients = *TableFile::open(trace / "clients.tsv"), events = *TableFile::open(trace / "events.tsv"),
                  changes = *TableFile::open(trace / "changes.tsv");
  std::map<int, Connection> publishers;
  std::map<int, Listener> listeners;
  std::map<int, Listener*> listener_of;
  for_each_line(clients, [&](Fields fields) {
    const bool publishes = fields.text() == "publisher";
    const int id = fields.number<int>(), firm = fields.number<int>();
    if (publishes) return publishers[id].round_trip();
    listener_of[id] = &listeners[by_firm ? firm : id];
  });
  for_each_line(changes, [&](Fields fields) {
    if (fields.number<Micros>() != -1) return;
    const int subscriber = fields.number<int>(), id = fields.number<int>();
    fields.text();  // Skips the field before the selector.
    const std::string_view selector = fields.text();
    listener_of.at(subscriber)
        ->add({subscriber, id, *Predicate::parse(selector, {"symbol", "price", "volume"})}, selector);
  });
  std::vector<Reader> readers(kReaders);
  for (auto& [id, listener] : listeners) {
    listener.subscribe();
    readers[id % kReaders].add(listener);
  }

  const double started = std::chrono::system_clock::now().time_since_epoch() / 1.0s;
  const Clock::time_point start = Clock::now();
  std::atomic<bool> publishing = true;
  std::vector<std::jthread> threads;
  for (Reader& reader : readers) threads.emplace_back([&] { reader.run(start, publishing); });
  publish(events, publishers, start);
  publishing = false;
  threads.clear();

  std::ofstream file(deliveries_path);
  std::size_t messages = 0;
  for (const Reader& reader : readers) {
    messages += reader.messages;
    for (const auto& [subscriber, id, event, late] : reader.deliveries)
      file << subscriber << ' ' << id << ' ' << event << ' ' << late << '\n';
  }
  fmt::print("{:.3f} {}\n", started, messages);
}

}  // namespace
}  // namespace weir::bench

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fputs("usage: nats_load TRACE DELIVERIES subscriber|firm\n", stderr);
    return 2;
  }
  weir::bench::run(argv[1], argv[2], argv[3] == std::string_view("firm"));
}
