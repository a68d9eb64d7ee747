#pragma once

#include <emmintrin.h>

#include <span>
#include <vector>

#include "matching/filter/term.h"

namespace weir::match {

/// Maps an attribute's numbers to where they lie in a tree, before they are rounded to floats. It never reverses the
/// order of two numbers, however it rounds. The default one leaves them as they are.
///
/// Its origin lets floats tell apart numbers that crowd far from zero, such as times. Its ramps spread unevenly
/// distributed numbers evenly, so that a band's width says how many events it takes. Without that, a long tail makes
/// a tree of several bands up to eight times as slow (journal/general-index.md).
struct Scale {
  static constexpr std::size_t kMaxRamps = 16;

  struct Ramp {
    double from, to;
    double zero;  ///< Where it adds nothing: its nearest point to the origin.
    double slope;
    bool operator==(const Ramp&) const = default;
  };

  double origin = 0, slope = 1;
  std::vector<Ramp> ramps;
  std::size_t fitted_to = 0;  ///< How many bounds the ramps were taken from.

  /// Kernels::encode_bounds() does just the same operations, in the same order.
  double operator()(double number) const {
    double place = (number - origin) * slope;
    for (const Ramp& ramp : ramps) place += (clamped(number, ramp) - ramp.zero) * ramp.slope;
    return place;
  }
  bool operator==(const Scale&) const = default;

 private:
  /// The compiler would make std::clamp() two branches, each mispredicted as often as not.
  static double clamped(double number, const Ramp& ramp) {
    return _mm_min_sd(_mm_max_sd(_mm_set_sd(number), _mm_set_sd(ramp.from)), _mm_set_sd(ramp.to))[0];
  }
};

/// Returns `current` if it still suits these intervals, and otherwise the simplest scale that does.
Scale fit_scale(std::span<const Interval> intervals, const Scale& current);

}  // namespace weir::match
