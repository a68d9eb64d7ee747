#include "bench/generator/workload/shape.h"

#include <algorithm>

#include "bench/generator/workload/template_load.h"

namespace weir::bench {
namespace {

struct Named {
  std::string_view name;
  Shape (*make)();
};
constexpr Named kShapes[] = {{"telemetry", telemetry}, {"rides", rides},       {"adverts", adverts},
                             {"logs", logs},           {"payments", payments}, {"gauges", gauges},
                             {"listings", listings},   {"regional", regional}, {"nested", nested}};

struct NamedMarket {
  std::string_view name;
  Shape (*make)(Micros hot_from);
};
constexpr NamedMarket kMarkets[] = {{"spreads", spreads}, {"screens", screens}, {"options", option_chains}};

Result<Shape> shape_of(const Recipe& recipe) {
  if (recipe.shape == kRandomShape) return random_shape(recipe.seed, recipe.fanout);
  if (recipe.shape == templates::kWideShape) return templates::wide_shape(recipe.seed, recipe.fanout);
  if (const templates::Load* load = templates::find_load(recipe.shape))
    return templates::shape_of(*load, recipe.seed, recipe.fanout);
  if (!has_hot_symbol(recipe.shape)) return std::ranges::find(kShapes, recipe.shape, &Named::name)->make();
  const Micros hot_from = recipe.scenario == "hot-symbol" ? recipe.scenario_time() : kEndOfTime;
  return std::ranges::find(kMarkets, recipe.shape, &NamedMarket::name)->make(hot_from);
}

class ShapeFeed : public CopyableEventSource<ShapeFeed> {
 public:
  ShapeFeed(const Recipe& recipe, const Shape& shape, int publisher)
      : write_(shape.by_site.empty() ? shape.write_event : shape.by_site[publisher % kSites].write_event),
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
  for (const NamedMarket& market : kMarkets) names.emplace_back(market.name);
  for (const templates::Load& load : templates::loads()) names.push_back(load.name);
  names.emplace_back(templates::kWideShape);
  names.emplace_back(kRandomShape);
  return names;
}

bool has_hot_symbol(std::string_view shape) { return std::ranges::count(kMarkets, shape, &NamedMarket::name) > 0; }

Result<Workload> shaped(const Recipe& recipe) {
  Result<Shape> made = shape_of(recipe);
  if (!made) return made.error();
  if (recipe.scenario == "large-publisher") {
    constexpr double kItsShare = 0.9;
    for (double& share : made->clients.publisher_shares) share *= 1 - kItsShare;
    made->clients.publisher_shares[0] += kItsShare;
  }
  const auto shape = std::make_shared<const Shape>(std::move(*made));
  Workload workload{.columns = shape->columns, .description = shape->description};
  for (int publisher = 0; publisher < std::ssize(shape->clients.publisher_shares); ++publisher)
    workload.publishers.push_back(
        {publisher % kSites, [=] { return std::make_unique<ShapeFeed>(recipe, *shape, publisher); }});
  const auto subscribers_of = [&](const Shape& writer) {
    return churning_subscribers(
        recipe, writer.write_filter, [](int) { return std::string(); }, shape->clients.habits);
  };
  workload.subscribers = subscribers_of(*shape);
  for (int site = 0; site < std::ssize(shape->by_site); ++site) {
    const std::vector<SubscriberPlan> plans = subscribers_of(shape->by_site[site]);
    for (std::size_t place = 0; place < plans.size(); ++place)
      if (plans[place].site == site) workload.subscribers[place] = plans[place];
  }
  return workload;
}

std::vector<std::string> numbered(int count, const std::function<std::string(int)>& name) {
  std::vector<std::string> names;
  for (int number = 0; number < count; ++number) names.push_back(name(number));
  return names;
}

}  // namespace weir::bench
