#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/time.h"
#include "core/tenant/rate_limiter.h"

namespace weir {

/// The rare things that have happened to a broker: how many of each kind, and the last few. Telemetry owns it. Kinds
/// are kept apart so that a thousand sessions falling behind cannot push a takeover out of sight.
class Notices {
 public:
  struct Item {
    std::uint64_t number;  ///< Counts all kinds together, from 1.
    Instant when;
    std::string detail;
  };
  struct Kind {
    std::uint64_t count = 0;
    std::deque<Item> latest;
    RateLimiter lines;  ///< Limits how often this kind is written to the log.
  };

  /// Returns whether it should be logged as well. A client can cause some kinds at will, and must not fill the disk.
  bool add(std::string_view what, std::string_view detail, Instant now) {
    Kind& kind = kinds_[std::string(what)];
    ++kind.count;
    kind.latest.push_back({++items_, now, std::string(detail)});
    if (kind.latest.size() > kKept) kind.latest.pop_front();
    if (kind.lines.allowed_at(kBurst) > now) return false;
    kind.lines.charge(RateLimiter::price_of(1, kLinesPerSecond), now);
    return true;
  }

  std::uint64_t count() const { return items_; }
  const std::map<std::string, Kind>& kinds() const { return kinds_; }

 private:
  static constexpr std::size_t kKept = 8;
  /// Of each kind, 10,000 lines may come at once, and then 10 a second.
  static constexpr std::uint64_t kLinesPerSecond = 10;
  static constexpr Duration kBurst = 1000s;

  std::map<std::string, Kind> kinds_;
  std::uint64_t items_ = 0;
};

}  // namespace weir
