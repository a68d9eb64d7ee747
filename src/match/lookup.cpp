#include "match/lookup.h"

#include <algorithm>

namespace weir::match {

void Lookup::match(std::span<const Bytes> events, std::span<std::vector<std::uint32_t>> tags) {
  for (std::size_t first = 0; first < events.size(); first += kTogether) {
    const std::size_t count = std::min(kTogether, events.size() - first);
    for (std::size_t i = 1; i < count; ++i) prefetch(events[first + i]);
    for (std::size_t i = 0; i < count; ++i) {
      findings_[i].tags = &tags[first + i];
      start_probes(events[first + i], findings_[i]);
    }
    if (queue_.empty()) continue;
    kernels_.search(probes_.data(), queue_);
    probes_.clear(), queue_.clear();
    prefetch_checks(std::span(findings_).first(count));
    for (std::size_t i = 0; i < count; ++i)
      if (!findings_[i].doubtful.empty()) settle_doubts(events[first + i], findings_[i]);
  }
}

void Lookup::prefetch(const EventView& event) {
  for (const Reading& reading : shapes_.readings(event)) {
    const KeyTable& table = reading.axis->keyed;
    if (table.empty()) continue;
    if (const std::optional<Key> key = reading.key(event)) table.prefetch(*key);
  }
}

void Lookup::start_probes(const EventView& event, Findings& findings) {
  const std::span<const Reading> readings = shapes_.readings(event);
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
  if (!catalog_.everywhere().empty()) start_probes(catalog_.everywhere(), findings);
  for (Bucket* bucket : buckets_) start_probes(*bucket, findings);
  if (has_infixes)
    for (const Reading& reading : readings)
      if (reading.facet == Facet::infix) start_infix_probes(*reading.axis, event.text(reading.index), findings);
  for (const Reading& reading : readings) reading.axis->clear_position();
}

void Lookup::start_probes(Bucket& bucket, Findings& findings) {
  for (const Tree& tree : bucket.trees()) {
    const Layout& layout = catalog_[tree.layout];
    const std::size_t columns = layout.geometry.columns;
    bool open = true;
    for (std::size_t c = 0; c < columns; ++c)
      open &= *layout.positions[c] >= (c < kGateColumns ? tree.gate[c] : -kUnusedLane);
    if (!open) continue;
    prefetch_node(tree.root, columns, tree.root_capacity);
    queue_.push_back({tree.root, probes_.size()});
    Probe& probe = probes_.emplace_back();
    probe.findings = &findings;
    for (std::size_t c = 0; c < columns; ++c) probe.values[c] = *layout.positions[c];
  }
}

// A run that recurs in the text is searched once, or a long and dull string would find the same rows without end.
void Lookup::start_infix_probes(const Axis& axis, Bytes text, Findings& findings) {
  if (axis.keyed.empty()) return;
  infixes_.clear();
  for (std::size_t at = 0, length = axis.dimension.length; at + length <= text.size(); ++at)
    axis.keyed.prefetch(infixes_.emplace_back(text_key(text.substr(at, length))));
  std::erase_if(infixes_, [&](Key key) { return axis.keyed.find(key).empty(); });
  std::ranges::sort(infixes_);
  infixes_.erase(std::unique(infixes_.begin(), infixes_.end()), infixes_.end());
  for (const Key key : infixes_) start_probes(axis.keyed.find(key), findings);
}

void Lookup::prefetch_checks(std::span<const Findings> all) {
  for (const Findings& findings : all)
    for (const std::uint32_t handle : findings.doubtful) weir::prefetch(&records_[handle], sizeof(Record));
  for (const Findings& findings : all)
    for (const std::uint32_t handle : findings.doubtful) records_[handle].check.prefetch();
}

void Lookup::settle_doubts(const EventView& event, Findings& findings) {
  for (const std::uint32_t handle : findings.doubtful) {
    Record& record = records_[handle];
    if (std::exchange(record.settled, true)) continue;
    if (!record.checked || record.check.accepts(event)) findings.tags->push_back(record.tag);
  }
  for (const std::uint32_t handle : findings.doubtful) records_[handle].settled = false;
  findings.doubtful.clear();
}

}  // namespace weir::match
