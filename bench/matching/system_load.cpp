#include "bench/generator/workload/recipe.h"
#include "workloads.h"

namespace weir::matching {
namespace {

using bench::Datum;

Value value_of(const Datum& datum) {
  if (datum.kind == Datum::Kind::text) return datum.text();
  if (datum.kind == Datum::Kind::integer) return datum.integer();
  return datum.kind == Datum::Kind::real ? Value(datum.real()) : Value(datum.bits != 0);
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
    Event event;
    for (std::size_t column = 0; column < row_.size(); ++column)
      if (row_[column].kind != Datum::Kind::absent) event.set(load_.columns[column], value_of(row_[column]));
    return event.set_payload(std::string(32, 'p'));
  }

 private:
  bench::Workload load_;
  std::vector<std::unique_ptr<bench::ChangeSource>> subscribers_;
  std::vector<std::unique_ptr<bench::EventSource>> publishers_;
  std::vector<Datum> row_;
};

}  // namespace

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
