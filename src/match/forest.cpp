#include "match/forest.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>

#include "match/split.h"

namespace weir::match {
namespace {

constexpr std::size_t kSmallestRoot = 4;
/// A leaf with fewer entries is dissolved, which under churn also gives them a fresh chance of a good place.
constexpr std::size_t kSparsestLeaf = 5;
static_assert(kSparsestLeaf > kFanout / 4, "only a root may become sparse enough to be shrunk");

double least_in(const Node& node, std::size_t column) {
  __m128d even = _mm_set1_pd(kUnusedLane), odd = even;
  for (const double* bounds = node.column(column); bounds != node.column(column + 1); bounds += 4)
    even = _mm_min_pd(even, _mm_load_pd(bounds)), odd = _mm_min_pd(odd, _mm_load_pd(bounds + 2));
  even = _mm_min_pd(even, odd);
  return std::min(even[0], even[1]);
}

Row least_in(const Node& node) {
  Row row{};
  for (std::size_t c = 0; c < node.columns; ++c) row[c] = least_in(node, c);
  return row;
}

void read_lane(const Node& node, std::size_t lane, Row& row) {
  for (std::size_t c = 0; c < node.columns; ++c) row[c] = node.column(c)[lane];
}

void write_lane(Node& node, std::size_t lane, const Row& row) {
  for (std::size_t c = 0; c < node.columns; ++c) node.column(c)[lane] = row[c];
}

void append_lane(Node& node, const Row& row, Node::Link link) {
  write_lane(node, node.count, row);
  node.links()[node.count++] = link;
}

void remove_lane(Node& node, std::size_t lane) {
  const std::size_t last = --node.count;
  for (std::size_t c = 0; c < node.columns; ++c) {
    node.column(c)[lane] = node.column(c)[last];
    node.column(c)[last] = kUnusedLane;
  }
  node.links()[lane] = node.links()[last];
}

void clear_lanes(Node& node) {
  node.count = 0;
  std::fill(node.column(0), node.column(node.columns), kUnusedLane);
}

std::size_t lane_in_parent(const Node& node) {
  std::size_t lane = 0;
  while (node.parent->links()[lane].child != &node) ++lane;
  return lane;
}

float rounded_down(double bound) {
  constexpr double kLargest = std::numeric_limits<float>::max(), kSmallest = std::numeric_limits<float>::min();
  const double lowered = std::min(bound, kLargest) * (bound < 0 ? 1 + 0x1p-22 : 1 - 0x1p-22) - kSmallest;
  return lowered < -kLargest ? -std::numeric_limits<float>::infinity() : static_cast<float>(lowered);
}

void set_root(Tree& tree, Node* root) {
  tree.root = root;
  tree.root_capacity = root->capacity;
  root->parent = nullptr;
}

/// After `node` has lost a lane, draws the bounds above it in as far as they will go.
void tighten(Tree& tree, Node* node) {
  for (; node->parent; node = node->parent) {
    prefetch_node(node->parent, node->columns);
    const std::size_t lane = lane_in_parent(*node);
    bool changed = false;
    for (std::size_t c = 0; c < node->columns; ++c) {
      const double least = least_in(*node, c);
      changed |= std::exchange(node->parent->column(c)[lane], least) != least;
    }
    if (!changed) return;
  }
  for (std::size_t c = 0; c < std::min<std::size_t>(node->columns, kGateColumns); ++c)
    tree.gate[c] = rounded_down(least_in(*node, c));
}

/// Whether the node's bounds would tighten without this lane.
bool holds_a_least_bound(const Node& node, std::size_t lane) {
  for (std::size_t c = 0; c < node.columns; ++c)
    if (node.column(c)[lane] == least_in(node, c)) return true;
  return false;
}

bool encloses(const Node& node, const Row& row) {
  for (std::size_t c = 0; c < node.columns; ++c)
    if (row[c] < least_in(node, c)) return false;
  return true;
}

void overwrite(Tree& tree, Node& leaf, std::size_t lane, const Row& row, Entry entry) {
  bool tightens = false;
  for (std::size_t c = 0; c < leaf.columns; ++c)
    tightens |= row[c] > leaf.column(c)[lane] && leaf.column(c)[lane] == least_in(leaf, c);
  write_lane(leaf, lane, row);
  leaf.links()[lane].entry = entry;
  if (tightens) tighten(tree, &leaf);
}

/// The gate stands in for the root where it can, which spares a cache miss.
Odds odds_with(const Tree& tree, Geometry& geometry, const Row& row) {
  constexpr double kMemory = 64, kNearness = 2;
  Odds odds(geometry);
  for (std::size_t c = geometry.first_threshold(); c < geometry.bounded(); ++c) {
    const double loosest = std::min(row[c], c < kGateColumns ? tree.gate[c] : least_in(*tree.root, c));
    double& spread = geometry.spread[c];
    if (const double distance = row[c] - loosest; distance > 0 && std::isfinite(distance))
      spread += (distance - spread) / kMemory;
    odds.origin[c] = loosest - (spread / kNearness + Odds::kLeastWidth * (1 + std::abs(loosest)));
  }
  return odds;
}

}  // namespace

void Forest::plant(Tree& tree, const Geometry& geometry) {
  set_root(tree, make_node(tree, geometry.columns, kSmallestRoot, 0));
  tree.gate.fill(std::numeric_limits<float>::infinity());
}

void Forest::insert(std::span<Descent> descents, Geometry& geometry, const Row& row, Entry entry, Likeness like) {
  for (Descent& descent : descents)
    if (descent.beside && is_worth_trying(descent, geometry, row, like.handle)) descent.node = descent.beside;
  descend(descents, geometry, row);

  auto& leaves = records_[entry.handle].leaves;
  for (auto& [tree, beside, leaf, overwrote] : descents) {
    if (entry.doubtful) entry.tag = leaves.size();
    leaves.push_back(leaf);
    overwrote = like.outgoing && leaf == beside;
    if (overwrote)
      overwrite(*tree, *leaf, leaf->lane_of(like.handle), row, entry);
    else
      add_lane(*tree, geometry, leaf, row, {.entry = entry});
  }
}

// A narrow row fits inside the broad one that it was, but does not belong among broad rows. One that narrows little by
// little is caught by the suggestions that are ignored.
bool Forest::is_worth_trying(const Descent& descent, Geometry& geometry, const Row& row, std::uint32_t like) {
  constexpr std::uint32_t kIgnoredOneIn = 31;
  if (!descent.beside->parent) return true;
  if (++suggestions_ % kIgnoredOneIn == 0) return false;
  Row before;
  read_lane(*descent.beside, descent.beside->lane_of(like), before);
  const Odds odds = odds_with(*descent.tree, geometry, row);
  return 2 * odds.of(row) >= odds.of(before);
}

// Starts from a suggested leaf or its parent if the row fits inside, and otherwise from the root. Stretches the bounds
// on the way down, so that nothing has to be fixed on the way back.
void Forest::descend(std::span<Descent> descents, Geometry& geometry, const Row& row) {
  const std::size_t columns = geometry.columns;
  std::array<float, kGateColumns> gate{};
  for (std::size_t c = 0; c < std::min(columns, kGateColumns); ++c) gate[c] = rounded_down(row[c]);
  for (int climbs = 0; climbs < 2; ++climbs)
    for (auto& [tree, beside, node, overwrote] : descents) {
      if (node && node->height == climbs && !encloses(*node, row)) node = climbs == 0 ? node->parent : nullptr;
      if (node && node->height > climbs) prefetch_node(node, columns);
    }
  for (auto& [tree, beside, node, overwrote] : descents) {
    for (std::size_t c = 0; c < kGateColumns; ++c) tree->gate[c] = std::min(tree->gate[c], gate[c]);
    if (!node) prefetch_node(node = tree->root, columns, tree->root_capacity);
  }

  for (bool moved = true; std::exchange(moved, false);)
    for (auto& [tree, beside, node, overwrote] : descents) {
      if (node->height == 0) continue;
      const std::size_t lane = kernels_.choose_child(*node, row, odds_with(*tree, geometry, row));
      for (std::size_t c = 0; c < columns; ++c) node->column(c)[lane] = std::min(node->column(c)[lane], row[c]);
      prefetch_node(node = node->links()[lane].child, columns);
      moved = true;
    }
}

void Forest::add_lane(Tree& tree, Geometry& geometry, Node* node, const Row& row, Node::Link link) {
  if (node->count == kFanout) return split(tree, geometry, node, row, link);
  if (node->count == node->capacity) {
    resize_root(tree, 2 * node->capacity);
    adopt(node, tree.root, link);
    node = tree.root;
  }
  append_lane(*node, row, link);
}

void Forest::split(Tree& tree, Geometry& geometry, Node* node, const Row& row, Node::Link link) {
  Overflow rows;
  std::array<Node::Link, kFanout + 1> links;
  for (std::size_t lane = 0; lane < kFanout; ++lane) {
    read_lane(*node, lane, rows[lane]);
    links[lane] = node->links()[lane];
    weir::prefetch(node->height ? static_cast<void*>(links[lane].child) : &records_[links[lane].entry.handle]);
  }
  rows.back() = row, links.back() = link;

  const unsigned leaving = choose_split(rows, odds_with(tree, geometry, row));
  Node* sibling = make_node(tree, node->columns, kFanout, node->height);
  clear_lanes(*node);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    append_lane(leaving >> i & 1 ? *sibling : *node, rows[i], links[i]);
    if (leaving >> i & 1) adopt(node, sibling, links[i]);
  }

  if (node->parent) {
    write_lane(*node->parent, lane_in_parent(*node), least_in(*node));
  } else {
    set_root(tree, make_node(tree, node->columns, kFanout, node->height + 1));
    append_lane(*tree.root, least_in(*node), {.child = node});
    node->parent = tree.root;
  }
  sibling->parent = node->parent;
  add_lane(tree, geometry, node->parent, least_in(*sibling), {.child = sibling});
}

void Forest::adopt(Node* from, Node* to, Node::Link link) {
  if (to->height > 0)
    link.child->parent = to;
  else
    records_[link.entry.handle].moved(link.entry, from, to);
}

void Forest::prefetch_for_erase(const Node& leaf, std::uint32_t handle) {
  if (leaf.parent && holds_a_least_bound(leaf, leaf.lane_of(handle))) prefetch_node(leaf.parent, leaf.columns);
}

void Forest::erase(Tree& tree, Geometry& geometry, Node* leaf, std::uint32_t handle) {
  const std::size_t lane = leaf->lane_of(handle);
  const bool was_least = holds_a_least_bound(*leaf, lane);
  remove_lane(*leaf, lane);
  if (leaf->parent && leaf->count < kSparsestLeaf) return dissolve(tree, geometry, leaf);
  if (leaf->count == 0) return free_node(std::exchange(tree.root, nullptr));
  if (was_least) tighten(tree, leaf);
  if (leaf->capacity > kSmallestRoot && leaf->count <= leaf->capacity / 4) resize_root(tree, leaf->capacity / 2);
}

// An inner root has at least two children, so some other leaf is left to take the entries.
void Forest::dissolve(Tree& tree, Geometry& geometry, Node* leaf) {
  for (std::size_t lane = 0; lane < leaf->count; ++lane) weir::prefetch(&records_[leaf->links()[lane].entry.handle]);
  Node* above = leaf->parent;
  remove_lane(*above, lane_in_parent(*leaf));
  while (above->count == 0) {
    Node* empty = std::exchange(above, above->parent);
    remove_lane(*above, lane_in_parent(*empty));
    free_node(empty);
  }
  tighten(tree, above);
  while (tree.root->height > 0 && tree.root->count == 1) {
    Node* needless = tree.root;
    set_root(tree, needless->links()[0].child);
    free_node(needless);
  }

  Row row{};
  for (std::size_t lane = 0; lane < leaf->count; ++lane) {
    read_lane(*leaf, lane, row);
    Descent descent{&tree};
    descend({&descent, 1}, geometry, row);
    adopt(leaf, descent.node, leaf->links()[lane]);
    add_lane(tree, geometry, descent.node, row, leaf->links()[lane]);
  }
  free_node(leaf);
}

// Most keys have very few rows, so a tree that is a single leaf takes only the room that it needs.
void Forest::resize_root(Tree& tree, std::size_t capacity) {
  Node* old = tree.root;
  set_root(tree, make_node(tree, old->columns, capacity, 0));
  Row row{};
  for (std::size_t lane = 0; lane < old->count; ++lane) {
    read_lane(*old, lane, row);
    append_lane(*tree.root, row, old->links()[lane]);
    adopt(old, tree.root, old->links()[lane]);
  }
  free_node(old);
}

Node* Forest::make_node(const Tree& tree, std::size_t columns, std::size_t capacity, std::size_t height) {
  Node* node = new (pool_.allocate(Node::bytes(columns, capacity))) Node{.key = tree.key, .layout = tree.layout};
  node->columns = columns, node->capacity = capacity, node->height = height;
  clear_lanes(*node);
  return node;
}

void Forest::free_node(Node* node) { pool_.free(node, Node::bytes(node->columns, node->capacity)); }

}  // namespace weir::match
