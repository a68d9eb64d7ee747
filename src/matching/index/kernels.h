#pragma once

#include <span>

#include "matching/index/node.h"
#include "matching/index/odds.h"
#include "matching/index/scratch.h"

namespace weir::match {

struct Layout;

/// One event's way through one tree.
struct alignas(64) Probe {
  Row values;
  const Layout* layout;
  std::uint8_t event, columns;
  std::uint8_t capacity;  ///< Of every node in the tree.
};

/// A node that a probe has yet to read.
struct Visit {
  NodeId node;
  std::uint32_t probe;
};

/// A leaf in which some rows accept an event, as far as floats can tell.
struct Hit {
  const std::uint32_t* links;
  Visit visit;
  std::uint16_t lanes;
  std::uint16_t tied;  ///< Those of `lanes` whose residuals have the last word.
  std::uint8_t event;
};

struct Search {
  Scratch<Probe> probes;
  Scratch<Visit> inner, leaves;
  Scratch<Hit> hits;
};

/// The inner loops, compiled once for each instruction set. All give the same results, to the bit.
struct Kernels {
  const char* name;
  /// Makes the visits and all that follow from them, and adds the hits.
  void (*search)(const Pool& pool, Search& search);
  /// Writes out the links of each hit's lanes, and up to kFanout words of rubbish after them.
  void (*collect)(std::span<const Hit* const> hits, std::uint32_t* links);
  /// The lanes of an inner node in whose children a new row would cost events least. None, if the costs overflow.
  unsigned (*best_children)(Node& node, const Row& row, const Odds& odds);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
