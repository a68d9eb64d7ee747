#pragma once

#include <span>

#include "matching/index/event_set.h"
#include "matching/index/geometry.h"
#include "matching/index/node.h"
#include "matching/index/scale.h"
#include "matching/index/work_list.h"

namespace weir::match {

struct Layout;

/// The state of one event's search of one tree.
struct alignas(64) Probe {
  Row words;
  const Layout* layout;
  Width width;
  std::uint8_t event;
  std::uint8_t capacity;  ///< Of every node in the tree.
};

/// A node that a probe has yet to read.
struct Visit {
  NodeId node;
  std::uint32_t probe;
};

/// A leaf in which some rows accept an event, as far as their words can tell.
struct Hit {
  const Link* links;
  Visit visit;
  std::uint16_t slots;
  /// Those of `slots` in which a bound equals the event's word, so that the exact bounds must decide.
  std::uint16_t tied;
  std::uint8_t event;
};

struct Search {
  WorkList<Probe> probes;
  WorkList<Visit> inner, leaves;
  WorkList<Hit> hits;
  std::size_t most_visits = SIZE_MAX;  ///< A search that needs more is left unfinished.

  bool has_too_many_visits() const { return inner.size() + leaves.size() > most_visits; }
};

/// The inner loops, compiled once for each instruction set. All give the same results, to the bit.
/// A set of slots is a bit mask. Arrays of events must be aligned to a cache line, and of full size.
struct Kernels {
  const char* name;

  /// The words that each number has in a column of lower bounds and in one of upper bounds. NaN gets kAbsentWord.
  void (*encode_bounds)(const Key* numbers, std::size_t count, const Scale& scale, Word* lower, Word* upper);
  /// The events that pass the row, given their words for each column.
  EventSet (*admit)(const Row& row, Width width, const Word* const* columns, std::size_t count);
  /// Visits the queued nodes and every matching node below them, and appends the hits.
  void (*search)(const Pool& pool, Search& search);
  /// Writes out the links of each hit's slots, and up to kFanout arbitrary words after them.
  void (*collect)(std::span<const Hit* const> hits, Link* links);

  /// The slots of an inner node in whose children a new row would add least to the cost of searches.
  unsigned (*best_children)(Node& node, const Row& row, const Selectivity& selectivity);
  /// The row that stands for the node in its parent.
  void (*hull)(Node& node, Row& hull);
  /// Whether that would stay the same if the node had this row too.
  bool (*covers)(Node& node, const Row& row);
  std::size_t (*slot_of_child)(Node& node, NodeId child);
  std::size_t (*slot_of_owner)(Node& leaf, Owner owner);

  /// How many bits are set in both arrays.
  std::size_t (*count_common)(const std::uint64_t* a, const std::uint64_t* b, std::size_t words);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
