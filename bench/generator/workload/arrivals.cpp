#include "bench/generator/workload/arrivals.h"

#include <algorithm>

namespace weir::bench {
namespace {

constexpr double kCycleSeconds = 5;

constexpr double kShortBurstSeconds = 0.005;

/// Arrivals are drawn at a steady rate and then mapped to real time. If each gap were drawn at the current rate, a
/// client that acts once a second would not take its share of a 5 ms burst.
double with_bursts(const Bursts& bursts, double steady_seconds) {
  const double period = bursts.short_every_ms / 1000.0, lull = period - kShortBurstSeconds;
  const double long_seconds = bursts.long_ms / 1000.0, periods = kCycleSeconds / period;
  const double in_short = bursts.short_factor * kShortBurstSeconds, in_long = bursts.long_factor * long_seconds;
  const double base_rate = (kCycleSeconds - periods * in_short - in_long) / (periods * lull - long_seconds);

  const double cycle_from = kCycleSeconds * std::floor(steady_seconds / kCycleSeconds);
  double steady = std::max(0.0, steady_seconds - cycle_from);
  const double in_period = base_rate * lull + in_short, past_middle = steady - periods / 2 * in_period;
  // The long burst lies within one lull, so what it adds can be taken out first.
  if (past_middle > 0) steady -= std::min(past_middle, in_long) * (1 - base_rate / bursts.long_factor);
  const double whole = std::floor(steady / in_period), left = steady - whole * in_period;
  const double in_lull = std::min(left, base_rate * lull);
  return cycle_from + whole * period + in_lull / base_rate + (left - in_lull) / bursts.short_factor;
}

}  // namespace

Arrivals::Arrivals(Random random, double per_second, bool has_bursts, Bursts bursts)
    : random_(random), per_second_(per_second), has_bursts_(has_bursts), bursts_(bursts) {
  advance();
}

void Arrivals::advance() {
  if (per_second_ <= 0) return;
  steady_seconds_ += random_.exponential() / per_second_;
  const double seconds = has_bursts_ ? with_bursts(bursts_, steady_seconds_) : steady_seconds_;
  due_ = static_cast<Micros>(std::min(seconds * kSecond, static_cast<double>(kEndOfTime)));
}

}  // namespace weir::bench
