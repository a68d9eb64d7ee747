#pragma once

#include <span>

#include "matching/index/row.h"
#include "matching/index/work_list.h"

namespace weir::match {

/// A few adjacent rows that one event must be tested against.
struct Visit {
  static constexpr std::size_t kMaxRows = 8;

  const Row* rows;  ///< They begin a cache line.
  std::uint32_t signature;
  std::uint16_t count, event;
};

/// The rows that events have passed.
struct Candidates {
  WorkList<Link> links;
  WorkList<std::uint8_t> events;
};

/// The inner loops, once in plain C++ and once for AVX2. Both give the same results.
struct Kernels {
  const char* name;

  /// Appends the rows that pass all their tests, in order.
  void (*scan)(std::span<const Visit> visits, const Signature* signatures, Candidates& candidates);
  std::size_t (*count_bits)(std::span<const std::uint64_t> words);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
