#include "matching/index/tree_writer.h"

#include <algorithm>
#include <cmath>

#include "matching/index/split.h"

namespace weir::match {
namespace {

constexpr std::size_t kSmallestRoot = 4;
/// A leaf with fewer rows is removed and its rows are reinserted, which under churn also improves their placement.
constexpr std::size_t kSparsestLeaf = 5;

void set_root(Tree& tree, Node& root) {
  tree.root = root.id;
  tree.root_capacity = root.capacity;
  root.parent = 0;
}

std::size_t box_columns(Width width) { return std::min<std::size_t>(width.columns, kBoxColumns); }

}  // namespace

void TreeWriter::create_root(Tree& tree, Width width) {
  set_root(tree, make_node(tree, width, kSmallestRoot, 0));
  tree.box.fill(kNoBound);
  for (std::size_t c = 0; c < box_columns(width); ++c) tree.box[c] = width.unused(c);
}

void TreeWriter::insert(std::span<Descent> descents, Geometry& geometry, Slot& slot, std::uint32_t similar) {
  Leaves& leaves = records_[slot.owner.handle].leaves;
  for (std::uint32_t place = leaves.all().size(); Descent & descent : descents) {
    if (descent.node && !should_start_beside(descent, geometry, slot.row.words, {similar, place})) descent.node = 0;
    ++place;
  }
  descend(descents, geometry, slot.row.words);
  for (const auto [tree, leaf] : descents) at(leaf).prefetch_details(at(leaf).count, at(leaf).count + 1);
  for (const auto [tree, leaf] : descents) {
    slot.owner.place = leaves.all().size();
    leaves.push(leaf);
    add_slot(*tree, geometry, at(leaf), slot);
  }
}

// A row that has become much narrower fits in its old leaf, but does not belong among broad rows. Some rows start from
// the root regardless, to catch one that narrows a little at a time.
bool TreeWriter::should_start_beside(const Descent& descent, Geometry& geometry, const Row& row, Owner similar) {
  constexpr std::uint32_t kIgnoredOneIn = 31;
  Node& leaf = at(descent.node);
  if (!leaf.parent) return true;
  if (++hints_ % kIgnoredOneIn == 0) return false;
  Row before;
  leaf.read(kernels_.slot_of_owner(leaf, similar), before);
  const Selectivity selectivity = selectivity_in(*descent.tree, geometry, row);
  return 2 * selectivity.of(row) >= selectivity.of(before);
}

// This reads the tree's box in place of its root where it can, which saves a cache miss.
Selectivity TreeWriter::selectivity_in(const Tree& tree, Geometry& geometry, const Row& row) {
  constexpr double kMemory = 64;
  // Beside several bands a threshold seldom rules out as much as they do, and sorting by it would scatter them.
  const double nearness = geometry.bands < 2 ? 2 : 0.1;
  Selectivity selectivity(geometry);
  selectivity.floors = geometry.extremes;
  Row hull;
  if (geometry.bounds > std::max(kBoxColumns, geometry.first_threshold())) kernels_.hull(at(tree.root), hull);
  for (std::size_t c = geometry.first_threshold(); c < geometry.bounds; ++c) {
    const Word least = std::min(row[c], c < kBoxColumns ? tree.box[c] : hull[c]);
    selectivity.floors[c] = std::clamp(least, geometry.extremes[c], word_of(Geometry::kFar));
    const double loosest = number_in(selectivity.floors[c]);
    double& spread = geometry.spread[c];
    if (row[c] > selectivity.floors[c] && row[c] < word_of(Geometry::kFar))
      spread += (number_in(row[c]) - loosest - spread) / kMemory;
    selectivity.origin[c] = loosest - (spread / nearness + Selectivity::kLeastWidth * (1 + std::abs(loosest)));
  }
  return selectivity;
}

// Ties between children are broken evenly. If one took every row, it would keep splitting while the others emptied.
std::size_t TreeWriter::choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row) {
  unsigned best = kernels_.best_children(node, row, selectivity_in(tree, geometry, row));
  if (best & (best - 1))
    for (unsigned skipped = (++ties_ * 0x9e3779b9 >> 16) * count_bits(best) >> 16; skipped > 0; --skipped)
      best &= best - 1;
  return std::countr_zero(best);
}

// Starts from the given leaf or its parent if the row fits inside, and otherwise from the root. Stretches the slots
// on the way down, so that nothing has to be fixed on the way back.
void TreeWriter::descend(std::span<Descent> descents, Geometry& geometry, const Row& row) {
  const Width width = geometry;
  for (auto& [tree, node] : descents)
    if (node && node != tree->root && !kernels_.covers(at(node), row)) {
      node = at(node).parent;
      prefetch_node(pool_, node, width.columns);
    }
  for (auto& [tree, node] : descents) {
    for (std::size_t c = 0; c < box_columns(width); ++c) tree->box[c] = width.unite(c, tree->box[c], row[c]);
    if (!node || (!is_leaf(node) && node != tree->root && !kernels_.covers(at(node), row))) {
      node = tree->root;
      prefetch_node(pool_, node, width.columns, tree->root_capacity);
    }
  }

  for (bool moved = true; moved;) {
    moved = false;
    for (auto& [tree, node] : descents) {
      if (is_leaf(node)) continue;
      Node& inner = at(node);
      const std::size_t slot = choose_child(*tree, geometry, inner, row);
      node = inner.links()[slot];
      prefetch_node(pool_, node, width.columns);
      for (std::size_t c = 0; c < width.columns; ++c)
        inner.column(c)[slot] = width.unite(c, inner.column(c)[slot], row[c]);
      moved = true;
    }
  }
}

void TreeWriter::add_slot(Tree& tree, Geometry& geometry, Node& node, const Slot& slot) {
  if (node.count < node.capacity) return node.append(slot);
  if (node.count == kFanout) return split(tree, geometry, node, slot);
  resize_root(tree, 2 * node.capacity);
  note_move(slot, tree.root);
  at(tree.root).append(slot);
}

void TreeWriter::split(Tree& tree, Geometry& geometry, Node& node, const Slot& added) {
  if (node.parent) prefetch_node(pool_, node.parent, node.width.columns);
  Overflow slots;
  for (std::size_t i = 0; i < kFanout; ++i) node.read(i, slots[i].row.words);
  slots.back() = added;
  Node& sibling = make_node(tree, node.width, kFanout, node.height);
  if (node.height == 0) {
    node.prefetch_details(0, kFanout);
    sibling.prefetch_details(0, kFanout / 2);
    for (const std::uint32_t handle : std::span(node.handles(), kFanout)) records_.prefetch(handle);
  }

  const unsigned leaving = choose_split(slots, selectivity_in(tree, geometry, added.row.words));
  for (std::size_t i = 0; i < kFanout; ++i) node.read(i, slots[i]);
  const auto for_each_leaving = [&](auto act) {
    for (unsigned rest = leaving; rest; rest &= rest - 1) act(slots[std::countr_zero(rest)]);
  };
  for_each_leaving([&](const Slot& slot) {
    if (node.height > 0)
      prefetch_line(&at(slot.link));
    else
      prefetch_line(&records_[slot.owner.handle].leaves.all().data()[slot.owner.place]);
  });
  node.clear();
  for (std::size_t i = 0; i < slots.size(); ++i) (leaving >> i & 1 ? sibling : node).append(slots[i]);
  for_each_leaving([&](const Slot& slot) { note_move(slot, sibling.id); });

  if (node.parent) {
    at(node.parent).write(kernels_.slot_of_child(at(node.parent), node.id), slot_for(node));
  } else {
    set_root(tree, make_node(tree, node.width, kFanout, node.height + 1));
    at(tree.root).append(slot_for(node));
    node.parent = tree.root;
  }
  sibling.parent = node.parent;
  add_slot(tree, geometry, at(node.parent), slot_for(sibling));
}

Slot TreeWriter::slot_for(Node& node) {
  Slot slot{.link = node.id};
  kernels_.hull(node, slot.row.words);
  return slot;
}

void TreeWriter::note_move(const Slot& slot, NodeId to) {
  if (is_leaf(to))
    records_[slot.owner.handle].leaves.all()[slot.owner.place] = to;
  else
    at(slot.link).parent = to;
}

// After `node` has lost a row, shrinks the slots in its ancestors to fit.
void TreeWriter::tighten(Tree& tree, Node* node) {
  for (Row before; node->parent; node = &at(node->parent)) {
    prefetch_node(pool_, node->parent, node->width.columns);
    const Slot tight = slot_for(*node);
    Node& parent = at(node->parent);
    const std::size_t slot = kernels_.slot_of_child(parent, node->id);
    parent.read(slot, before);
    parent.write(slot, tight);
    if (kernels_.covers(parent, before)) return;
  }
  std::copy_n(slot_for(*node).row.words.begin(), box_columns(node->width), tree.box.begin());
}

void TreeWriter::erase(Tree& tree, Geometry& geometry, Node& leaf, Owner owner, SparseLeaf sparse) {
  const std::size_t slot = kernels_.slot_of_owner(leaf, owner);
  Row row;
  leaf.read(slot, row);
  leaf.remove(slot);
  const std::size_t fewest = sparse == SparseLeaf::keep ? 1 : kSparsestLeaf;
  if (leaf.parent && leaf.count < fewest) return dissolve(tree, geometry, leaf);
  if (leaf.count == 0) {
    tree.root = 0;
    free_node(leaf);
    return;
  }
  if (!kernels_.covers(leaf, row)) tighten(tree, &leaf);
  if (!leaf.parent && leaf.capacity > kSmallestRoot && leaf.count <= leaf.capacity / 4)
    resize_root(tree, leaf.capacity / 2);
}

// An inner root has at least two children, so some other leaf is left to take the rows.
void TreeWriter::dissolve(Tree& tree, Geometry& geometry, Node& leaf) {
  std::array<Slot, kSparsestLeaf> orphans;
  for (std::size_t i = 0; i < leaf.count; ++i) {
    leaf.read(i, orphans[i]);
    records_.prefetch(orphans[i].owner.handle);
  }
  Node* above = &at(leaf.parent);
  above->remove(kernels_.slot_of_child(*above, leaf.id));
  while (above->count == 0) {
    Node* empty = std::exchange(above, &at(above->parent));
    above->remove(kernels_.slot_of_child(*above, empty->id));
    free_node(*empty);
  }
  tighten(tree, above);
  while (!is_leaf(tree.root) && at(tree.root).count == 1) {
    Node& needless = at(tree.root);
    set_root(tree, at(needless.links()[0]));
    free_node(needless);
  }

  for (const Slot& orphan : std::span(orphans).first(leaf.count)) {
    Descent descent{&tree};
    descend({&descent, 1}, geometry, orphan.row.words);
    note_move(orphan, descent.node);
    add_slot(tree, geometry, at(descent.node), orphan);
  }
  free_node(leaf);
}

// Most keys have very few rows, so a tree that is a single leaf takes only the room that it needs.
void TreeWriter::resize_root(Tree& tree, std::size_t capacity) {
  Node& old = at(tree.root);
  old.prefetch_details(0, old.count);
  for (const std::uint32_t handle : std::span(old.handles(), old.count)) records_.prefetch(handle);
  set_root(tree, make_node(tree, old.width, capacity, 0));
  Slot slot;
  for (std::size_t i = 0; i < old.count; ++i) {
    old.read(i, slot);
    at(tree.root).append(slot);
    note_move(slot, tree.root);
  }
  free_node(old);
}

Node& TreeWriter::make_node(const Tree& tree, Width width, std::size_t capacity, std::size_t height) {
  const std::size_t before = Node::lines_before(width, capacity, height == 0);
  const Pool::Line first = pool_.allocate(before + Pool::lines_for(Node::searched_bytes(width.columns, capacity)));
  const NodeId id = 2 * (first + before) + (height == 0);
  Node& node = *new (&at(id)) Node{.key = tree.key, .id = id, .layout = tree.layout, .width = width};
  node.capacity = capacity;
  node.height = height;
  node.clear();
  return node;
}

void TreeWriter::free_node(Node& node) {
  const std::size_t before = Node::lines_before(node.width, node.capacity, node.height == 0);
  pool_.free(node.id / 2 - before, before + Pool::lines_for(Node::searched_bytes(node.width.columns, node.capacity)));
}

}  // namespace weir::match
