#include "matching/index/placer.h"

#include <algorithm>

namespace weir::match {
namespace {

/// Beyond this many rows, entries are made candidates so that they can hold their index in the record's list of leaves.
/// Otherwise each move would search that list.
constexpr std::size_t kMaxRowsSearched = 512;

/// What to prefetch of a leaf whose layout is not yet known.
constexpr std::size_t kUsualColumns = 3;

}  // namespace

void Placer::prefetch_leaves(Record& record, std::size_t first, std::size_t columns) {
  const std::span<const NodeId> leaves = record.leaves();
  for (std::size_t i = first; i < std::min(first + TreeWriter::kBatchSize, leaves.size()); ++i)
    if (leaves[i]) prefetch_node(pool_, leaves[i], columns);
}

void Placer::prefetch_around(Node& leaf) {
  if (const Layout& layout = catalog_[leaf.layout]; layout.keyed) layout.anchor->keyed.start(leaf.key);
  prefetch_line(leaf.residuals(leaf.count - 1));
  if (leaf.parent) prefetch_node(pool_, leaf.parent, leaf.columns);
}

// Each pass reads the memory that the pass before it prefetched.
void Placer::prefetch(std::span<const std::uint32_t> handles) {
  constexpr std::size_t kMaxRows = 64;
  records_.prefetch_next_free();
  for (const std::uint32_t handle : handles) records_.prefetch(handle);
  for (const std::uint32_t handle : handles)
    if (records_.is_live(handle)) records_[handle].prefetch_leaves();
  leaves_.clear();
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    const std::span<const NodeId> leaves = records_[handle].leaves();
    leaves_.insert(leaves_.end(), leaves.begin(), leaves.begin() + std::min(kMaxRows, leaves.size()));
  }
  for (const NodeId leaf : leaves_) prefetch_node(pool_, leaf, kUsualColumns);
  for (const NodeId leaf : leaves_) prefetch_around(node_at(pool_, leaf));
}

void Placer::place(std::uint32_t handle, const Filter& filter, Hint hint) {
  if (hint) records_.prefetch(hint.handle);
  filter.terms(terms_);
  if (hint) read_hint(handle, hint);
  const bool candidate = !filter.terms_are_exact() || terms_.size() > 1;
  bool exact = true;
  for (const Term& term : terms_) exact &= place_rows(handle, term, candidate, hint);
  if (exact && filter.terms_are_exact()) return;
  records_[handle].recheck = exact ? Record::Recheck::remainder : Record::Recheck::all;
  records_[handle].check = filter;
}

void Placer::place(std::uint32_t handle, const Term& term, Hint hint) {
  if (hint) read_hint(handle, hint);
  if (place_rows(handle, term, false, hint)) return;
  records_[handle].recheck = Record::Recheck::all;
  records_[handle].check = Filter::of(term);
}

void Placer::read_hint(std::uint32_t handle, Hint hint) {
  WEIR_CHECK(hint.handle != handle && records_.is_live(hint.handle));
  if (hint.outgoing) records_[handle].tag = records_[hint.handle].tag;
}

bool Placer::place_rows(std::uint32_t handle, const Term& term, bool candidate, Hint hint) {
  Record& record = records_[handle];
  if (hint) prefetch_leaves(records_[hint.handle], record.leaves().size(), kUsualColumns);
  plan_.make(term, catalog_);
  const std::span<const Key> keys = plan_.keys;
  const std::size_t rows = keys.size() * plan_.rows.size();
  candidate |= !plan_.exact || plan_.may_repeat || rows > kMaxRowsSearched || record.tag >= Entry::kCandidate;
  record.reserve(record.leaves().size() + rows, pool_);
  for (const ExactRow& row : plan_.rows) {
    Slot slot{row, candidate ? Entry::candidate(handle, 0) : Entry::sure(record.tag, handle)};
    for (std::size_t i = 0; i < keys.size(); i += TreeWriter::kBatchSize)
      place_row(*plan_.layout, keys.subspan(i, std::min(TreeWriter::kBatchSize, keys.size() - i)), slot, hint);
  }
  return plan_.exact;
}

// Two filters with the same keys list their leaves in the same order, which is how a row finds its counterpart.
void Placer::place_row(Layout& layout, std::span<const Key> keys, Slot& slot, Hint hint) {
  const std::size_t placed = records_[slot.entry.handle()].leaves().size();
  if (layout.keyed)
    for (const Key key : keys) layout.anchor->keyed.start(key);
  if (hint) prefetch_leaves(records_[hint.handle], placed + TreeWriter::kBatchSize, layout.geometry.columns);

  NodeId* counterparts = nullptr;
  if (hint && placed + keys.size() <= records_[hint.handle].leaves().size())
    counterparts = &records_[hint.handle].leaves()[placed];
  std::array<TreeWriter::Descent, TreeWriter::kBatchSize> descents;
  // A new tree can move others, whose addresses must then be taken again.
  for (bool created = true; created;) {
    created = false;
    for (std::size_t i = 0; i < keys.size(); ++i) {
      Tree& tree = bucket_for(layout, keys[i]).tree(layout.id);
      if (!tree.root) {
        writer_.create_root(tree, layout.geometry);
        ++layout.trees;
        created = true;
      }
      const Node* beside = counterparts && counterparts[i] ? &node_at(pool_, counterparts[i]) : nullptr;
      descents[i] = {&tree, beside && beside->layout == layout.id && beside->key == keys[i] ? beside->id : 0};
    }
  }
  writer_.insert(std::span(descents).first(keys.size()), layout.geometry, slot, hint);
  for (std::size_t i = 0; i < keys.size(); ++i)
    if (descents[i].overwrote) counterparts[i] = 0;
}

Bucket& Placer::bucket_for(const Layout& layout, Key key) {
  if (layout.keyed) return layout.anchor->keyed.find_or_add(key);
  return layout.anchor ? layout.anchor->unkeyed : catalog_.everywhere();
}

// Erasing one row can move the others, so each leaf is read from the record only when its turn comes.
void Placer::remove_rows(std::uint32_t handle, SparseLeaf sparse) {
  Record& record = records_[handle];
  while (const std::size_t size = record.leaves().size()) {
    const std::size_t first = size - std::min(TreeWriter::kBatchSize, size);
    prefetch_leaves(record, first, kUsualColumns);
    for (const NodeId id : record.leaves().subspan(first))
      if (id) prefetch_around(node_at(pool_, id));
    while (record.leaves().size() > first)
      if (const NodeId id = record.pop()) erase_row(handle, node_at(pool_, id), sparse);
  }
}

void Placer::erase_row(std::uint32_t handle, Node& leaf, SparseLeaf sparse) {
  Layout& layout = catalog_[leaf.layout];
  Bucket& bucket = bucket_for(layout, leaf.key);
  Tree& tree = bucket.tree(layout.id);
  writer_.erase(tree, layout.geometry, leaf, handle, sparse);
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
    const std::size_t slot = slot_of_handle(leaf, from);
    const Entry entry = entry_at(leaf, slot);
    write_entry(leaf, slot, entry.is_candidate() ? Entry::candidate(to, entry.place()) : Entry::sure(entry.link, to));
  }
}

}  // namespace weir::match
