#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "matching/filter/filter.h"

namespace weir::summary_bench {

/// One site's subscriptions, and a sample of the whole feed.
struct Workload {
  struct Change {
    Duration at;  ///< Negative for a standing subscription.
    std::uint32_t subscriber;
    std::uint32_t subscription;    ///< Dense over all subscribers.
    std::optional<Filter> filter;  ///< None to unsubscribe.
  };
  struct Sample {
    Duration at;
    std::string event;
  };

  std::vector<Change> changes;
  std::vector<Sample> samples;
  std::uint32_t subscriptions = 0;
};

/// Site 0 of a trace (clients.tsv, changes.tsv and events.tsv), with one event in `stride`.
Workload read_trace(const std::string& folder, int stride);

/// Filters of another shape, each changed every 13 s on average: ranges, sparse, logic, bands or unique.
std::optional<Workload> invent(const std::string& shape, std::uint32_t subscriptions, Duration length);

/// The same from a shape that `weir bench` knows.
std::optional<Workload> generate(const std::string& shape, Duration length, int stride, std::uint64_t seed);

Filter parsed(std::string_view selector);

}  // namespace weir::summary_bench
