// Workloads unlike the reference market. A filter is a function of its own seed and of a drift that each modify moves.

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "workload.h"

namespace weir::summary_bench {
namespace {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(seed * 0xd1342543de82ef95) {}
  double uniform() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    for (int round = 0; round < 2; ++round) bits = (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9;
    return (bits >> 11) * 0x1p-53;
  }
  long below(long limit) { return static_cast<long>(uniform() * limit); }
  /// Small numbers are the popular ones.
  long skewed(long limit) { return static_cast<long>(10 * std::pow(limit / 10.0 + 1, uniform())) - 10; }

 private:
  std::uint64_t state_;
};

std::string band(std::string_view name, double low, double width) {
  return fmt::format("{} BETWEEN {:.3f} AND {:.3f}", name, low, low + width);
}

struct Shape {
  std::string (*selector)(Dice&, double drift);
  void (*fill)(Dice&, Event&);
};

/// No set anywhere: small volumes of airspace, clustered around 40 airports, and traffic that is everywhere.
const Shape kRanges{[](Dice& dice, double drift) {
                      Dice airport(dice.below(40));
                      const double x = 900 * airport.uniform() + 50 * dice.uniform() + drift;
                      const double y = 900 * airport.uniform() + 50 * dice.uniform();
                      return band("x", x, 4) + " AND " + band("y", y, 4) + " AND " +
                             band("z", 900 * dice.uniform(), 100);
                    },
                    [](Dice& dice, Event& event) {
                      for (const char* name : {"x", "y", "z"}) event.set(name, 1000 * dice.uniform());
                    }};

/// A dozen attributes, half of them absent from any one event. A filter names a device and a few of the others.
const Shape kSparse{[](Dice& dice, double drift) {
                      std::string text = fmt::format("device = 'd{}'", dice.skewed(20'000));
                      if (dice.below(2)) text += fmt::format(" AND region = 'r{}'", dice.below(8));
                      const long first = dice.below(10), second = (first + 1 + dice.below(9)) % 10;
                      text += fmt::format(" AND m{} > {:.2f}", first, 900 + 95 * dice.uniform() + drift);
                      if (dice.below(2)) text += " AND " + band(fmt::format("m{}", second), 900 * dice.uniform(), 100);
                      return text;
                    },
                    [](Dice& dice, Event& event) {
                      event.set("device", fmt::format("d{}", dice.skewed(20'000)));
                      event.set("region", fmt::format("r{}", dice.below(8)));
                      for (int i = 0; i < 10; ++i)
                        if (dice.below(2)) event.set(fmt::format("m{}", i), 1000 * dice.uniform());
                    }};

const Shape kLogic{[](Dice& dice, double drift) {
                     const double slow = 900 + 90 * dice.uniform() + drift;
                     const long a = dice.below(50'000), b = dice.below(50'000);
                     switch (dice.below(3)) {
                       case 0:
                         return fmt::format("path LIKE '/{:05}/%' AND NOT (millis < {:.2f})", a, slow);
                       case 1:
                         return fmt::format("(host = 'h{}' OR host = 'h{}') AND level <> 'l0' AND millis > {:.2f}", a,
                                            b, slow);
                       default:
                         return fmt::format("(host = 'h{}' AND level = 'l4') OR (path LIKE '/{:05}/%' AND {})", a, b,
                                            band("millis", slow, 10));
                     }
                   },
                   [](Dice& dice, Event& event) {
                     event.set("host", fmt::format("h{}", dice.below(50'000)));
                     event.set("path", fmt::format("/{:05}/page", dice.below(50'000)));
                     event.set("level", fmt::format("l{}", dice.below(5))).set("millis", 1000 * dice.uniform());
                   }};

/// Every filter is a narrow band on the same key value, in a tenth of the range that events take.
const Shape kBands{
    [](Dice& dice, double drift) {
      return "item = 'hot' AND " + band("level", 100'000 + 10'000 * dice.uniform() + drift, 0.1);
    },
    [](Dice& dice, Event& event) { event.set("item", "hot").set("level", 50'000 + 100'000 * dice.uniform()); }};

/// Each filter follows one order, and a modify follows another.
const Shape kUnique{[](Dice& dice, double drift) {
                      return fmt::format("order_id = {}", dice.below(4'000'000) + std::lround(1000 * drift));
                    },
                    [](Dice& dice, Event& event) { event.set("order_id", std::int64_t{dice.below(4'000'000)}); }};

}  // namespace

std::optional<Workload> invent(const std::string& name, std::uint32_t subscriptions, Duration length) {
  const std::map<std::string, Shape> shapes{
      {"ranges", kRanges}, {"sparse", kSparse}, {"logic", kLogic}, {"bands", kBands}, {"unique", kUnique}};
  if (!shapes.contains(name)) return std::nullopt;
  const Shape& shape = shapes.at(name);

  Workload workload{.subscriptions = subscriptions};
  Dice dice(1), seeds(2);
  std::vector<std::pair<long, double>> held(subscriptions);  // Seed and drift.
  const auto change = [&](Duration at, std::uint32_t id, bool afresh) {
    auto& [seed, drift] = held[id];
    if (afresh) {
      seed = seeds.below(1L << 50);
      drift = 0;
    }
    drift += 4 * dice.uniform() - 2;
    Dice own(seed);
    workload.changes.push_back({at, id, id, parsed(shape.selector(own, drift))});
  };
  for (std::uint32_t id = 0; id < subscriptions; ++id) change(-1us, id, true);
  for (Duration at{}; at < length; at += Duration(13s) / subscriptions)
    change(at, dice.below(subscriptions), dice.below(9) == 0);
  for (Duration at{}; at < length; at += 100us) {
    Event event;
    shape.fill(dice, event);
    workload.samples.push_back({at, std::string(event.bytes())});
  }
  return workload;
}

}  // namespace weir::summary_bench
