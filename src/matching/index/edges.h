#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/lanes.h"

namespace weir::match {

/// Some ascending numbers, among which others are placed quickly. A table gives a start that is near the answer, so
/// the search usually takes one or two steps.
class Edges {
 public:
  std::span<const double> all() const { return std::span(edges_).first(size_); }
  std::size_t size() const { return size_; }

  void insert(std::size_t at, double edge);
  void erase(std::size_t at);

  /// Gives each number's count of edges that are at or below it. It is zero for NaN.
  void place(std::span<const double> numbers, std::uint16_t* counts) const;

 private:
  static constexpr std::size_t kSlots = 256;

  /// This never reverses the order of two numbers.
  std::size_t slot_of(double number) const {
    return std::int64_t(
        lanes::clamp(((is_logarithmic_ ? logarithm(number) : number) - origin_) * scale_, 0, kSlots - 1));
  }
  static double logarithm(double number);
  /// Returns the most edges that any slot has.
  std::size_t fill_slots(bool is_logarithmic);
  void rebuild();

  std::vector<double> edges_;  ///< They are followed by enough NaNs that no search runs past the end.
  std::size_t size_ = 0, first_step_ = 0;
  bool is_logarithmic_ = false;
  double origin_ = 0, scale_ = 0;
  std::vector<std::uint16_t> in_earlier_slots_;
};

}  // namespace weir::match
