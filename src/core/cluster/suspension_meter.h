#pragma once

#include <optional>

#include "core/cluster/context.h"

namespace weir {

/// Notices that the machine has been suspended. The turn's clock stands still meanwhile and those of the other brokers
/// do not, so the holder of a lease must shorten it by that time.
class SuspensionMeter {
 public:
  /// Returns for how long the machine has been suspended since the last call.
  Duration take(const Context& context) {
    constexpr Duration kLongTurn = 1s;
    if (!context.read_boot_clock) return {};
    const Duration lead = context.read_boot_clock() - context.clock.now;
    boot_clocks_lead_ = std::min(boot_clocks_lead_.value_or(lead), lead);
    if (lead - *boot_clocks_lead_ < kLongTurn) return {};
    return lead - *std::exchange(boot_clocks_lead_, lead);
  }

 private:
  std::optional<Duration> boot_clocks_lead_;  ///< Over the turn's clock, as far as that has been counted.
};

}  // namespace weir
