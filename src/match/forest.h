#pragma once

#include "match/kernels.h"
#include "match/node.h"
#include "match/odds.h"
#include "match/pool.h"
#include "match/records.h"

namespace weir::match {

/// Changes trees: balanced R-trees, in which each lane of an inner node holds the least bounds of one child. No change
/// touches more than a few paths from a root to a leaf. Whenever an entry moves, its record is told.
class Forest {
 public:
  Forest(Pool& pool, Records& records, const Kernels& kernels) : pool_(pool), records_(records), kernels_(kernels) {}

  /// A tree with no root is empty.
  void insert(Tree& tree, Geometry& geometry, const Row& row, Entry entry);

  /// Takes one entry of `handle` out of `leaf`, whose record has already forgotten it.
  void erase(Tree& tree, Geometry& geometry, Node* leaf, std::uint32_t handle);

 private:
  Odds odds_with(const Tree& tree, Geometry& geometry, const Row& row) const;
  Node* leaf_for(Tree& tree, const Row& row, const Odds& odds) const;
  void add_lane(Tree& tree, Node* node, const Row& row, Node::Link link, const Odds& odds);
  void split(Tree& tree, Node* node, const Row& row, Node::Link link, const Odds& odds);
  void adopt(Node* from, Node* to, Node::Link link);
  void dissolve(Tree& tree, Geometry& geometry, Node* leaf);
  void resize_root(Tree& tree, std::size_t capacity);
  Node* make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height);
  void free_node(Node* node);

  Pool& pool_;
  Records& records_;
  const Kernels& kernels_;
};

}  // namespace weir::match
