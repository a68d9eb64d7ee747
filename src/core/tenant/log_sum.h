#pragma once

#include <cstdint>

#include "base/ids.h"

namespace weir {

/// The sum of the hashes of some logs. It travels with tenants' usage, and shows whether a count has each log once.
struct LogSum {
  static constexpr int kFieldNumbers[] = {1};
  std::uint64_t value = 0;

  static LogSum of(LogId log) {
    std::uint64_t hash = raw(log) + 1;
    for (int round = 0; round < 3; ++round) hash = (hash ^ hash >> 29) * 0x9e3779b97f4a7c15;
    return {hash};
  }

  void operator+=(LogSum other) { value += other.value; }
  void operator-=(LogSum other) { value -= other.value; }
  LogSum operator+(LogSum other) const { return {value + other.value}; }
  bool operator==(const LogSum&) const = default;
};

}  // namespace weir
