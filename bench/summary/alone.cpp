#include <fmt/format.h>
#include <malloc.h>

#include "measurements.h"

namespace weir::summary_bench {
namespace {

std::size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

}  // namespace

void measure_alone(const Workload& workload, std::size_t edge_count, const std::string& policy) {
  std::vector<Workload::Change> changes;
  for (Workload::Change change : workload.changes)
    if (change.subscriber % edge_count == 0) changes.push_back(change);
  const auto live = std::ranges::find_if(changes, [](const auto& change) { return change.at >= Duration{}; });
  std::vector<std::optional<Summary::Member>> members(workload.subscriptions);

  const std::size_t bytes_before = heap_bytes();
  const std::unique_ptr<Summary> summary = maker(policy)();
  const auto nanoseconds_each = [&](auto first, auto last) {
    Stopwatch watch;
    watch.time([&] {
      std::for_each(first, last, [&](auto& change) { apply(change, *summary, members[change.subscription]); });
    });
    return 1e9 * seconds(watch.total) / (last - first);
  };
  const double load_ns = nanoseconds_each(changes.begin(), live), change_ns = nanoseconds_each(live, changes.end());
  Stopwatch sweep;
  for (Instant next; next != kNever;) {
    summary->take_changes([](auto, auto&) {}, [](auto) {});
    sweep.time([&] { next = summary->work(next); });
  }
  fmt::print("{}\t{}\t{}\t{:.0f}\t{:.0f}\t{:.0f}\t{:.0f}\t{:.0f}\n", policy, summary->members(), summary->entries(),
             load_ns, change_ns, 1e6 * seconds(sweep.total) / sweep.calls, 1e6 * seconds(sweep.longest),
             double(heap_bytes() - bytes_before) / summary->members());
}

}  // namespace weir::summary_bench
