#pragma once

#include <random>
#include <utility>

#include "base/backoff.h"
#include "core/tenant/usage.h"

namespace weir {

/// The part of a tenant's quotas that this broker may use without asking the others. The Account owns it, and the
/// UsageAggregator drives it.
///
/// A request that needs more calls want(), and waits until round() changes. The broker announces a higher ceiling, and
/// then asks the root of the usage tree a question, whose answer follows every ceiling that reached the root before.
/// Of two brokers that ask for the same room, at least one therefore sees the other's ceiling, and does not get it.
///
/// All amounts are ceilings on this broker's usage. Connections are never reserved.
class QuotaReservation {
 public:
  bool covers(const Resource& resource, std::uint64_t usage) const { return usage <= granted_.*resource.amount; }
  void want(const Resource& resource, std::uint64_t usage);
  bool is_pending() const { return wanted_ != Usage{} || state_ == State::paused; }
  /// It changes whenever a waiting request could get further. One that lacks room thus holds up none that has room.
  std::uint64_t round() const { return round_; }

  /// What the other brokers must take this one to be using.
  Usage ceiling() const;
  /// Whether the others should give back the room that they are not using.
  bool is_short() const { return is_short_; }

  /// Announces what is wanted, and one part in `shares` of the rest of `available`, so that the next requests need not
  /// wait. With no shares it asks for no more. Returns false if it has nothing to ask.
  bool ask(const Usage& usage, const Usage& available, std::size_t shares);
  /// `available` is what the quotas leave this broker, given the usage and the reservations elsewhere.
  void on_answer(const Usage& available, Instant now, Duration heartbeat, std::mt19937_64& random);
  /// Ends a pause that is over. Returns whether there is anything new to tell the others or the waiting requests.
  bool expire(Instant now, Duration heartbeat);
  /// Gives back the unused room. Returns whether any had been granted.
  bool release() { return std::exchange(granted_, {}) != Usage{}; }
  /// The waiting requests may need no reservation any more, and the root may be out of reach.
  void on_new_quotas() {
    release();
    ++round_;
  }
  void await_census() { awaits_census_ = true; }
  void on_census() { round_ += std::exchange(awaits_census_, false); }

 private:
  enum class State { idle, asking, paused };

  State state_ = State::idle;
  Usage granted_, wanted_, asked_;
  std::uint64_t round_ = 0;
  bool is_short_ = false, awaits_census_ = false;
  Instant paused_until_;
  Backoff<5> backoff_;
};

}  // namespace weir
