#pragma once

#include <functional>
#include <string_view>

#include "base/metric.h"
#include "core/cluster/audit_trail.h"
#include "core/cluster/notices.h"
#include "core/cluster/turn_clock.h"

namespace weir {

using Counters = metric::Values<std::uint64_t>;
using Timings = metric::Values<DurationHistogram>;

/// What a broker records about itself for `weir status`, the metrics and the log. The Broker owns it.
struct Telemetry {
  const TurnClock& clock;
  Counters counters;
  Timings timings;
  Notices notices;
  std::function<void(std::string_view what, std::string_view detail)> listener;
  AuditTrail audit;  ///< Its lines are only in the log, which a monitor cannot read.

  /// Records that something rare has happened. The listener writes it to the log, unless it is being repeated often.
  void notice(std::string_view what, std::string_view detail = {}) {
    if (notices.add(what, detail, clock.now) && listener) listener(what, detail);
  }
};

}  // namespace weir
