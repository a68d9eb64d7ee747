#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr std::string_view kGrids[] = {"north", "south", "east"};
constexpr double kSpan = 1'000, kDriftPerSecond = 1;

std::string_view grid(Random& random) { return kGrids[random.chance(0.9) ? 0 : random.between(1, 2)]; }
double level(Random& random, Micros when) { return random.uniform(0, kSpan) + kDriftPerSecond * when / kSecond; }

std::uint32_t sample(Random& random, Micros when, std::span<Datum> row) {
  const double now = level(random, when);
  row[0] = Datum::of_text(grid(random));
  row[1] = Datum::of_real(now);
  row[2] = Datum::of_real(now - random.uniform(0, 0.01));
  row[3] = Datum::of_real(now + random.uniform(0, 0.01));
  row[4] = Datum::of_real(random.exponential());
  row[5] = Datum::of_real(random.exponential());
  return 32;
}

std::string alarm(Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(100);
  const double at = level(identity, when), strain = identity.uniform(0, 12);
  if (kind < 50) return fmt::format("grid = '{}' AND level BETWEEN {:.4f} AND {:.4f}", grid(identity), at, at + 0.01);
  // Each bound alone passes half of all events.
  if (kind < 75) return fmt::format("low <= {0:.4f} AND high >= {0:.4f}", at);
  return fmt::format("surge > {:.3f} AND ripple > {:.3f}", strain, 12 - strain + tuning.uniform(0, 0.1));
}

}  // namespace

Shape gauges() {
  return {{"grid", "level", "low", "high", "surge", "ripple"},
          sample,
          [](Random identity, Micros when, std::string& out) { out += alarm(identity, when); }};
}

}  // namespace weir::bench
