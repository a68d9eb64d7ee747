#include "matching/index/event_reader.h"

#include <algorithm>
#include <cmath>

#include "base/same_bytes.h"
#include "matching/filter/expression.h"

namespace weir::match {
namespace {

constexpr std::size_t kMaxLayoutsTried = 24;

}  // namespace

void EventReader::read(std::span<const EventView> events) {
  events_ = events;
  if (std::exchange(catalog_version_, catalog_.version()) != catalog_.version()) {
    by_axis_ = catalog_.absent_positions();
    places_in_found_.resize(by_axis_.size());
    ticks_.resize(by_axis_.size());
  }
  find_attributes();
  compute_expressions();
  const std::span<Found> attributes = std::span(found_).first(std::exchange(found_count_, 0));
  std::ranges::sort(attributes, {}, [](const Found& found) { return found.attribute->serial; });
  for (const Axis* axis : catalog_.balloted()) ticks_[axis->id].assign(events.size(), Ballot::kAbsent);
  for (const Found& found : attributes)
    for (const auto& axis : found.attribute->axes) {
      if (axis->placing_layouts > 0) place(*axis, found);
      if (axis->ballot) tick(*axis, found);
    }
  for (Found& found : attributes) {
    for (const auto& axis : found.attribute->axes)
      if (!axis->keyed.empty()) start_key_lookups(*axis, found);
    found.occurrences.clear();
    found.computed.clear();
  }
}

void EventReader::note(const Trial& trial) {
  constexpr std::size_t kMostTrials = 1024;
  if (trials_.size() < kMostTrials) trials_.push_back(trial);
}

void EventReader::report_to(Catalog& catalog) {
  for (const Trial& trial : trials_)
    if (Axis* axis = catalog.axis(trial.axis)) (axis->*trial.hurdle).count(trial.tried, trial.passed);
  trials_.clear();
}

void EventReader::clear() {
  for (Axis* axis : axes_) by_axis_[axis->id] = axis->absent();
  axes_.clear();
  key_lookups_.clear();
}

// Names are read once for each run of events that have the same shape.
void EventReader::find_attributes() {
  for (std::size_t first = 0, end = 0; first < events_.size(); first = end) {
    const Bytes shape = events_[first].shape();
    for (++end; end < events_.size() && same_bytes(events_[end].shape(), shape);) ++end;
    for (auto at = events_[first].begin_values(); at != events_[first].end(); ++at) {
      Attribute* attribute = attribute_cache_.find(at.name());
      if (!attribute) continue;
      std::uint32_t& place = places_in_found_[attribute->axes.front()->id];
      if (place >= found_count_ || found_[place].attribute != attribute) {
        place = found_count_++;
        if (place == found_.size()) found_.emplace_back();
        found_[place].attribute = attribute;
      }
      found_[place].occurrences.push({std::uint8_t(first), std::uint8_t(end), at.type(), std::uint16_t(at.index())});
    }
  }
}

void EventReader::compute_expressions() {
  for (const Attribute* expression : catalog_.expressions()) {
    if (found_count_ == found_.size()) found_.emplace_back();
    Found& found = found_[found_count_++];
    found.attribute = expression;
    found.computed.resize(events_.size());
    evaluate_expression(expression->axes.front()->dimension.attribute, events_, found.computed);
  }
}

Positions& EventReader::lend_positions(Axis& axis) {
  if (positions_.size() == axes_.size()) positions_.push_back(std::make_unique<Positions>());
  Positions& positions = *positions_[axes_.size()];
  for (std::size_t first = 0; first < events_.size(); first += 4)
    std::memcpy(&positions.rounded[first], axis.absent()->rounded.data(), 4 * sizeof(float));
  if (axis.dimension.facet == Facet::presence) std::fill_n(positions.exact.begin(), events_.size(), 0);
  by_axis_[axis.id] = &positions;
  axes_.push_back(&axis);
  return positions;
}

// Calls visit(event, facet, key). The commonest facets get loops of their own, in which the facet is a constant.
template <class Visit>
[[gnu::always_inline]] inline void EventReader::for_each_key(const Axis& axis, const Found& attribute,
                                                             const EventSet* among, Visit visit) {
  const auto for_each_value = [&](Facet facet, auto read) __attribute__((always_inline)) {
    for (const Occurrence at : attribute.occurrences) {
      if (!can_have_value(at.type, facet)) continue;
      for (std::uint8_t event = at.first; event < at.end; ++event)
        if (Key key = 0; (!among || among->has(event)) && read(events_[event], at, key)) visit(event, facet, key);
    }
  };
  const Dimension& dimension = axis.dimension;
  if (dimension.facet == Facet::number) {
    for (std::size_t event = 0; event < attribute.computed.size(); ++event)
      if (const double value = attribute.computed[event]; !std::isnan(value) && (!among || among->has(event)))
        visit(event, Facet::number, number_key(value));
    for_each_value(Facet::number, [](const EventView& event, Occurrence at, Key& key) {
      const std::uint64_t cell = event.cell(at.index);
      key = number_key(at.type == Type::real ? number_of(cell) : static_cast<std::int64_t>(cell));
      return true;
    });
  } else if (dimension.facet == Facet::text) {
    for_each_value(Facet::text, [](const EventView& event, Occurrence at, Key& key) {
      key = event.cell(at.index);
      if (key >> event_format::kTopByte >= event_format::kLongString) key = text_key(event.text(at.index));
      return true;
    });
  } else {
    for_each_value(dimension.facet, [&](const EventView& event, Occurrence at, Key& key) {
      // A string has many infixes, so this yields only the attribute's index. A column can only require that it is
      // present.
      if (dimension.facet == Facet::infix) {
        key = at.index;
        return true;
      }
      const auto found = key_of(event.value(at.index, at.type), dimension.facet, dimension.length);
      key = found.value_or(0);
      return found.has_value();
    });
  }
}

void EventReader::place(Axis& axis, const Found& attribute) {
  Positions& positions = lend_positions(axis);
  const double origin = axis.origin;
  for_each_key(axis, attribute, nullptr, [&](std::uint8_t event, Facet facet, Key key) {
    positions.set(event, position_of(facet, key) - origin);
  });
}

void EventReader::tick(const Axis& axis, const Found& attribute) {
  const Ballot& ballot = *axis.ballot;
  for_each_key(axis, attribute, nullptr,
               [&](std::uint8_t event, Facet, Key key) { ticks_[axis.id][event] = ballot.tick_for(key); });
}

/// Returns the events that lie in the bounding box of some layout keyed on this axis, or nothing if the test is not
/// worth making. It pays when filters of one form all ask for rare values, whatever their keys.
std::optional<EventSet> EventReader::events_in_bounds(Axis& axis) {
  if (axis.anchored.size() > kMaxLayoutsTried) return std::nullopt;
  if (!axis.box_test.is_up()) {
    note({axis.id, &Axis::box_test, 0, 0});
    return std::nullopt;
  }
  EventSet open;
  for (const Layout* layout : axis.anchored) open.admit(*layout, layout->box, events_.size(), positions());
  note({axis.id, &Axis::box_test, std::uint32_t(events_.size()), std::uint32_t(open.size())});
  return open;
}

void EventReader::start_key_lookups(Axis& axis, const Found& attribute) {
  const std::optional<EventSet> open = events_in_bounds(axis);
  const bool sifts = axis.dimension.facet != Facet::infix && axis.sieve.is_up();
  const std::size_t earlier_lookups = key_lookups_.size();
  for_each_key(axis, attribute, open ? &*open : nullptr, [&](std::uint8_t event, Facet facet, Key key) {
    if (facet == Facet::infix) return read_infixes(axis, events_[event].text(key), event);
    KeyLookup* lookup = key_lookups_.room(1);
    *lookup = {sifts ? axis.keyed.start_sifting(key) : axis.keyed.start(key), event};
    key_lookups_.commit_to(lookup + 1);
  });
  if (sifts)
    sift(axis, earlier_lookups);
  else
    note({axis.id, &Axis::sieve, 0, 0});
}

void EventReader::sift(Axis& axis, std::size_t earlier_lookups) {
  const std::span<KeyLookup> key_lookups(key_lookups_.begin() + earlier_lookups, key_lookups_.end());
  std::size_t kept = 0;
  for (const KeyLookup lookup : key_lookups) {
    key_lookups[kept] = lookup;
    kept += lookup.cursor.passes_sieve();
  }
  for (const KeyLookup& lookup : key_lookups.first(kept)) prefetch_line_far(lookup.cursor.slots + lookup.cursor.home);
  key_lookups_.commit_to(key_lookups.data() + kept);
  note({axis.id, &Axis::sieve, std::uint32_t(key_lookups.size()), std::uint32_t(kept)});
}

// An infix that recurs in the text is looked up once, or a long repetitive string would find the same rows many times.
void EventReader::read_infixes(const Axis& axis, Bytes text, std::size_t event) {
  infixes_.clear();
  for (std::size_t at = 0, length = axis.dimension.length; at + length <= text.size(); ++at)
    if (const auto cursor = axis.keyed.start_sifting(text_key({&text[at], length})); cursor.passes_sieve())
      if (infixes_.empty() || infixes_.back() != cursor.key) infixes_.push_back(cursor.key);
  std::ranges::sort(infixes_);
  infixes_.erase(std::unique(infixes_.begin(), infixes_.end()), infixes_.end());
  for (const Key key : infixes_) key_lookups_.push({axis.keyed.start(key), static_cast<std::uint8_t>(event)});
}

}  // namespace weir::match
