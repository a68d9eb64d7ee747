#include "matching/index/event_reader.h"

#include <algorithm>
#include <cmath>

#include "base/same_bytes.h"
#include "matching/index/column_arithmetic.h"

namespace weir::match {
namespace {

constexpr std::size_t kNameSlots = 512;

Facet facet_of(Type type) {
  return type == Type::string ? Facet::text : type == Type::boolean ? Facet::boolean : Facet::number;
}

Key key_of_integer(std::uint64_t cell) {
  return std::bit_cast<Key>(static_cast<double>(static_cast<std::int64_t>(cell)));
}
/// Any other cell is its own key, apart from -0 and a long string.
Key key_of_other(std::uint64_t cell) { return cell & -Key{cell != std::bit_cast<Key>(-0.0)}; }

}  // namespace

void EventReader::read(std::span<const Bytes> events) {
  follow_catalog();
  count_ = events.size();
  std::ranges::copy(events, events_.begin());
  // Names are read once for each run of events that have the same shape.
  for (std::size_t first = 0, end = 0; first < count_; first = end) {
    const Bytes shape = events_[first].shape();
    for (++end; end < count_ && same_bytes(events_[end].shape(), shape);) ++end;
    if (end - first == 1)
      read_one(first);
    else
      read_run(first, end);
  }
  for (const AttributeId expression : catalog_.expressions()) compute(catalog_.attributes()[expression]);
  std::ranges::sort(sources_);
  for (const Source source : sources_)
    if (source / 4 > 0 && (attributes_.empty() || attributes_.back() != source / 4)) attributes_.push_back(source / 4);
}

void EventReader::clear() {
  for (const Source source : sources_) values_[source] = &absent_values_;
  for (const std::uint32_t axis : axes_) axis_values_[axis] = nullptr;
  sources_.clear();
  axes_.clear();
  attributes_.clear();
}

void EventReader::follow_catalog() {
  if (attributes_version_ == 0) {
    absent_values_.keys.fill(kAbsentKey);
    absent_values_.places.fill(kNoValuePlace);
  }
  if (const auto& attributes = catalog_.attributes(); attributes_version_ != attributes.version()) {
    attributes_version_ = attributes.version();
    values_.resize(4 * (attributes.limit() + 1), &absent_values_);
    known_names_.assign(kNameSlots, {});
    known_count_ = 0;
  }
  axis_values_.resize(catalog_.axes().limit());
}

EventReader::Source EventReader::look_up(Bytes name, Type type) const {
  const Attribute* attribute = catalog_.attributes().find(name);
  return attribute && !attribute->is_expression ? 4 * attribute->id + static_cast<int>(facet_of(type)) : 0;
}

// In an event a name follows its type and its length, and is followed by at least the eight bytes of a cell.
[[gnu::always_inline]] inline EventReader::Source EventReader::source_of(Bytes name, Type type) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  const char* start = name.data() - 2;
  const std::size_t size = name.size() + 2;
  if (size > sizeof(KnownName::bytes) || name.empty()) [[unlikely]]
    return look_up(name, type);
  const std::size_t beyond = std::max(size, kWord) - kWord, spare_bits = 8 * (kWord + beyond - size);
  // The length stays in the second byte, so that names of different lengths never look alike.
  const auto word_at = [&](std::size_t at) { return load<std::uint64_t>(start + at) << spare_bits >> spare_bits; };
  const std::uint64_t head = word_at(0), middle = word_at(beyond / 2), tail = word_at(beyond);
  for (std::size_t at = (head + std::rotr(middle, 19) + std::rotr(tail, 41)) * SplitMix::kStep >> 55;; ++at) {
    KnownName& known = known_names_[at % kNameSlots];
    if (!((known.bytes[0] ^ head) | (known.bytes[1] ^ middle) | (known.bytes[2] ^ tail))) [[likely]]
      return known.source;
    if (known.bytes[0] != 0) continue;
    const Source source = look_up(name, type);
    known = {{head, middle, tail}, source};
    if (++known_count_ == kNameSlots / 2) {
      known_names_.assign(kNameSlots, {});
      known_count_ = 0;
    }
    return source;
  }
}

/// Calls visit(values, index, type) for each value of the event.
[[gnu::always_inline]] inline void EventReader::for_each_value(const EventView& event, auto visit) {
  const Bytes shape = event.shape();
  Values* const* const by_source = values_.data();
  for (std::size_t index = 0, count = event.value_count(), at = event_format::kHeaderBytes; index < count; ++index) {
    // Cells follow the names, so even a damaged event has these two bytes.
    const Type type = Type(shape.data()[at] & 3);
    const Bytes name(shape.data() + at + 2, static_cast<std::uint8_t>(shape.data()[at + 1]));
    at += 2 + name.size();
    if (at > shape.size()) break;
    const Source source = source_of(name, type);
    Values& values = by_source[source] == &absent_values_ ? lend_values(source) : *by_source[source];
    values.has_type[int(type)] = true;
    visit(values, index, type);
  }
}

// This has no branch on a value's type, which would be mispredicted in a feed of many shapes.
void EventReader::read_one(std::size_t event) {
  const EventView view = events_[event];
  for_each_value(
      view, [&](Values & values, std::size_t index, Type type) __attribute__((always_inline)) {
        const std::uint64_t cell = view.cell(index), is_integer = -std::uint64_t{type == Type::integer};
        values.keys[event] = (key_of_integer(cell) & is_integer) | (key_of_other(cell) & ~is_integer);
        values.places[event] = value_place(index, type);
      });
}

void EventReader::read_run(std::size_t first, std::size_t end) {
  for_each_value(
      events_[first], [&](Values & values, std::size_t index, Type type) __attribute__((always_inline)) {
        if (&values == values_.front()) return;
        const std::size_t offset = events_[first].shape().size() + index * event_format::kCellBytes;
        const auto cell = [&](std::size_t event) {
          return load<std::uint64_t>(events_[event].bytes().data() + offset);
        };
        if (type == Type::integer)
          for (std::size_t event = first; event < end; ++event) values.keys[event] = key_of_integer(cell(event));
        else
          for (std::size_t event = first; event < end; ++event) values.keys[event] = key_of_other(cell(event));
        std::fill(&values.places[first], values.places.data() + end, value_place(index, type));
      });
}

EventReader::Values& EventReader::lend_values(Source source) {
  if (spare_values_.size() == sources_.size()) spare_values_.push_back(std::make_unique<Values>());
  Values& values = *spare_values_[sources_.size()];
  std::fill_n(values.keys.begin(), count_, kAbsentKey);
  std::fill_n(values.places.begin(), count_, kNoValuePlace);
  values.has_type = {};
  sources_.push_back(source);
  values_[source] = &values;
  return values;
}

void EventReader::compute(const Attribute& expression) {
  std::array<double, kGroupSize> results;
  const auto values_of = [this](Bytes name) -> std::array<const Values*, 3> {
    const Attribute* named = is_expression(name) ? nullptr : catalog_.attributes().find(name);
    const auto of = [&](Facet facet) { return named ? &values_for(named->id, facet) : &absent_values_; };
    return {of(Facet::number), of(Facet::text), of(Facet::boolean)};
  };
  const auto column_of = [&](Bytes name) {
    const auto [numbers, texts, booleans] = values_of(name);
    return NumberColumn{numbers->keys.data(), numbers->has_type[int(Type::integer)], numbers->has_type[int(Type::real)],
                        texts != &absent_values_ || booleans != &absent_values_};
  };
  const auto places_of = [&](Bytes name) {
    const auto [numbers, texts, booleans] = values_of(name);
    return ValuePlaces{numbers->places.data(), texts->places.data(), booleans->places.data()};
  };
  if (!evaluate_columns(expression.name, count_, column_of, results.data()))
    evaluate_expression(expression.name, std::span(events_).first(count_), places_of, results);
  Values& values = lend_values(4 * expression.id + static_cast<int>(Facet::number));
  for (std::size_t event = 0; event < count_; ++event)
    values.keys[event] = number_key(results[event]) | kAbsentKey * std::isnan(results[event]);
}

EventReader::AxisValues& EventReader::on(const Axis& axis) {
  if (axis_values_[axis.id]) return *axis_values_[axis.id];
  if (spare_axis_values_.size() == axes_.size()) spare_axis_values_.push_back(std::make_unique<AxisValues>());
  AxisValues& values = *spare_axis_values_[axes_.size()];
  axis_values_[axis.id] = &values;
  axes_.push_back(axis.id);
  values.derived = values.encoded = values.worded[0] = values.worded[1] = 0;
  values.has_floats = false;
  return values;
}

// A few events are done by themselves, and perhaps again later. Once that is half of the group, all are done.
EventReader::Events EventReader::still_to_do(Events wanted, std::size_t& done) const {
  if (2 * done > count_) return {};
  done += wanted.size();
  return 2 * done > count_ ? Events(kAllEvents).first(count_) : wanted;
}

const Key* EventReader::keys(const Axis& axis, Events events) {
  const Feature feature = axis.feature;
  const Key* cells = keys(source(feature.attribute, feature.facet));
  if ((feature.facet == Facet::number && !feature.is_of_integers()) || feature.facet == Facet::boolean) return cells;
  AxisValues& values = on(axis);
  const auto derive = [&](auto key_of) {
    for (const std::size_t event : still_to_do(events, values.derived)) values.own_keys[event] = key_of(event);
  };
  if (feature.facet == Facet::text) {
    derive([&](std::size_t event) {
      const bool is_long = cells[event] >> event_format::kTopByte == event_format::kLongString;
      return is_long ? text_key(text(feature.attribute, event)) : cells[event];
    });
  } else if (feature.is_of_integers()) {
    derive([&](std::size_t event) { return integer_key(number(feature.attribute, event)); });
  } else if (feature.facet == Facet::presence) {
    derive([&](std::size_t event) { return has(feature.attribute, event); });
  } else if (feature.facet == Facet::order) {
    derive([&](std::size_t event) {
      if (cells[event] == kAbsentKey) return kAbsentKey;
      return number_key(text_order(text(feature.attribute, event), feature.length));
    });
  } else if (feature.facet == Facet::prefix || feature.facet == Facet::suffix) {
    derive([&](std::size_t event) {
      const Bytes whole = text(feature.attribute, event);
      if (whole.size() < feature.length) return kAbsentKey;
      return text_key(
          {whole.data() + (feature.facet == Facet::suffix ? whole.size() - feature.length : 0), feature.length});
    });
  }
  return values.own_keys.data();
}

const float* EventReader::floats(const Axis& axis) {
  AxisValues& values = on(axis);
  if (std::exchange(values.has_floats, true)) return values.floats.data();
  const Key* all = keys(axis, Events(kAllEvents).first(count_));
  std::transform(all, all + count_, values.floats.begin(), [](Key key) { return float(number_of(key)); });
  return values.floats.data();
}

const Word* EventReader::words(const Axis& axis, Unit unit, Events wanted) {
  AxisValues& values = on(axis);
  const Events events = still_to_do(wanted, values.worded[int(unit)]);
  Word* const words = values.words[int(unit)].data();
  const Key* all = keys(axis, events);
  for (std::size_t i = 0; i < events.size(); i += 2) {
    const std::size_t one = events[i], other = events[std::min(i + 1, events.size() - 1)];
    const std::array both = axis.words_of(TwoDoubles{number_of(all[one]), number_of(all[other])}, unit);
    words[one] = both[0];
    words[other] = both[1];
  }
  return words;
}

EventReader::AxisValues& EventReader::encode(const Axis& axis, Events wanted) {
  AxisValues& values = on(axis);
  const Events events = still_to_do(wanted, values.encoded);
  if (events.empty()) return values;
  const Key* all = keys(axis, events);
  if (axis.feature.is_set) {
    for (const std::size_t event : events) values.bytes[event] = axis.byte_of_key(all[event]);
    return values;
  }
  axis.scale.place_each(events, all, values.places.data());
  for (const std::size_t event : events)
    values.bytes[event] = Axis::byte_of_place(values.places[event]) & -unsigned{all[event] != kAbsentKey};
  return values;
}

}  // namespace weir::match
