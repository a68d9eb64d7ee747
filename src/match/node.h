#pragma once

// Everything in a tree is a row of lower bounds. An upper bound is stored negated, and compared with the negated value.
// So a row accepts an event if no bound exceeds the event's value, and the row for a subtree is simply the least of
// each column in it.

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/prefetch.h"
#include "filter/dimension.h"

namespace weir::match {

inline constexpr std::size_t kFanout = 16, kMaxColumns = 12, kGateColumns = 3;
inline constexpr double kUnusedLane = std::numeric_limits<double>::infinity();

using Row = std::array<double, kMaxColumns>;
using LayoutId = std::uint32_t;

/// What a leaf says about a row.
struct Entry {
  std::uint32_t tag;  ///< If doubtful, the record has the tag, and this is where the record is likely to list the leaf.
  std::uint32_t handle : 31;
  std::uint32_t doubtful : 1;  ///< The row may accept too much, or another of the same handle may match as well.
};

/// Followed in memory by each column's `capacity` bounds, and then by as many links.
struct alignas(32) Node {
  union Link {
    Node* child;
    Entry entry;
  };

  Node* parent;
  Key key;  ///< With `layout`, says which tree this is.
  LayoutId layout;
  std::uint8_t columns, capacity, count;
  std::uint8_t height;  ///< Zero in a leaf.

  static constexpr std::size_t bytes(std::size_t columns, std::size_t capacity) {
    return sizeof(Node) + (columns + 1) * capacity * sizeof(double);
  }
  double* column(std::size_t index) { return reinterpret_cast<double*>(this + 1) + index * capacity; }
  const double* column(std::size_t index) const { return const_cast<Node*>(this)->column(index); }
  std::size_t lane_of(std::uint32_t handle) const {
    std::size_t lane = 0;
    while (links()[lane].entry.handle != handle) ++lane;
    return lane;
  }
  Link* links() { return reinterpret_cast<Link*>(column(columns)); }
  const Link* links() const { return const_cast<Node*>(this)->links(); }
};

inline void prefetch_node(const Node* node, std::size_t columns, std::size_t capacity = kFanout) {
  prefetch(node, Node::bytes(columns, capacity));
}

/// The rows that share a key and a layout. Half a cache line, and kept in the hash table itself, so that most events
/// are turned away by the gate at the cost of a single miss.
struct Tree {
  Key key = 0;
  Node* root = nullptr;
  LayoutId layout : 27 = 0;
  std::uint32_t root_capacity : 5 = 0;     ///< How much to prefetch.
  std::array<float, kGateColumns> gate{};  ///< The least of the first columns, rounded down.
};

}  // namespace weir::match
