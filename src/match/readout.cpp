#include "match/readout.h"

#include <algorithm>

namespace weir::match {

void Readout::read(std::span<const EventView> events) {
  count_ = events.size();
  for (Run run{events.data(), 0, 0}; run.end < events.size(); run.first = run.end) {
    const Bytes shape = events[run.first].shape();
    for (++run.end; run.end < events.size() && is_same_shape(events[run.end].shape(), shape);) ++run.end;
    for (const Reading& reading : shapes_.readings(events[run.first])) read(run, reading);
  }
  if (unkeyed_.size() > 1) std::ranges::sort(unkeyed_, {}, &Axis::serial);
}

void Readout::clear() {
  for (Axis* axis : touched_) axis->positions = axis->absent();
  touched_.clear(), unkeyed_.clear(), seeks_.clear();
}

void Readout::touch(Axis& axis) {
  if (positions_.size() == touched_.size()) positions_.push_back(std::make_unique<Positions>());
  Positions& positions = *positions_[touched_.size()];
  for (std::size_t first = 0; first < count_; first += 16)
    std::copy_n(axis.positions->rounded.begin(), 16, &positions.rounded[first]);
  if (axis.dimension.facet == Facet::presence) std::fill_n(positions.exact.begin(), count_, 0);
  axis.positions = &positions, axis.lent = &positions;
  touched_.push_back(&axis);
  if (!axis.unkeyed.empty()) unkeyed_.push_back(&axis);
}

// The commonest kinds of reading get loops of their own.
void Readout::read(Run run, const Reading& reading) {
  using Found = std::optional<Key>;
  Axis& axis = *reading.axis;
  const std::size_t index = reading.index;
  const Facet facet = reading.facet;
  const auto scattered = [facet](Key key) { return position_of(facet, key); };
  const auto measured = [origin = axis.origin](Key key) { return number_of(key) - origin; };
  if (facet == Facet::number && reading.type == Type::real) {
    const auto real = [=](const EventView& event) { return Found(number_key(number_of(event.cell(index)))); };
    read(run, axis, real, measured);
  } else if (facet == Facet::number) {
    const auto integer = [=](const EventView& event) { return Found(number_key(std::int64_t(event.cell(index)))); };
    read(run, axis, integer, measured);
  } else if (facet == Facet::text) {
    const auto text = [=](const EventView& event) {
      const std::uint64_t cell = event.cell(index);
      return Found(cell >> event_format::kTopByte < event_format::kLongString ? cell : text_key(event.text(index)));
    };
    read(run, axis, text, scattered);
  } else if (facet == Facet::infix) {
    read_infixes(run, reading);
  } else {
    const auto any = [&](const EventView& event) {
      return key_of(event.value(index, reading.type), facet, axis.dimension.length);
    };
    read(run, axis, any, scattered);
  }
}

template <class KeyOf, class PositionOf>
void Readout::read(Run run, Axis& axis, KeyOf key_of, PositionOf position_of) {
  if (axis.placing_layouts > 0) {
    if (axis.positions == axis.absent()) touch(axis);
    Positions& positions = *axis.lent;
    for (std::size_t event = run.first; event < run.end; ++event)
      if (const std::optional<Key> key = key_of(run.events[event]))
        positions.rounded[event] = static_cast<float>(positions.exact[event] = position_of(*key));
  }
  if (axis.keyed.empty()) return;
  Seek* seek = seeks_.room(run.end - run.first);
  for (std::size_t event = run.first; event < run.end; ++event)
    if (const std::optional<Key> key = key_of(run.events[event]))
      *seek++ = {axis.keyed.start(*key), static_cast<std::uint8_t>(event)};
  seeks_.commit_to(seek);
}

// A run that recurs in the text is sought once, or a long and dull string would find the same rows without end.
void Readout::read_infixes(Run run, const Reading& reading) {
  const KeyTable& table = reading.axis->keyed;
  if (table.empty()) return;
  for (std::size_t event = run.first; event < run.end; ++event) {
    const Bytes text = run.events[event].text(reading.index);
    infixes_.clear();
    for (std::size_t at = 0, length = reading.axis->dimension.length; at + length <= text.size(); ++at)
      table.start(infixes_.emplace_back(text_key(text.substr(at, length))));
    std::erase_if(infixes_, [&](Key key) { return table.find(key).empty(); });
    std::ranges::sort(infixes_);
    infixes_.erase(std::unique(infixes_.begin(), infixes_.end()), infixes_.end());
    Seek* seek = seeks_.room(infixes_.size());
    for (const Key key : infixes_) *seek++ = {table.start(key), static_cast<std::uint8_t>(event)};
    seeks_.commit_to(seek);
  }
}

}  // namespace weir::match
