#pragma once

#include <span>

#include "matching/index/digest.h"
#include "matching/index/geometry.h"
#include "matching/index/work_list.h"

namespace weir::match {

class Bitmaps;
struct BitHit;
struct BitVisit;

/// A few rows of one page or leaf that one event must be tested against.
struct alignas(32) Visit {
  static constexpr std::size_t kMaxRows = 8;
  using Positions = std::array<std::uint16_t, kMaxRows>;

  Positions positions;  ///< Those beyond `count` repeat earlier ones.
  const Row* rows;
  std::uint32_t signature;
  std::uint16_t count, event;
};

/// For each set of eight lanes, their numbers as bytes side by side.
inline constexpr auto kLanes = [] {
  struct Lanes {
    std::uint64_t numbers, count;
  };
  std::array<Lanes, 256> table{};
  for (unsigned lanes = 0; lanes < table.size(); ++lanes)
    for (unsigned lane = 8; lane-- > 0;)
      if (lanes >> lane & 1) table[lanes] = {table[lanes].numbers << 8 | lane, table[lanes].count + 1};
  return table;
}();
/// The same as the positions of rows.
inline constexpr auto kPositionsOfRows = [] {
  std::array<Visit::Positions, 256> table{};
  for (unsigned rows = 1; rows < table.size(); ++rows) {
    table[rows].fill(std::countr_zero(rows));
    for (unsigned rest = rows, at = 0; rest; rest &= rest - 1) table[rows][at++] = std::countr_zero(rest);
  }
  return table;
}();

/// A page whose digests one event must be tested against.
struct PageVisit {
  std::size_t lines() const { return Pool::lines_for(size * sizeof(Digest)); }

  const Digest* digests;
  const Row* rows;
  std::uint32_t signature;
  std::uint16_t size, event;
};

/// The rows that events have passed.
struct Candidates {
  WorkList<Link> links;
  WorkList<std::uint8_t> events;
};

/// One event's search of one tree.
struct alignas(16) Probe {
  Box words;
  std::uint32_t signature;
  std::uint8_t event, sides, capacity;
};

/// A node that a probe has yet to read.
struct NodeVisit {
  NodeId node;
  std::uint32_t probe;
};

/// The buckets that a group of events must read, and what they yield.
struct Search {
  WorkList<Probe> probes;
  WorkList<NodeVisit> inner, leaves;
  WorkList<PageVisit> pages;
  std::size_t lines_of_digests = 0;  ///< In those.
  WorkList<Visit> visits;
  Candidates matches;                  ///< These have tags in place of links.
  std::size_t most_visits = SIZE_MAX;  ///< A search that needs more is left unfinished.

  std::size_t all_visits() const { return inner.size() + leaves.size() + lines_of_digests / 2 + visits.size(); }
  bool has_too_many_visits() const { return all_visits() > most_visits; }
};

/// The inner loops, in plain C++, for AVX2 and for AVX-512. All give the same results.
struct Kernels {
  const char* name;

  /// Appends a visit to the rows whose digests pass. The events' digests are by signature.
  void (*sift)(Search& search, const Digest* digests);
  /// Appends the rows that pass all their tests, in order, each to one of the lists.
  void (*scan)(std::span<const Visit> visits, const Signature* signatures, Candidates& candidates, Candidates& matches);
  /// Reads the queued nodes and every matching node below them, and appends to the matches and the visits.
  void (*search)(const Pool& pool, Search& search);

  /// A bit for each slot of an inner node in whose child a new box would add least to the cost of searches.
  unsigned (*best_children)(Node& node, const Box& box, const Selectivity& selectivity);
  /// The box that stands for the node in its parent. Its unused sides are zero.
  Box (*hull)(Node& node);
  unsigned (*slots_holding)(Node& node, const std::uint32_t* field, std::uint32_t wanted);

  std::size_t (*count_bits)(std::span<const std::uint64_t> words);
  /// See BitLoops::run().
  void (*run_bit_programs)(std::span<const BitVisit>, std::size_t count, const Bitmaps&, WorkList<BitHit>& hits);
};

/// Those that this processor can run, fastest first.
std::span<const Kernels> usable_kernels();

}  // namespace weir::match
