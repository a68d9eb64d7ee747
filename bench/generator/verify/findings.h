#pragma once

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace weir::bench {

enum class Wrong : std::uint8_t {
  missing,       ///< An owed event never came.
  duplicate,     ///< An event came twice.
  out_of_order,  ///< An event came after a later one of its publisher.
  unwanted,      ///< A delivery named a subscription whose filter in force rejects it, or named none.
  late,          ///< An owed event came only after the acknowledgement that it had to precede.
  unlisted,      ///< A delivery left out a subscription whose filter in force accepts it.
  altered,       ///< What came is not what was published.
  unanswered,    ///< An event or change had no answer when patience ran out.
  failed,        ///< A session or publisher ended with an error, or the benchmark could not do its part.
};
inline constexpr std::array kWrongNames{"missing",  "duplicate", "out_of_order", "unwanted", "late",
                                        "unlisted", "altered",   "unanswered",   "failed"};

/// What verification found.
struct Findings {
  static constexpr std::size_t kExamplesOfEach = 4, kMaxExamples = 24;

  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(kWrongNames.size());
  std::vector<std::string> examples;
  std::uint64_t owed = 0;   ///< Deliveries that were proved to be owed, and so were looked for.
  std::uint64_t races = 0;  ///< How many of those were within 5 ms of not being owed.

  std::uint64_t& operator[](Wrong kind) { return counts[static_cast<std::size_t>(kind)]; }

  template <class... Arguments>
  [[gnu::cold]] void note(Wrong kind, fmt::format_string<Arguments...> example, Arguments&&... arguments) {
    if ((*this)[kind]++ >= kExamplesOfEach) return;
    examples.push_back(kWrongNames[static_cast<std::size_t>(kind)] + std::string(": ") +
                       fmt::format(example, std::forward<Arguments>(arguments)...));
  }

  void add(const Findings& other) {
    for (std::size_t i = 0; i < counts.size() && i < other.counts.size(); ++i) counts[i] += other.counts[i];
    for (const std::string& example : other.examples)
      if (examples.size() < kMaxExamples) examples.push_back(example);
    owed += other.owed;
    races += other.races;
  }

  std::uint64_t total() const {
    std::uint64_t sum = 0;
    for (const std::uint64_t count : counts) sum += count;
    return sum;
  }
};

}  // namespace weir::bench
