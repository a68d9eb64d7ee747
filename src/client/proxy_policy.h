#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "ports/network.h"

namespace weir::client {

/// Decides when a client should try to reach a broker through another broker, which then acts as a proxy. Links owns
/// it, and does the dialling. It has no I/O and no clock.
///
/// A broker that does not answer is usually dead, and its channels soon open elsewhere. So a proxy is tried only for a
/// broker that is still needed a second later.
class ProxyPolicy {
 public:
  static constexpr Duration kFirstAttemptAfter = 1s, kBetweenAttempts = 500ms;
  /// Between two attempts, need() must also have been called this often. Each call follows a round trip and a turn of
  /// this process, so a client that is far away or overloaded does not dial again before its last attempt could have
  /// been answered.
  static constexpr int kNeedsBetweenAttempts = 5;
  /// A broker whose host has accepted our connection is more likely overloaded or far away than unreachable.
  static constexpr Duration kFirstAttemptIfConnected = 4 * kLongestRoundTrip;
  static constexpr Duration kUnreachableAfter = 6s;
  /// The state of a broker that has not been needed for this long is forgotten.
  static constexpr Duration kForgottenAfter = 4 * kLongestRoundTrip;

  using OnUnreachable = std::function<void(std::string_view address, std::string_view reason)>;
  explicit ProxyPolicy(OnUnreachable on_unreachable) : on_unreachable_(std::move(on_unreachable)) {}

  /// Notes that the broker is needed and has not sent Welcome. If it is time for another attempt through a proxy,
  /// returns the number of earlier attempts.
  std::optional<std::size_t> need(std::string_view address, bool is_connected, Instant now);
  /// Notes that brokers are being dialled and none has sent Welcome. No broker can then tell us which one is needed, so
  /// `first_server` is reported as unreachable. Returns when to call this again if it is still true.
  Instant note_outage(std::string_view first_server, Instant now);
  /// Keeps the reason why an attempt through `via` failed, to pass to `on_unreachable`.
  void note_failure(std::string_view address, std::string_view via, std::string_view reason);
  /// Notes that the broker has answered, even if only with a refusal.
  void note_answer(std::string_view address);

 private:
  struct Need {
    Instant since, latest, next_attempt;
    std::size_t attempts = 0;
    int needs_until_attempt = 0;
    std::string failure;
  };

  const OnUnreachable on_unreachable_;
  std::map<std::string, Need, std::less<>> needs_;
  Instant outage_since_ = kNever, outage_noted_at_;
};

}  // namespace weir::client
