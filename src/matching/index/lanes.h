#pragma once

// Reading and writing the lanes of one node.

#include <emmintrin.h>

#include <algorithm>

#include "matching/index/node.h"

namespace weir::match {

/// All that one lane holds. An inner node keeps only the rounded bounds and the link.
struct Lane {
  ExactRow row;
  Entry entry;
};

inline void read_lane(Node& node, std::size_t at, Lane& lane) {
  for (std::size_t c = 0; c < node.columns; ++c) lane.row.rounded[c] = node.column(c)[at];
  lane.entry.link = node.links()[at];
  if (node.height > 0) return;
  for (std::size_t c = 0; c < node.columns; ++c) lane.row.residuals[c] = node.residuals(at)[c];
  lane.entry.note = node.notes()[at];
}

inline Entry entry_at(Node& leaf, std::size_t at) { return {leaf.links()[at], leaf.notes()[at]}; }

inline void write_entry(Node& leaf, std::size_t at, Entry entry) {
  leaf.links()[at] = entry.link;
  leaf.notes()[at] = entry.note;
}

inline void write_lane(Node& node, std::size_t at, const Lane& lane) {
  const std::size_t columns = node.columns;
  for (std::size_t c = 0; c < columns; ++c) node.column(c)[at] = lane.row.rounded[c];
  node.links()[at] = lane.entry.link;
  if (node.height > 0) return;
  for (std::size_t c = 0; c < columns; ++c) node.residuals(at)[c] = lane.row.residuals[c];
  node.notes()[at] = lane.entry.note;
}

inline void append_lane(Node& node, const Lane& lane) { write_lane(node, node.count++, lane); }

inline void remove_lane(Node& node, std::size_t at) {
  const std::size_t last = --node.count, columns = node.columns;
  for (std::size_t c = 0; c < columns; ++c) {
    node.column(c)[at] = node.column(c)[last];
    node.column(c)[last] = kUnusedLane;
  }
  node.links()[at] = node.links()[last];
  if (node.height > 0) return;
  for (std::size_t c = 0; c < columns; ++c) node.residuals(at)[c] = node.residuals(last)[c];
  node.notes()[at] = node.notes()[last];
}

inline void clear_lanes(Node& node) {
  node.count = 0;
  std::fill(node.column(0), node.column(node.columns), kUnusedLane);
}

/// Puts test(first) to each four lanes, and gives a bit for each lane. A small node repeats its lanes to fill out the
/// loop, as a loop of unforeseen length costs more.
template <class Test>
[[gnu::always_inline]] inline unsigned lanes_where(const Node& node, Test test) {
  unsigned lanes = 0;
#pragma GCC unroll 4
  for (std::size_t first = 0; first < kFanout; first += 4)
    lanes |= _mm_movemask_ps(test(first & (node.capacity - 1))) << first;
  return lanes & ((1u << node.count) - 1);
}

inline unsigned lanes_at_most(Node& node, std::size_t column, float bound) {
  return lanes_where(node, [&](std::size_t first) {
    return _mm_cmple_ps(_mm_load_ps(node.column(column) + first), _mm_set1_ps(bound));
  });
}

inline unsigned lanes_holding(const Node& node, const std::uint32_t* words, std::uint32_t word) {
  return lanes_where(node, [&](std::size_t first) {
    const __m128i four = _mm_loadu_si128(reinterpret_cast<const __m128i*>(words + first));
    return _mm_castsi128_ps(_mm_cmpeq_epi32(four, _mm_set1_epi32(word)));
  });
}

inline std::size_t lane_of_child(Node& node, NodeId child) {
  return std::countr_zero(lanes_holding(node, node.links(), child));
}

inline std::size_t lane_of_handle(Node& leaf, std::uint32_t handle) {
  return std::countr_zero(lanes_holding(leaf, leaf.notes(), handle) |
                          lanes_holding(leaf, leaf.links(), handle | Entry::kDoubtful));
}

/// Given an unused lane first, _mm_min_ps yields its other operand.
inline float least_in(Node& node, std::size_t column) {
  __m128 least = _mm_set1_ps(kInfinity);
#pragma GCC unroll 4
  for (std::size_t first = 0; first < kFanout; first += 4)
    least = _mm_min_ps(_mm_load_ps(node.column(column) + (first & (node.capacity - 1))), least);
  least = _mm_min_ps(least, _mm_movehl_ps(least, least));
  return std::min(least[0], least[1]);
}

/// The lane that stands for the node in its parent.
inline Lane lane_for(Node& node) {
  Lane lane{.entry = {node.id}};
  for (std::size_t c = 0; c < node.columns; ++c) lane.row.rounded[c] = least_in(node, c);
  return lane;
}

/// Whether the node's bounds would tighten without this lane.
inline bool holds_a_least_bound(Node& node, std::size_t at) {
  bool holds = false;
  for (std::size_t c = 0; c < node.columns; ++c) holds |= lanes_at_most(node, c, node.column(c)[at]) == 1u << at;
  return holds;
}

inline bool encloses(Node& node, const Row& row) {
  bool inside = true;
  for (std::size_t c = 0; c < node.columns; ++c) inside &= lanes_at_most(node, c, row[c]) != 0;
  return inside;
}

}  // namespace weir::match
