#pragma once

#include <fmt/format.h>

#include "gateway/stomp/limits.h"

namespace weir::stomp {

/// Heart-beats, both ways. We go at whatever pace the client asks for, within reason.
class Pulse {
 public:
  /// From a CONNECT frame's `heart-beat` header.
  static std::optional<Pulse> agree(Bytes offer, Instant now) {
    const std::size_t comma = offer.find(',');
    if (comma == Bytes::npos) return std::nullopt;
    const Bytes second = offer.substr(std::min(offer.find_first_not_of(' ', comma + 1), offer.size()));
    const auto theirs = read_count(offer.substr(0, comma)), ours = read_count(second);
    if (!theirs || !ours) return std::nullopt;
    Pulse pulse;
    pulse.theirs_ = within_reason(*theirs);
    pulse.ours_ = within_reason(*ours);
    pulse.heard_at_ = pulse.spoke_at_ = now;
    return pulse;
  }

  /// For the CONNECTED frame.
  std::string terms() const { return fmt::format("{},{}", ours_.count(), theirs_.count()); }

  void on_heard(Instant now) { heard_at_ = now; }
  void on_spoke(Instant now) { spoke_at_ = now; }

  /// Early, since some clients allow little for delay.
  Instant beat_due() const { return ours_ == 0ms ? kNever : spoke_at_ + ours_ / 2; }
  /// Late, since timers in browsers and interpreters often are.
  Instant silent_at() const { return theirs_ == 0ms ? kNever : heard_at_ + 2 * theirs_ + 1s; }

 private:
  static std::chrono::milliseconds within_reason(std::uint64_t ms) {
    return 1ms * (ms == 0 ? 0 : std::clamp<std::uint64_t>(ms, kShortestBeat.count(), kLongestBeat.count()));
  }

  std::chrono::milliseconds ours_{}, theirs_{};
  Instant heard_at_, spoke_at_;
};

}  // namespace weir::stomp
