// Times one edge's rounds, without sockets or changes of filter.
//
//     delivery_bench [SHAPE [EDGES [THREADS [EVENTS_IN_A_ROUND [firm|algo]]]]]
//
// The edge has one in EDGES of the full load's subscribers, and gets every event.

#include <fmt/format.h>

#include <map>
#include <numeric>

#include "bench/generator/workload/recipe.h"
#include "bench/matching/workloads.h"
#include "core/edge/rounds/dispatcher.h"
#include "core/edge/sessions/metrics.h"
#include "runtime/workers/pool.h"

namespace weir {
namespace {

struct CountingNetwork final : Network {
  ConnectionId dial(std::string_view) override { return {}; }
  Buffer& output(ConnectionId) override { return unused; }
  void share(ConnectionId, Bytes frames, const std::shared_ptr<const void>&) override { bytes += frames.size(); }
  std::size_t backlog(ConnectionId) const override { return 0; }
  void pause_input(ConnectionId, bool) override {}
  void close(ConnectionId) override {}

  Buffer unused;
  std::size_t bytes = 0;
};

struct Subscribers {
  Subscribers(const bench::Workload& load, int edges, bool has_connection_each, FilterTable& filters) {
    for (const bench::SubscriberPlan& plan : load.subscribers) {
      if (plan.firm % edges != 0) continue;
      const std::uint32_t slot = has_connection_each ? sessions.size() : plan.firm / edges;
      Session& session = *sessions.emplace_back(new Session);
      session.set_state(Session::State::live);
      session.connection = &connections.try_emplace(slot, ConnectionId{slot}, slot).first->second;
      session.connection_slot = slot;
      session.channel = ++last_channels[slot];
      for (const auto changes = plan.changes(); changes->due() == bench::kStanding;) {
        bench::PlannedChange change;
        changes->take(change);
        CompiledFilter compiled;
        const Error error = FilterCompiler(nullptr).compile(change.selector, compiled);
        WEIR_CHECK(error.code == Code::ok);
        filters.prepare_to_add();
        filters.set_phase(filters.add(session, change.id, compiled), FilterTable::Phase::steady);
      }
    }
  }

  std::map<std::uint32_t, ClientConnection> connections;
  std::map<std::uint32_t, wire::Channel> last_channels;
  std::vector<SessionRef> sessions;
};

constexpr std::size_t kEventsOfAnEntry = 16, kEventsOfABatch = 4 * kEventsOfAnEntry;

std::vector<flow::EventWriter> make_batches(matching::Workload& load) {
  constexpr std::size_t kBatches = 4096, kPublishers = 48;
  std::vector<flow::EventWriter> batches(kBatches);
  std::uint64_t number = 1'000'000;
  for (flow::EventWriter& batch : batches) {
    while (batch.count() < kEventsOfABatch) {
      const std::string publisher = fmt::format("feed-{}", number / kEventsOfAnEntry % kPublishers);
      flow::EventWriter entry;
      for (wire::Dictionary dictionary; entry.count() < kEventsOfAnEntry;) {
        const std::string event(load.event().bytes());
        const wire::Publication publication{publisher, ++number, event};
        entry.add({1, publication, dictionary.of(publication)});
      }
      batch.append(entry);
    }
  }
  return batches;
}

void run(const std::string& shape, int edges, std::size_t threads, std::size_t events_in_a_round, bool is_algo) {
  workers::Pool pool({.threads = threads - 1, .wake_loop = [](Workers::Priority) {}});
  Context context{.workers = pool};
  CountingNetwork network;
  const std::unique_ptr<Summary> summary = make_summary("flood");
  Dispatcher dispatcher(context, network, *summary);
  const bench::Recipe recipe{.shape = shape, .seed = 1, .seconds = 0, .bursts = 0};
  const Subscribers subscribers(*bench::make_workload(recipe), edges, is_algo, dispatcher.filters());
  const std::vector<flow::EventWriter> batches =
      make_batches(*matching::make_system_load(shape, /*filters=*/1, recipe.fanout, recipe.seed));

  // The index adapts during the first passes, and the machine may disturb any, so each round's quickest counts.
  constexpr int kPasses = 16;
  std::vector<Duration> quickest(batches.size());
  for (int pass = 0; pass < kPasses; ++pass) {
    for (const flow::EventWriter& batch : batches) {
      dispatcher.gather_live({.to = 1, .events = batch.view(), .count = batch.count()});
      const bool is_due = dispatcher.gathered().events() >= events_in_a_round || dispatcher.is_next_round_full();
      if (!is_due && &batch != &batches.back()) continue;
      const Instant began = Instant::clock::now();
      const bool is_complete = dispatcher.run_round();
      WEIR_CHECK(is_complete);
      const Duration taken = Instant::clock::now() - began;
      Duration& least = quickest[&batch - batches.data()];
      least = pass == 0 ? taken : std::min(least, taken);
      dispatcher.writer().clear_written();
      dispatcher.charge_tenants();
    }
  }
  const double events = batches.size() * kEventsOfABatch;
  const double deliveries = context.telemetry.counters[metric::deliveries];
  fmt::print("{}: an event takes {:.0f} ns, for {:.2f} deliveries of {:.0f} bytes\n", shape,
             std::reduce(quickest.begin(), quickest.end()) / 1ns / events, deliveries / events / kPasses,
             network.bytes / deliveries);
}

}  // namespace
}  // namespace weir

int main(int count, char** arguments) {
  const auto argument = [&](int index, const char* otherwise) -> std::string {
    return index < count ? arguments[index] : otherwise;
  };
  weir::run(argument(1, "tidewater"), std::stoi(argument(2, "6")), std::stoul(argument(3, "1")),
            std::stoul(argument(4, "1500")), argument(5, "firm") == "algo");
}
