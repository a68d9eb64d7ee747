#pragma once

// The cost model: what a filter takes of a broker's memory and time, worked out from its compiled form alone. Quotas,
// the pacing of changes and the choice of a tenant to shed all use these figures. They are estimates, and the same on
// every machine. docs/selectors.md explains them to users, and journal/filter-costs.md compares them with measurements.

#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace weir {

/// Work is counted in estimated nanoseconds of a broker's thread.
using Work = std::uint64_t;

/// Finding one subscription in the index, and writing its id into a delivery.
inline constexpr Work kWorkOfAMatch = 30;
/// A filter that could take more than this for one event is refused.
inline constexpr Work kMaxWorkOfAFilter = 250'000;
/// Quotas are charged before any event is seen, so they assume strings of this length.
inline constexpr std::size_t kAssumedStringBytes = 256;

/// The amount that one filter, or the sum of many, counts against a tenant's quotas.
struct Cost {
  static constexpr int kFieldNumbers[] = {1, 2};
  /// The size of its text in the logs, and of its compiled form in the index and the summaries. A filter that is
  /// unusually slow to compile counts as larger, since each broker that takes its session over compiles it again.
  std::uint64_t bytes = 0;
  Work work = 0;  ///< The work of matching it against one event.

  Cost& operator+=(const Cost& other) {
    bytes += other.bytes;
    work += other.work;
    return *this;
  }
  Cost& operator-=(const Cost& other) {
    bytes -= other.bytes;
    work -= other.work;
    return *this;
  }
  bool operator==(const Cost&) const = default;

  /// The work of compiling one filter, adding it to the index and the summary, and later removing it. It means nothing
  /// for a sum. A large filter may have values that no other has, each of which is also sent upstream and indexed
  /// there.
  Work work_to_load() const {
    constexpr std::uint64_t kOrdinaryBytes = 16 << 10;
    return bytes <= kOrdinaryBytes ? 2 * bytes : 8 * bytes - 6 * kOrdinaryBytes;
  }
};

/// The measurements of a compiled filter from which its costs follow. Every Filter carries its own.
class Footprint {
 public:
  Footprint() = default;
  /// The arguments are the two parts of a Filter, and Expansion::handled.
  Footprint(Bytes encoded_terms, Bytes remainder, std::size_t handled);

  /// The work of running the filter on an event that the index could not decide, and whose longest string has that many
  /// bytes.
  Work work_to_check(std::size_t string_bytes) const { return check_work_ + Work{scans_} * string_bytes; }
  /// Whether work_to_check() depends on its argument.
  bool scans_strings() const { return scans_ > 0; }
  Cost cost(std::size_t text_bytes) const;

 private:
  void add_term(Reader& in);
  void add_steps(Bytes steps);
  void add_expression(Bytes expression);
  void add_pattern(Bytes pattern);

  std::uint32_t bytes_ = 0;
  std::uint32_t check_work_ = 0;
  std::uint32_t scans_ = 0;  ///< How often a check may read a whole string.
  std::uint16_t terms_ = 0;
  bool is_selective_ : 1 =
      true;                   ///< Each alternative names a value or a bound, by which the index can rule events out.
  bool is_exact_ : 1 = true;  ///< There is no remainder.
  bool has_only_negations_ : 1 = false;  ///< The remainder has nothing but simple ones.
};

/// A filter's terms without their values: which attributes they test, and in what way. Filters that are made from one
/// template have the same form.
struct Form {
  std::uint64_t hash = 0;  ///< Zero stands for no form.
  std::uint32_t terms = 0;
};
/// Hashes from different seeds have nothing in common. If `keys` is given, it gets a hash for each value of each set,
/// together with its term's form, and one for the bounds of each term that has no set.
Form form_of(Bytes encoded_terms, std::uint64_t seed = 0, std::vector<std::uint64_t>* keys = nullptr);
/// A hash of each different expression that the terms test. The index computes every one of them for every event.
std::vector<std::uint64_t> expressions_in(Bytes encoded_terms);

/// The cost of a selector that is not compiled, such as a malformed one.
Cost cost_of_text(std::size_t text_bytes);

}  // namespace weir
