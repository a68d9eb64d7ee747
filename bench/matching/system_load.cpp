#include "base/check.h"
#include "bench/generator/workload/attributes.h"
#include "bench/generator/workload/recipe.h"
#include "bench/generator/workload/trace.h"
#include "workloads.h"

namespace weir::matching {
namespace {

using bench::Datum;

Event event_of(const bench::Workload& load, std::span<const Datum> row) {
  Event event;
  return bench::set_attributes(event, load.columns, row).set_payload(std::string(32, 'p'));
}

/// Each place is a subscriber with one filter.
class SystemLoad : public Workload {
 public:
  explicit SystemLoad(const bench::Recipe& recipe)
      : load_(*bench::make_workload(recipe)), subscribers_(load_.subscribers.size()), row_(load_.columns.size()) {
    for (const bench::PublisherPlan& plan : load_.publishers) publishers_.push_back(plan.events());
  }

  std::string selector(std::size_t place, bool fresh) override { return change(place, fresh).selector; }

  Change change(std::size_t place, bool) override {
    using Op = bench::PlannedChange::Op;
    if (!subscribers_[place]) subscribers_[place] = load_.subscribers[place].changes();
    bench::PlannedChange planned;
    do subscribers_[place]->take(planned);
    while (planned.op == Op::unsubscribe);
    return {planned.selector, planned.op == Op::subscribe};
  }

  Event event() override {
    (*std::ranges::min_element(publishers_, {}, &bench::EventSource::due))->take(row_);
    return event_of(load_, row_);
  }

 private:
  bench::Workload load_;
  std::vector<std::unique_ptr<bench::ChangeSource>> subscribers_;
  std::vector<std::unique_ptr<bench::EventSource>> publishers_;
  std::vector<Datum> row_;
};

/// Takes a selector from each subscriber in turn, and an event from each publisher. One that has run out starts again.
class TraceLoad : public Workload {
 public:
  explicit TraceLoad(bench::Workload load)
      : load_(std::move(load)),
        subscribers_(load_.subscribers.size()),
        publishers_(load_.publishers.size()),
        row_(load_.columns.size()) {}

  std::string selector(std::size_t, bool) override {
    bench::PlannedChange planned;
    do next(subscribers_, load_.subscribers, &bench::SubscriberPlan::changes, selectors_).take(planned);
    while (planned.op == bench::PlannedChange::Op::unsubscribe);
    return planned.selector;
  }
  Change change(std::size_t place, bool) override { return {selector(place, true), true}; }

  Event event() override {
    next(publishers_, load_.publishers, &bench::PublisherPlan::events, events_).take(row_);
    return event_of(load_, row_);
  }

 private:
  template <class Source>
  static Source& next(std::vector<std::unique_ptr<Source>>& sources, const auto& plans, auto open, std::size_t& turn) {
    for (std::size_t left = sources.size();; --left) {
      WEIR_CHECK(left > 0);
      const std::size_t at = turn++ % sources.size();
      if (!sources[at] || sources[at]->due() == bench::kEndOfTime) sources[at] = (plans[at].*open)();
      if (sources[at]->due() != bench::kEndOfTime) return *sources[at];
    }
  }

  bench::Workload load_;
  std::vector<std::unique_ptr<bench::ChangeSource>> subscribers_;
  std::vector<std::unique_ptr<bench::EventSource>> publishers_;
  std::vector<Datum> row_;
  std::size_t selectors_ = 0, events_ = 0;
};

}  // namespace

Result<std::unique_ptr<Workload>> read_trace_load(const std::string& folder) {
  Result<bench::Workload> load = bench::read_trace(folder);
  if (!load) return load.error();
  return std::unique_ptr<Workload>(std::make_unique<TraceLoad>(std::move(*load)));
}

std::unique_ptr<Workload> make_system_load(const std::string& shape, std::size_t filters, double fanout,
                                           std::uint64_t seed) {
  constexpr double kChangesPerFilterSecond = 150'000 / 2e6;
  const double count = filters;
  return std::make_unique<SystemLoad>(bench::Recipe{.shape = shape,
                                                    .seed = seed,
                                                    .seconds = 0,
                                                    .subscribers = count,
                                                    .subscriptions = count,
                                                    .changes = count * kChangesPerFilterSecond,
                                                    .fanout = fanout,
                                                    .recorders = 0});
}

}  // namespace weir::matching
