#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <vector>

#include "base/slots.h"
#include "base/split_mix.h"
#include "matching/constants/frame.h"

namespace weir::match::constants {

/// A node has this many slots, so that one dimension of them all is a cache line.
inline constexpr std::size_t kSlots = 16;

/// The numbers of the bitmaps in which an event must also be. See Group::bitmaps.
using Required = std::array<std::uint16_t, 4>;

struct alignas(64) Column : std::array<float, kSlots> {};

/// A leaf has a point in each slot, and an inner node the box around each child's points. Its columns follow it in
/// memory. They hold NaN in the slots that are free, so those pass no test.
struct alignas(64) Node {
  const Column* lows() const { return reinterpret_cast<const Column*>(this + 1); }
  const Column* highs() const { return lows() + (is_leaf ? 0 : dimensions); }
  Column* lows() { return reinterpret_cast<Column*>(this + 1); }
  Column* highs() { return lows() + (is_leaf ? 0 : dimensions); }
  std::size_t columns() const { return is_leaf ? dimensions : 2 * dimensions; }

  Node* parent;
  std::uint8_t count, dimensions;
  bool is_leaf;
  /// By slot. In a leaf it has a bit for each term that the point needs. In an inner node, whether the child is a leaf.
  std::array<std::uint16_t, kSlots> notes;

  struct Points {
    std::array<std::uint32_t, kSlots> entries, links;
    std::array<Required, kSlots> required;
  };
  union alignas(64) {
    std::array<Node*, kSlots> children;
    Points points;
  };
};

struct Tree;

/// One point. Its number is what ConstantTrees::add() returned.
struct Entry {
  Tree* tree = nullptr;
  Node* leaf = nullptr;
  Shape* shape = nullptr;  ///< Its own, which may have fewer terms than its tree's.
  std::uint32_t link = 0;
  Required required{};
  Point point;  ///< As it was read, so that it can be placed in another frame.
};
using Entries = Slots<Entry>;

/// A tree of bounding boxes over points. A leaf that is full is split in two. If its parent has no room, the two get a
/// parent of their own, so that boxes do not overlap. Only if the tree grows too deep that way, as when points come in
/// order, are the nodes above split too, as in an R-tree. It keeps the `leaf` of each of its entries up to date.
class BoxTree {
 public:
  using Evicted = boost::container::static_vector<std::uint32_t, kSlots>;

  explicit BoxTree(std::size_t dimensions) : dimensions_(dimensions) {}
  BoxTree(const BoxTree&) = delete;
  ~BoxTree();

  /// `costs` are those of Frame::costs_of_widths().
  void insert(std::uint32_t entry, std::uint16_t terms_needed, const Coordinates& point, const Coordinates& costs,
              Entries& entries);
  /// If that leaves a leaf nearly empty, its other entries are taken out too, and are appended to `evicted`.
  void erase(std::uint32_t entry, Entries& entries, Evicted& evicted);
  void prefetch_leaf(const Node& leaf) const;

  /// Null if it is empty.
  const Node* root() const { return root_; }
  bool is_one_leaf() const { return is_one_leaf_; }
  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const { return std::size_t{lines_} * sizeof(Column); }

 private:
  Node* make_node(bool is_leaf);
  void free_node(Node* node);
  /// Puts a new inner node in the node's place, with the node as its only child.
  void push_down(Node& node);
  /// Moves half of a full node to a new one. If the parent has no room, it is split first if `is_too_deep`.
  Node& split(Node& node, bool is_too_deep, const Coordinates& costs, Entries& entries);

  Node* root_ = nullptr;
  std::uint32_t size_ = 0, lines_ = 0;
  std::uint8_t dimensions_;
  bool is_one_leaf_ = true;
};

/// Appends the entries of all the leaves under the node.
void list_entries(const Node& node, std::vector<std::uint32_t>& entries);
/// A leaf under the node, chosen at random.
const Node& some_leaf_under(const Node& node, SplitMix& random);

}  // namespace weir::match::constants
