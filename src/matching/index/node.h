#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"
#include "matching/filter/dimension.h"
#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

inline constexpr std::size_t kFanout = 16, kGateColumns = 4;
/// Fails every comparison, so that a search need not know how many lanes are in use.
inline constexpr float kUnusedLane = std::numeric_limits<float>::quiet_NaN();

/// Not std::popcount, which is a call unless the whole program may assume the instruction.
inline unsigned count_lanes(unsigned lanes) {
  lanes -= lanes >> 1 & 0x5555;
  lanes = (lanes & 0x3333) + (lanes >> 2 & 0x3333);
  return ((lanes + (lanes >> 4)) & 0x0f0f) * 0x0101 >> 8 & 0xff;
}

using LayoutId = std::uint32_t;

/// The line at which a node's columns begin, and below that a bit that is set for a leaf. Zero is no node.
using NodeId = std::uint32_t;
inline bool is_leaf(NodeId id) { return id & 1; }

/// What a leaf says about a row: its tag and its handle. But if the row may accept too much, or another of the same
/// handle may match as well, it is doubtful: then the handle, and where its record is likely to list the leaf.
struct Entry {
  static constexpr std::uint32_t kDoubtful = 1u << 31;

  static Entry sure(std::uint32_t tag, std::uint32_t handle) { return {tag, handle}; }
  static Entry doubtful(std::uint32_t handle, std::uint32_t place) { return {handle | kDoubtful, place | kDoubtful}; }

  bool is_doubtful() const { return link & kDoubtful; }
  std::uint32_t handle() const { return is_doubtful() ? link - kDoubtful : note; }
  std::uint32_t place() const { return note - kDoubtful; }

  std::uint32_t link;  ///< All that a search reads. In an inner node, the child.
  std::uint32_t note;
};

/// A search reads only what follows this header: each column's `capacity` bounds and then as many links, which in a
/// full-sized node is one cache line apiece. Before the header, a leaf keeps its notes and residuals.
struct Node {
  Key key;  ///< With `layout`, says which tree this is.
  NodeId id, parent;
  LayoutId layout;
  std::uint8_t columns, capacity, count;
  std::uint8_t height;  ///< Zero in a leaf.

  static constexpr std::size_t searched_bytes(std::size_t columns, std::size_t capacity) {
    return (columns + 1) * capacity * sizeof(float);
  }
  static constexpr std::size_t lines_before(std::size_t columns, std::size_t capacity, bool leaf) {
    return Pool::lines_for(sizeof(Node) + (leaf ? searched_bytes(columns, capacity) : 0));
  }

  float* column(std::size_t index) { return reinterpret_cast<float*>(this + 1) + index * capacity; }
  std::uint32_t* links() { return reinterpret_cast<std::uint32_t*>(column(columns)); }
  std::uint32_t* notes() { return reinterpret_cast<std::uint32_t*>(this) - capacity; }
  Residual* residuals(std::size_t lane) { return reinterpret_cast<Residual*>(notes()) - (lane + 1) * columns; }
};

inline const float* columns_of(const Pool& pool, NodeId id) { return reinterpret_cast<const float*>(pool[id / 2]); }
inline Node& node_at(const Pool& pool, NodeId id) { return reinterpret_cast<Node*>(pool[id / 2])[-1]; }

/// As Node::residuals(), without reading the header.
inline const Residual* residuals_of(const float* bounds, std::size_t columns, std::size_t capacity, std::size_t lane) {
  return reinterpret_cast<const Residual*>(reinterpret_cast<const Node*>(bounds) - 1) - capacity - (lane + 1) * columns;
}

/// Starts to load what a change to the node needs.
inline void prefetch_node(const Pool& pool, NodeId id, std::size_t columns, std::size_t capacity = kFanout) {
  const std::size_t before = sizeof(Node) + is_leaf(id) * capacity * sizeof(std::uint32_t);
  prefetch(pool[id / 2] - before, before + Node::searched_bytes(columns, capacity));
}

/// The least bounds in the first columns of many rows. An event that fails them fails every row.
using Gate = std::array<float, kGateColumns>;

/// The rows that share a key and a layout. Half a cache line, and kept in the hash table itself, so that most events
/// are turned away by the gate at the cost of a single miss.
struct alignas(32) Tree {
  Key key = 0;
  NodeId root = 0;
  LayoutId layout : 27 = 0;
  std::uint32_t root_capacity : 5 = 0;  ///< A root that is a leaf may be smaller than other nodes.
  Gate gate{};
};

}  // namespace weir::match
