#include <fmt/format.h>

#include <ctime>

#include "base/check.h"
#include "core/flow/selection.h"
#include "core/flow/summary_index.h"
#include "measurements.h"

namespace weir::summary_bench {
namespace {

/// By then the index has learnt from the events.
constexpr Duration kTimeToLearn = 12s;
constexpr std::size_t kEventsInABatch = 1024;

/// The processor time of a call, in nanoseconds.
double time_of(auto call) {
  const auto read = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e9 * time.tv_sec + time.tv_nsec;
  };
  const double before = read();
  call();
  return read() - before;
}

/// The edges of a site, and one index of all their entries.
class RelayedSite {
 public:
  RelayedSite(const Workload& workload, std::size_t edges)
      : workload_(workload), edges_(edges), members_(workload.subscriptions) {}

  std::size_t changes_made() const { return next_; }
  /// Returns how many updates the edges then send.
  std::size_t change_until(Duration time) {
    for (; next_ < workload_.changes.size() && workload_.changes[next_].at < time; ++next_) {
      const Workload::Change& change = workload_.changes[next_];
      apply(change, *edges_[change.subscriber % edges_.size()].summary, members_[change.subscription]);
    }
    std::size_t updates = 0;
    for (Edge& edge : edges_) {
      for (Duration turn = worked_until_; turn < time; turn += Site::kTurn) edge.summary->work(Instant(turn));
      edge.changes.clear();
      const auto put = [&](Summary::EntryId id, const SummaryEntry& entry) {
        flow::write_put(edge.changes, id, entry);
        ++updates;
      };
      edge.summary->take_changes(put, [&](Summary::EntryId id) {
        flow::write_drop(edge.changes, id);
        ++updates;
      });
    }
    worked_until_ = time;
    return updates;
  }

  void update(SummaryIndex& index) {
    for (std::uint32_t edge = 0; edge < edges_.size(); ++edge) {
      const bool is_applied = index.apply(edges_[edge].at_relay, edge, edges_[edge].changes.view());
      WEIR_CHECK(is_applied);
    }
  }

 private:
  struct Edge {
    std::unique_ptr<Summary> summary = make_summary("unmerged");
    Buffer changes;
    ChildSummary at_relay;
  };

  const Workload& workload_;
  std::vector<Edge> edges_;
  std::vector<std::optional<Summary::Member>> members_;
  std::size_t next_ = 0;
  Duration worked_until_{};
};

}  // namespace

void measure_relay(const Workload& workload, const std::string& name, std::size_t edge_count) {
  RelayedSite site(workload, edge_count);
  SummaryIndex summaries(nullptr);
  Index& index = summaries.index();
  BatchMatcher matcher;
  Selection selection(InlineWorkers::without_a_clock());
  const std::vector<bool> slots(edge_count, true);
  std::vector<Work> work;
  wire::Dictionary dictionary;
  flow::EventWriter feed, output;
  flow::EventList decoded;
  struct {
    double batches = 0, changes = 0, changing = 0, updates = 0, updating = 0, matching = 0, selecting = 0, copies = 0;
  } sum;

  // Each batch is only matched or also encoded, since doing both would warm the cache for the second.
  std::span samples(workload.samples);
  const auto next_batch = [&] {
    const std::size_t changes_before = site.changes_made();
    sum.changing += time_of([&] { sum.updates += site.change_until(samples.front().at); });
    sum.changes += site.changes_made() - changes_before;
    sum.updating += time_of([&] { site.update(summaries); });
    feed.clear();
    for (const Workload::Sample& sample : samples.first(kEventsInABatch)) {
      const wire::Publication publication{"publisher", feed.count(), sample.event};
      feed.add({1, publication, dictionary.of(publication)});
    }
    samples = samples.subspan(kEventsInABatch);
    return flow::Batch{.to = 1, .events = feed.view(), .count = feed.count()};
  };
  while (samples.size() >= 2 * kEventsInABatch) {
    if (samples.front().at < kTimeToLearn) sum = {};
    decoded.clear();
    decoded.add(next_batch());
    sum.matching += time_of([&] { matcher.run(index, edge_count, nullptr, decoded.each(), [](auto&&...) {}); });
    // These samples are a fiftieth of the feed, so the index gets the time to adapt that the rest would give it.
    matcher.report_to(index);
    for (int turn = 0; turn < 100 && index.is_adapting(); ++turn) index.adapt();
    sum.selecting += time_of([&, batch = next_batch()] {
      selection.start(index, {&batch, 1}, slots, /*is_worth_a_job=*/false);
      selection.finish(index, work);
      for (std::uint32_t slot = 0; slot < edge_count; ++slot) {
        output.clear();
        selection.append(0, slot, output);
        sum.copies += output.count();
      }
    });
    ++sum.batches;
  }
  const double events = sum.batches * kEventsInABatch;
  fmt::print(
      "{}: {} entries. A change: {:.2f} updates, {:.0f} ns at the edge, {:.0f} at a relay. "
      "An event: {:.1f} copies, {:.0f} ns to match, {:.0f} with encoding\n",
      name, index.size(), sum.updates / sum.changes, sum.changing / sum.changes, sum.updating / sum.changes,
      sum.copies / events, sum.matching / events, sum.selecting / events);
}

}  // namespace weir::summary_bench
