#pragma once

// How a broker's counters and timings are declared and kept. Each area declares its own in its metrics.h, and nowhere
// else: the broker's report and its page for Prometheus follow from that.

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/duration_histogram.h"

namespace weir::metric {

struct Description {
  std::string_view key;  ///< Its name in a broker's report.
  std::string_view help;
  /// Its name in Prometheus, after `weir_`, if that is not the key with `_total` or `_seconds` added.
  std::string_view exported_as = {};
  double scale = 1;  ///< Prometheus gets a count divided by this.
};

/// Declares a metric, and then names it in a Values. It must be defined at namespace scope.
template <class Value>
class Metric : public Description {
 public:
  explicit Metric(const Description& description) : Description(description), index_(all().size()) {
    declared().insert(std::ranges::upper_bound(declared(), key, {}, &Metric::key), this);
  }
  Metric(const Metric&) = delete;

  /// In the order of their keys. The list is complete once main() has begun.
  static const std::vector<const Metric*>& all() { return declared(); }
  std::size_t index() const { return index_; }

 private:
  static std::vector<const Metric*>& declared() {
    static std::vector<const Metric*> metrics;
    return metrics;
  }

  std::size_t index_;
};

/// Counts something that happens all the time. Rare things are counted by Telemetry::notice().
using Counter = Metric<std::uint64_t>;
/// It starts and ends on one broker's own clock, so it means the same however machines' clocks differ.
using Timing = Metric<DurationHistogram>;

/// One broker's value for each metric of a kind. None may be made before main() has begun.
template <class Value>
class Values {
 public:
  Value& operator[](const Metric<Value>& metric) { return values_.at(metric.index()); }
  const Value& operator[](const Metric<Value>& metric) const { return values_.at(metric.index()); }

 private:
  std::vector<Value> values_ = std::vector<Value>(Metric<Value>::all().size());
};

}  // namespace weir::metric
