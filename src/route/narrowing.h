#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// Decides when a summary is worth narrowing. Narrowing visits every member, so a large summary cannot afford to do it
/// every few seconds; but all that a loose summary costs is unwanted events, and those can be counted.
class Narrowing {
 public:
  /// Totals so far: events pulled under the summary, and how many of those some member wanted.
  void observe(std::uint64_t pulled, std::uint64_t wanted) {
    if (pulled - pulled_ < kSample) return;
    const double waste = 1 - static_cast<double>(wanted - wanted_) / (pulled - pulled_);
    if (pulled_ == 0) waste_ = least_waste_ = waste;  // The start of traffic is no growth in waste.
    pulled_ = pulled, wanted_ = wanted;
    waste_ += (waste - waste_) / 4;
    least_waste_ = std::min(least_waste_, waste_);
  }

  bool is_worthwhile(Instant now, std::size_t members) const {
    return waste_ > least_waste_ + kTolerance || members < members_ * 3 / 4 || now - began_ >= members * kRestPerMember;
  }

  void on_begun(Instant now, std::size_t members) {
    began_ = now;
    members_ = members;
    least_waste_ = waste_;
  }

 private:
  static constexpr std::uint64_t kSample = 4000;
  static constexpr double kTolerance = 0.03;
  /// A visit takes a microsecond or two, so this holds routine narrowing to about half a percent of a core.
  static constexpr Duration kRestPerMember = 300us;

  std::uint64_t pulled_ = 0, wanted_ = 0;
  double waste_ = 0, least_waste_ = 0;
  Instant began_;
  std::size_t members_ = 0;
};

}  // namespace weir
