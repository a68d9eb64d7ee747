#include "matching/index/placer.h"

#include <algorithm>

namespace weir::match {
namespace {

/// Beyond this many rows, entries are marked doubtful just so that they can say where their record lists them.
constexpr std::size_t kMostRowsSearched = 512;

/// What to prefetch of a leaf whose layout is not yet known.
constexpr std::size_t kUsualColumns = 3;

}  // namespace

void Placer::prefetch_leaves(Record& record, std::size_t first, std::size_t columns) {
  const std::span<const NodeId> leaves = record.leaves();
  for (std::size_t i = first; i < std::min(first + Forest::kTogether, leaves.size()); ++i)
    if (leaves[i]) prefetch_node(pool_, leaves[i], columns);
}

void Placer::prefetch_around(Node& leaf) {
  if (const Layout& layout = catalog_[leaf.layout]; layout.keyed) layout.anchor->keyed.start(leaf.key);
  prefetch_line(leaf.residuals(leaf.count - 1));
  if (leaf.parent) prefetch_node(pool_, leaf.parent, leaf.columns);
}

// Each pass waits for what the one before asked for.
void Placer::prefetch(std::span<const std::uint32_t> handles) {
  constexpr std::size_t kMostRows = 64;
  records_.prefetch_next_free();
  for (const std::uint32_t handle : handles) records_.prefetch(handle);
  for (const std::uint32_t handle : handles)
    if (records_.is_live(handle)) records_[handle].prefetch_leaves();
  leaves_.clear();
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    const std::span<const NodeId> leaves = records_[handle].leaves();
    leaves_.insert(leaves_.end(), leaves.begin(), leaves.begin() + std::min(kMostRows, leaves.size()));
  }
  for (const NodeId leaf : leaves_) prefetch_node(pool_, leaf, kUsualColumns);
  for (const NodeId leaf : leaves_) prefetch_around(node_at(pool_, leaf));
}

void Placer::place(std::uint32_t handle, const Filter& filter, Like like) {
  if (like) records_.prefetch(like.handle);
  filter.terms(terms_);
  if (like) meet(handle, like);
  const bool doubtful = !filter.terms_are_exact() || terms_.size() > 1;
  bool exact = true;
  for (const Term& term : terms_) exact &= place_rows(handle, term, doubtful, like);
  if (exact && filter.terms_are_exact()) return;
  records_[handle].doubt = exact ? Record::Doubt::remainder : Record::Doubt::all;
  records_[handle].check = filter;
}

void Placer::place(std::uint32_t handle, const Term& term, Like like) {
  if (like) meet(handle, like);
  if (place_rows(handle, term, false, like)) return;
  records_[handle].doubt = Record::Doubt::all;
  records_[handle].check = Filter::of(term);
}

void Placer::meet(std::uint32_t handle, Like like) {
  WEIR_CHECK(like.handle != handle && records_.is_live(like.handle));
  if (like.outgoing) records_[handle].tag = records_[like.handle].tag;
}

bool Placer::place_rows(std::uint32_t handle, const Term& term, bool doubtful, Like like) {
  Record& record = records_[handle];
  if (like) prefetch_leaves(records_[like.handle], record.leaves().size(), kUsualColumns);
  plan_.make(term, catalog_);
  const std::span<const Key> keys = plan_.keys;
  const std::size_t rows = keys.size() * plan_.rows.size();
  doubtful |= !plan_.exact || plan_.may_repeat || rows > kMostRowsSearched || record.tag >= Entry::kDoubtful;
  record.reserve(record.leaves().size() + rows, pool_);
  for (const ExactRow& row : plan_.rows) {
    Lane lane{row, doubtful ? Entry::doubtful(handle, 0) : Entry::sure(record.tag, handle)};
    for (std::size_t i = 0; i < keys.size(); i += Forest::kTogether)
      place_row(*plan_.layout, keys.subspan(i, std::min(Forest::kTogether, keys.size() - i)), lane, like);
  }
  return plan_.exact;
}

// Two filters with the same keys list their leaves in the same order, which is how a row finds its counterpart.
void Placer::place_row(Layout& layout, std::span<const Key> keys, Lane& lane, Like like) {
  const std::size_t placed = records_[lane.entry.handle()].leaves().size();
  if (layout.keyed)
    for (const Key key : keys) layout.anchor->keyed.start(key);
  if (like) prefetch_leaves(records_[like.handle], placed + Forest::kTogether, layout.geometry.columns);

  NodeId* counterparts = nullptr;
  if (like && placed + keys.size() <= records_[like.handle].leaves().size())
    counterparts = &records_[like.handle].leaves()[placed];
  std::array<Forest::Descent, Forest::kTogether> descents;
  // A new tree can move others, whose addresses must then be taken again.
  for (bool planted = true; planted;) {
    planted = false;
    for (std::size_t i = 0; i < keys.size(); ++i) {
      Tree& tree = bucket_for(layout, keys[i]).tree(layout.id);
      if (!tree.root) {
        forest_.plant(tree, layout.geometry);
        ++layout.trees;
        planted = true;
      }
      const Node* beside = counterparts && counterparts[i] ? &node_at(pool_, counterparts[i]) : nullptr;
      descents[i] = {&tree, beside && beside->layout == layout.id && beside->key == keys[i] ? beside->id : 0};
    }
  }
  forest_.insert(std::span(descents).first(keys.size()), layout.geometry, lane, like);
  for (std::size_t i = 0; i < keys.size(); ++i)
    if (descents[i].overwrote) counterparts[i] = 0;
}

Bucket& Placer::bucket_for(const Layout& layout, Key key) {
  if (layout.keyed) return layout.anchor->keyed.find_or_add(key);
  return layout.anchor ? layout.anchor->unkeyed : catalog_.everywhere();
}

// Erasing one row can move the others, so each leaf is read from the record only when its turn comes.
void Placer::displace(std::uint32_t handle) {
  Record& record = records_[handle];
  while (const std::size_t size = record.leaves().size()) {
    const std::size_t first = size - std::min(Forest::kTogether, size);
    prefetch_leaves(record, first, kUsualColumns);
    for (const NodeId id : record.leaves().subspan(first))
      if (id) prefetch_around(node_at(pool_, id));
    while (record.leaves().size() > first)
      if (const NodeId id = record.pop()) erase_row(handle, node_at(pool_, id));
  }
}

void Placer::erase_row(std::uint32_t handle, Node& leaf) {
  Layout& layout = catalog_[leaf.layout];
  Bucket& bucket = bucket_for(layout, leaf.key);
  Tree& tree = bucket.tree(layout.id);
  forest_.erase(tree, layout.geometry, leaf, handle);
  if (tree.root) return;
  bucket.drop(tree);
  if (layout.keyed && bucket.empty()) layout.anchor->keyed.erase(bucket);
  if (--layout.trees == 0) catalog_.forget(layout);
}

void Placer::transfer(std::uint32_t from, std::uint32_t to) {
  records_[to].drop_leaves(pool_);
  records_[to].take(records_[from]);
  for (const NodeId id : records_[to].leaves()) {
    Node& leaf = node_at(pool_, id);
    const std::size_t lane = lane_of_handle(leaf, from);
    const Entry entry = entry_at(leaf, lane);
    write_entry(leaf, lane, entry.is_doubtful() ? Entry::doubtful(to, entry.place()) : Entry::sure(entry.link, to));
  }
}

}  // namespace weir::match
