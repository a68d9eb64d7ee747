#pragma once

#include "matching/index/geometry.h"
#include "matching/index/kernels.h"
#include "matching/index/pool.h"
#include "matching/index/records.h"

namespace weir::match {

/// What becomes of a leaf that an erasure leaves with only a few rows.
enum class SparseLeaf : std::uint8_t {
  dissolve,  ///< Its rows are moved to other leaves.
  keep,      ///< It stays until it is empty, or a later erasure dissolves it.
};

/// Inserts rows into an Index's trees and erases them. The trees are balanced R-trees, in which each slot of an inner
/// node covers the rows of one child. No change touches more than a few paths from a root to a leaf. Whenever a row
/// moves to another leaf, its Record is updated. The Placer owns it.
class TreeWriter {
 public:
  TreeWriter(Pool& pool, Records& records, const Kernels& kernels)
      : pool_(pool), records_(records), kernels_(kernels) {}

  /// How many trees are best worked on at once, so that their cache misses overlap.
  static constexpr std::size_t kBatchSize = 16;

  /// The state of one insertion on its way down one tree.
  struct Descent {
    Tree* tree;
    NodeId node = 0;  ///< How far it has come. It may start at a leaf that holds a similar row.
  };

  /// Gives a new tree its root. A row must follow.
  void create_root(Tree& tree, Width width);

  /// Adds the row to each of up to kBatchSize different trees, and the leaves to the owner's record, in the same order.
  /// `similar` owns the similar rows, at the places that the new ones will have.
  void insert(std::span<Descent> descents, Geometry& geometry, Slot& slot, std::uint32_t similar);

  void erase(Tree& tree, Geometry& geometry, Node& leaf, Owner owner, SparseLeaf sparse);

 private:
  Node& at(NodeId id) const { return node_at(pool_, id); }

  bool should_start_beside(const Descent& descent, Geometry& geometry, const Row& row, Owner similar);
  Selectivity selectivity_in(const Tree& tree, Geometry& geometry, const Row& row);
  std::size_t choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row);
  void descend(std::span<Descent> descents, Geometry& geometry, const Row& row);
  void add_slot(Tree& tree, Geometry& geometry, Node& node, const Slot& slot);
  void split(Tree& tree, Geometry& geometry, Node& node, const Slot& added);
  Slot slot_for(Node& node);
  void note_move(const Slot& slot, NodeId to);
  void tighten(Tree& tree, Node* node);
  void dissolve(Tree& tree, Geometry& geometry, Node& leaf);
  void resize_root(Tree& tree, std::size_t capacity);
  Node& make_node(const Tree& tree, Width width, std::size_t capacity, std::size_t height);
  void free_node(Node& node);

  Pool& pool_;
  Records& records_;
  const Kernels& kernels_;
  std::uint32_t hints_ = 0, ties_ = 0;
};

}  // namespace weir::match
