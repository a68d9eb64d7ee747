#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace weir {

/// Encrypting and writing so many bytes takes about this long.
inline constexpr Duration kTimeToSendAKilobyte = 1500ns;

/// Keeps a parent from falling behind because its children's summaries are dear to match. A Downstream owns it.
///
/// An edge's entries are its tenants' filters, and a parent neither knows the tenants nor charges them. So if matching
/// takes much of its time, and far more than sending every event would, it sends every event for a moment. A relay
/// also has the children flood whose entries stand out, or all if none does and this persists. The filters are
/// then run at their edge, which charges for them.
class MatchBypass {
 public:
  /// The longest that it pays to match some events, where sending them unmatched would be `bytes`.
  static Duration worthwhile(std::uint64_t events, std::uint64_t bytes) {
    return kAlwaysAllowed * std::int64_t(events) + 2 * kTimeToSendAKilobyte * std::int64_t(bytes) / 1000;
  }

  /// What matching some events took.
  struct Sample {
    Duration time;                ///< Of the thread that worked longest.
    Duration counted;             ///< The work that the index reported.
    std::uint64_t events, bytes;  ///< As for worthwhile().
    bool has_given_up;            ///< See BatchMatcher::run().
  };

  /// Returns true if the bypass should begin. A thread's time includes pauses of a virtual machine, and one that
  /// is short of processors can least afford to send everything. So time that the index does not account for counts
  /// only if it recurs in every sample (journal/pauses-and-the-bypass.md).
  bool is_needed(Instant now, const Sample& sample) {
    if (now - began_ >= kWindow) {
      began_ = now;
      excess_ = {};
    }
    const Duration allowed = worthwhile(sample.events, sample.bytes), explained = kMostTimeForWork * sample.counted;
    excess_ += std::min(sample.time, explained) - allowed;
    dear_in_a_row_ = sample.time > allowed + kMostExcess / kMostDearInARow ? dear_in_a_row_ + 1 : 0;
    return excess_ >= kMostExcess || dear_in_a_row_ >= kMostDearInARow ||
           (sample.has_given_up && sample.time <= explained);
  }

  void begin(Instant now) {
    if (now > until_ + kDuration / 2) recurs_since_ = now;
    until_ = now + kDuration;
    dear_in_a_row_ = 0;
  }
  /// Whether it has been needed again and again, for longer than any burst lasts.
  bool persists(Instant now) const { return now - recurs_since_ >= 2 * kDuration; }
  bool is_active(Instant now) const { return now < until_; }

 private:
  static constexpr Duration kWindow = 50ms, kMostExcess = 20ms, kDuration = 2s;
  static constexpr Duration kAlwaysAllowed = 2us;  ///< For each event.
  static constexpr int kMostTimeForWork = 3, kMostDearInARow = 10;

  Instant began_, until_ = Instant::min(), recurs_since_;
  Duration excess_{};
  int dear_in_a_row_ = 0;
};

}  // namespace weir
