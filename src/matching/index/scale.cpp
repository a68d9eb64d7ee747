#include "matching/index/scale.h"

#include <algorithm>
#include <cmath>

namespace weir::match {
namespace {

/// With fewer, quantiles are too rough to build on.
constexpr std::size_t kFewestBands = 48;
/// Of the span that ramps cover, the straight line through them accounts for about this share.
constexpr double kShareOfTheLine = 1.0 / 64;

/// The bounds of a sample of intervals.
class Bounds {
 public:
  explicit Bounds(std::span<const Interval> intervals) {
    const auto is_usual = [](double bound) { return std::abs(bound) < 1e30; };
    for (const auto [low, high] : intervals) {
      if (is_usual(low)) sorted_.push_back(low);
      if (is_usual(high)) sorted_.push_back(high);
      if (is_usual(low) && is_usual(high)) bands_.push_back({low, high});
    }
    std::ranges::sort(sorted_);
  }

  std::size_t size() const { return sorted_.size(); }
  bool has_many_bands() const { return bands_.size() >= kFewestBands; }
  double quantile(double share) const { return sorted_[share * (sorted_.size() - 1)]; }

  /// Whether floats can tell the bounds apart, and the ends of most bands.
  bool is_sharp(const Scale& scale, double margin) const {
    const auto is_blurred = [&](Interval span, double least) {
      return span.low < span.high && scale(span.high) - scale(span.low) < margin * least * std::abs(scale(span.low));
    };
    const std::size_t blurred = std::ranges::count_if(bands_, [&](Interval band) { return is_blurred(band, 0x1p-22); });
    return 3 * blurred <= bands_.size() && !is_blurred({quantile(0.25), quantile(0.75)}, 0x1p-16);
  }

  /// Whether each tenth of the bounds takes about as much room. Tenths that are all one number take none anyhow.
  bool is_even(const Scale& scale, double margin) const {
    double least = INFINITY, most = 0;
    for (int tenth = 0; tenth < 10 && has_many_bands(); ++tenth) {
      const double from = quantile(0.02 + 0.096 * tenth), to = quantile(0.02 + 0.096 * (tenth + 1));
      if (from == to) continue;
      least = std::min(least, scale(to) - scale(from));
      most = std::max(most, scale(to) - scale(from));
    }
    return margin * most <= 10 * least;
  }

  /// Knots lie closer together in the tails, where the density changes fastest.
  Scale with_ramps() const {
    constexpr double kShares[Scale::kMaxRamps + 1] = {0.001, 0.01, 0.04, 0.1,  0.18, 0.26, 0.34, 0.42, 0.5,
                                                      0.58,  0.66, 0.74, 0.82, 0.9,  0.96, 0.99, 0.999};
    Scale scale{quantile(0.5), kShareOfTheLine / std::max(quantile(0.999) - quantile(0.001), 1e-30)};
    scale.fitted_to = size();
    for (std::size_t first = 0, next = 1; next < std::size(kShares); ++next) {
      const double from = quantile(kShares[first]), to = quantile(kShares[next]);
      if (to - from < 1e-30) continue;
      scale.ramps.push_back(
          {from, to, std::clamp(scale.origin, from, to), (kShares[next] - kShares[first]) / (to - from)});
      first = next;
    }
    return scale;
  }

 private:
  std::vector<double> sorted_;
  std::vector<Interval> bands_;
};

}  // namespace

// A new scale must do better than the current one need, or chance would make them take turns.
Scale fit_scale(std::span<const Interval> intervals, const Scale& current) {
  constexpr double kMargin = 3;
  const Bounds bounds(intervals);
  const bool is_rough = !current.ramps.empty() && bounds.size() > 2 * current.fitted_to;
  if (bounds.size() == 0 || (!is_rough && bounds.is_sharp(current, 1) && bounds.is_even(current, 1))) return current;
  const Scale plain, moved{bounds.quantile(0.5)};
  for (const Scale& straight : {plain, moved})
    if (bounds.is_sharp(straight, kMargin) && bounds.is_even(straight, kMargin)) return straight;
  if (const Scale bent = bounds.with_ramps(); bounds.has_many_bands() && bounds.is_sharp(bent, 1))
    return bounds.is_even(bent, 1) || current.ramps.empty() || is_rough ? bent : current;
  return !bounds.is_sharp(current, 1) && bounds.is_sharp(moved, kMargin) ? moved : current;
}

}  // namespace weir::match
