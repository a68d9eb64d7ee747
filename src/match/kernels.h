#pragma once

#include <span>
#include <vector>

#include "match/node.h"
#include "match/odds.h"

namespace weir::match {

/// Where a search puts what it finds, and its working memory.
struct Findings {
  std::vector<std::uint32_t>* tags = nullptr;
  std::vector<std::uint32_t> doubtful;  ///< Handles.
  std::vector<const Node*> queue;
};

/// The inner loops, compiled once for each instruction set. All give the same results, to the bit.
struct Kernels {
  const char* name;
  /// Finds the entries whose rows accept `values`.
  void (*search)(const Node* root, const Row& values, Findings& findings);
  /// The child of an inner node in which a new row would cost events least.
  std::size_t (*choose_child)(const Node& node, const Row& row, const Odds& odds);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
