#pragma once

#include <cstdint>
#include <string>

#include "bench/generator/workload/workload.h"
#include "weir/error.h"

namespace weir::bench {

/// Everything that decides a workload. The same recipe gives the same load on every machine.
struct Recipe {
  std::string trace;  ///< A folder to replay. If empty, the load is synthetic.
  std::string shape = "tidewater";
  std::uint64_t seed = 0;
  double seconds = -1;  ///< Zero is for ever. Negative is the whole trace, or else ten seconds.

  double scale = 1;
  double subscribers = -1, subscriptions = -1, events = -1, changes = -1;  ///< If negative, they follow the scale.
  double fanout = 20;  ///< Mean matches for each event, with two million subscriptions and no recorders.
  int recorders = 20;
  int bursts = 1;

  std::string scenario;
  double scenario_at = -1;  ///< Seconds into the run. If negative, a third of the way.
  std::string uncover = "remove";
  bool keyless = false;  ///< The broad filter names no symbol.
  int holders = 1;       ///< How many brokers hold a broad filter.

  int subscriber_count() const { return std::max(1, static_cast<int>(sized(subscribers, 30'000))); }
  int subscription_count() const { return std::max(subscriber_count(), static_cast<int>(sized(subscriptions, 2e6))); }
  double event_rate() const { return sized(events, 500'000); }
  double change_rate() const { return sized(changes, 150'000); }
  double likely_fanout() const { return 1 + fanout * subscription_count() / 2e6; }
  Micros length() const {
    return seconds == 0 ? kEndOfTime : static_cast<Micros>((seconds < 0 ? 10 : seconds) * kSecond);
  }
  Micros scenario_time() const {
    return scenario_at >= 0 ? static_cast<Micros>(scenario_at * kSecond) : std::min(length() / 3, 60 * kSecond);
  }

 private:
  double sized(double given, double at_full_size) const { return given >= 0 ? given : at_full_size * scale; }
};

Result<Workload> make_workload(const Recipe& recipe);

}  // namespace weir::bench
