#include "matching/index/scale.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace weir::match {
namespace {

constexpr double kSpan = Place{1} << Scale::kSpanBits;

/// Pieces are shorter in the tails, where the density changes fastest.
constexpr double kQuantiles[] = {0.001, 0.005, 0.02, 0.04, 0.07, 0.1,  0.14, 0.18,  0.22, 0.26, 0.3,
                                 0.34,  0.38,  0.42, 0.46, 0.5,  0.54, 0.58, 0.62,  0.66, 0.7,  0.74,
                                 0.78,  0.82,  0.86, 0.9,  0.93, 0.96, 0.98, 0.995, 0.999};

/// The margins let a byte tell the events beyond all bounds from those at the last one.
Place place_of_quantile(double quantile) { return Scale::kSpanStart + Place(kSpan * (0.015 + 0.97 * quantile)); }

}  // namespace

Scale::Scale(std::span<const double> bounds, Shape shape) : fitted_to_(bounds.size()) {
  constexpr double kSpansBeyond = 1024, kLeastWidth = 1e-200;
  if (bounds.empty()) return;
  const auto bound_at = [&](double quantile) { return bounds[quantile * bounds.size()]; };
  const double least = bound_at(kQuantiles[0]), most = bound_at(std::end(kQuantiles)[-1]);
  const double width = std::max({most - least, std::abs(most) * 1e-12, kLeastWidth});

  if (least < most && bound_at(0.9) - bound_at(0.1) < 2 * std::abs(bound_at(0.5))) origin_ = bound_at(0.5);
  find_step(bounds);
  from_.fill(NAN);
  from_[0] = least - 2 * kSpansBeyond * width;
  start_[0] = kSpanStart - Place(kSpansBeyond * kSpan);
  std::size_t last = 0;
  for (const double quantile : kQuantiles) {
    const double to = bound_at(quantile);
    if (to - from_[last] < kLeastWidth) continue;
    const Place place = place_of_quantile(shape == Shape::even ? quantile : (to - least) / width);
    length_[last] = place - start_[last];
    slope_[last] = length_[last] / (to - from_[last]);
    from_[++last] = to;
    start_[last] = place;
  }
  length_[last] = kSpansBeyond * kSpan;
  slope_[last] = slope_[0];
}

// The bound of `x > 0.5` is the double after 0.5.
void Scale::find_step(std::span<const double> bounds) {
  constexpr std::size_t kTried = 64, kMostDecimals = 12;
  double steps_in_one = 1;
  for (std::size_t decimals = 0; decimals <= kMostDecimals; ++decimals, steps_in_one *= 10) {
    std::size_t others = 0;
    for (std::size_t i = 0; i < kTried; ++i) {
      const double steps = std::abs(bounds[i * bounds.size() / kTried] * steps_in_one);
      others += steps > kMostSteps / 1024 || std::abs(steps - std::round(steps)) > 1e-15 * steps + 1e-300;
    }
    if (others > kTried / 8) continue;
    steps_in_one_ = steps_in_one;
    origin_ = std::round(origin_ * steps_in_one);
    return;
  }
}

bool Scale::serves_as_well_as(const Scale& fresh) const {
  constexpr std::size_t kEnoughBounds = 200;
  if (!fresh.is_fitted()) return true;
  if (fitted_to_ < std::min(kEnoughBounds, (fresh.fitted_to_ + 3) / 4)) return false;
  const double tolerance = kSpan * (0.15 + 1.5 / std::sqrt(fresh.fitted_to_));
  for (std::size_t at = 1; at < kPieces && !std::isnan(fresh.from_[at]); ++at)
    if (fresh.start_[at] >= place_of_quantile(0.04) && fresh.start_[at] <= place_of_quantile(0.96) &&
        std::abs(double((*this)(fresh.from_[at])) - double(fresh.start_[at])) > tolerance)
      return false;
  return true;
}

void Scale::place_each(std::span<const std::uint8_t> listed, const std::uint64_t* numbers, Place* places) const {
  constexpr std::size_t kAtOnce = 8;
  for (; listed.size() >= kAtOnce && is_fitted(); listed = listed.subspan(kAtOnce)) {
    std::array<double, kAtOnce> number;
    std::array<std::size_t, kAtOnce> at{};
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kAtOnce; ++i) number[i] = std::bit_cast<double>(numbers[listed[i]]);
#pragma GCC unroll 8
    for (std::size_t step = kPieces / 2; step > 0; step /= 2)
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kAtOnce; ++i) at[i] += step * (from_[at[i] + step] <= number[i]);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kAtOnce; ++i) places[listed[i]] = place_on(at[i], number[i]);
  }
  for (const std::size_t i : listed) places[i] = (*this)(std::bit_cast<double>(numbers[i]));
}

// Adding zero turns -0 into 0.
Place Scale::logarithmic_place(double number) {
  const auto bits = std::bit_cast<std::int64_t>(number + 0.0);
  return Place(bits ^ (bits >> 63 | INT64_MIN)) >> 1;
}

}  // namespace weir::match
