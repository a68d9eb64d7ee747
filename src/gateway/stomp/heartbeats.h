#pragma once

#include <fmt/format.h>

#include "gateway/stomp/limits.h"

namespace weir::stomp {

/// The heartbeat timers of one connection, in both directions. ProtocolHandler owns it. The intervals are those that
/// the client asks for, within fixed limits.
class Heartbeats {
 public:
  /// Reads a CONNECT frame's `heart-beat` header. Returns nothing if it is malformed.
  static std::optional<Heartbeats> negotiate(Bytes offer, Instant now) {
    const std::size_t comma = offer.find(',');
    if (comma == Bytes::npos) return std::nullopt;
    const Bytes second = offer.substr(std::min(offer.find_first_not_of(' ', comma + 1), offer.size()));
    const auto theirs = read_count(offer.substr(0, comma)), ours = read_count(second);
    if (!theirs || !ours) return std::nullopt;
    Heartbeats heartbeats;
    heartbeats.theirs_ = clamp_interval(*theirs);
    heartbeats.ours_ = clamp_interval(*ours);
    heartbeats.last_received_ = heartbeats.last_sent_ = now;
    return heartbeats;
  }

  /// The `heart-beat` header for the CONNECTED frame.
  std::string header_value() const { return fmt::format("{},{}", ours_.count(), theirs_.count()); }

  void on_received(Instant now) { last_received_ = now; }
  void on_sent(Instant now) { last_sent_ = now; }

  /// We send only a little early. Python's client discards the frame after two line feeds that it reads together, so
  /// two must not gather in the interval and a half for which it may be busy.
  Instant send_due() const { return ours_ == 0ms ? kNever : last_sent_ + ours_ - ours_ / 20; }
  /// We wait for more than twice the interval, since timers in browsers and interpreters often fire late.
  Duration allowed_silence() const { return 2 * theirs_ + 1s; }
  Instant receive_deadline() const { return theirs_ == 0ms ? kNever : last_received_ + allowed_silence(); }

 private:
  static std::chrono::milliseconds clamp_interval(std::uint64_t ms) {
    return 1ms * (ms == 0 ? 0 : std::clamp<std::uint64_t>(ms, kShortestHeartbeat.count(), kLongestHeartbeat.count()));
  }

  std::chrono::milliseconds ours_{}, theirs_{};
  Instant last_received_, last_sent_;
};

}  // namespace weir::stomp
