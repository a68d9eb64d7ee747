#include "match/readout.h"

#include <algorithm>

#include "base/same_bytes.h"

namespace weir::match {
namespace {

constexpr std::uint8_t kUnsiftedGroups = 100;

bool can_have_value(Type type, Facet facet) {
  if (facet == Facet::presence) return true;
  if (facet == Facet::number) return type == Type::integer || type == Type::real;
  return type == (facet == Facet::boolean ? Type::boolean : Type::string);
}

}  // namespace

void Readout::read(std::span<const EventView> events) {
  events_ = events;
  sight_attributes();
  std::ranges::sort(attributes_, {}, &Attribute::serial);
  for (Attribute* attribute : attributes_) {
    for (const auto& axis : attribute->axes) read(*axis, {attribute->sightings.begin(), attribute->sightings.size()});
    attribute->sightings.clear();
  }
  attributes_.clear();
}

void Readout::clear() {
  for (Axis* axis : axes_) axis->positions = axis->absent();
  axes_.clear(), seeks_.clear();
}

// Names are read once for each run of events that have the same shape.
void Readout::sight_attributes() {
  for (std::size_t first = 0, end = 0; first < events_.size(); first = end) {
    const Bytes shape = events_[first].shape();
    for (++end; end < events_.size() && same_bytes(events_[end].shape(), shape);) ++end;
    for (auto at = events_[first].begin(); at != events_[first].end(); ++at) {
      Attribute* attribute = names_.find(at.name());
      if (!attribute) continue;
      if (attribute->sightings.empty()) attributes_.push_back(attribute);
      attribute->sightings.push({std::uint8_t(first), std::uint8_t(end), at.type(), std::uint16_t(at.index())});
    }
  }
}

Positions& Readout::lend_positions(Axis& axis) {
  if (positions_.size() == axes_.size()) positions_.push_back(std::make_unique<Positions>());
  Positions& positions = *positions_[axes_.size()];
  for (std::size_t first = 0; first < events_.size(); first += 4)
    std::memcpy(&positions.rounded[first], axis.absent()->rounded.data(), 4 * sizeof(float));
  if (axis.dimension.facet == Facet::presence) std::fill_n(positions.exact.begin(), events_.size(), 0);
  axis.positions = &positions;
  axes_.push_back(&axis);
  return positions;
}

template <class KeyOf>
[[gnu::always_inline]] inline void Readout::read(Axis& axis, std::span<const Sighting> sightings, Facet facet,
                                                 KeyOf key_of) {
  Positions* positions = axis.placing_layouts > 0 ? &lend_positions(axis) : nullptr;
  const bool keyed = !axis.keyed.empty(), sifts = keyed && axis.unsifted_groups == 0;
  const std::size_t earlier_seeks = seeks_.size();
  for (const Sighting sighting : sightings) {
    if (!can_have_value(sighting.type, facet)) continue;
    Seek* seek = seeks_.room(Matches::kMostEvents);
    for (std::uint8_t event = sighting.first; event < sighting.end; ++event) {
      Key key;
      if (!key_of(events_[event], sighting, key)) continue;
      if (keyed) *seek++ = {sifts ? axis.keyed.start_sifting(key) : axis.keyed.start(key), event};
      if (positions) positions->set(event, position_of(facet, key) - axis.origin);
    }
    seeks_.commit_to(seek);
  }
  if (sifts)
    sift(axis, earlier_seeks);
  else
    axis.unsifted_groups -= keyed;
}

// For a key that is there the sieve is one more cache miss, so it is given a rest if most are.
void Readout::sift(Axis& axis, std::size_t earlier_seeks) {
  const std::span<Seek> seeks(seeks_.begin() + earlier_seeks, seeks_.end());
  std::size_t kept = 0;
  for (const Seek seek : seeks) seeks[kept] = seek, kept += seek.cursor.passes_sieve();
  for (const Seek& seek : seeks.first(kept)) prefetch_line_far(seek.cursor.slots + seek.cursor.home);
  seeks_.commit_to(seeks.data() + kept);
  if (3 * kept > 2 * seeks.size()) axis.unsifted_groups = kUnsiftedGroups;
}

// The commonest facets get loops of their own.
void Readout::read(Axis& axis, std::span<const Sighting> sightings) {
  const Facet facet = axis.dimension.facet;
  if (facet == Facet::number) {
    read(axis, sightings, Facet::number, [](const EventView& event, Sighting at, Key& key) {
      const std::uint64_t cell = event.cell(at.index);
      return key = number_key(at.type == Type::real ? number_of(cell) : static_cast<std::int64_t>(cell)), true;
    });
  } else if (facet == Facet::text) {
    read(axis, sightings, Facet::text, [](const EventView& event, Sighting at, Key& key) {
      key = event.cell(at.index);
      if (key >> event_format::kTopByte >= event_format::kLongString) key = text_key(event.text(at.index));
      return true;
    });
  } else if (facet != Facet::infix) {
    read(axis, sightings, facet, [&axis](const EventView& event, Sighting at, Key& key) {
      const auto found = key_of(event.value(at.index, at.type), axis.dimension.facet, axis.dimension.length);
      return key = found.value_or(0), found.has_value();
    });
  } else {
    Positions* positions = axis.placing_layouts > 0 ? &lend_positions(axis) : nullptr;
    for (const Sighting at : sightings)
      for (std::size_t event = at.first; at.type == Type::string && event < at.end; ++event) {
        if (positions) positions->set(event, 0);  // A column can only require that there is a string.
        if (!axis.keyed.empty()) read_infixes(axis, events_[event].text(at.index), event);
      }
  }
}

// A run that recurs in the text is sought once, or a long and dull string would find the same rows without end.
void Readout::read_infixes(const Axis& axis, Bytes text, std::size_t event) {
  infixes_.clear();
  for (std::size_t at = 0, length = axis.dimension.length; at + length <= text.size(); ++at)
    if (const auto cursor = axis.keyed.start_sifting(text_key({&text[at], length})); cursor.passes_sieve())
      infixes_.push_back(cursor.key);
  std::ranges::sort(infixes_);
  infixes_.erase(std::unique(infixes_.begin(), infixes_.end()), infixes_.end());
  for (const Key key : infixes_) seeks_.push({axis.keyed.start(key), static_cast<std::uint8_t>(event)});
}

}  // namespace weir::match
