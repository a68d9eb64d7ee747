#pragma once

// These functions read and write the slots of one R-tree node. A set of slots is a bit mask.

#include <emmintrin.h>

#include <algorithm>

#include "matching/index/node.h"

namespace weir::match {

/// All that one slot holds. An inner node keeps only the rounded bounds and the link.
struct Slot {
  ExactRow row;
  Entry entry;
};

inline void read_slot(Node& node, std::size_t at, Slot& slot) {
  for (std::size_t c = 0; c < node.columns; ++c) slot.row.rounded[c] = node.column(c)[at];
  slot.entry.link = node.links()[at];
  if (node.height > 0) return;
  for (std::size_t c = 0; c < node.columns; ++c) slot.row.residuals[c] = node.residuals(at)[c];
  slot.entry.note = node.notes()[at];
}

inline Entry entry_at(Node& leaf, std::size_t at) { return {leaf.links()[at], leaf.notes()[at]}; }

inline void write_entry(Node& leaf, std::size_t at, Entry entry) {
  leaf.links()[at] = entry.link;
  leaf.notes()[at] = entry.note;
}

inline void write_slot(Node& node, std::size_t at, const Slot& slot) {
  const std::size_t columns = node.columns;
  for (std::size_t c = 0; c < columns; ++c) node.column(c)[at] = slot.row.rounded[c];
  node.links()[at] = slot.entry.link;
  if (node.height > 0) return;
  for (std::size_t c = 0; c < columns; ++c) node.residuals(at)[c] = slot.row.residuals[c];
  node.notes()[at] = slot.entry.note;
}

inline void append_slot(Node& node, const Slot& slot) { write_slot(node, node.count++, slot); }

inline void remove_slot(Node& node, std::size_t at) {
  const std::size_t last = --node.count, columns = node.columns;
  for (std::size_t c = 0; c < columns; ++c) {
    node.column(c)[at] = node.column(c)[last];
    node.column(c)[last] = kUnusedSlot;
  }
  node.links()[at] = node.links()[last];
  if (node.height > 0) return;
  for (std::size_t c = 0; c < columns; ++c) node.residuals(at)[c] = node.residuals(last)[c];
  node.notes()[at] = node.notes()[last];
}

inline void clear_slots(Node& node) {
  node.count = 0;
  std::fill(node.column(0), node.column(node.columns), kUnusedSlot);
}

/// Applies test(first) to each group of four slots, and returns a bit for each slot. A small node's slots are tested
/// repeatedly, because a loop of fixed length is cheaper than a mispredicted branch.
template <class Test>
[[gnu::always_inline]] inline unsigned slots_where(const Node& node, Test test) {
  unsigned slots = 0;
#pragma GCC unroll 4
  for (std::size_t first = 0; first < kFanout; first += 4)
    slots |= _mm_movemask_ps(test(first & (node.capacity - 1))) << first;
  return slots & ((1u << node.count) - 1);
}

inline unsigned slots_at_most(Node& node, std::size_t column, float bound) {
  return slots_where(node, [&](std::size_t first) {
    return _mm_cmple_ps(_mm_load_ps(node.column(column) + first), _mm_set1_ps(bound));
  });
}

inline unsigned slots_holding(const Node& node, const std::uint32_t* words, std::uint32_t word) {
  return slots_where(node, [&](std::size_t first) {
    const __m128i four = _mm_loadu_si128(reinterpret_cast<const __m128i*>(words + first));
    return _mm_castsi128_ps(_mm_cmpeq_epi32(four, _mm_set1_epi32(word)));
  });
}

inline std::size_t slot_of_child(Node& node, NodeId child) {
  return std::countr_zero(slots_holding(node, node.links(), child));
}

inline std::size_t slot_of_handle(Node& leaf, std::uint32_t handle) {
  return std::countr_zero(slots_holding(leaf, leaf.notes(), handle) |
                          slots_holding(leaf, leaf.links(), handle | Entry::kCandidate));
}

/// Given an unused slot first, _mm_min_ps yields its other operand.
inline float least_in(Node& node, std::size_t column) {
  __m128 least = _mm_set1_ps(kInfinity);
#pragma GCC unroll 4
  for (std::size_t first = 0; first < kFanout; first += 4)
    least = _mm_min_ps(_mm_load_ps(node.column(column) + (first & (node.capacity - 1))), least);
  least = _mm_min_ps(least, _mm_movehl_ps(least, least));
  return std::min(least[0], least[1]);
}

/// The slot that stands for the node in its parent.
inline Slot slot_for(Node& node) {
  Slot slot{.entry = {node.id}};
  for (std::size_t c = 0; c < node.columns; ++c) slot.row.rounded[c] = least_in(node, c);
  return slot;
}

/// Whether the node's bounds would tighten without this slot.
inline bool holds_a_least_bound(Node& node, std::size_t at) {
  bool holds = false;
  for (std::size_t c = 0; c < node.columns; ++c) holds |= slots_at_most(node, c, node.column(c)[at]) == 1u << at;
  return holds;
}

inline bool encloses(Node& node, const Row& row) {
  bool inside = true;
  for (std::size_t c = 0; c < node.columns; ++c) inside &= slots_at_most(node, c, row[c]) != 0;
  return inside;
}

}  // namespace weir::match
