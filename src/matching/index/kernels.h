#pragma once

#include <span>

#include "matching/index/node.h"
#include "matching/index/odds.h"
#include "matching/index/scratch.h"

namespace weir::match {

struct Layout;

/// The state of one event's search of one tree.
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
  std::uint16_t slots;
  /// Those of `slots` in which a bound equals the value as floats, so that the residuals must decide.
  std::uint16_t tied;
  std::uint8_t event;
};

struct Search {
  Scratch<Probe> probes;
  Scratch<Visit> inner, leaves;
  Scratch<Hit> hits;
  std::size_t most_visits = SIZE_MAX;  ///< A search that needs more is left unfinished.

  bool has_too_many_visits() const { return inner.size() + leaves.size() > most_visits; }
};

/// The inner loops, compiled once for each instruction set. All give the same results, to the bit.
struct Kernels {
  const char* name;
  /// Visits the queued nodes and every matching node below them, and appends the hits.
  void (*search)(const Pool& pool, Search& search);
  /// Writes out the links of each hit's slots, and up to kFanout arbitrary words after them.
  void (*collect)(std::span<const Hit* const> hits, std::uint32_t* links);
  /// The slots of an inner node in whose children a new row would add least to the cost of searches. None if the costs
  /// overflow.
  unsigned (*best_children)(Node& node, const Row& row, const Odds& odds);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
