#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace weir::client {

/// Decides how far apart a link's packets of changes and confirmations should be. A packet costs both ends far more
/// than the requests in it, so the longer a broker takes to answer, the fewer it is sent. One that answers promptly
/// gets each request at once. It times one request at a time, and has no clock. The Link owns it.
class PacketSpacing {
 public:
  /// The earliest time for the next packet.
  Instant next() const { return last_packet_ + spacing_; }

  /// A packet has left, with every request so far.
  void on_packet(Instant now) {
    last_packet_ = now;
    sent_at_ = std::min(sent_at_, now);
  }
  void on_request(wire::Channel channel, std::uint64_t number, Instant now) {
    if (channel_ != 0 && now - kGivenUpAfter < sent_at_) return;
    channel_ = channel;
    number_ = number;
    sent_at_ = kNever;
  }
  void on_answered(wire::Channel channel, std::uint64_t through, Instant now) {
    if (channel != channel_ || through < number_) return;
    channel_ = 0;
    if (sent_at_ == kNever) return;
    const Duration wanted = std::clamp<Duration>((now - sent_at_ - kPrompt) / 2, 0s, kLongest);
    spacing_ = std::min(wanted, spacing_ + kLongest / 4);  // One slow answer changes little.
  }

 private:
  static constexpr Duration kPrompt = 5ms, kLongest = 10ms;
  static constexpr Duration kGivenUpAfter = 2s;  ///< The timed request's channel may have closed.

  Duration spacing_{};
  Instant last_packet_, sent_at_;
  wire::Channel channel_ = 0;  ///< Of the request that is being timed, or zero.
  std::uint64_t number_ = 0;
};

}  // namespace weir::client
