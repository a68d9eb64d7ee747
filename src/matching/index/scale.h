#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/lanes.h"
#include "matching/index/two_doubles.h"

namespace weir::match {

/// Where a number lies on a Scale. It is below 2^63.
using Place = std::uint64_t;

/// Maps an attribute's numbers to places, and never reverses the order of two. It is fitted to a sample of the bounds
/// that filters have, and spreads those evenly over its *span* of 2^32 places, so that each cell of a grid and each
/// value of a byte holds about as many. It goes on in a straight line on both sides, for numbers that drift.
class Scale {
 public:
  static constexpr unsigned kSpanBits = 32;
  static constexpr Place kSpanStart = Place{1} << 44;

  /// A straight scale has the same ends as an even one, and the same slope everywhere between.
  enum class Shape { even, straight };

  /// A scale that has not been fitted is logarithmic.
  Scale() = default;
  /// `bounds` must be ascending and finite.
  Scale(std::span<const double> bounds, Shape shape);

  bool is_fitted() const { return fitted_to_ > 0; }
  /// A number as an R-tree measures it, before it is rounded to a float. This too never reverses the order of two.
  /// Bounds tend to be multiples of a *step* such as 0.01. Just those multiples become whole numbers, which floats hold
  /// exactly. Numbers that lie close together far from zero, such as times, are measured from their middle.
  TwoDoubles in_steps(TwoDoubles numbers) const {
    if (steps_in_one_ == 0) return numbers - origin_;
    constexpr double kRounder = 0x1.8p52, kLeastFraction = 0x1p-20;
    const TwoDoubles steps = lesser_of(greater_of(numbers * steps_in_one_, two(-kMostSteps)), two(kMostSteps));
    const TwoDoubles whole = steps + kRounder - kRounder, multiple = whole / steps_in_one_;
    const TwoDoubles fraction = greater_of(absolute(steps - whole), two(kLeastFraction));
    return whole - origin_ + (numbers > multiple ? fraction : numbers < multiple ? -fraction : two(0));
  }
  /// Whether it is nearly as good as one that has just been fitted.
  bool serves_as_well_as(const Scale& fresh) const;

  /// NaN gets some place too.
  Place operator()(double number) const {
    if (!is_fitted()) return logarithmic_place(number);
    std::size_t at = 0;
#pragma GCC unroll 8
    for (std::size_t step = kPieces / 2; step > 0; step /= 2) at += step * (from_[at + step] <= number);
    return place_on(at, number);
  }
  /// The same for the listed elements of an array of doubles' bits. Their searches overlap, which is much quicker.
  void place_each(std::span<const std::uint8_t> listed, const std::uint64_t* numbers, Place* places) const;

 private:
  static constexpr std::size_t kPieces = 32;
  static constexpr double kMostSteps = 0x1p50;

  static Place logarithmic_place(double number);
  Place place_on(std::size_t at, double number) const {
    return start_[at] + std::int64_t(lanes::clamp((number - from_[at]) * slope_[at], 0, length_[at]));
  }
  void find_step(std::span<const double> bounds);

  // The straight pieces. Unused ones begin at NaN.
  std::array<double, kPieces> from_{}, slope_{}, length_{};
  std::array<Place, kPieces> start_{};
  double origin_ = 0, steps_in_one_ = 0;  ///< The second is zero if there is no step.
  std::size_t fitted_to_ = 0;             ///< How many bounds.
};

}  // namespace weir::match
