#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <limits>

#include "base/prefetch.h"
#include "matching/index/pool.h"
#include "matching/index/row.h"

namespace weir::match {

inline constexpr std::size_t kFanout = 16, kMaxSides = 8;

/// A number, rounded. An upper bound is negated, and compared with the negated value, so an event passes any side of a
/// box if its word is at least the box's. Only a tie leaves that in doubt.
using Word = float;
using Box = std::array<Word, kMaxSides>;
/// What words count. See Scale.
enum class Unit { steps, places };
using FourWords [[gnu::vector_size(16)]] = Word;
/// No event passes this, so a search need not know how many slots of a node are in use.
inline constexpr Word kUnusedWord = std::numeric_limits<Word>::infinity();

/// The line at which a node's sides begin, and below that a bit that is set for a leaf. Zero is no node.
using NodeId = std::uint32_t;
inline bool is_leaf(NodeId id) { return id & 1; }

/// Stands for the tag of a filter that its key and box do not decide.
inline constexpr std::uint32_t kUndecided = 1u << 31;
/// Is added to the tag of a filter that they decide unless a word of the event equals the box's.
inline constexpr std::uint32_t kUnlessTied = 1u << 30;

/// Whose row a leaf's slot holds: the handle, and the index of the row's Location in its Record.
struct Owner {
  std::uint32_t handle, index;
};

/// All that one slot holds. An inner node keeps only the first two.
struct Slot {
  Box box;
  std::uint32_t target;  ///< A child's id, or in a leaf a tag or kUndecided.
  Row row;               ///< Only if the tag can be in doubt.
  Owner owner;
};

/// The header of an R-tree node, which has `capacity` slots and stores them field by field. It is followed by the words
/// of each side and by the targets, which in a full-sized node take one cache line apiece. A leaf has its rows after
/// those, and its owners before the header.
struct Node {
  NodeId id, parent;
  std::uint8_t sides, capacity, count;

  static constexpr std::size_t searched_bytes(std::size_t sides, std::size_t capacity) {
    return (sides + 1) * capacity * sizeof(Word);
  }
  static constexpr std::size_t lines_before(std::size_t capacity, bool leaf) {
    return Pool::lines_for(sizeof(Node) + leaf * capacity * sizeof(Owner));
  }
  static constexpr std::size_t lines(std::size_t sides, std::size_t capacity, bool leaf) {
    return lines_before(capacity, leaf) +
           Pool::lines_for(searched_bytes(sides, capacity) + leaf * capacity * sizeof(Row));
  }

  Word* side(std::size_t index) { return reinterpret_cast<Word*>(this + 1) + index * capacity; }
  std::uint32_t* targets() { return reinterpret_cast<std::uint32_t*>(side(sides)); }
  Row* rows() { return reinterpret_cast<Row*>(targets() + capacity); }
  std::uint32_t* handles() { return reinterpret_cast<std::uint32_t*>(this) - capacity; }
  std::uint32_t* indexes() { return handles() - capacity; }

  Box box(std::size_t at) {
    Box box{};
    for (std::size_t s = 0, end = sides; s < end; ++s) box[s] = side(s)[at];
    return box;
  }
  void set_box(std::size_t at, const Box& box) {
    for (std::size_t s = 0, end = sides; s < end; ++s) side(s)[at] = box[s];
  }
  bool has_row(std::size_t at) { return targets()[at] >= kUnlessTied; }
  Slot read(std::size_t at) {
    if (!is_leaf(id)) return {box(at), targets()[at]};
    return {box(at), targets()[at], has_row(at) ? rows()[at] : Row(), {handles()[at], indexes()[at]}};
  }
  void write(std::size_t at, const Slot& slot) {
    set_box(at, slot.box);
    targets()[at] = slot.target;
    if (!is_leaf(id)) return;
    if (has_row(at)) rows()[at] = slot.row;
    handles()[at] = slot.owner.handle;
    indexes()[at] = slot.owner.index;
  }
  void append(const Slot& slot) { write(count++, slot); }
  void remove(std::size_t at) {
    write(at, read(--count));
    for (std::size_t s = 0, end = sides; s < end; ++s) side(s)[count] = kUnusedWord;
  }
  void clear() {
    count = 0;
    std::fill(side(0), side(sides), kUnusedWord);
  }
};

inline Node& node_at(const Pool& pool, NodeId id) { return reinterpret_cast<Node*>(pool[id / 2])[-1]; }

/// Starts to load all but the rows. A change only reads most of that, so other cores keep their copies.
inline void prefetch_node(const Pool& pool, NodeId id, std::size_t sides, std::size_t capacity = kFanout) {
  const std::size_t before = Node::lines_before(capacity, is_leaf(id)) * Pool::kLineBytes;
  prefetch(pool[id / 2] - before, before + Node::searched_bytes(sides, capacity));
}

/// What becomes of a leaf or a page that a removal leaves with few rows.
enum class Sparse : std::uint8_t {
  compact,  ///< Its rows are moved.
  keep,     ///< It stays until it is empty, or a later removal compacts it.
};

/// An R-tree. This lies in the hash table itself, so that its box rejects most events at the cost of one cache miss.
struct Tree {
  NodeId root;
  std::uint32_t capacity;   ///< Of every node. A root that is a leaf may be smaller than kFanout.
  std::array<Word, 4> box;  ///< The first sides of one that covers all of the tree's.

  void set_box(const Box& whole) { std::copy_n(whole.begin(), box.size(), box.begin()); }
  Box wide_box() const { return {box[0], box[1], box[2], box[3]}; }
};

}  // namespace weir::match
