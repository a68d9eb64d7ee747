#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "ports/network.h"

namespace weir::client {

/// Decides when a client should try to reach a broker through another one. A connection of that kind is a detour.
///
/// A broker that does not answer is usually dead, and its channels soon open elsewhere. So a detour is tried only for
/// one that is still needed a second later. Links owns this, and makes the calls. It has no I/O and no clock.
class Detours {
 public:
  static constexpr Duration kFirstCallAfter = 1s, kBetweenCalls = 500ms;
  /// Between calls the broker must also have been named this often. Each time takes a round trip and a turn of this
  /// process, so a client that is far away or swamped does not make more calls before the last could be answered.
  static constexpr int kNeedsBetweenCalls = 5;
  /// A broker whose host has accepted our connection is more likely swamped or far away than out of reach.
  static constexpr Duration kFirstCallIfConnected = 4 * kLongestRoundTrip;
  static constexpr Duration kUnreachableAfter = 6s;
  /// A broker that has not been needed for this long starts with a clean record.
  static constexpr Duration kForgottenAfter = 4 * kLongestRoundTrip;

  using OnUnreachable = std::function<void(std::string_view address, std::string_view reason)>;
  explicit Detours(OnUnreachable on_unreachable) : on_unreachable_(std::move(on_unreachable)) {}

  /// Notes that the broker is needed and has not said Welcome. If it is time for another call through a third broker,
  /// returns how many were due before this one.
  std::optional<std::size_t> need(std::string_view address, bool is_connected, Instant now);
  /// Notes that calls are being made and no broker at all has said Welcome. None can then name the one that is needed,
  /// or forward to it, so `first_server` is reported in its place. Returns when to say so again if it is still true.
  Instant note_blackout(std::string_view first_server, Instant now);
  /// Keeps the reason why a call through `via` failed, for the report.
  void note_failure(std::string_view address, std::string_view via, std::string_view reason);
  /// The broker has answered, if only to turn us away.
  void note_answer(std::string_view address);

 private:
  struct Need {
    Instant since, latest, next_call;
    std::size_t calls = 0;
    int needs_until_call = 0;
    std::string failure;
  };

  const OnUnreachable on_unreachable_;
  std::map<std::string, Need, std::less<>> needs_;
  Instant blackout_since_ = kNever, blackout_noted_at_;
};

}  // namespace weir::client
