// What the client library costs, apart from the kernel. Run: build/bench/client/bench_client

#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>

#include "protocol/client/answers.h"
#include "tests/support/client_harness.h"
#include "weir/client.h"

namespace weir::client {
namespace {

constexpr std::size_t kPublishers = 48;

Event sample_event() {
  return Event()
      .set("key", "AAB")
      .set("level", 101.25)
      .set("size", 300)
      .set("venue", "X")
      .set_payload(std::string(32, 'x'));
}

std::unique_ptr<Harness> stage_with_sessions(wire::Channel sessions, std::uint64_t& sum) {
  auto harness = std::make_unique<Harness>(ClientOptions{.servers = {"a"}});
  for (wire::Channel count = 0; count < sessions; ++count) {
    harness->core.open_session({.on_event = [&sum](const Delivery& delivery) { sum += delivery.subscriptions[0]; }});
  }
  harness->turn();
  harness->say("a", wire::Welcome{.broker = "a", .silence_ms = 700, .version = wire::kClientVersions.newest});
  for (wire::Channel channel = 1; channel <= sessions; ++channel) harness->say("a", wire::Opened{channel});
  harness->heard("a");
  return harness;
}

/// A `deliveries` frame whose events can be given new numbers, all of one width.
struct Frame {
  static constexpr std::uint64_t kFirstNumber = std::uint64_t{1} << 49;

  Buffer bytes;
  std::vector<std::size_t> numbers_at;
};

Frame random_frame(std::mt19937& random, std::size_t sessions, std::size_t fan_out, std::size_t events) {
  Frame frame;
  Buffer& out = frame.bytes;
  out.append_fixed(wire::ClientType::deliveries);
  const Event event = sample_event();
  wire::DeltaEncoder delta_encoder;
  for (wire::DictionaryIds dictionary_ids{1, 1, std::uint32_t(event.view().shape().size())};
       dictionary_ids.publisher <= events; ++dictionary_ids.publisher) {
    const std::string name = fmt::format("feed-{:02}", random() % kPublishers);
    const wire::Publication next{name, Frame::kFirstNumber, event.bytes()};
    const std::size_t start = out.size();
    out.commit_to(delta_encoder.write(out.room(delta_encoder.most_bytes(next)), next, dictionary_ids));
    frame.numbers_at.push_back(out.view().find(name, start) + name.size());
    for (std::size_t first = random(), count = 0; count < fan_out; ++count) {
      Recipient recipient{wire::Channel((first + count * 7) % sessions + 1), {1}};
      if (random() % 4 == 0) recipient.subscriptions.push_back(random() % 2'000'000);
      encode(out, recipient);
    }
    out.append_varint(0);
  }
  return frame;
}

/// Each client in turn reads a frame, as under epoll, so a large population is out of cache as it would be.
void deliver(benchmark::State& state) {
  const std::size_t clients = state.range(0), sessions = state.range(1), fan_out = state.range(2);
  const std::size_t events = state.range(3);
  std::uint64_t sum = 0, number = Frame::kFirstNumber, delivered = 0;
  std::vector<std::unique_ptr<Harness>> stages;
  while (stages.size() < clients) stages.push_back(stage_with_sessions(sessions, sum));

  std::mt19937 random(1);
  std::vector<Frame> frames;
  while (frames.size() < 101) frames.push_back(random_frame(random, sessions, fan_out, events));

  for (auto _ : state) {
    Harness& harness = *stages[random() % clients];
    Frame& frame = frames[random() % frames.size()];
    for (const std::size_t at : frame.numbers_at) store_varint(frame.bytes.data() + at, ++number);
    harness.turn([&] { harness.core.on_frame(ConnectionId{1}, frame.bytes.view()); });
    delivered += events * fan_out;
  }
  WEIR_CHECK(sum == delivered);
  state.counters["per_delivery"] = {double(delivered), benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}
BENCHMARK(deliver)
    ->ArgNames({"clients", "sessions", "fan_out", "events"})
    ->Args({25, 75, 8, 32})
    ->Args({25, 75, 2, 32})
    ->Args({400, 75, 8, 32})
    ->Args({400, 75, 2, 32})
    ->Args({400, 75, 1, 32})
    ->Args({15'000, 1, 1, 2})
    ->Args({15'000, 1, 1, 12});

void publish(benchmark::State& state) {
  constexpr std::size_t kPerTurn = 50;
  Harness harness({.servers = {"a"}});
  std::uint64_t answers = 0;
  PublisherChannel& feed = harness.core.open_publisher({.on_answer = [&](const PublishAnswer&) { ++answers; }});
  harness.turn();
  harness.say("a", wire::Welcome{.broker = "a", .silence_ms = 700, .version = wire::kClientVersions.newest},
              wire::Opened{1});
  const Event event = sample_event();
  for (auto _ : state) {
    for (std::size_t count = 0; count < kPerTurn; ++count) feed.publish(event.bytes());
    harness.turn();
    harness.output(ConnectionId{1}).clear();
    harness.say("a", wire::Answered{1, answers + kPerTurn});
  }
  state.counters["per_event"] = {double(answers), benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}
BENCHMARK(publish);

/// The heap that a client with one open session takes, once it has heard from every publisher.
void footprint(benchmark::State& state) {
  constexpr std::size_t kClients = 1000;
  std::uint64_t sum = 0;
  Buffer frames;
  for (std::size_t publisher = 0; publisher < kPublishers; ++publisher) {
    write_deliveries(frames, {fmt::format("feed-{:02}", publisher), 1, sample_event().bytes()}, {{1, {1}}});
  }
  for (auto _ : state) {
    const std::size_t before = mallinfo2().uordblks;
    std::vector<std::unique_ptr<Harness>> stages;
    while (stages.size() < kClients) stages.emplace_back(stage_with_sessions(1, sum))->feed("a", frames.view());
    state.counters["bytes_per_client"] = (mallinfo2().uordblks - before) / kClients;
  }
}
BENCHMARK(footprint)->Iterations(1);

}  // namespace
}  // namespace weir::client
