#pragma once

#include <span>
#include <vector>

#include "match/node.h"
#include "match/odds.h"

namespace weir::match {

/// What has been found for one event.
struct Findings {
  std::vector<std::uint32_t>* tags = nullptr;
  std::vector<std::uint32_t> doubtful;  ///< Handles.
};

/// One event's way through one tree.
struct Probe {
  Probe() {}  // Leaves the values unset, as they are made millions of times a second.
  Findings* findings;
  Row values;
};

/// A node that a probe has yet to read.
struct Visit {
  const Node* node;
  std::size_t probe;
};

/// The inner loops, compiled once for each instruction set. All give the same results, to the bit.
struct Kernels {
  const char* name;
  /// Makes the visits in `queue` and all that follow from them, to find the entries that accept each probe's values.
  void (*search)(const Probe* probes, std::vector<Visit>& queue);
  /// The child of an inner node in which a new row would cost events least.
  std::size_t (*choose_child)(const Node& node, const Row& row, const Odds& odds);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
