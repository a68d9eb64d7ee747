#include "bench/generator/workload/arrivals.h"

#include <algorithm>

namespace weir::bench {
namespace {

constexpr double kCycleSeconds = 5;

/// A part of the cycle with one rate, and where it begins on the steady clock and on the real one.
struct Segment {
  double steady_from, real_from, rate;
};

const std::vector<Segment> kCycle = [] {
  std::vector<Segment> cycle;
  double steady = 0;
  for (int ms = 0; ms < 1000 * kCycleSeconds; ms += 5) {
    const double rate = ms % 250 == 245 ? 5 : ms >= 2500 && ms < 2600 ? 3 : 0.875;
    if (cycle.empty() || cycle.back().rate != rate) cycle.push_back({steady, ms / 1000.0, rate});
    steady += 0.005 * rate;
  }
  return cycle;
}();

/// Arrivals are drawn at a steady rate and then mapped to real time. If each gap were drawn at the current rate, a
/// client that acts once a second would not take its share of a 5 ms burst.
double with_bursts(double steady_seconds) {
  const double cycle_from = kCycleSeconds * std::floor(steady_seconds / kCycleSeconds);
  const double within = std::max(0.0, steady_seconds - cycle_from);
  const Segment& segment = *--std::ranges::upper_bound(kCycle, within, {}, &Segment::steady_from);
  return cycle_from + segment.real_from + (within - segment.steady_from) / segment.rate;
}

}  // namespace

Arrivals::Arrivals(Random random, double per_second, bool bursts)
    : random_(random), per_second_(per_second), bursts_(bursts) {
  advance();
}

void Arrivals::advance() {
  if (per_second_ <= 0) return;
  steady_seconds_ += random_.exponential() / per_second_;
  const double seconds = bursts_ ? with_bursts(steady_seconds_) : steady_seconds_;
  due_ = static_cast<Micros>(std::min(seconds * kSecond, static_cast<double>(kEndOfTime)));
}

}  // namespace weir::bench
