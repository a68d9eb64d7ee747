#include "matching/constants/box_tree.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/lanes.h"
#include "base/prefetch.h"

namespace weir::match::constants {
namespace {

constexpr std::size_t kFewestInALeaf = 4;

std::size_t lines_of(const Node& node) { return sizeof(Node) / sizeof(Column) + node.columns(); }

std::size_t slot_in_parent(const Node& node) {
  return std::ranges::find(node.parent->children, &node) - node.parent->children.begin();
}

/// Makes the node's box in its parent as small as it can be.
void fit_box(const Node& node) {
  const std::size_t slot = slot_in_parent(node);
  for (std::size_t dimension = 0; dimension < node.dimensions; ++dimension) {
    float low = INFINITY, high = -INFINITY;
    for (std::size_t each = 0; each < node.count; ++each) {
      low = std::min(low, node.lows()[dimension][each]);
      high = std::max(high, node.highs()[dimension][each]);
    }
    node.parent->lows()[dimension][slot] = low;
    node.parent->highs()[dimension][slot] = high;
  }
}

void stretch(Node& node, std::size_t slot, const Coordinates& point) {
  for (std::size_t dimension = 0; dimension < node.dimensions; ++dimension) {
    float &low = node.lows()[dimension][slot], &high = node.highs()[dimension][slot];
    low = std::min(low, point[dimension]);
    high = std::max(high, point[dimension]);
  }
}

void copy_slot(const Node& from, std::size_t slot, Node& to, std::size_t place) {
  for (std::size_t column = 0; column < from.columns(); ++column) to.lows()[column][place] = from.lows()[column][slot];
  to.notes[place] = from.notes[slot];
  if (!from.is_leaf) {
    to.children[place] = from.children[slot];
  } else {
    to.points.entries[place] = from.points.entries[slot];
    to.points.links[place] = from.points.links[slot];
    to.points.required[place] = from.points.required[slot];
  }
}

void adopt(Node& parent, std::size_t slot, Node& child) {
  child.parent = &parent;
  parent.children[slot] = &child;
  parent.notes[slot] = child.is_leaf;
}

/// The last slot takes its place.
void vacate(Node& node, std::size_t slot) {
  copy_slot(node, --node.count, node, slot);
  for (std::size_t column = 0; column < node.columns(); ++column) node.lows()[column][node.count] = NAN;
}

using Prices = std::array<float, kSlots>;

/// For each child, how much its box would have to grow. Of those that hold the point already, the smallest is cheapest.
Prices prices_of(const Node& node, const Coordinates& point, const Coordinates& costs) {
  constexpr float kWeightOfSize = 0x1p-20F;
  Prices prices{};
  for (std::size_t dimension = 0; dimension < node.dimensions; ++dimension) {
    const Column &lows = node.lows()[dimension], &highs = node.highs()[dimension];
    const float at = point[dimension], cost = costs[dimension];
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      const float low = lows[slot], high = highs[slot];
      const float raised = at > low ? at : low, nearest = raised < high ? raised : high;
      prices[slot] += cost * (std::abs(at - nearest) + kWeightOfSize * (high - low));
    }
  }
  return prices;
}

/// It has no branch to mispredict. A free slot's price is NaN, which is never the least.
std::size_t cheapest(const Prices& prices) {
  float least = INFINITY;
  for (const float price : prices) least = price < least ? price : least;
  return std::countr_zero(lanes::between(prices.data(), least, least));
}

/// The middles of a full node's slots, on the dimension in which they lie farthest apart.
std::array<float, kSlots> places_to_split_by(const Node& node, const Coordinates& costs) {
  std::array<float, kSlots> best{};
  float widest = -1;
  for (std::size_t dimension = 0; dimension < node.dimensions; ++dimension) {
    std::array<float, kSlots> places;
    for (std::size_t slot = 0; slot < kSlots; ++slot)
      places[slot] = (node.lows()[dimension][slot] + node.highs()[dimension][slot]) / 2;
    const float mean = std::reduce(places.begin(), places.end()) / kSlots;
    float width = 0;
    for (const float place : places) width += costs[dimension] * std::abs(place - mean);
    if (width <= widest) continue;
    widest = width;
    best = places;
  }
  return best;
}

}  // namespace

BoxTree::~BoxTree() {
  if (root_) free_node(root_);
}

Node* BoxTree::make_node(bool is_leaf) {
  const Node head{nullptr, 0, dimensions_, is_leaf};
  lines_ += lines_of(head);
  Node* const node = new (std::allocator<Column>().allocate(lines_of(head))) Node(head);
  for (std::size_t column = 0; column < node->columns(); ++column) node->lows()[column].fill(NAN);
  return node;
}

void BoxTree::free_node(Node* node) {
  for (std::size_t slot = 0; !node->is_leaf && slot < node->count; ++slot) free_node(node->children[slot]);
  lines_ -= lines_of(*node);
  std::allocator<Column>().deallocate(reinterpret_cast<Column*>(node), lines_of(*node));
}

void BoxTree::insert(std::uint32_t entry, std::uint16_t terms_needed, const Coordinates& point,
                     const Coordinates& costs, Entries& entries) {
  if (!root_) root_ = make_node(/*is_leaf=*/true);
  Node* node = root_;
  std::size_t depth = 0;
  for (; !node->is_leaf; ++depth) {
    const std::size_t slot = cheapest(prices_of(*node, point, costs));
    prefetch_to_write(node->children[slot], sizeof(Node) + (node->notes[slot] ? 1 : 2) * dimensions_ * sizeof(Column));
    stretch(*node, slot, point);
    node = node->children[slot];
  }
  if (node->count == kSlots) {
    Node& sibling = split(*node, depth > std::bit_width(size_) / 2u + 2, costs, entries);
    const Prices prices = prices_of(*node->parent, point, costs);
    if (prices[slot_in_parent(sibling)] < prices[slot_in_parent(*node)]) node = &sibling;
    for (const Node* below = node; below->parent; below = below->parent)
      stretch(*below->parent, slot_in_parent(*below), point);
  }
  const std::size_t slot = node->count++;
  for (std::size_t dimension = 0; dimension < dimensions_; ++dimension)
    node->lows()[dimension][slot] = point[dimension];
  node->notes[slot] = terms_needed;
  node->points.entries[slot] = entry;
  node->points.links[slot] = entries[entry].link;
  node->points.required[slot] = entries[entry].required;
  entries[entry].leaf = node;
  ++size_;
}

void BoxTree::push_down(Node& node) {
  Node& above = *make_node(/*is_leaf=*/false);
  if (node.parent)
    adopt(*node.parent, slot_in_parent(node), above);
  else
    root_ = &above;
  adopt(above, above.count++, node);
  is_one_leaf_ = false;
}

Node& BoxTree::split(Node& node, bool is_too_deep, const Coordinates& costs, Entries& entries) {
  if (node.parent && node.parent->count == kSlots && is_too_deep) split(*node.parent, is_too_deep, costs, entries);
  if (!node.parent || node.parent->count == kSlots) push_down(node);
  const std::array<float, kSlots> places = places_to_split_by(node, costs);
  Node& sibling = *make_node(node.is_leaf);
  adopt(*node.parent, node.parent->count++, sibling);
  for (std::size_t slot = kSlots; slot-- > 0;) {
    const unsigned equal_and_later = lanes::between(places.data(), places[slot], places[slot]) >> slot << slot;
    const std::size_t rank = std::popcount(lanes::between(places.data(), -INFINITY, places[slot]) ^ equal_and_later);
    if (rank < kSlots / 2) continue;
    if (!node.is_leaf)
      node.children[slot]->parent = &sibling;
    else
      entries[node.points.entries[slot]].leaf = &sibling;
    copy_slot(node, slot, sibling, sibling.count++);
    vacate(node, slot);
  }
  fit_box(node);
  fit_box(sibling);
  return sibling;
}

void BoxTree::prefetch_leaf(const Node& leaf) const {
  prefetch_to_write(&leaf, sizeof(Node) + dimensions_ * sizeof(Column));
}

// Fitting a leaf's box costs cache misses in its parent, so that is done only now and then.
void BoxTree::erase(std::uint32_t entry, Entries& entries, Evicted& evicted) {
  Node* node = entries[entry].leaf;
  prefetch_leaf(*node);
  const auto& held = node->points.entries;
  vacate(*node, std::ranges::find(held, entry) - held.begin());
  --size_;
  if (node->count >= (node->parent ? kFewestInALeaf : 1)) {
    if (node->parent && node->count % 4 == 0) fit_box(*node);
    return;
  }
  evicted.insert(evicted.end(), held.begin(), held.begin() + node->count);
  size_ -= node->count;
  Node* parent = node->parent;
  if (parent) vacate(*parent, slot_in_parent(*node));
  free_node(node);
  if (!parent) {
    root_ = nullptr;
    return;
  }
  for (const Node* each = parent; each->parent; each = each->parent) fit_box(*each);
  if (parent->count > 1) return;
  // An only child takes the place of its parent.
  Node& child = *parent->children[0];
  child.parent = nullptr;
  if (parent->parent)
    adopt(*parent->parent, slot_in_parent(*parent), child);
  else
    root_ = &child;
  parent->count = 0;
  free_node(parent);
  is_one_leaf_ = root_->is_leaf;
}

void list_entries(const Node& node, std::vector<std::uint32_t>& entries) {
  for (std::size_t slot = 0; slot < node.count; ++slot) {
    if (node.is_leaf)
      entries.push_back(node.points.entries[slot]);
    else
      list_entries(*node.children[slot], entries);
  }
}

const Node& some_leaf_under(const Node& node, SplitMix& random) {
  return node.is_leaf ? node : some_leaf_under(*node.children[random.next() % node.count], random);
}

}  // namespace weir::match::constants
