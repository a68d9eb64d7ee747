#include "bench/generator/workload/market.h"

#include <fmt/compile.h>

#include <algorithm>
#include <boost/math/special_functions/erf.hpp>
#include <numbers>

namespace weir::bench {
namespace {

constexpr double kMedianVolume = 100, kVolumeSpread = 1.5;
constexpr double kDriftPerRootSecond = 1e-3, kTradeNoise = 2e-4;
constexpr int kCalibrationWatches = 400'000;

const Datum kVenues[] = {Datum::of_text("XNYS"), Datum::of_text("XNAS"), Datum::of_text("XCHI")};

/// Mean zero and variance one: near enough to normal once several are added.
double noise(std::uint64_t key) {
  const std::uint64_t bits = scramble(key);
  return (static_cast<double>((bits >> 32) + (bits & 0xffffffff)) * 0x1p-32 - 1) * std::sqrt(6.0);
}

/// Stands in for Brownian motion, with variance t after t seconds, but needs no history. It is a sum of random
/// zigzags, from 65 ms to 18 minutes between corners, each four times as slow and twice as tall as the last.
double wander(std::uint64_t key, Micros when) {
  constexpr int kFinestBits = 16, kCoarsestBits = 30;
  constexpr double kVarianceOfSum = 2.07;  // Over a lag of t, in units of t, if each zigzag's variance is its period.
  double sum = 0, height = std::sqrt(0.065536 / kVarianceOfSum), per_period = 1.0 / (1 << kFinestBits);
  for (int bits = kFinestBits; bits <= kCoarsestBits; bits += 2, height *= 2, per_period /= 4) {
    key = key * 0x9e3779b97f4a7c15 + 1;
    const Micros shifted = when + static_cast<Micros>(key >> 34);  // Keeps corners from coinciding.
    const std::uint64_t corner = key + (shifted >> bits);
    const double along = static_cast<double>(shifted & ((Micros{1} << bits) - 1)) * per_period;
    sum += height * (noise(corner) * (1 - along) + noise(corner + 1) * along);
  }
  return sum;
}

}  // namespace

Market::Market(std::uint64_t seed, double fanout) : seed_(Random(seed, 'p')()) {
  Random random(seed, 'm');
  for (int i = 0; i < 26 * 26 * 26; ++i) {
    names_.push_back({char('A' + i / (26 * 26)), char('A' + i / 26 % 26), char('A' + i % 26)});
    std::swap(names_.back(), names_[random.below(names_.size())]);
  }
  for (int symbol = 0; symbol < kSymbols; ++symbol) base_prices_.push_back(random.log_uniform(5, 500));

  double matches = 0;
  for (int i = 0; i < kCalibrationWatches; ++i) matches += matches_per_event(draw_watch(random));
  looseness_ = fanout / (2e6 * matches / kCalibrationWatches);
}

double Market::price(int symbol, Micros when) const {
  return base_prices_[symbol] * std::exp(kDriftPerRootSecond * wander(scramble(seed_ + symbol), when));
}

void Market::trade(Random& random, int symbol, int site, Micros when, std::span<Datum> row) const {
  const double paid = price(symbol, when) * (1 + kTradeNoise * random.normal());
  row[kSymbol] = Datum::of_text(names_[symbol]);
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): prices are positive, and this is quicker than a call to lround.
  row[kPrice] = Datum::of_real(static_cast<double>(static_cast<std::int64_t>(paid * 100 + 0.5)) / 100);
  row[kVolume] = Datum::of_integer(1 + std::int64_t(kMedianVolume * std::exp(kVolumeSpread * random.normal())));
  row[kVenue] = kVenues[site];
}

Watch Market::draw_watch(Random& random) const {
  Watch watch{.lead = watched_(random)};
  const double kind = random.uniform();
  if (kind < 0.001) {
    watch.passing = looseness_ * random.log_uniform(1e-5, 1e-3);
    return watch;
  }
  if (kind < 0.8) return draw_narrow_watch(random, watch.lead);
  const std::size_t size = kind < 0.97 ? random.between(2, 8) : random.between(9, 40);
  for (int symbol = watch.lead; watch.symbols.size() < size; symbol = watched_(random))
    if (std::ranges::count(watch.symbols, symbol) == 0) watch.symbols.push_back(symbol);
  watch.passing = looseness_ * random.log_uniform(1e-5, 1e-2);
  return watch;
}

Watch Market::draw_narrow_watch(Random& random, int symbol) const {
  const double middle = 1 + 0.01 * random.normal(), reach = random.uniform(5e-4, 25e-4);
  return {symbol, {symbol}, middle - reach, middle + reach, looseness_ * random.log_uniform(1e-4, 0.3)};
}

double Market::matches_per_event(const Watch& watch) const {
  const double low = watch.low * base_prices_[watch.lead], high = watch.high * base_prices_[watch.lead];
  const auto share = [&](int s) { return base_prices_[s] >= low && base_prices_[s] <= high ? traded_[s] : 0; };
  double total = 0;
  for (const int symbol : watch.symbols) total += share(symbol);
  for (int symbol = 0; watch.symbols.empty() && symbol < kSymbols; ++symbol) total += share(symbol);
  return total * watch.passing;
}

void Market::write_selector(const Watch& watch, Micros when, std::string& selector) const {
  for (std::size_t i = 0; i < watch.symbols.size(); ++i)
    selector.append(i ? "','" : "symbol IN ('").append(names_[watch.symbols[i]]);
  if (!watch.symbols.empty()) selector += "') AND ";
  const double cents = 100 * price(watch.lead, when);
  const long low = std::lround(cents * watch.low), high = std::lround(cents * watch.high);
  char text[128];
  selector.append(text,
                  fmt::format_to(text, FMT_COMPILE("price BETWEEN {}.{:02} AND {}.{:02} AND volume > {}"), low / 100,
                                 low % 100, high / 100, high % 100, volume_exceeded_by(watch.passing)));
}

std::int64_t Market::volume_exceeded_by(double share_of_trades) {
  using InDoubles = boost::math::policies::policy<boost::math::policies::promote_double<false>>;
  const double tail = std::clamp(share_of_trades, 1e-15, 1 - 1e-15);
  const double deviations = std::numbers::sqrt2 * boost::math::erfc_inv(2 * tail, InDoubles());
  return std::llround(kMedianVolume * std::exp(kVolumeSpread * deviations));
}

}  // namespace weir::bench
