#pragma once

#include <span>
#include <vector>

#include "matching/index/catalog.h"
#include "matching/index/kernels.h"

namespace weir::match {

/// Reads a group of events for the Lookup that owns it. It gathers each attribute's values side by side, and works out
/// the events' words on each axis. Its work is in proportion to the attributes that the events have.
class EventReader {
 public:
  EventReader(const Catalog& catalog, const Kernels& kernels) : catalog_(catalog), kernels_(kernels) {}

  /// The events must stay until clear(), which must be called before the catalog next changes.
  void read(std::span<const Bytes> events);
  void clear();

  const EventView& event(std::size_t event) const { return events_[event]; }
  /// The attributes that some of the events have, ascending by number.
  std::span<const AttributeId> attributes() const { return attributes_; }
  /// For each event, its word in the column.
  const Word* words(ColumnId column) const { return words_[column]; }

  /// The event's key on a feature other than an infix, or kAbsentKey, which is also what absence itself has.
  Key key(Feature feature, std::size_t event) {
    Key key;
    with_key_function(feature, [&](auto key_of) { key = key_of(event); });
    return key;
  }
  Key number(AttributeId attribute, std::size_t event) const {
    return values_for(attribute, Facet::number).keys[event];
  }
  /// Calls use(function), where function(event) equals key(). This lets a loop over events choose its code only once.
  template <class Use>
  void with_key_function(Feature feature, Use use);

  /// An expression has keys only if it is indexed. This computes any.
  std::optional<Value> evaluate(AttributeId expression, std::size_t event) const {
    return evaluate_expression(catalog_.attributes()[expression].name, events_[event]);
  }
  bool has_keys(AttributeId expression) const { return &values_for(expression, Facet::number) != &absent_values_; }

  /// The attribute's value, if the event has one that suits the facet.
  std::optional<Value> value(AttributeId attribute, Facet facet, std::size_t event) const {
    const Values& values = values_for(attribute, facet);
    if (values.keys[event] == kAbsentKey) return std::nullopt;
    return events_[event].value(values.places[event] / 4, Type(values.places[event] % 4));
  }
  /// An absent string reads as empty.
  Bytes text(AttributeId attribute, std::size_t event) const {
    const Values& values = values_for(attribute, Facet::text);
    return values.keys[event] == kAbsentKey ? Bytes() : events_[event].text(values.places[event] / 4);
  }
  bool has(AttributeId attribute, std::size_t event) const {
    const auto key = [&](Facet facet) { return values_for(attribute, facet).keys[event]; };
    return (key(Facet::number) & key(Facet::text) & key(Facet::boolean)) != kAbsentKey;
  }

 private:
  /// The values of one attribute that are numbers, or strings, or booleans.
  struct alignas(64) Values {
    std::array<Key, kGroupSize> keys;  ///< A long string has its cell here, and is hashed only if that is needed.
    std::array<ValuePlace, kGroupSize> places;
  };
  struct alignas(64) Words : std::array<Word, kGroupSize> {};
  /// Four times an attribute's number, plus the facet of a type. Those of attribute zero take what no filter uses.
  using Source = std::uint32_t;
  /// A name and a type, as they begin in an event, and their Source.
  struct KnownName {
    std::array<std::uint64_t, 3> bytes;
    Source source;
  };

  Values& values_for(AttributeId attribute, Facet facet) const {
    return *values_[4 * attribute + static_cast<int>(facet <= Facet::boolean ? facet : Facet::text)];
  }
  void follow_catalog();
  Source source_of(Bytes name, Type type);
  Source look_up(Bytes name, Type type) const;
  void for_each_value(const EventView& event, auto visit);
  void read_one(std::size_t event);
  void read_run(std::size_t first, std::size_t end);
  Values& lend_values(Source source);
  void compute(const Attribute& expression);
  void encode(const Axis& axis);

  const Catalog& catalog_;
  const Kernels& kernels_;
  std::uint64_t attributes_version_ = 0, axes_version_ = 0;

  std::array<EventView, kGroupSize> events_;
  std::size_t count_ = 0;
  std::vector<KnownName> known_names_;  ///< A hash table, which is emptied when it is half full.
  std::size_t known_count_ = 0;

  Values absent_values_;
  Words absent_bounds_, absent_masks_;
  std::vector<Values*> values_;     ///< By Source. Each is `absent_values_` or is lent from `spare_values_`.
  std::vector<const Word*> words_;  ///< By ColumnId, likewise.
  std::vector<std::unique_ptr<Values>> spare_values_;
  std::vector<std::unique_ptr<std::array<Words, 2>>> spare_words_;
  std::vector<Source> sources_;
  std::vector<const Axis*> axes_;
  std::vector<AttributeId> attributes_;
};

template <class Use>
[[gnu::always_inline]] inline void EventReader::with_key_function(Feature feature, Use use) {
  const auto [attribute, facet, length, is_set] = feature;
  Values& values = values_for(attribute, facet);
  if (facet == Facet::number || facet == Facet::boolean) {
    use([&](std::size_t event) { return values.keys[event]; });
  } else if (facet == Facet::text) {
    use([&](std::size_t event) {
      const Key cell = values.keys[event];
      return cell >> event_format::kTopByte == event_format::kLongString
                 ? text_key(events_[event].text(values.places[event] / 4))
                 : cell;
    });
  } else {
    use([&, attribute = attribute, facet = facet, length = length](std::size_t event) {
      if (facet == Facet::presence) return has(attribute, event) ? 1 : kAbsentKey;
      if (values.keys[event] == kAbsentKey) return kAbsentKey;
      const Bytes text = events_[event].text(values.places[event] / 4);
      if (facet == Facet::order) return number_key(text_order(text, length));
      if (text.size() < length) return kAbsentKey;
      return text_key({text.data() + (facet == Facet::suffix ? text.size() - length : 0), length});
    });
  }
}

}  // namespace weir::match
