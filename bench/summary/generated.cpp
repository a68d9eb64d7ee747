// The workloads of `weir bench`.

#include <algorithm>
#include <map>

#include "bench/generator/workload/attributes.h"
#include "bench/generator/workload/shape.h"
#include "workload.h"

namespace weir::summary_bench {
namespace {

using bench::Datum;
using std::chrono::microseconds;

std::string event_of(const bench::ColumnNames& columns, bench::Row row) {
  Event event;
  bench::set_attributes(event, columns, row);
  return std::string(event.bytes());
}

void add_changes(Workload& workload, bench::ChangeSource& source, std::uint32_t subscriber, bench::Micros end) {
  std::map<std::int64_t, std::uint32_t> dense;
  for (bench::PlannedChange change; source.due() < end;) {
    const microseconds at(source.due());
    source.take(change);
    const auto [id, is_new] = dense.emplace(change.id, workload.subscriptions);
    workload.subscriptions += is_new;
    const bool is_leaving = change.op == bench::PlannedChange::Op::unsubscribe;
    workload.changes.push_back(
        {at, subscriber, id->second, is_leaving ? std::nullopt : std::optional(parsed(change.selector))});
  }
}

}  // namespace

std::optional<Workload> generate(const std::string& shape, Duration length, int stride, std::uint64_t seed) {
  if (std::ranges::count(bench::shape_names(), shape) == 0) return std::nullopt;
  const bench::Recipe recipe{.shape = shape, .seed = seed, .seconds = std::chrono::duration<double>(length).count()};
  const Result<bench::Workload> plan = make_workload(recipe);
  if (!plan) return std::nullopt;

  Workload workload;
  std::uint32_t subscribers = 0;
  for (const bench::SubscriberPlan& subscriber : plan->subscribers)
    if (subscriber.site == 0) add_changes(workload, *subscriber.changes(), subscribers++, recipe.length());
  std::vector<Datum> row(plan->columns.size());
  for (const bench::PublisherPlan& publisher : plan->publishers) {
    const auto events = publisher.events();
    for (long count = 0; events->due() < recipe.length(); ++count) {
      const microseconds at(events->due());
      events->take(row);
      if (count % stride == 0) workload.samples.push_back({at, event_of(plan->columns, row)});
    }
  }
  std::ranges::stable_sort(workload.changes, {}, &Workload::Change::at);
  std::ranges::stable_sort(workload.samples, {}, &Workload::Sample::at);
  return workload;
}

}  // namespace weir::summary_bench
