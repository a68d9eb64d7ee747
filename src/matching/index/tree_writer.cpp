#include "matching/index/tree_writer.h"

#include <algorithm>

#include "base/split_mix.h"
#include "matching/index/split.h"

namespace weir::match {
namespace {

constexpr std::size_t kSmallestRoot = 4;
/// A leaf with fewer rows is removed and its rows are reinserted, which under churn also improves their placement.
constexpr std::size_t kSparsestLeaf = 5;

}  // namespace

// A handle seldom has two rows in one leaf, so the indexes seldom need to be read.
std::size_t slot_of_owner(const Kernels& kernels, Node& leaf, Owner owner) {
  unsigned slots = kernels.slots_holding(leaf, leaf.handles(), owner.handle);
  while ((slots & (slots - 1)) && leaf.indexes()[std::countr_zero(slots)] != owner.index) slots &= slots - 1;
  return std::countr_zero(slots);
}

std::size_t TreeWriter::slot_of_child(Node& parent, NodeId child) const {
  return std::countr_zero(kernels_.slots_holding(parent, parent.targets(), child));
}

bool TreeWriter::covers(Node& node, const Box& box) const {
  const Box hull = kernels_.hull(node);
  int beyond = 0;
  for (std::size_t s = 0; s < kMaxSides; ++s) beyond |= hull[s] > box[s];
  return !beyond;
}

// Starts from the given leaf or its parent if the box fits inside, and otherwise from the root.
void TreeWriter::insert(const Slot& slot, NodeId beside, Owner similar) {
  tree_.set_box(tree_.root ? united(tree_.wide_box(), slot.box) : slot.box);
  if (!tree_.root) set_root(make_node(kSmallestRoot, /*leaf=*/true));
  NodeId start = tree_.root;
  if (beside && beside != tree_.root && belongs_beside(at(beside), slot.box, similar)) {
    if (covers(at(beside), slot.box))
      start = beside;
    else if (covers(at(at(beside).parent), slot.box))
      start = at(beside).parent;
  }
  const NodeId leaf = descend(start, slot);
  note_move(slot, leaf);
  add_slot(at(leaf), slot);
}

// A box that has become much narrower fits in its old leaf, but does not belong among broad ones. Some start from the
// root regardless, to catch one that narrows a little at a time.
bool TreeWriter::belongs_beside(Node& leaf, const Box& box, Owner similar) {
  constexpr std::uint32_t kIgnoredOneIn = 32;
  if (SplitMix::scramble(std::bit_cast<std::uint32_t>(box[0]) + similar.handle) % kIgnoredOneIn == 0) return false;
  const Selectivity selectivity = selectivity_for(box);
  return 2 * selectivity.of(box) >= selectivity.of(leaf.box(slot_of_owner(kernels_, leaf, similar)));
}

Selectivity TreeWriter::selectivity_for(const Box& box) {
  constexpr float kMemory = 64;
  const Box loosest =
      geometry_.sides <= tree_.box.size() ? tree_.wide_box() : united(kernels_.hull(at(tree_.root)), box);
  Selectivity selectivity{geometry_.sides, geometry_.first_threshold, loosest};
  for (std::size_t s = geometry_.first_threshold; s < geometry_.sides; ++s) {
    float& spread = geometry_.spread[s];
    if (box[s] > loosest[s]) spread += (box[s] - loosest[s] - spread) / kMemory;
    selectivity.steepness[s] = 2 / (spread + 1e-9F);
  }
  return selectivity;
}

// Stretches the slots on the way down, so that nothing has to be fixed on the way back. Ties between children are
// broken evenly. If one took every row, it would keep splitting while the others emptied.
NodeId TreeWriter::descend(NodeId node, const Slot& slot) {
  if (is_leaf(node)) return node;
  const Selectivity selectivity = selectivity_for(slot.box);
  while (!is_leaf(node)) {
    Node& inner = at(node);
    unsigned best = kernels_.best_children(inner, slot.box, selectivity);
    if (best & (best - 1))
      for (auto skipped = SplitMix::scramble(slot.owner.handle + node) % std::popcount(best); skipped > 0; --skipped)
        best &= best - 1;
    const std::size_t child = std::countr_zero(best);
    node = inner.targets()[child];
    prefetch_node(pool_, node, geometry_.sides);
    inner.set_box(child, united(inner.box(child), slot.box));
  }
  return node;
}

void TreeWriter::add_slot(Node& node, const Slot& slot) {
  if (node.count < node.capacity) return node.append(slot);
  if (node.count == kFanout) return split(node, slot);
  resize_root(2 * std::size_t{node.capacity});
  note_move(slot, tree_.root);
  at(tree_.root).append(slot);
}

void TreeWriter::split(Node& node, const Slot& added) {
  if (node.parent) prefetch_node(pool_, node.parent, node.sides);
  if (is_leaf(node.id)) prefetch(node.rows(), kFanout * sizeof(Row));
  Node& sibling = make_node(kFanout, is_leaf(node.id));
  Overflow slots;
  for (std::size_t i = 0; i < kFanout; ++i) {
    slots[i] = node.read(i);
    if (is_leaf(node.id))
      records_.prefetch(slots[i].owner.handle);
    else
      prefetch_line(&at(slots[i].target));
  }
  slots.back() = added;

  const unsigned leaving = choose_split(slots, selectivity_for(added.box));
  node.clear();
  for (std::size_t i = 0; i < slots.size(); ++i) (leaving >> i & 1 ? sibling : node).append(slots[i]);
  for (unsigned rest = leaving; rest; rest &= rest - 1) note_move(slots[std::countr_zero(rest)], sibling.id);

  if (node.parent) {
    at(node.parent).write(slot_of_child(at(node.parent), node.id), slot_for(node));
  } else {
    set_root(make_node(kFanout, /*leaf=*/false));
    at(tree_.root).append(slot_for(node));
    node.parent = tree_.root;
  }
  sibling.parent = node.parent;
  add_slot(at(node.parent), slot_for(sibling));
}

void TreeWriter::note_move(const Slot& slot, NodeId to) {
  if (is_leaf(to))
    records_[slot.owner.handle].rows.all()[slot.owner.index].position = to;
  else
    at(slot.target).parent = to;
}

// After `node` has lost a slot, shrinks those in its ancestors to fit.
void TreeWriter::tighten(Node* node) {
  for (; node->parent; node = &at(node->parent)) {
    prefetch_node(pool_, node->parent, node->sides);
    Node& parent = at(node->parent);
    const std::size_t slot = slot_of_child(parent, node->id);
    const Box before = parent.box(slot);
    parent.write(slot, slot_for(*node));
    if (covers(parent, before)) return;
  }
  tree_.set_box(kernels_.hull(*node));
}

Row TreeWriter::erase(NodeId id, Owner owner, Sparse sparse) {
  Node& leaf = at(id);
  const std::size_t slot = slot_of_owner(kernels_, leaf, owner);
  // A row that has a tag beside it has no tests, and is not worth a cache miss.
  const Slot erased{leaf.box(slot), 0, leaf.targets()[slot] == kUndecided ? leaf.rows()[slot] : Row()};
  leaf.remove(slot);
  if (leaf.parent && leaf.count < (sparse == Sparse::keep ? 1 : kSparsestLeaf)) {
    dissolve(leaf);
  } else if (leaf.count == 0) {
    tree_.root = 0;
    free_node(leaf);
  } else {
    if (!covers(leaf, erased.box)) tighten(&leaf);
    if (!leaf.parent && leaf.capacity > kSmallestRoot && leaf.count <= leaf.capacity / 4)
      resize_root(leaf.capacity / 2);
  }
  return erased.row;
}

// An inner root has at least two children, so some other leaf is left to take the rows.
void TreeWriter::dissolve(Node& leaf) {
  for (const std::uint32_t handle : std::span(leaf.handles(), leaf.count)) records_.prefetch(handle);
  Node* above = &at(leaf.parent);
  above->remove(slot_of_child(*above, leaf.id));
  while (above->count == 0) {
    Node* empty = std::exchange(above, &at(above->parent));
    above->remove(slot_of_child(*above, empty->id));
    free_node(*empty);
  }
  tighten(above);
  while (!is_leaf(tree_.root) && at(tree_.root).count == 1) {
    Node& needless = at(tree_.root);
    set_root(at(needless.targets()[0]));
    free_node(needless);
  }
  for (std::size_t i = 0; i < leaf.count; ++i) insert(leaf.read(i));
  free_node(leaf);
}

void TreeWriter::set_root(Node& root) {
  tree_.root = root.id;
  tree_.capacity = root.capacity;
  root.parent = 0;
}

// Most keys have very few rows, so a tree that is a single leaf takes only the room that it needs.
void TreeWriter::resize_root(std::size_t capacity) {
  Node& old = at(tree_.root);
  for (const std::uint32_t handle : std::span(old.handles(), old.count)) records_.prefetch(handle);
  set_root(make_node(capacity, /*leaf=*/true));
  for (std::size_t i = 0; i < old.count; ++i) {
    const Slot slot = old.read(i);
    at(tree_.root).append(slot);
    note_move(slot, tree_.root);
  }
  free_node(old);
}

Node& TreeWriter::make_node(std::size_t capacity, bool leaf) {
  const Pool::Line first = pool_.allocate(Node::lines(geometry_.sides, capacity, leaf));
  const NodeId id = 2 * (first + Node::lines_before(capacity, leaf)) + leaf;
  prefetch_node(pool_, id, geometry_.sides, capacity);
  Node& node = *new (&at(id)) Node{.id = id, .sides = geometry_.sides, .capacity = std::uint8_t(capacity)};
  node.clear();
  return node;
}

void TreeWriter::free_node(Node& node) {
  pool_.free(node.id / 2 - Node::lines_before(node.capacity, is_leaf(node.id)),
             Node::lines(node.sides, node.capacity, is_leaf(node.id)));
}

}  // namespace weir::match
