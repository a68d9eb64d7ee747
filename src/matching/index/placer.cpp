#include "matching/index/placer.h"

#include <algorithm>

namespace weir::match {
namespace {

/// What to prefetch of a leaf whose layout is not yet known.
constexpr std::size_t kUsualColumns = 3;

/// Returns whether the row then accepts no more than the range does.
bool fill_bounds(const Layout::Place& place, const Condition& range, ExactRow& row) {
  const auto [low, high] = range.interval;
  if (place.has_low) {
    row.bounds[place.column] = low;
    row.words[place.column] = range.has_low() ? word_of(place.axis->scale(low)) : kAnyNumber;
  }
  if (const std::size_t column = place.column + place.has_low; place.has_high) {
    row.bounds[column] = -high;
    row.words[column] = range.has_high() ? word_of(-place.axis->scale(high)) : kAnyNumber;
  }
  return place.has_low >= range.has_low() && place.has_high >= range.has_high();
}

}  // namespace

void Placer::prefetch_leaves(Record& record, std::size_t first, std::size_t columns) {
  const std::span<const NodeId> leaves = record.leaves.all();
  for (std::size_t i = first; i < std::min(first + TreeWriter::kBatchSize, leaves.size()); ++i)
    prefetch_node(pool_, leaves[i], columns);
}

void Placer::prefetch_around(Node& leaf) {
  catalog_.layout(leaf.layout).table->buckets.start(leaf.key);
  leaf.prefetch_details(leaf.count - 1, leaf.count + 1);
  if (leaf.width.columns > kUsualColumns) prefetch_node(pool_, leaf.id, leaf.width.columns, leaf.capacity);
  if (leaf.parent) prefetch_node(pool_, leaf.parent, leaf.width.columns);
}

// Each pass reads the memory that the pass before it prefetched.
void Placer::prefetch(std::span<const std::uint32_t> handles) {
  constexpr std::size_t kMaxRows = 64;
  records_.prefetch_next_free();
  for (const std::uint32_t handle : handles) records_.prefetch(handle);
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    Record& record = records_[handle];
    record.leaves.prefetch();
    record.filter.prefetch();
    if (record.checks) weir::prefetch(pool_[record.checks], record.check_lines * Pool::kLineBytes);
  }
  leaves_.clear();
  for (const std::uint32_t handle : handles) {
    if (!records_.is_live(handle)) continue;
    const std::span<const NodeId> leaves = records_[handle].leaves.all();
    leaves_.insert(leaves_.end(), leaves.begin(), leaves.begin() + std::min(kMaxRows, leaves.size()));
  }
  for (const NodeId leaf : leaves_) prefetch_node(pool_, leaf, kUsualColumns);
  for (const NodeId leaf : leaves_) prefetch_around(node_at(pool_, leaf));
}

void Placer::place(std::uint32_t handle, const Filter& filter, std::uint32_t similar) {
  records_.prefetch(similar);
  Record& record = records_[handle];
  record.filter = filter;
  reader_.read(filter);
  if (similar != kNoHandle) {
    WEIR_CHECK(similar != handle && records_.is_live(similar));
    prefetch_leaves(records_[similar], 0, kUsualColumns);
  }

  bool may_repeat = reader_.terms() > 1;
  placings_.resize(reader_.terms());
  keys_.clear();
  key_ends_.clear();
  for (std::size_t i = 0; i < reader_.terms(); ++i) {
    placings_[i].layout = &plan_->acquire_layout(reader_.term(i));
    record.placement = record.placement * SplitMix::kStep + placings_[i].layout->signature;
    const Table& table = *placings_[i].layout->table;
    list_keys(table, reader_.term(i));
    may_repeat |= keys_.size() > 1 && !table.keys.empty() && table.keys.front().facet == Facet::infix;
  }

  checks_.begin({.tag = record.tag, .handle = handle, .may_repeat = may_repeat}, filter, reader_.remainder(),
                reader_.terms());
  const bool can_be_sure =
      !may_repeat && reader_.remainder().empty() && reader_.is_complete() && record.tag < kCandidate;
  for (std::size_t i = 0; i < reader_.terms(); ++i) {
    auto& [layout, slot] = placings_[i];
    const std::uint32_t undecided = fill_row(*layout, reader_.term(i), slot.row);
    slot.link = can_be_sure && !undecided ? record.tag : checks_.add(reader_.term(i), undecided, reader_.is_complete());
    slot.owner.handle = handle;
  }
  if (const Bytes block = checks_.block(); !block.empty()) {
    record.check_lines = block.size() / Pool::kLineBytes;
    record.checks = pool_.allocate(record.check_lines);
    std::ranges::copy(block, pool_[record.checks]);
    for (Placing& placing : placings_) placing.slot.link += record.checks << 2;
  }

  record.leaves.reserve(keys_.size(), pool_);
  for (std::size_t i = 0, at = 0; i < placings_.size(); at = key_ends_[i++]) {
    auto& [layout, slot] = placings_[i];
    layout->geometry.observe(slot.row.words);
    for (std::size_t c = 0; c < layout->geometry.columns; ++c)
      layout->box[c] = layout->geometry.unite(c, layout->box[c], slot.row.words[c]);
    for (; at < key_ends_[i]; at += TreeWriter::kBatchSize)
      insert(*layout, {&keys_[at], std::min(TreeWriter::kBatchSize, key_ends_[i] - at)}, slot, similar);
    catalog_.release(*layout);
  }
  checks_.clear();
  reader_.clear();
}

void Placer::list_keys(const Table& table, Conditions term) {
  const std::size_t first = keys_.size();
  keys_.push_back(0);
  for (const Feature& feature : table.keys) {
    const Condition& set = *key_condition(term, feature);
    const std::size_t before = keys_.size() - first;
    keys_.resize(first + before * set.size());
    for (std::size_t member = set.size(); member-- > 0;)
      for (std::size_t i = 0; i < before; ++i)
        keys_[first + member * before + i] =
            &feature == table.keys.data() ? set.key(member) : join_keys(keys_[first + i], set.key(member));
  }
  for (std::size_t i = first; i < std::min(keys_.size(), first + TreeWriter::kBatchSize); ++i)
    table.buckets.start(keys_[i]);
  key_ends_.push_back(keys_.size());
}

std::uint32_t Placer::fill_row(const Layout& layout, Conditions term, ExactRow& row) const {
  row.bounds.fill(-Interval::kInfinity);
  for (std::size_t c = 0; c < kMaxColumns; ++c) row.words[c] = c < layout.geometry.bounds ? kNoBound : kEveryBin;
  const auto& keys = layout.table->keys;
  std::uint32_t undecided = 0;
  for (std::size_t i = 0; i < term.size(); ++i) {
    const Condition& condition = term[i];
    if (keys.size() == 1 && keys.front() == condition.feature && condition.can_be_key()) continue;
    const auto place = std::ranges::find(layout.places, condition.feature, &Layout::Place::feature);
    bool is_exact = place != layout.places.end();
    if (is_exact && condition.feature.is_set)
      row.words[place->column] &= place->axis->bins->mask_for(condition, is_exact);
    else if (is_exact)
      is_exact = fill_bounds(*place, condition, row);
    undecided |= std::uint32_t{!is_exact} << i;
  }
  return undecided;
}

// Two filters with the same keys list their leaves in the same order, which is how a row finds its counterpart.
void Placer::insert(Layout& layout, std::span<const Key> keys, Slot& slot, std::uint32_t similar) {
  KeyTable& buckets = layout.table->buckets;
  const std::size_t placed = records_[slot.owner.handle].leaves.all().size();
  if (placed > 0)
    for (const Key key : keys) buckets.start(key);
  std::span<const NodeId> counterparts;
  if (similar != kNoHandle && placed + keys.size() <= records_[similar].leaves.all().size()) {
    counterparts = records_[similar].leaves.all().subspan(placed);
    prefetch_leaves(records_[similar], placed + TreeWriter::kBatchSize, layout.geometry.columns);
  }

  std::array<TreeWriter::Descent, TreeWriter::kBatchSize> descents;
  // A new tree can move others, whose addresses must then be taken again.
  for (bool moved = true; moved;) {
    moved = false;
    for (std::size_t i = 0; i < keys.size(); ++i) {
      Tree& tree = buckets.find_or_add(keys[i]).tree(layout.id);
      if (!tree.root) {
        writer_.create_root(tree, layout.geometry);
        ++layout.uses;
        moved = i > 0;
      }
      const Node* beside = counterparts.empty() ? nullptr : &node_at(pool_, counterparts[i]);
      descents[i] = {&tree, beside && beside->layout == layout.id && beside->key == keys[i] ? beside->id : 0};
    }
  }
  writer_.insert(std::span(descents).first(keys.size()), layout.geometry, slot, similar);
}

// The old rows pass to another handle, and stay as a guide until the new ones are in.
void Placer::replace(std::uint32_t handle, Filter filter) {
  WEIR_CHECK(records_.is_live(handle));
  const std::uint32_t outgoing = records_.acquire(records_[handle].tag);
  std::swap(records_[handle], records_[outgoing]);
  prefetch_leaves(records_[outgoing], 0, kUsualColumns);
  for (std::uint32_t place = 0; const NodeId id : records_[outgoing].leaves.all()) {
    Node& leaf = node_at(pool_, id);
    leaf.handles()[kernels_.slot_of_owner(leaf, {handle, place++})] = outgoing;
  }
  place(handle, filter, outgoing);
  remove(outgoing, SparseLeaf::dissolve);
}

// Erasing one row can move the others, so each leaf is read from the record only when its turn comes.
void Placer::remove(std::uint32_t handle, SparseLeaf sparse) {
  WEIR_CHECK(records_.is_live(handle));
  Record& record = records_[handle];
  const std::span<const NodeId> leaves = record.leaves.all();
  for (std::uint32_t first = 0; first < leaves.size(); first += TreeWriter::kBatchSize) {
    const std::uint32_t end = std::min(first + TreeWriter::kBatchSize, leaves.size());
    prefetch_leaves(record, first, kUsualColumns);
    for (std::uint32_t place = first; place < end; ++place) prefetch_around(node_at(pool_, leaves[place]));
    for (std::uint32_t place = first; place < end; ++place)
      erase({handle, place}, node_at(pool_, leaves[place]), sparse);
  }
  for (Pool::Line line = record.checks; line < record.checks + record.check_lines;) {
    const Check& check = *reinterpret_cast<const Check*>(pool_[line]);
    check.release(catalog_);
    line += check.lines();
  }
  if (record.checks) pool_.free(record.checks, record.check_lines);
  records_.release(handle);
}

void Placer::erase(Owner owner, Node& leaf, SparseLeaf sparse) {
  Layout& layout = catalog_.layout(leaf.layout);
  Bucket& bucket = layout.table->buckets.find(leaf.key);
  Tree& tree = bucket.tree(layout.id);
  writer_.erase(tree, layout.geometry, leaf, owner, sparse);
  if (tree.root) return;
  bucket.drop(tree);
  if (bucket.empty()) layout.table->buckets.erase(bucket);
  catalog_.release(layout);
}

bool Placer::is_as_planned(std::uint32_t handle) {
  reader_.read(records_[handle].filter);
  std::uint64_t placement = 0;
  for (std::size_t i = 0; i < reader_.terms(); ++i) {
    Layout& layout = plan_->acquire_layout(reader_.term(i));
    placement = placement * SplitMix::kStep + layout.signature;
    catalog_.release(layout);
  }
  reader_.clear();
  return placement == records_[handle].placement;
}

}  // namespace weir::match
