#pragma once

#include <map>
#include <mutex>

#include "bench/generator/measure/histogram.h"
#include "bench/generator/verify/findings.h"

namespace weir::bench {

/// Everything counted, by one thread for a moment or by all machines for a whole run. Tallies add up.
struct Tally {
  std::uint64_t subscriptions = 0;  ///< Standing ones, acknowledged.
  std::uint64_t events_acked = 0, changes_acked = 0, refused = 0;
  std::uint64_t deliveries = 0;
  std::uint64_t foreign_deliveries = 0;  ///< Of events that somebody else published. They are not checked.
  std::uint64_t reconnections = 0;

  std::vector<Histogram> by_sites = std::vector<Histogram>(kSites * kSites);  ///< Publisher's site first.
  std::map<std::int64_t, Histogram> by_second;                                ///< In which the event was due.
  /// Deliveries to sessions that paused on purpose, which count in no other histogram.
  Histogram slow_delivery;
  Histogram publish_ack, change_ack;
  Histogram lateness;  ///< From due until handed to the client library: the generator's own part of every latency.
  Findings findings;

  void add(const Tally& other);
  Histogram delivery() const;
};

/// Collects the load threads' tallies for the main thread. It is thread-safe.
class TallyCollector {
 public:
  void add(const Tally& tally) {
    const std::lock_guard lock(mutex_);
    recent_.add(tally);
  }

  /// What was added since the last call.
  Tally take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(recent_, {});
  }

 private:
  std::mutex mutex_;
  Tally recent_;
};

}  // namespace weir::bench
