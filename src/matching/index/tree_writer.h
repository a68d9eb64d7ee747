#pragma once

#include "matching/index/geometry.h"
#include "matching/index/kernels.h"
#include "matching/index/records.h"

namespace weir::match {

/// Makes one change to a tree. Trees are balanced, and each slot of an inner node covers the boxes of one child. No
/// change touches more than a few paths from the root to a leaf. Whenever a row moves to a leaf, its Location is
/// updated.
class TreeWriter {
 public:
  TreeWriter(Pool& pool, Records& records, const Kernels& kernels, Geometry& geometry, Tree& tree)
      : pool_(pool), records_(records), kernels_(kernels), geometry_(geometry), tree_(tree) {}

  /// If `beside` is not zero, it is a leaf in which `similar` has a box that is likely to be much like this one.
  void insert(const Slot& slot, NodeId beside = 0, Owner similar = {});
  /// The tree has no root once it is empty.
  Row erase(NodeId leaf, Owner owner, Sparse sparse);

 private:
  Node& at(NodeId id) const { return node_at(pool_, id); }

  bool belongs_beside(Node& leaf, const Box& box, Owner similar);
  Selectivity selectivity_for(const Box& box);
  NodeId descend(NodeId start, const Slot& slot);
  void add_slot(Node& node, const Slot& slot);
  void split(Node& node, const Slot& added);
  Slot slot_for(Node& node) const { return {kernels_.hull(node), node.id}; }
  bool covers(Node& node, const Box& box) const;
  std::size_t slot_of_child(Node& parent, NodeId child) const;
  void note_move(const Slot& slot, NodeId to);
  void tighten(Node* node);
  void dissolve(Node& leaf);
  void set_root(Node& root);
  void resize_root(std::size_t capacity);
  Node& make_node(std::size_t capacity, bool leaf);
  void free_node(Node& node);

  Pool& pool_;
  Records& records_;
  const Kernels& kernels_;
  Geometry& geometry_;
  Tree& tree_;
};

std::size_t slot_of_owner(const Kernels& kernels, Node& leaf, Owner owner);

}  // namespace weir::match
