#pragma once

#include <array>
#include <cstdint>

#include "base/prefetch.h"
#include "matching/filter/dimension.h"
#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

inline constexpr std::size_t kFanout = 16, kBoxColumns = 4;

using LayoutId = std::uint32_t;

/// The line at which a node's columns begin, and below that a bit that is set for a leaf. Zero is no node.
using NodeId = std::uint32_t;
inline bool is_leaf(NodeId id) { return id & 1; }

/// The only word of a slot, besides its row, that a search reads. In an inner node it is the child's id. In a leaf it
/// is the filter's tag if the row decides the match. Otherwise it has kCandidate set, and leads to a Check.
using Link = std::uint32_t;
inline constexpr Link kCandidate = 1u << 31;

/// Whose row a leaf's slot holds: the handle, and the index at which its Record lists this leaf.
struct Owner {
  std::uint32_t handle, place;
};

/// All that one slot holds. An inner node keeps only the words and the link.
struct Slot {
  ExactRow row;
  Link link;
  Owner owner;
};

/// The header of an R-tree node, which has `capacity` slots and stores them by column. A search reads only what follows
/// the header: each column's words and then the links, which in a full-sized node take one cache line apiece. Before
/// the header, a leaf keeps its owners' handles, and before those each slot's *details*: its place and its exact
/// bounds.
struct Node {
  Key key;  ///< With `layout`, says which tree this is.
  NodeId id, parent;
  LayoutId layout;
  Width width;
  std::uint8_t capacity, count;
  std::uint8_t height;  ///< Zero in a leaf.

  static constexpr std::size_t searched_bytes(std::size_t columns, std::size_t capacity) {
    return (columns + 1) * capacity * sizeof(Word);
  }
  static constexpr std::size_t detail_bytes(std::size_t bounds) { return (1 + bounds) * sizeof(double); }
  static constexpr std::size_t lines_before(Width width, std::size_t capacity, bool leaf) {
    return Pool::lines_for(sizeof(Node) + leaf * capacity * (sizeof(std::uint32_t) + detail_bytes(width.bounds)));
  }

  Word* column(std::size_t index) { return reinterpret_cast<Word*>(this + 1) + index * capacity; }
  Link* links() { return reinterpret_cast<Link*>(column(width.columns)); }
  std::uint32_t* handles() { return reinterpret_cast<std::uint32_t*>(this) - capacity; }
  double* bounds(std::size_t slot) { return reinterpret_cast<double*>(handles()) - (slot + 1) * (1 + width.bounds); }
  std::uint32_t& place(std::size_t slot) { return *reinterpret_cast<std::uint32_t*>(bounds(slot) + width.bounds); }
  /// Of the slots from `first` and before `end`.
  void prefetch_details(std::size_t first, std::size_t end) {
    prefetch(bounds(end - 1), (end - first) * detail_bytes(width.bounds));
  }

  void read(std::size_t at, Row& row) {
    for (std::size_t c = 0, end = width.columns; c < end; ++c) row[c] = column(c)[at];
  }
  void read(std::size_t at, Slot& slot) {
    read(at, slot.row.words);
    slot.link = links()[at];
    if (height > 0) return;
    for (std::size_t c = 0, end = width.bounds; c < end; ++c) slot.row.bounds[c] = bounds(at)[c];
    slot.owner = {handles()[at], place(at)};
  }
  void write(std::size_t at, const Slot& slot) {
    for (std::size_t c = 0, end = width.columns; c < end; ++c) column(c)[at] = slot.row.words[c];
    links()[at] = slot.link;
    if (height > 0) return;
    for (std::size_t c = 0, end = width.bounds; c < end; ++c) bounds(at)[c] = slot.row.bounds[c];
    handles()[at] = slot.owner.handle;
    place(at) = slot.owner.place;
  }
  void append(const Slot& slot) { write(count++, slot); }
  void remove(std::size_t at) {
    Slot last;
    read(--count, last);
    write(at, last);
    for (std::size_t c = 0; c < width.columns; ++c) column(c)[count] = width.unused(c);
  }
  void clear() {
    count = 0;
    std::fill(column(0), column(width.bounds), kUnusedBound);
    std::fill(column(width.bounds), column(width.columns), kUnusedMask);
  }
};

inline const Word* columns_of(const Pool& pool, NodeId id) { return reinterpret_cast<const Word*>(pool[id / 2]); }
inline Node& node_at(const Pool& pool, NodeId id) { return reinterpret_cast<Node*>(pool[id / 2])[-1]; }

/// As Node::bounds(), without reading the header.
inline const double* bounds_of(const Word* columns, std::size_t bounds, std::size_t capacity, std::size_t slot) {
  const auto* handles = reinterpret_cast<const std::uint32_t*>(reinterpret_cast<const Node*>(columns) - 1) - capacity;
  return reinterpret_cast<const double*>(handles) - (slot + 1) * (1 + bounds);
}

/// Starts to load what a change to the node needs.
inline void prefetch_node(const Pool& pool, NodeId id, std::size_t columns, std::size_t capacity = kFanout) {
  const std::size_t before = sizeof(Node) + is_leaf(id) * capacity * sizeof(std::uint32_t);
  prefetch(pool[id / 2] - before, before + Node::searched_bytes(columns, capacity));
}

/// The R-tree of the rows that share a key and a layout. This struct takes half a cache line in the hash table itself,
/// so that its box rejects most events at the cost of a single cache miss.
struct alignas(32) Tree {
  Key key = 0;
  NodeId root = 0;
  LayoutId layout : 27 = 0;
  std::uint32_t root_capacity : 5 = 0;  ///< A root that is a leaf may be smaller than other nodes.
  std::array<Word, kBoxColumns> box{};  ///< The start of a row that covers all of the tree's.
};

}  // namespace weir::match
