#include "match/placer.h"

#include <algorithm>

namespace weir::match {
namespace {

/// Beyond this many rows, entries are marked doubtful just so that they can say where their record lists them.
constexpr std::size_t kMostRowsSearched = 512;

void prefetch_leaves(const Record& record, std::size_t first, std::size_t columns) {
  for (std::size_t i = first; i < std::min(first + Forest::kTogether, record.leaves.size()); ++i)
    if (record.leaves[i]) prefetch_node(record.leaves[i], columns);
}

}  // namespace

void Placer::place(std::uint32_t handle, const Filter& filter, Like like) {
  if (like) records_.prefetch(like->handle);
  filter.terms(terms_);
  if (like) meet(handle, *like);
  const bool doubtful = !filter.terms_are_exact() || terms_.size() > 1;
  bool exact = filter.terms_are_exact();
  for (const Term& term : terms_) exact &= place_rows(handle, term, doubtful, like);
  records_[handle].checked = !exact;
  if (!exact) records_[handle].check = filter;
}

void Placer::place(std::uint32_t handle, const Term& term, Like like) {
  if (like) meet(handle, *like);
  const bool exact = place_rows(handle, term, false, like);
  records_[handle].checked = !exact;
  if (!exact) records_[handle].check = Filter::of(term);
}

void Placer::meet(std::uint32_t handle, Forest::Likeness like) {
  WEIR_CHECK(like.handle != handle && records_.is_live(like.handle));
  if (like.outgoing) records_[handle].tag = records_[like.handle].tag;
}

bool Placer::place_rows(std::uint32_t handle, const Term& term, bool doubtful, Like like) {
  Record& record = records_[handle];
  if (like) prefetch_leaves(records_[like->handle], record.leaves.size(), kGateColumns);
  plan_.make(term, catalog_);
  const std::span<const Key> keys = plan_.keys;
  const std::size_t rows = keys.size() * plan_.rows.size();
  const Entry entry{record.tag, handle, doubtful || !plan_.exact || plan_.may_repeat || rows > kMostRowsSearched};
  record.leaves.reserve(record.leaves.size() + rows);
  for (const Row& row : plan_.rows)
    for (std::size_t i = 0; i < keys.size(); i += Forest::kTogether)
      place_row(*plan_.layout, keys.subspan(i, std::min(Forest::kTogether, keys.size() - i)), row, entry, like);
  return plan_.exact;
}

// Two filters with the same keys list their leaves in the same order, which is how a row finds its counterpart.
void Placer::place_row(Layout& layout, std::span<const Key> keys, const Row& row, Entry entry, Like like) {
  const std::size_t placed = records_[entry.handle].leaves.size();
  if (layout.keyed)
    for (const Key key : keys) layout.anchor->keyed.prefetch(key);
  if (like) prefetch_leaves(records_[like->handle], placed + Forest::kTogether, layout.geometry.columns);

  Node** counterparts = nullptr;
  if (like && placed + keys.size() <= records_[like->handle].leaves.size())
    counterparts = &records_[like->handle].leaves[placed];
  std::array<Forest::Descent, Forest::kTogether> descents;
  // A new tree can move others, whose addresses must then be taken again.
  for (bool planted = true; std::exchange(planted, false);)
    for (std::size_t i = 0; i < keys.size(); ++i) {
      Tree& tree = bucket_for(layout, keys[i]).tree(layout.id);
      if (!tree.root) forest_.plant(tree, layout.geometry), ++layout.trees, planted = true;
      Node* beside = counterparts ? counterparts[i] : nullptr;
      descents[i] = {&tree, beside && beside->layout == layout.id && beside->key == keys[i] ? beside : nullptr};
    }
  forest_.insert(std::span(descents).first(keys.size()), layout.geometry, row, entry,
                 like.value_or(Forest::Likeness{}));
  for (std::size_t i = 0; i < keys.size(); ++i)
    if (descents[i].overwrote) counterparts[i] = nullptr;
}

Bucket& Placer::bucket_for(const Layout& layout, Key key) {
  if (layout.keyed) return layout.anchor->keyed.find_or_add(key);
  return layout.anchor ? layout.anchor->unkeyed : catalog_.everywhere();
}

// Erasing one row can move the others, so each leaf is read from the record only when its turn comes.
void Placer::displace(std::uint32_t handle) {
  Record& record = records_[handle];
  auto& leaves = record.leaves;
  while (!leaves.empty()) {
    const std::size_t first = leaves.size() - std::min(Forest::kTogether, leaves.size());
    prefetch_leaves(record, first, kGateColumns);
    for (std::size_t i = first; i < leaves.size(); ++i) {
      if (!leaves[i]) continue;
      if (const Layout& layout = catalog_[leaves[i]->layout]; layout.keyed)
        layout.anchor->keyed.prefetch(leaves[i]->key);
      Forest::prefetch_for_erase(*leaves[i], handle);
    }
    while (leaves.size() > first) {
      Node* leaf = leaves.back();
      leaves.pop_back();
      if (leaf) erase_row(handle, leaf);
    }
  }
}

void Placer::erase_row(std::uint32_t handle, Node* leaf) {
  Layout& layout = catalog_[leaf->layout];
  Bucket& bucket = bucket_for(layout, leaf->key);
  Tree& tree = bucket.tree(layout.id);
  forest_.erase(tree, layout.geometry, leaf, handle);
  if (tree.root) return;
  bucket.drop(tree);
  if (layout.keyed && bucket.empty()) layout.anchor->keyed.erase(bucket);
  if (--layout.trees == 0) catalog_.forget(layout);
}

void Placer::transfer(std::uint32_t from, std::uint32_t to) {
  records_[to] = std::move(records_[from]);
  for (Node* leaf : records_[to].leaves) leaf->links()[leaf->lane_of(from)].entry.handle = to;
}

}  // namespace weir::match
