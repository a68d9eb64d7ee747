#include "matching/constants/frame.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "base/prefetch.h"

namespace weir::match::constants {
namespace {

// Within these limits no float overflows, and underflow loses less than kUnderflowOfFloats. A weight is at most the
// inverse of its spread, so no sum reaches kLargestBound.
constexpr double kLeastSpread = 0x1p-30, kMostSpread = 0x1p60, kLargestTerm = 0x1p70, kLargestBound = 0x1p110;
constexpr float kUnderflowOfFloats = 0x1p-60;
/// It is more than all the rounding of doubles that goes into one term, as a share of the numbers involved.
constexpr double kErrorOfShifting = 0x1p-46;
/// Beyond this, a term's errors would swamp those that follow it.
constexpr double kMostSlope = 0x1p40;
constexpr double kLeastCorrelation = 0.4;
/// Values below this share of their mean would look alike if it were taken out, so then it is not.
constexpr double kSmallShare = 1.0 / 128;

double or_zero(double number) { return std::isnan(number) ? 0 : number; }
double as_spread(double size) { return size > kLeastSpread ? std::min(size, kMostSpread) : kLeastSpread; }

/// The usual size of a dimension compared with a term's weight, in the points that give the term any.
std::optional<double> usual_ratio(std::span<const Point> points, std::size_t dimension, std::size_t term) {
  std::vector<double> ratios;
  for (const Point& point : points)
    if (point[term] != 0) ratios.push_back(std::abs(point[dimension] / point[term]));
  if (ratios.empty()) return std::nullopt;
  const auto middle = ratios.begin() + ratios.size() / 2;
  std::ranges::nth_element(ratios, middle);
  return *middle > kLeastSpread && *middle < kMostSpread ? std::optional(*middle) : std::nullopt;
}

/// Takes each term to be about as large as the bound, or failing that, as the first term.
void guess_spreads(std::span<const Point> points, Layout::Test test, double* spreads) {
  for (std::size_t term = 0, at = test.first; term < test.terms; ++term, ++at) {
    const std::optional<double> by_bound = usual_ratio(points, test.bound(), at);
    spreads[term] =
        by_bound ? *by_bound : usual_ratio(points, test.first, at).value_or(term > 0 ? spreads[term - 1] : 1);
  }
}

/// The event that lies nearest to the bounds of the points, by least squares.
std::vector<double> nearest_to_bounds(std::span<const Point> points, Layout::Test test, const double* spreads) {
  constexpr double kRidge = 1e-6;
  const std::size_t terms = test.terms, width = terms + 1;
  std::vector<double> rows(terms * width), event(terms);
  for (const Point& point : points) {
    const double* weights = &point[test.first];
    double squares = kLeastSpread;
    for (std::size_t term = 0; term < terms; ++term) squares += std::pow(weights[term] * spreads[term], 2);
    for (std::size_t row = 0; row < terms; ++row)
      for (std::size_t at = 0; at < width; ++at) rows[row * width + at] += weights[row] / squares * weights[at];
  }
  for (std::size_t row = 0; row < terms; ++row)
    rows[row * width + row] = rows[row * width + row] * (1 + kRidge) + DBL_MIN;
  for (std::size_t pivot = 0; pivot < terms; ++pivot)
    for (std::size_t row = 0; row < terms; ++row) {
      const double times = row == pivot ? 0 : rows[row * width + pivot] / rows[pivot * width + pivot];
      for (std::size_t at = pivot; at < width; ++at) rows[row * width + at] -= times * rows[pivot * width + at];
    }
  for (std::size_t row = 0; row < terms; ++row) {
    const double value = rows[row * width + terms] / rows[row * width + row];
    event[row] = std::abs(value) < kLargestTerm ? value : 0;
  }
  return event;
}

/// Rounding moves it by less than it is moved outward first.
float bound_as_float(double bound, double outward) {
  bound = std::clamp(bound, -kLargestBound, kLargestBound);
  return float(bound + outward * 0x1p-23 * std::abs(bound));
}

}  // namespace

void blank_out_wild_values(std::size_t dimensions, std::span<double> events) {
  constexpr double kMostWidthsAway = 8;
  for (std::size_t dimension = 0; dimension < dimensions; ++dimension) {
    std::vector<double> sorted;
    for (std::size_t at = dimension; at < events.size(); at += dimensions)
      if (std::abs(events[at]) <= kLargestTerm) sorted.push_back(events[at]);
    std::ranges::sort(sorted);
    const double low = sorted.empty() ? NAN : sorted[sorted.size() / 5];
    const double high = sorted.empty() ? NAN : sorted.rbegin()[sorted.size() / 5],
                 margin = kMostWidthsAway * (high - low);
    for (std::size_t at = dimension; at < events.size(); at += dimensions)
      if (!(events[at] >= low - margin && events[at] <= high + margin)) events[at] = NAN;
  }
}

// People set bounds near the values that events usually give, and choose weights so that each term matters.
Frame Frame::guess(Layout layout, std::span<const Point> points) {
  Frame frame;
  frame.spreads_.resize(layout.dimensions());
  frame.means_.resize(layout.dimensions());
  std::vector<Point> moved(points.begin(), points.end());
  layout.for_each_test([&](Layout::Test test) {
    double* const spreads = &frame.spreads_[test.first];
    guess_spreads(points, test, spreads);
    const std::vector<double> origin = nearest_to_bounds(points, test, spreads);
    std::size_t nearer = 0;
    for (Point& point : moved) {
      const double before = point[test.bound()];
      point[test.bound()] -= std::inner_product(origin.begin(), origin.end(), &point[test.first], 0.0);
      nearer += 2 * std::abs(point[test.bound()]) < std::abs(before);
    }
    if (points.size() < 2 * test.terms || 2 * nearer <= points.size()) return;
    guess_spreads(moved, test, spreads);
    std::ranges::copy(origin, &frame.means_[test.first]);
  });
  if (std::ranges::count(frame.means_, 0) == std::ssize(frame.means_)) frame.means_ = std::vector<double>();
  return frame;
}

// This is the Gram-Schmidt process, on a column of the events' values for each term. A weak correlation is
// left in, since it may be chance, and taking it out would give weight to terms that had none.
Frame Frame::fit(Layout layout, std::span<const double> events) {
  const std::size_t dimensions = layout.dimensions(), count = events.size() / dimensions;
  std::vector<double> left(events.begin(), events.end());
  const auto mean_of = [&](auto value) {
    double sum = 0, known = 0;
    for (std::size_t event = 0; event < count; ++event)
      if (const double each = value(&left[event * dimensions]); !std::isnan(each)) {
        sum += each;
        ++known;
      }
    return sum / std::max(known, 1.0);
  };
  Frame frame;
  frame.means_.resize(dimensions);
  frame.spreads_.resize(dimensions);
  layout.for_each_test([&](Layout::Test test) {
    for (std::size_t term = test.first; term < test.bound(); ++term) {
      const auto spread_left = [&] {
        return as_spread(std::sqrt(mean_of([&](const double* event) { return event[term] * event[term]; })));
      };
      const double mean = mean_of([&](const double* event) { return event[term]; });
      const bool has_small_values =
          mean_of([&](const double* event) { return std::abs(event[term]) < kSmallShare * std::abs(mean); }) > 0;
      frame.means_[term] = has_small_values ? 0 : mean;
      for (std::size_t event = 0; event < count; ++event) left[event * dimensions + term] -= frame.means_[term];
      for (std::size_t earlier = test.first; earlier < term; ++earlier) {
        const double other = frame.spreads_[earlier];
        const double slope = mean_of([&](const double* event) { return event[term] * event[earlier]; }) / other / other;
        if (std::abs(slope) * other < kLeastCorrelation * spread_left() || std::abs(slope) > kMostSlope) continue;
        frame.slopes_.push_back({term, earlier, slope});
        for (std::size_t event = 0; event < count; ++event)
          left[event * dimensions + term] -= slope * left[event * dimensions + earlier];
      }
      frame.spreads_[term] = spread_left();
      for (std::size_t event = 0; event < count; ++event)
        if (std::isnan(left[event * dimensions + term])) left[event * dimensions + term] = 0;
    }
  });
  return frame;
}

bool Frame::is_nearly_as_good(Layout layout, const Frame& fitted, std::span<const double> events) const {
  constexpr double kMostThicker = 2, kMostMisjudged = 3;
  const std::size_t dimensions = layout.dimensions();
  std::array<double, Layout::kMaxDimensions> squares{}, known{};
  for (; !events.empty(); events = events.subspan(dimensions)) {
    Terms terms;
    for (std::size_t term = 0; term < dimensions; ++term) terms[term] = {events[term] - mean(term), 0};
    straighten(terms);
    for (std::size_t term = 0; term < dimensions; ++term) {
      squares[term] += or_zero(terms[term].value * terms[term].value);
      known[term] += !std::isnan(events[term]);
    }
  }
  for (std::size_t term = 0; term < dimensions; ++term) {
    const double size = as_spread(std::sqrt(squares[term] / std::max(known[term], 1.0)));
    const bool is_misjudged = size > kMostMisjudged * spread(term) || spread(term) > kMostMisjudged * size;
    if (size > kLeastSpread && (is_misjudged || size > kMostThicker * fitted.spread(term))) return false;
  }
  return true;
}

// What is taken out of a term is added to the weights of the earlier terms, and taken off the bounds.
Coordinates Frame::place(Layout layout, const Point& point) const {
  Coordinates placed;
  std::array<double, Layout::kMaxDimensions> weights;
  std::ranges::copy(point, weights.begin());
  for (const auto& [term, earlier, slope] : slopes_) weights[earlier] += point[term] * slope;
  layout.for_each_test([&](Layout::Test test) {
    double at_origin = 0, squares = 0;
    for (std::size_t term = test.first; term < test.bound(); ++term) at_origin += point[term] * mean(term);
    for (std::size_t term = test.first; term < test.bound(); ++term)
      squares += weights[term] * spread(term) * weights[term] * spread(term);
    const double scale = squares > 0 ? 1 / std::sqrt(squares) : 1;
    for (std::size_t term = test.first; term < test.bound(); ++term) placed[term] = float(scale * weights[term]);
    placed[test.bound()] = bound_as_float(scale * (point[test.bound()] - at_origin), -1);
    if (test.is_band) placed[test.bound() + 1] = bound_as_float(scale * (point[test.bound() + 1] - at_origin), 1);
  });
  return placed;
}

inline void Frame::straighten(Terms& terms) const {
  for (const auto& [term, earlier, slope] : slopes_) {
    const double part = slope * or_zero(terms[earlier].value);
    terms[term].value -= part;
    terms[term].error += std::abs(slope) * terms[earlier].error + kErrorOfShifting * std::abs(part);
  }
}

// The errors also allow for the rounding of a point's weights and bounds, which is in proportion to the same numbers.
// A term that is too large for floats makes its test pass for every point.
void Frame::place(Layout layout, const TermColumns& events, std::size_t count, Inexact<float>* placed) const {
  for (std::size_t event = 0, dimensions = layout.dimensions(); event < count; ++event, placed += dimensions) {
    Terms terms;
    layout.for_each_test([&](Layout::Test test) {
      for (std::size_t term = test.first; term < test.bound(); ++term) {
        const auto [value, error] = events[term][event];
        terms[term] = {value - mean(term), error + kErrorOfShifting * std::abs(mean(term))};
      }
    });
    straighten(terms);
    layout.for_each_test([&](Layout::Test test) {
      // A weight, a term and their product each round once, and so do a box's middle, its radius and each sum.
      const double share = (2 * test.terms + 6) * 0x1p-24;
      float slack = kUnderflowOfFloats;
      for (std::size_t term = test.first; term < test.bound(); ++term) {
        const double value = or_zero(terms[term].value), size = std::abs(value) + terms[term].error;
        if (size <= kLargestTerm) [[likely]] {
          placed[term] = {float(value), float(terms[term].error + share * size)};
        } else {
          placed[term] = {};
          slack = INFINITY;
        }
      }
      placed[test.bound()] = {0, slack};
    });
  }
}

Coordinates Frame::costs_of_widths(Layout layout) const {
  Coordinates costs;
  layout.for_each_test([&](Layout::Test test) {
    for (std::size_t term = test.first; term < test.bound(); ++term) costs[term] = float(spread(term));
    for (std::size_t bound = test.bound(); bound < test.end(); ++bound) costs[bound] = test.is_band ? 0.5F : 1;
  });
  return costs;
}

void Frame::prefetch() const {
  prefetch_line(means_.data());
  prefetch_line(slopes_.data());
}

}  // namespace weir::match::constants
