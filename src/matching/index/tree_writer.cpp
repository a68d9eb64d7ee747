#include "matching/index/tree_writer.h"

#include <algorithm>
#include <cmath>

#include "matching/index/split.h"

namespace weir::match {
namespace {

constexpr std::size_t kSmallestRoot = 4;
/// A leaf with fewer entries is removed and its entries are reinserted, which under churn also improves their
/// placement.
constexpr std::size_t kSparsestLeaf = 5;

void set_root(Tree& tree, Node& root) {
  tree.root = root.id;
  tree.root_capacity = root.capacity;
  root.parent = 0;
}

}  // namespace

void TreeWriter::create_root(Tree& tree, const Geometry& geometry) {
  set_root(tree, make_node(tree, geometry.columns, kSmallestRoot, 0));
  tree.box.fill(kInfinity);
}

void TreeWriter::insert(std::span<Descent> descents, Geometry& geometry, Slot& slot, Hint hint) {
  for (Descent& descent : descents)
    if (descent.beside && should_follow_hint(descent, geometry, slot.row.rounded, hint.handle))
      descent.node = descent.beside;
  descend(descents, geometry, slot.row.rounded);

  const std::uint32_t handle = slot.entry.handle();
  Record& record = records_[handle];
  for (auto& [tree, beside, leaf, overwrote] : descents) {
    if (slot.entry.is_candidate()) slot.entry = Entry::candidate(handle, record.leaves().size());
    record.push(leaf);
    overwrote = hint.outgoing && leaf == beside;
    if (overwrote)
      overwrite(*tree, at(leaf), hint.handle, slot);
    else
      add_slot(*tree, geometry, at(leaf), slot);
  }
}

// Decides whether to follow a hint. A row that has become much narrower fits in its old leaf, but does not belong among
// broad rows. Some hints are ignored regardless, to catch a row that narrows a little at a time.
bool TreeWriter::should_follow_hint(const Descent& descent, Geometry& geometry, const Row& row, std::uint32_t hint) {
  constexpr std::uint32_t kIgnoredOneIn = 31;
  Node& leaf = at(descent.beside);
  if (!leaf.parent) return true;
  if (++hints_ % kIgnoredOneIn == 0) return false;
  Row before;
  for (std::size_t c = 0, slot = slot_of_handle(leaf, hint); c < leaf.columns; ++c) before[c] = leaf.column(c)[slot];
  const Odds odds = odds_with(*descent.tree, geometry, row);
  return 2 * odds.of(row) >= odds.of(before);
}

// This reads the tree's bounding box in place of its root where it can, which saves a cache miss.
Odds TreeWriter::odds_with(const Tree& tree, Geometry& geometry, const Row& row) {
  constexpr double kMemory = 64;
  // Beside several bands a threshold seldom rules out as much as they do, and sorting by it would scatter them.
  const double nearness = geometry.bands < 2 ? 2 : 0.1;
  Odds odds(geometry);
  for (std::size_t c = geometry.first_threshold(); c < geometry.bounded(); ++c) {
    const double loosest = std::min(row[c], c < kBoxColumns ? tree.box[c] : least_in(at(tree.root), c));
    double& spread = geometry.spread[c];
    if (const double distance = row[c] - loosest; distance > 0 && std::isfinite(distance))
      spread += (distance - spread) / kMemory;
    odds.origin[c] = loosest - (spread / nearness + Odds::kLeastWidth * (1 + std::abs(loosest)));
  }
  return odds;
}

// Ties between children are broken evenly. If one took every row, it would keep splitting while the others emptied.
std::size_t TreeWriter::choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row) {
  unsigned best = kernels_.best_children(node, row, odds_with(tree, geometry, row));
  if (best & (best - 1))
    for (unsigned skipped = (++ties_ * 0x9e3779b9 >> 16) * count_slots(best) >> 16; skipped > 0; --skipped)
      best &= best - 1;
  return best ? std::countr_zero(best) : 0;
}

// Starts from a hinted leaf or its parent if the row fits inside, and otherwise from the root. Stretches the bounds
// on the way down, so that nothing has to be fixed on the way back.
void TreeWriter::descend(std::span<Descent> descents, Geometry& geometry, const Row& row) {
  const std::size_t columns = geometry.columns;
  for (auto& [tree, beside, node, overwrote] : descents)
    if (node && node != tree->root && !encloses(at(node), row)) {
      node = at(node).parent;
      prefetch_node(pool_, node, columns);
    }
  for (auto& [tree, beside, node, overwrote] : descents) {
    for (std::size_t c = 0; c < kBoxColumns; ++c) tree->box[c] = std::min(tree->box[c], row[c]);
    if (!node || (!is_leaf(node) && node != tree->root && !encloses(at(node), row))) {
      node = tree->root;
      prefetch_node(pool_, node, columns, tree->root_capacity);
    }
  }

  for (bool moved = true; moved;) {
    moved = false;
    for (auto& [tree, beside, node, overwrote] : descents) {
      if (is_leaf(node)) continue;
      Node& inner = at(node);
      const std::size_t slot = choose_child(*tree, geometry, inner, row);
      node = inner.links()[slot];
      prefetch_node(pool_, node, columns);
      for (std::size_t c = 0; c < columns; ++c) inner.column(c)[slot] = std::min(inner.column(c)[slot], row[c]);
      moved = true;
    }
  }
}

void TreeWriter::overwrite(Tree& tree, Node& leaf, std::uint32_t handle, const Slot& slot) {
  const std::size_t place = slot_of_handle(leaf, handle);
  bool tightens = false;
  for (std::size_t c = 0; c < leaf.columns; ++c) {
    const float bound = leaf.column(c)[place];
    tightens |= slot.row.rounded[c] > bound && slots_at_most(leaf, c, bound) == 1u << place;
  }
  write_slot(leaf, place, slot);
  if (tightens) tighten(tree, &leaf);
}

void TreeWriter::add_slot(Tree& tree, Geometry& geometry, Node& node, const Slot& slot) {
  if (node.count < node.capacity) return append_slot(node, slot);
  if (node.count == kFanout) return split(tree, geometry, node, slot);
  const NodeId outgrown = node.id;
  resize_root(tree, 2 * node.capacity);
  update_back_link(outgrown, tree.root, slot.entry);
  append_slot(at(tree.root), slot);
}

void TreeWriter::split(Tree& tree, Geometry& geometry, Node& node, const Slot& added) {
  if (node.parent) prefetch_node(pool_, node.parent, node.columns);
  Overflow slots;
  for (std::size_t i = 0; i < kFanout; ++i) read_slot(node, i, slots[i]);
  slots.back() = added;
  Node& sibling = make_node(tree, node.columns, kFanout, node.height);

  const unsigned leaving = choose_split(slots, odds_with(tree, geometry, added.row.rounded));
  const auto for_each_leaving = [&](auto act) {
    for (unsigned rest = leaving; rest; rest &= rest - 1) act(slots[std::countr_zero(rest)].entry);
  };
  for_each_leaving([&](Entry entry) {
    if (node.height > 0)
      prefetch_line(&at(entry.link));
    else
      records_.prefetch(entry.handle());
  });
  clear_slots(node);
  for (std::size_t i = 0; i < slots.size(); ++i) append_slot(leaving >> i & 1 ? sibling : node, slots[i]);
  if (node.height == 0) for_each_leaving([&](Entry entry) { records_[entry.handle()].prefetch_leaves(); });
  for_each_leaving([&](Entry entry) { update_back_link(node.id, sibling.id, entry); });

  if (node.parent) {
    write_slot(at(node.parent), slot_of_child(at(node.parent), node.id), slot_for(node));
  } else {
    set_root(tree, make_node(tree, node.columns, kFanout, node.height + 1));
    append_slot(at(tree.root), slot_for(node));
    node.parent = tree.root;
  }
  sibling.parent = node.parent;
  add_slot(tree, geometry, at(node.parent), slot_for(sibling));
}

void TreeWriter::update_back_link(NodeId from, NodeId to, Entry entry) {
  if (is_leaf(to))
    records_[entry.handle()].moved(entry, from, to);
  else
    at(entry.link).parent = to;
}

// After `node` has lost a row, shrinks the bounds in its ancestors to fit.
void TreeWriter::tighten(Tree& tree, Node* node) {
  for (; node->parent; node = &at(node->parent)) {
    prefetch_node(pool_, node->parent, node->columns);
    Node& parent = at(node->parent);
    const std::size_t slot = slot_of_child(parent, node->id);
    bool changed = false;
    for (std::size_t c = 0; c < node->columns; ++c) {
      const float least = least_in(*node, c), before = parent.column(c)[slot];
      // The parent's own bound moves only if this slot alone set it.
      changed |= least != before && slots_at_most(parent, c, before) == 1u << slot;
      parent.column(c)[slot] = least;
    }
    if (!changed) return;
  }
  for (std::size_t c = 0; c < std::min<std::size_t>(node->columns, kBoxColumns); ++c) tree.box[c] = least_in(*node, c);
}

void TreeWriter::erase(Tree& tree, Geometry& geometry, Node& leaf, std::uint32_t handle, SparseLeaf sparse) {
  const std::size_t slot = slot_of_handle(leaf, handle);
  const bool was_least = holds_a_least_bound(leaf, slot);
  remove_slot(leaf, slot);
  const std::size_t fewest = sparse == SparseLeaf::keep ? 1 : kSparsestLeaf;
  if (leaf.parent && leaf.count < fewest) return reinsert_entries(tree, geometry, leaf);
  if (leaf.count == 0) {
    tree.root = 0;
    free_node(leaf);
    return;
  }
  if (was_least) tighten(tree, &leaf);
  if (!leaf.parent && leaf.capacity > kSmallestRoot && leaf.count <= leaf.capacity / 4)
    resize_root(tree, leaf.capacity / 2);
}

// An inner root has at least two children, so some other leaf is left to take the entries.
void TreeWriter::reinsert_entries(Tree& tree, Geometry& geometry, Node& leaf) {
  std::array<Slot, kSparsestLeaf> orphans;
  for (std::size_t i = 0; i < leaf.count; ++i) {
    read_slot(leaf, i, orphans[i]);
    records_.prefetch(orphans[i].entry.handle());
  }
  Node* above = &at(leaf.parent);
  remove_slot(*above, slot_of_child(*above, leaf.id));
  while (above->count == 0) {
    Node* empty = std::exchange(above, &at(above->parent));
    remove_slot(*above, slot_of_child(*above, empty->id));
    free_node(*empty);
  }
  tighten(tree, above);
  while (!is_leaf(tree.root) && at(tree.root).count == 1) {
    Node& needless = at(tree.root);
    set_root(tree, at(needless.links()[0]));
    free_node(needless);
  }

  for (std::size_t i = 0; i < leaf.count; ++i) records_[orphans[i].entry.handle()].prefetch_leaves();
  for (const Slot& orphan : std::span(orphans).first(leaf.count)) {
    Descent descent{&tree};
    descend({&descent, 1}, geometry, orphan.row.rounded);
    update_back_link(leaf.id, descent.node, orphan.entry);
    add_slot(tree, geometry, at(descent.node), orphan);
  }
  free_node(leaf);
}

// Most keys have very few rows, so a tree that is a single leaf takes only the room that it needs.
void TreeWriter::resize_root(Tree& tree, std::size_t capacity) {
  Node& old = at(tree.root);
  set_root(tree, make_node(tree, old.columns, capacity, 0));
  for (std::size_t i = 0; i < old.count; ++i) records_.prefetch(entry_at(old, i).handle());
  for (std::size_t i = 0; i < old.count; ++i) records_[entry_at(old, i).handle()].prefetch_leaves();
  Slot slot;
  for (std::size_t i = 0; i < old.count; ++i) {
    read_slot(old, i, slot);
    append_slot(at(tree.root), slot);
    update_back_link(old.id, tree.root, slot.entry);
  }
  free_node(old);
}

Node& TreeWriter::make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height) {
  const std::size_t before = Node::lines_before(columns, capacity, height == 0);
  const Pool::Line first = pool_.allocate(before + Pool::lines_for(Node::searched_bytes(columns, capacity)));
  const NodeId id = 2 * (first + before) + (height == 0);
  Node& node = *new (&at(id)) Node{.key = tree.key, .id = id, .layout = tree.layout};
  node.columns = columns;
  node.capacity = capacity;
  node.height = height;
  clear_slots(node);
  return node;
}

void TreeWriter::free_node(Node& node) {
  const std::size_t before = Node::lines_before(node.columns, node.capacity, node.height == 0);
  pool_.free(node.id / 2 - before, before + Pool::lines_for(Node::searched_bytes(node.columns, node.capacity)));
}

}  // namespace weir::match
