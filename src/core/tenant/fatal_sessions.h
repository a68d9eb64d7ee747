#pragma once

#include <cstdint>

namespace weir {

/// A tenant's sessions that are in quarantine for a crash or a hang, in a form that brokers can add up. While a group
/// moves, two brokers count its sessions, so a plain count would take one session for two.
struct FatalSessions {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  std::uint64_t count = 0, sum = 0, sum_of_squares = 0;  ///< The sums are of numbers that tell sessions apart.

  static FatalSessions one(std::uint32_t group, std::uint64_t session) {
    // A prime number of values, few enough that nothing overflows.
    constexpr std::uint64_t kValues = 16'777'213, kValuesForAGroup = 40'009;
    const std::uint64_t number = (group * kValuesForAGroup + session) % kValues;
    return {1, number, number * number};
  }

  /// Their numbers vary unless all are the same session.
  bool has_several() const { return count * sum_of_squares != sum * sum; }

  void operator+=(const FatalSessions& other) {
    count += other.count;
    sum += other.sum;
    sum_of_squares += other.sum_of_squares;
  }
  void operator-=(const FatalSessions& other) {
    count -= other.count;
    sum -= other.sum;
    sum_of_squares -= other.sum_of_squares;
  }
  bool operator==(const FatalSessions&) const = default;
};

}  // namespace weir
