#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"
#include "matching/filter/dimension.h"
#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

inline constexpr std::size_t kFanout = 16, kBoxColumns = 4;
/// The bound in an unused slot. It fails every comparison, so a search need not know how many slots are in use.
inline constexpr float kUnusedSlot = std::numeric_limits<float>::quiet_NaN();

/// This avoids std::popcount, which is a function call unless the whole program is compiled for that instruction.
inline unsigned count_slots(unsigned slots) {
  slots -= slots >> 1 & 0x5555;
  slots = (slots & 0x3333) + (slots >> 2 & 0x3333);
  return ((slots + (slots >> 4)) & 0x0f0f) * 0x0101 >> 8 & 0xff;
}

using LayoutId = std::uint32_t;

/// The line at which a node's columns begin, and below that a bit that is set for a leaf. Zero is no node.
using NodeId = std::uint32_t;
inline bool is_leaf(NodeId id) { return id & 1; }

/// What a leaf stores for a row. A *sure* entry holds the tag and the handle. If the row may accept too much, or
/// another row of the same handle may match as well, the entry is only a *candidate*. It then holds the handle, and the
/// index at which the handle's Record probably lists this leaf.
struct Entry {
  static constexpr std::uint32_t kCandidate = 1u << 31;

  static Entry sure(std::uint32_t tag, std::uint32_t handle) { return {tag, handle}; }
  static Entry candidate(std::uint32_t handle, std::uint32_t place) {
    return {handle | kCandidate, place | kCandidate};
  }

  bool is_candidate() const { return link & kCandidate; }
  std::uint32_t handle() const { return is_candidate() ? link - kCandidate : note; }
  std::uint32_t place() const { return note - kCandidate; }

  std::uint32_t link;  ///< A search reads only this word. In an inner node it is the child's id.
  std::uint32_t note;
};

/// The header of an R-tree node, which has `capacity` slots and stores them by column. A search reads only what follows
/// the header: each column's bounds and then the links, which in a full-sized node take one cache line apiece. Before
/// the header, a leaf keeps its entries' notes and its residuals.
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
  Residual* residuals(std::size_t slot) { return reinterpret_cast<Residual*>(notes()) - (slot + 1) * columns; }
};

inline const float* columns_of(const Pool& pool, NodeId id) { return reinterpret_cast<const float*>(pool[id / 2]); }
inline Node& node_at(const Pool& pool, NodeId id) { return reinterpret_cast<Node*>(pool[id / 2])[-1]; }

/// As Node::residuals(), without reading the header.
inline const Residual* residuals_of(const float* bounds, std::size_t columns, std::size_t capacity, std::size_t slot) {
  return reinterpret_cast<const Residual*>(reinterpret_cast<const Node*>(bounds) - 1) - capacity - (slot + 1) * columns;
}

/// Starts to load what a change to the node needs.
inline void prefetch_node(const Pool& pool, NodeId id, std::size_t columns, std::size_t capacity = kFanout) {
  const std::size_t before = sizeof(Node) + is_leaf(id) * capacity * sizeof(std::uint32_t);
  prefetch(pool[id / 2] - before, before + Node::searched_bytes(columns, capacity));
}

/// The least bounds in the first columns of many rows. An event that fails them fails every row.
using BoundingBox = std::array<float, kBoxColumns>;

/// The R-tree of the rows that share a key and a layout. This struct takes half a cache line in the hash table itself,
/// so that its bounding box rejects most events at the cost of a single cache miss.
struct alignas(32) Tree {
  Key key = 0;
  NodeId root = 0;
  LayoutId layout : 27 = 0;
  std::uint32_t root_capacity : 5 = 0;  ///< A root that is a leaf may be smaller than other nodes.
  BoundingBox box{};
};

}  // namespace weir::match
