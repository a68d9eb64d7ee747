#pragma once

#include "matching/index/kernels.h"
#include "matching/index/lanes.h"
#include "matching/index/odds.h"
#include "matching/index/pool.h"
#include "matching/index/records.h"

namespace weir::match {

/// Changes trees: balanced R-trees, in which each lane of an inner node holds the least bounds of one child. No change
/// touches more than a few paths from a root to a leaf. Whenever an entry moves, its record is told.
class Forest {
 public:
  Forest(Pool& pool, Records& records, const Kernels& kernels) : pool_(pool), records_(records), kernels_(kernels) {}

  /// How many trees are best worked on at once, so that their cache misses overlap.
  static constexpr std::size_t kTogether = 8;

  /// Another handle, whose rows are likely to be much like the new ones.
  struct Likeness {
    static constexpr std::uint32_t kNobody = UINT32_MAX;
    explicit operator bool() const { return handle != kNobody; }

    std::uint32_t handle = kNobody;
    bool outgoing = false;  ///< Its rows are about to be erased, so they may be overwritten instead.
  };

  struct Descent {
    Tree* tree;
    NodeId beside = 0;  ///< A leaf in which the like handle has a row.
    NodeId node = 0;    ///< How far the descent has come.
    bool overwrote = false;
  };

  /// Gives a new tree its root. A row must follow.
  void plant(Tree& tree, const Geometry& geometry);

  /// Adds the row to each of up to kTogether different trees, and the leaves to the entry's record, in the same order.
  void insert(std::span<Descent> descents, Geometry& geometry, Lane& lane, Likeness like);

  /// Takes one entry of `handle` out of `leaf`, whose record has already forgotten it.
  void erase(Tree& tree, Geometry& geometry, Node& leaf, std::uint32_t handle);

 private:
  Node& at(NodeId id) const { return node_at(pool_, id); }

  bool is_worth_trying(const Descent& descent, Geometry& geometry, const Row& row, std::uint32_t like);
  Odds odds_with(const Tree& tree, Geometry& geometry, const Row& row);
  std::size_t choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row);
  void descend(std::span<Descent> descents, Geometry& geometry, const Row& row);
  void overwrite(Tree& tree, Node& leaf, std::uint32_t handle, const Lane& lane);
  void add_lane(Tree& tree, Geometry& geometry, Node& node, const Lane& lane);
  void split(Tree& tree, Geometry& geometry, Node& node, const Lane& added);
  void adopt(NodeId from, NodeId to, Entry entry);
  void tighten(Tree& tree, Node* node);
  void dissolve(Tree& tree, Geometry& geometry, Node& leaf);
  void resize_root(Tree& tree, std::size_t capacity);
  Node& make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height);
  void free_node(Node& node);

  Pool& pool_;
  Records& records_;
  const Kernels& kernels_;
  std::uint32_t suggestions_ = 0, ties_ = 0;
};

}  // namespace weir::match
