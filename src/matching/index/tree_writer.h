#pragma once

#include "matching/index/kernels.h"
#include "matching/index/node_slots.h"
#include "matching/index/odds.h"
#include "matching/index/pool.h"
#include "matching/index/records.h"

namespace weir::match {

/// What becomes of a leaf that an erasure leaves with only a few entries.
enum class SparseLeaf : std::uint8_t {
  dissolve,  ///< Its entries are moved to other leaves.
  keep,      ///< It stays until it is empty, or a later erasure dissolves it.
};

/// Inserts rows into an Index's trees and erases them. The trees are balanced R-trees, in which each slot of an inner
/// node holds the least bounds of one child. No change touches more than a few paths from a root to a leaf. Whenever an
/// entry moves to another leaf, its Record is updated. The Placer owns it.
class TreeWriter {
 public:
  TreeWriter(Pool& pool, Records& records, const Kernels& kernels)
      : pool_(pool), records_(records), kernels_(kernels) {}

  /// How many trees are best worked on at once, so that their cache misses overlap.
  static constexpr std::size_t kBatchSize = 8;

  /// Names another handle whose rows are likely to be much like the new ones, so that its leaves are tried first.
  struct Hint {
    static constexpr std::uint32_t kNone = UINT32_MAX;
    explicit operator bool() const { return handle != kNone; }

    std::uint32_t handle = kNone;
    bool outgoing = false;  ///< Its rows are about to be erased, so they may be overwritten instead.
  };

  /// The state of one insertion on its way down one tree.
  struct Descent {
    Tree* tree;
    NodeId beside = 0;  ///< A leaf in which the hint's handle has a row.
    NodeId node = 0;    ///< How far the descent has come.
    bool overwrote = false;
  };

  /// Gives a new tree its root. A row must follow.
  void create_root(Tree& tree, const Geometry& geometry);

  /// Adds the row to each of up to kBatchSize different trees, and the leaves to the entry's record, in the same order.
  void insert(std::span<Descent> descents, Geometry& geometry, Slot& slot, Hint hint);

  /// Takes one entry of `handle` out of `leaf`, whose record has already forgotten it.
  void erase(Tree& tree, Geometry& geometry, Node& leaf, std::uint32_t handle, SparseLeaf sparse);

 private:
  Node& at(NodeId id) const { return node_at(pool_, id); }

  bool should_follow_hint(const Descent& descent, Geometry& geometry, const Row& row, std::uint32_t hint);
  Odds odds_with(const Tree& tree, Geometry& geometry, const Row& row);
  std::size_t choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row);
  void descend(std::span<Descent> descents, Geometry& geometry, const Row& row);
  void overwrite(Tree& tree, Node& leaf, std::uint32_t handle, const Slot& slot);
  void add_slot(Tree& tree, Geometry& geometry, Node& node, const Slot& slot);
  void split(Tree& tree, Geometry& geometry, Node& node, const Slot& added);
  void update_back_link(NodeId from, NodeId to, Entry entry);
  void tighten(Tree& tree, Node* node);
  void reinsert_entries(Tree& tree, Geometry& geometry, Node& leaf);
  void resize_root(Tree& tree, std::size_t capacity);
  Node& make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height);
  void free_node(Node& node);

  Pool& pool_;
  Records& records_;
  const Kernels& kernels_;
  std::uint32_t hints_ = 0, ties_ = 0;
};

}  // namespace weir::match
