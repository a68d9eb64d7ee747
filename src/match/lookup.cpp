#include <algorithm>

#include "match/core.h"

namespace weir {

using namespace match;

void Index::Core::match(EventView event, std::vector<std::uint32_t>& tags) {
  const std::span<const Reading> readings = shapes_.readings(event);
  findings_.tags = &tags;
  buckets_.clear();
  bool has_infixes = false;
  for (const Reading& reading : readings) {
    Axis& axis = *reading.axis;
    has_infixes |= reading.facet == Facet::infix;
    const std::optional<Key> key = reading.key(event);
    if (!key) continue;
    const double position = position_of(reading.facet, *key);
    axis.position = {position, -position};
    if (!axis.unkeyed.empty()) buckets_.push_back(&axis.unkeyed);
    if (!axis.keyed.empty()) buckets_.push_back(&axis.keyed.find(*key));
  }

  // Only now is every position known.
  search(everywhere_);
  for (Bucket* bucket : buckets_) search(*bucket);
  if (has_infixes)
    for (const Reading& reading : readings)
      if (reading.facet == Facet::infix) search_infixes(*reading.axis, event.text(reading.index));

  for (const Reading& reading : readings) reading.axis->clear_position();
  if (!findings_.doubtful.empty()) settle_doubts(event);
}

void Index::Core::search(Bucket& bucket) {
  for (const Tree& tree : bucket.trees()) {
    const Layout& layout = catalog_[tree.layout];
    const std::size_t columns = layout.geometry.columns;
    Row values;
    bool open = true;
    for (std::size_t c = 0; c < columns; ++c) {
      values[c] = *layout.positions[c];
      open &= values[c] >= (c < kGateColumns ? tree.gate[c] : -kUnusedLane);
    }
    if (!open) continue;
    prefetch_node(tree.root, columns, tree.root_capacity);
    kernels_.search(tree.root, values, findings_);
  }
}

// A run that recurs in the text is searched once, or a long and dull string would find the same rows without end.
void Index::Core::search_infixes(const Axis& axis, Bytes text) {
  if (axis.keyed.empty()) return;
  hits_.clear();
  const std::size_t length = axis.dimension.length;
  for (std::size_t at = 0; at + length <= text.size(); ++at)
    if (const Key key = text_key(text.substr(at, length)); !axis.keyed.find(key).empty()) hits_.push_back(key);
  std::ranges::sort(hits_);
  hits_.erase(std::unique(hits_.begin(), hits_.end()), hits_.end());
  for (const Key key : hits_) search(axis.keyed.find(key));
}

void Index::Core::settle_doubts(const EventView& event) {
  auto& handles = findings_.doubtful;
  for (const Handle handle : handles) __builtin_prefetch(&records_[handle].check);
  for (const Handle handle : handles) records_[handle].check.prefetch();
  for (const Handle handle : handles) {
    Record& record = records_[handle];
    if (std::exchange(record.settled, true)) continue;
    if (!record.checked || record.check.accepts(event)) findings_.tags->push_back(record.tag);
  }
  for (const Handle handle : handles) records_[handle].settled = false;
  handles.clear();
}

void Index::Core::prefetch(EventView event) {
  for (const Reading& reading : shapes_.readings(event)) {
    const KeyTable& table = reading.axis->keyed;
    if (table.empty()) continue;
    if (const std::optional<Key> key = reading.key(event)) table.prefetch(*key);
  }
}

}  // namespace weir
