#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// Decides when a summary should be narrowed (recomputed to fit its members more tightly), and how fast. An Upstream
/// owns it.
///
/// Narrowing visits every member, so a large summary cannot afford it every few seconds. The only cost of a loose
/// summary is unwanted events, so this class watches their share, which it calls *waste*. A sudden rise means that a
/// broad filter has gone, and makes narrowing *urgent*. A slow rise comes from ordinary churn, and is dealt with
/// slowly.
class Narrowing {
 public:
  /// Takes the running totals of events that were received under the summary, and of those that some member wanted.
  void observe(std::uint64_t pulled, std::uint64_t wanted) {
    if (pulled - pulled_ < kSampleEvents) return;
    const double waste = 1 - static_cast<double>(wanted - wanted_) / (pulled - pulled_);
    if (pulled_ == 0) recent_ = usual_ = least_usual_ = waste;  // The first sample must not count as a rise.
    pulled_ = pulled;
    wanted_ = wanted;
    recent_ += (waste - recent_) / 8;
    usual_ = std::min(usual_ + (waste - usual_) / 128, recent_ + kJump);
    least_usual_ = std::min(least_usual_, usual_);
    has_jumped_ |= recent_ > usual_ + kJump;
  }

  /// Call when a wide member has left the summary. It may have covered thousands of others without showing in the
  /// waste, if its events are rare. That makes narrowing urgent too, unless the last narrowing began only recently.
  void suspect_uncovering(Instant now, std::size_t members) {
    has_jumped_ |= now - began_ >= members * kLeastRestPerMember;
  }

  bool is_worthwhile(Instant now, std::size_t members) const {
    const Duration rest = std::min<Duration>(members * kRestPerMemberOfFew, kRest + members * kRestPerMember);
    return is_urgent(members) || usual_ > least_usual_ + kDrift || now - began_ >= rest;
  }

  void on_begun(Instant now, std::size_t members) {
    is_at_full_speed_ = is_urgent(members) || members < kFewMembers;
    has_jumped_ = false;
    began_ = now;
    members_ = members;
    least_usual_ = usual_ = recent_;
  }

  /// The least time between two slices of narrowing. Brokers that were loaded at the same time also narrow at the same
  /// time, and at full speed their updates would keep the relays busy for a second.
  Duration pause(std::size_t members) const { return is_at_full_speed_ || is_urgent(members) ? Duration{} : kPause; }

 private:
  static constexpr std::uint64_t kSampleEvents = 4000;
  /// The rises in waste that count as sudden and as slow. One busy key that moves in or out of an entry changes the
  /// waste by nearly this much.
  static constexpr double kJump = 0.06, kDrift = 0.05;
  /// Visiting a member takes about a microsecond, so these intervals keep routine narrowing well below 1% of a core.
  static constexpr Duration kRest = 20s, kRestPerMember = 300us, kRestPerMemberOfFew = 2ms, kPause = 10ms;
  static constexpr Duration kLeastRestPerMember = 50us;
  static constexpr std::size_t kFewMembers = 4096;

  bool is_urgent(std::size_t members) const { return has_jumped_ || members < members_ * 3 / 4; }

  std::uint64_t pulled_ = 0, wanted_ = 0;
  /// The waste: a fast moving average, a slow one, and the least that the slow one has been since narrowing last began.
  double recent_ = 0, usual_ = 0, least_usual_ = 0;
  bool has_jumped_ = false, is_at_full_speed_ = false;
  Instant began_;
  std::size_t members_ = 0;
};

}  // namespace weir
