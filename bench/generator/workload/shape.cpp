#include "bench/generator/workload/shape.h"

#include <algorithm>

namespace weir::bench {
namespace {

struct Named {
  std::string_view name;
  Shape (*make)();
};
constexpr Named kShapes[] = {{"telemetry", telemetry}, {"rides", rides},   {"adverts", adverts},  {"logs", logs},
                             {"payments", payments},   {"gauges", gauges}, {"listings", listings}};

class ShapeFeed : public CopyableEventSource<ShapeFeed> {
 public:
  ShapeFeed(const Recipe& recipe, const Shape& shape, int publisher)
      : write_(shape.write_event),
        random_(recipe.seed, 'e', publisher),
        arrivals_(Random(recipe.seed, 't', publisher), recipe.event_rate() * shape.clients.publisher_shares[publisher],
                  recipe.bursts, shape.clients.habits.bursts) {}

  Micros due() const override { return arrivals_.due(); }

  std::uint32_t take(std::span<Datum> row) override {
    const Micros when = due();
    arrivals_.advance();
    return write_(random_, when, row);
  }

 private:
  decltype(Shape::write_event) write_;
  Random random_;
  Arrivals arrivals_;
};

}  // namespace

std::vector<std::string> shape_names() {
  std::vector<std::string> names{"tidewater"};
  for (const Named& shape : kShapes) names.emplace_back(shape.name);
  names.emplace_back(kRandomShape);
  return names;
}

Result<Workload> shaped(const Recipe& recipe) {
  Result<Shape> made = recipe.shape == kRandomShape ? random_shape(recipe.seed, recipe.fanout)
                                                    : std::ranges::find(kShapes, recipe.shape, &Named::name)->make();
  if (!made) return made.error();
  const auto shape = std::make_shared<const Shape>(std::move(*made));
  Workload workload{.columns = shape->columns, .description = shape->description};
  for (int publisher = 0; publisher < std::ssize(shape->clients.publisher_shares); ++publisher)
    workload.publishers.push_back(
        {publisher % kSites, [=] { return std::make_unique<ShapeFeed>(recipe, *shape, publisher); }});
  workload.subscribers = churning_subscribers(
      recipe, shape->write_filter, [](int) { return std::string(); }, shape->clients.habits);
  return workload;
}

std::vector<std::string> numbered(int count, const std::function<std::string(int)>& name) {
  std::vector<std::string> names;
  for (int number = 0; number < count; ++number) names.push_back(name(number));
  return names;
}

}  // namespace weir::bench
