// One tenant's feed and its readers, at rates that change from second to second. bench/load/overload runs it.
//
// It prints "ready", and starts when it has read a line. Each reader takes one part of the feed, and must get exactly
// that part's events, in order and unaltered. An event for which its publisher's window has no room is not published,
// as with a source that cannot wait. At the end it prints a line of JSON for each tenth of a second, and one for the
// run.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <iostream>
#include <latch>
#include <thread>

#include "bench/generator/measure/histogram.h"
#include "weir/client.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using weir::bench::Histogram;

constexpr auto kStep = 100ms;

struct Options {
  std::vector<std::string> servers, reader_servers;
  std::string feed;
  std::vector<double> rates;
  int publishers = 12, readers = 3, parts = 1, dear_filters = 0, threads = 1, payload = 200;
  std::size_t window = 256 << 10;
  double patience = 30;
};

void require(bool holds, std::string_view what) {
  if (holds) return;
  fmt::print(stderr, "wrong: {}\n", what);
  std::quick_exit(1);
}
void require(const weir::Error& outcome) { require(outcome.code == weir::Code::ok, outcome.message); }

/// What all threads share.
struct Run {
  std::int64_t micros() const { return (Clock::now() - began.load()) / 1us; }

  const Options options;
  const std::string payload = std::string(options.payload, 'p');
  std::atomic<Clock::time_point> began;
  std::atomic<std::uint64_t> deliveries = 0;
  std::latch ready{options.threads};
  std::atomic<bool> is_over = false;
};

template <class T>
T& at_step(std::vector<T>& steps, std::int64_t micros) {
  const std::size_t step = micros * 1us / kStep;
  if (step >= steps.size()) steps.resize(step + 1);
  return steps[step];
}

/// Every so many of the readers, on one thread.
class Readers {
 public:
  Readers(Run& run, int first) : run_(run), thread_([this, first] { read(first); }) {}
  /// By when the events arrived.
  const std::vector<Histogram>& latencies() {
    thread_.join();
    return latencies_;
  }

 private:
  void read(int first) {
    const Options& options = run_.options;
    weir::Loop loop;
    std::vector<weir::Session> sessions;
    for (int reader = first; reader < options.readers; reader += options.threads) {
      const int part = reader % options.parts;
      const std::string& server = options.reader_servers[reader / options.parts % options.reader_servers.size()];
      auto on_event = [this, next = std::vector<std::int64_t>(options.publishers, part)](const auto& got) mutable {
        check(got.event, next);
      };
      const auto on_ended = [this](const weir::Ending& end) { require(run_.is_over, end.error.message); };
      weir::Session& session = sessions.emplace_back(
          weir::Client(loop, {.servers = {server}}).session({.on_event = on_event, .on_ended = on_ended}));
      session.subscribe(0, fmt::format("feed = '{}' AND part = {}", options.feed, part));
      // No remainder is as large as its divisor, which no index knows.
      for (int id = 1; id <= options.dear_filters; ++id)
        session.subscribe(
            id, fmt::format("feed = '{0}' AND n - n / (part + {1}) * (part + {1}) > part + {1}", options.feed, id + 1));
    }
    for (weir::Session& session : sessions) require(session.flush());
    run_.ready.count_down();
    while (!run_.is_over) {
      loop.poll(10ms);
      run_.deliveries += std::exchange(unreported_, 0);
    }
    for (weir::Session& session : sessions) session.close(1ms);
  }

  void check(weir::EventView event, std::vector<std::int64_t>& next) {
    const auto integer = [&](std::size_t index) { return static_cast<std::int64_t>(event.cell(index)); };
    require(event.value_count() >= 5 && event.payload() == run_.payload, "an event was altered");
    require(integer(1) == std::exchange(next.at(integer(0)), integer(1) + run_.options.parts),
            "an event is missing, repeated or unwanted");
    if (unreported_++ % kDeliveriesOfAReading == 0) now_ = run_.micros();
    at_step(latencies_, now_).record(now_ - integer(2));
  }

  static constexpr int kDeliveriesOfAReading = 64;

  Run& run_;
  std::vector<Histogram> latencies_;
  std::uint64_t unreported_ = 0;
  std::int64_t now_ = 0;
  std::thread thread_;
};

class Publishers {
 public:
  explicit Publishers(Run& run) : run_(run), sent_(run.options.publishers) {
    const Options& options = run.options;
    for (int number = 0; number < options.publishers; ++number) {
      weir::Client client(loop_, {.servers = {options.servers[number % options.servers.size()]}});
      publishers_.push_back(client.publisher(
          {.window_events = options.window,
           .on_answer =
               [](const weir::PublishAnswer& answer) { require(answer.code == weir::Code::ok, answer.message); },
           .on_ended = [&run](const weir::Ending& end) { require(run.is_over, end.error.message); }}));
    }
    for (weir::Publisher& publisher : publishers_) require(publisher.wait_for_name());
  }

  /// Returns whether all that was published has been delivered.
  bool play() {
    const Options& options = run_.options;
    double due = 0;
    for (std::int64_t before = 0, now = 0; now * 1us < options.rates.size() * 1s; now = run_.micros()) {
      const double rate = options.rates[now * 1us / 1s];
      due = rate < 0 ? room_within_a_delay(now) : due + rate * (now - before) / 1e6;
      const auto count = static_cast<std::int64_t>(due);
      publish(count, rate < 0 ? now : before, now);
      due -= count;
      before = now;
      loop_.poll(1ms);
    }
    const auto deadline = Clock::now() + options.patience * 1s;
    while (run_.deliveries < owed() && Clock::now() < deadline) loop_.poll(1ms);
    require(run_.deliveries <= owed(), "too many events came");
    return run_.deliveries == owed();
  }
  const std::vector<std::uint64_t>& published() const { return published_; }

 private:
  /// They are spread over the time since the last call, and over the publishers that have room.
  void publish(std::int64_t count, std::int64_t before, std::int64_t now) {
    std::size_t refusals = 0;
    for (std::int64_t nth = 0; nth < count && refusals < publishers_.size(); ++nth) {
      const std::size_t number = turn_++ % publishers_.size();
      event_.clear()
          .set("from", static_cast<std::int64_t>(number))
          .set("n", sent_[number])
          .set("due", before + (now - before) * nth / count)
          .set("part", sent_[number] % run_.options.parts)
          .set("feed", run_.options.feed)
          .set_payload(run_.payload);
      const bool is_queued = publishers_[number].try_publish(event_) == weir::Queued::yes;
      refusals = is_queued ? 0 : refusals + 1;
      sent_[number] += is_queued;
      at_step(published_, now) += is_queued;
    }
  }

  /// Keeps as many events on their way as were delivered in the last 200 ms, which finds the capacity of any broker.
  double room_within_a_delay(std::int64_t now) {
    const Options& options = run_.options;
    const std::uint64_t delivered = run_.deliveries;
    recent_.emplace_back(now, delivered);
    while ((now - recent_.front().first) * 1us > 1s) recent_.pop_front();
    const double fan_out = 1.0 * options.readers / options.parts, allowed = (delivered - recent_.front().second) / 5.0;
    return std::max((allowed - (owed() - delivered)) / fan_out + 200, 0.0);
  }

  std::uint64_t owed() const {
    const Options& options = run_.options;
    std::uint64_t events = 0;
    for (const std::int64_t sent : sent_) events += sent;
    return events * (options.readers / options.parts);
  }

  Run& run_;
  weir::Loop loop_;
  std::vector<weir::Publisher> publishers_;
  std::vector<std::int64_t> sent_;
  std::vector<std::uint64_t> published_;
  std::deque<std::pair<std::int64_t, std::uint64_t>> recent_;
  weir::Event event_;
  std::size_t turn_ = 0;
};

void add_options(CLI::App& app, Options& options) {
  app.add_option("--servers", options.servers, "For the publishers")->delimiter(',')->required();
  app.add_option("--reader-servers", options.reader_servers, "For the readers")->delimiter(',')->required();
  app.add_option("--feed", options.feed, "A name that no other run uses")->required();
  app.add_option("--rates", options.rates, "Events in each second; -1 is as many as are carried")->delimiter(',');
  app.add_option("--publishers", options.publishers);
  app.add_option("--window", options.window, "Unanswered events that each may have");
  app.add_option("--readers", options.readers, "A multiple of the parts");
  app.add_option("--parts", options.parts);
  app.add_option("--dear-filters", options.dear_filters, "Of each reader. They accept nothing");
  app.add_option("--payload", options.payload, "Bytes");
  app.add_option("--threads", options.threads, "For the readers");
  app.add_option("--patience", options.patience, "Seconds to wait for the last deliveries");
}

}  // namespace

int main(int count, char** arguments) {
  CLI::App app;
  Options options;
  add_options(app, options);
  CLI11_PARSE(app, count, arguments);
  require(options.readers % options.parts == 0, "the readers are not a multiple of the parts");

  Run run{options};
  std::deque<Readers> readers;
  for (int thread = 0; thread < options.threads; ++thread) readers.emplace_back(run, thread);
  Publishers publishers(run);
  run.ready.wait();
  std::cout << "ready" << std::endl;
  std::cin.get();
  run.began = Clock::now();
  const bool is_complete = publishers.play();
  run.is_over = true;

  std::vector<Histogram> steps(publishers.published().size());
  Histogram all;
  for (Readers& some : readers) {
    const std::vector<Histogram>& latencies = some.latencies();
    steps.resize(std::max(steps.size(), latencies.size()));
    for (std::size_t step = 0; step < latencies.size(); ++step) steps[step].add(latencies[step]);
  }
  for (std::size_t step = 0; step < steps.size(); ++step) {
    all.add(steps[step]);
    fmt::print("{{\"published\": {}, \"delivered\": {}, \"p99_ms\": {}}}\n",
               step < publishers.published().size() ? publishers.published()[step] : 0,
               1.0 * steps[step].count() * options.parts / options.readers, steps[step].percentile(99) / 1000);
  }
  fmt::print("{{\"is_complete\": {}, \"p50_ms\": {}, \"p99_ms\": {}, \"max_ms\": {}}}\n", is_complete,
             all.percentile(50) / 1000, all.percentile(99) / 1000, all.max / 1000);
  std::fflush(stdout);
  std::quick_exit(0);
}
