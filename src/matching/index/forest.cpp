#include "matching/index/forest.h"

#include <algorithm>
#include <cmath>

#include "matching/index/split.h"

namespace weir::match {
namespace {

constexpr std::size_t kSmallestRoot = 4;
/// A leaf with fewer entries is dissolved, which under churn also gives them a fresh chance of a good place.
constexpr std::size_t kSparsestLeaf = 5;
static_assert(kSparsestLeaf > kFanout / 4, "only a root may become sparse enough to be shrunk");

void set_root(Tree& tree, Node& root) {
  tree.root = root.id;
  tree.root_capacity = root.capacity;
  root.parent = 0;
}

}  // namespace

void Forest::plant(Tree& tree, const Geometry& geometry) {
  set_root(tree, make_node(tree, geometry.columns, kSmallestRoot, 0));
  tree.gate.fill(kInfinity);
}

void Forest::insert(std::span<Descent> descents, Geometry& geometry, Lane& lane, Likeness like) {
  for (Descent& descent : descents)
    if (descent.beside && is_worth_trying(descent, geometry, lane.row.rounded, like.handle))
      descent.node = descent.beside;
  descend(descents, geometry, lane.row.rounded);

  const std::uint32_t handle = lane.entry.handle();
  Record& record = records_[handle];
  for (auto& [tree, beside, leaf, overwrote] : descents) {
    if (lane.entry.is_doubtful()) lane.entry = Entry::doubtful(handle, record.leaves().size());
    record.push(leaf);
    overwrote = like.outgoing && leaf == beside;
    if (overwrote)
      overwrite(*tree, at(leaf), like.handle, lane);
    else
      add_lane(*tree, geometry, at(leaf), lane);
  }
}

// A narrow row fits inside the broad one that it was, but does not belong among broad rows. One that narrows little by
// little is caught by the suggestions that are ignored.
bool Forest::is_worth_trying(const Descent& descent, Geometry& geometry, const Row& row, std::uint32_t like) {
  constexpr std::uint32_t kIgnoredOneIn = 31;
  Node& leaf = at(descent.beside);
  if (!leaf.parent) return true;
  if (++suggestions_ % kIgnoredOneIn == 0) return false;
  Row before;
  for (std::size_t c = 0, lane = lane_of_handle(leaf, like); c < leaf.columns; ++c) before[c] = leaf.column(c)[lane];
  const Odds odds = odds_with(*descent.tree, geometry, row);
  return 2 * odds.of(row) >= odds.of(before);
}

// The gate stands in for the root where it can, which spares a cache miss.
Odds Forest::odds_with(const Tree& tree, Geometry& geometry, const Row& row) {
  constexpr double kMemory = 64;
  // Beside several bands a threshold seldom rules out as much as they do, and sorting by it would scatter them.
  const double nearness = geometry.bands < 2 ? 2 : 0.1;
  Odds odds(geometry);
  for (std::size_t c = geometry.first_threshold(); c < geometry.bounded(); ++c) {
    const double loosest = std::min(row[c], c < kGateColumns ? tree.gate[c] : least_in(at(tree.root), c));
    double& spread = geometry.spread[c];
    if (const double distance = row[c] - loosest; distance > 0 && std::isfinite(distance))
      spread += (distance - spread) / kMemory;
    odds.origin[c] = loosest - (spread / nearness + Odds::kLeastWidth * (1 + std::abs(loosest)));
  }
  return odds;
}

// Equally good children take turns. If one took every row, it would split for ever while the others dwindled.
std::size_t Forest::choose_child(const Tree& tree, Geometry& geometry, Node& node, const Row& row) {
  unsigned best = kernels_.best_children(node, row, odds_with(tree, geometry, row));
  if (best & (best - 1))
    for (unsigned skipped = (++ties_ * 0x9e3779b9 >> 16) * count_lanes(best) >> 16; skipped > 0; --skipped)
      best &= best - 1;
  return best ? std::countr_zero(best) : 0;
}

// Starts from a suggested leaf or its parent if the row fits inside, and otherwise from the root. Stretches the bounds
// on the way down, so that nothing has to be fixed on the way back.
void Forest::descend(std::span<Descent> descents, Geometry& geometry, const Row& row) {
  const std::size_t columns = geometry.columns;
  for (auto& [tree, beside, node, overwrote] : descents)
    if (node && node != tree->root && !encloses(at(node), row)) {
      node = at(node).parent;
      prefetch_node(pool_, node, columns);
    }
  for (auto& [tree, beside, node, overwrote] : descents) {
    for (std::size_t c = 0; c < kGateColumns; ++c) tree->gate[c] = std::min(tree->gate[c], row[c]);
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
      const std::size_t lane = choose_child(*tree, geometry, inner, row);
      node = inner.links()[lane];
      prefetch_node(pool_, node, columns);
      for (std::size_t c = 0; c < columns; ++c) inner.column(c)[lane] = std::min(inner.column(c)[lane], row[c]);
      moved = true;
    }
  }
}

void Forest::overwrite(Tree& tree, Node& leaf, std::uint32_t handle, const Lane& lane) {
  const std::size_t place = lane_of_handle(leaf, handle);
  bool tightens = false;
  for (std::size_t c = 0; c < leaf.columns; ++c) {
    const float bound = leaf.column(c)[place];
    tightens |= lane.row.rounded[c] > bound && lanes_at_most(leaf, c, bound) == 1u << place;
  }
  write_lane(leaf, place, lane);
  if (tightens) tighten(tree, &leaf);
}

void Forest::add_lane(Tree& tree, Geometry& geometry, Node& node, const Lane& lane) {
  if (node.count < node.capacity) return append_lane(node, lane);
  if (node.count == kFanout) return split(tree, geometry, node, lane);
  const NodeId outgrown = node.id;
  resize_root(tree, 2 * node.capacity);
  adopt(outgrown, tree.root, lane.entry);
  append_lane(at(tree.root), lane);
}

void Forest::split(Tree& tree, Geometry& geometry, Node& node, const Lane& added) {
  if (node.parent) prefetch_node(pool_, node.parent, node.columns);
  Overflow lanes;
  for (std::size_t i = 0; i < kFanout; ++i) read_lane(node, i, lanes[i]);
  lanes.back() = added;
  Node& sibling = make_node(tree, node.columns, kFanout, node.height);

  const unsigned leaving = choose_split(lanes, odds_with(tree, geometry, added.row.rounded));
  const auto for_each_leaving = [&](auto act) {
    for (unsigned rest = leaving; rest; rest &= rest - 1) act(lanes[std::countr_zero(rest)].entry);
  };
  for_each_leaving([&](Entry entry) {
    if (node.height > 0)
      prefetch_line(&at(entry.link));
    else
      records_.prefetch(entry.handle());
  });
  clear_lanes(node);
  for (std::size_t i = 0; i < lanes.size(); ++i) append_lane(leaving >> i & 1 ? sibling : node, lanes[i]);
  if (node.height == 0) for_each_leaving([&](Entry entry) { records_[entry.handle()].prefetch_leaves(); });
  for_each_leaving([&](Entry entry) { adopt(node.id, sibling.id, entry); });

  if (node.parent) {
    write_lane(at(node.parent), lane_of_child(at(node.parent), node.id), lane_for(node));
  } else {
    set_root(tree, make_node(tree, node.columns, kFanout, node.height + 1));
    append_lane(at(tree.root), lane_for(node));
    node.parent = tree.root;
  }
  sibling.parent = node.parent;
  add_lane(tree, geometry, at(node.parent), lane_for(sibling));
}

void Forest::adopt(NodeId from, NodeId to, Entry entry) {
  if (is_leaf(to))
    records_[entry.handle()].moved(entry, from, to);
  else
    at(entry.link).parent = to;
}

// After `node` has lost a lane, draws the bounds above it in as far as they will go.
void Forest::tighten(Tree& tree, Node* node) {
  for (; node->parent; node = &at(node->parent)) {
    prefetch_node(pool_, node->parent, node->columns);
    Node& parent = at(node->parent);
    const std::size_t lane = lane_of_child(parent, node->id);
    bool changed = false;
    for (std::size_t c = 0; c < node->columns; ++c) {
      const float least = least_in(*node, c), before = parent.column(c)[lane];
      // The parent's own bound moves only if this lane alone set it.
      changed |= least != before && lanes_at_most(parent, c, before) == 1u << lane;
      parent.column(c)[lane] = least;
    }
    if (!changed) return;
  }
  for (std::size_t c = 0; c < std::min<std::size_t>(node->columns, kGateColumns); ++c)
    tree.gate[c] = least_in(*node, c);
}

void Forest::erase(Tree& tree, Geometry& geometry, Node& leaf, std::uint32_t handle) {
  const std::size_t lane = lane_of_handle(leaf, handle);
  const bool was_least = holds_a_least_bound(leaf, lane);
  remove_lane(leaf, lane);
  if (leaf.parent && leaf.count < kSparsestLeaf) return dissolve(tree, geometry, leaf);
  if (leaf.count == 0) {
    tree.root = 0;
    free_node(leaf);
    return;
  }
  if (was_least) tighten(tree, &leaf);
  if (leaf.capacity > kSmallestRoot && leaf.count <= leaf.capacity / 4) resize_root(tree, leaf.capacity / 2);
}

// An inner root has at least two children, so some other leaf is left to take the entries.
void Forest::dissolve(Tree& tree, Geometry& geometry, Node& leaf) {
  std::array<Lane, kSparsestLeaf> orphans;
  for (std::size_t i = 0; i < leaf.count; ++i) {
    read_lane(leaf, i, orphans[i]);
    records_.prefetch(orphans[i].entry.handle());
  }
  Node* above = &at(leaf.parent);
  remove_lane(*above, lane_of_child(*above, leaf.id));
  while (above->count == 0) {
    Node* empty = std::exchange(above, &at(above->parent));
    remove_lane(*above, lane_of_child(*above, empty->id));
    free_node(*empty);
  }
  tighten(tree, above);
  while (!is_leaf(tree.root) && at(tree.root).count == 1) {
    Node& needless = at(tree.root);
    set_root(tree, at(needless.links()[0]));
    free_node(needless);
  }

  for (std::size_t i = 0; i < leaf.count; ++i) records_[orphans[i].entry.handle()].prefetch_leaves();
  for (const Lane& orphan : std::span(orphans).first(leaf.count)) {
    Descent descent{&tree};
    descend({&descent, 1}, geometry, orphan.row.rounded);
    adopt(leaf.id, descent.node, orphan.entry);
    add_lane(tree, geometry, at(descent.node), orphan);
  }
  free_node(leaf);
}

// Most keys have very few rows, so a tree that is a single leaf takes only the room that it needs.
void Forest::resize_root(Tree& tree, std::size_t capacity) {
  Node& old = at(tree.root);
  set_root(tree, make_node(tree, old.columns, capacity, 0));
  for (std::size_t i = 0; i < old.count; ++i) records_.prefetch(entry_at(old, i).handle());
  for (std::size_t i = 0; i < old.count; ++i) records_[entry_at(old, i).handle()].prefetch_leaves();
  Lane lane;
  for (std::size_t i = 0; i < old.count; ++i) {
    read_lane(old, i, lane);
    append_lane(at(tree.root), lane);
    adopt(old.id, tree.root, lane.entry);
  }
  free_node(old);
}

Node& Forest::make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height) {
  const std::size_t before = Node::lines_before(columns, capacity, height == 0);
  const Pool::Line first = pool_.allocate(before + Pool::lines_for(Node::searched_bytes(columns, capacity)));
  const NodeId id = 2 * (first + before) + (height == 0);
  Node& node = *new (&at(id)) Node{.key = tree.key, .id = id, .layout = tree.layout};
  node.columns = columns;
  node.capacity = capacity;
  node.height = height;
  clear_lanes(node);
  return node;
}

void Forest::free_node(Node& node) {
  const std::size_t before = Node::lines_before(node.columns, node.capacity, node.height == 0);
  pool_.free(node.id / 2 - before, before + Pool::lines_for(Node::searched_bytes(node.columns, node.capacity)));
}

}  // namespace weir::match
