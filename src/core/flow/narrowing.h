#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// Decides when a summary is worth narrowing, and how fast. Narrowing visits every member, so a large summary cannot
/// afford to do it every few seconds; but all that a loose summary costs is unwanted events, and those can be counted.
///
/// A sudden rise in their share means that a filter that mattered has gone, and is *urgent*. A slow one is the usual
/// wear, and is dealt with at leisure.
class Narrowing {
 public:
  /// Totals so far: events pulled under the summary, and how many of those some member wanted.
  void observe(std::uint64_t pulled, std::uint64_t wanted) {
    if (pulled - pulled_ < kSample) return;
    const double waste = 1 - static_cast<double>(wanted - wanted_) / (pulled - pulled_);
    if (pulled_ == 0) recent_ = usual_ = least_usual_ = waste;  // The start of traffic is no growth in waste.
    pulled_ = pulled, wanted_ = wanted;
    recent_ += (waste - recent_) / 8;
    usual_ = std::min(usual_ + (waste - usual_) / 128, recent_ + kJump);
    least_usual_ = std::min(least_usual_, usual_);
    has_jumped_ |= recent_ > usual_ + kJump;
  }

  /// A filter on one quiet key may hide thousands and still not show in the counts. Such news is urgent too, but only
  /// so often.
  void suspect_uncovering(Instant now, std::size_t members) {
    has_jumped_ |= now - began_ >= members * kLeastRestPerMember;
  }

  bool is_worthwhile(Instant now, std::size_t members) const {
    const Duration rest = std::min<Duration>(members * kRestPerMemberOfFew, kRest + members * kRestPerMember);
    return is_urgent(members) || usual_ > least_usual_ + kWear || now - began_ >= rest;
  }

  void on_begun(Instant now, std::size_t members) {
    is_hurried_ = is_urgent(members) || members < kFewMembers;
    has_jumped_ = false;
    began_ = now;
    members_ = members;
    least_usual_ = usual_ = recent_;
  }

  /// The least time between slices. Brokers that were loaded together narrow together, and at full speed their updates
  /// would keep the relays busy for a second.
  Duration pause(std::size_t members) const { return is_hurried_ || is_urgent(members) ? Duration{} : kPause; }

 private:
  static constexpr std::uint64_t kSample = 4000;
  /// One busy key that moves in and out of a box shifts the share by nearly this much.
  static constexpr double kJump = 0.06, kWear = 0.05;
  /// A visit takes about a microsecond, so these hold routine narrowing to a small part of a percent of a core.
  static constexpr Duration kRest = 20s, kRestPerMember = 300us, kRestPerMemberOfFew = 2ms, kPause = 10ms;
  static constexpr Duration kLeastRestPerMember = 50us;
  static constexpr std::size_t kFewMembers = 4096;

  bool is_urgent(std::size_t members) const { return has_jumped_ || members < members_ * 3 / 4; }

  std::uint64_t pulled_ = 0, wanted_ = 0;
  double recent_ = 0, usual_ = 0, least_usual_ = 0;  ///< Shares of events that nobody wanted.
  bool has_jumped_ = false, is_hurried_ = false;
  Instant began_;
  std::size_t members_ = 0;
};

}  // namespace weir
