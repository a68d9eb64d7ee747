#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "matching/filter/number.h"
#include "matching/index/catalog.h"

namespace weir::match {

inline constexpr std::size_t kGroupSize = 128;

inline constexpr auto kAllEvents = [] {
  std::array<std::uint8_t, kGroupSize> events{};
  std::iota(events.begin(), events.end(), 0);
  return events;
}();

/// Reads a group of events for the Lookup that owns it. It gathers each attribute's values side by side, and works out
/// the events' keys, places and bytes on an axis when they are first wanted. Its work is in proportion to the
/// attributes that the events have.
class EventReader {
 public:
  /// Four times an attribute's number, plus the facet of a type. Those of attribute zero take what no filter uses.
  using Source = std::uint32_t;
  static Source source(AttributeId attribute, Facet facet) {
    return 4 * attribute + static_cast<int>(facet <= Facet::boolean ? facet : Facet::text);
  }

  explicit EventReader(const Catalog& catalog) : catalog_(catalog) {}

  /// The events must stay until clear(), which must be called before the catalog next changes.
  void read(std::span<const Bytes> events);
  void clear();

  const EventView& event(std::size_t event) const { return events_[event]; }
  /// The attributes that some of the events have, ascending by number.
  std::span<const AttributeId> attributes() const { return attributes_; }

  /// Each event's key, or kAbsentKey. A long string has its cell here, which equals the key of no short one.
  const Key* keys(Source source) const { return values_[source]->keys.data(); }
  /// These are by event too, but are right only for the listed ones. They work on any axis but an infix.
  using Events = std::span<const std::uint8_t>;
  const Key* keys(const Axis& axis, Events events);
  const Place* places(const Axis& axis, Events events) { return encode(axis, events).places.data(); }
  const std::uint8_t* bytes(const Axis& axis, Events events) { return encode(axis, events).bytes.data(); }
  /// An absent number's word is NaN.
  const Word* words(const Axis& axis, Unit unit, Events events);
  /// Every event's number, rounded, or NaN.
  const float* floats(const Axis& axis);

  Number number(AttributeId attribute, std::size_t event) const {
    const Values& values = values_for(attribute, Facet::number);
    const ValuePlace place = values.places[event];
    if (Type(place % 4) == Type::integer) return {events_[event].cell(place / 4), true};
    return {values.keys[event], false};
  }
  /// The attribute's value, if the event has one that suits the facet.
  std::optional<Value> value(AttributeId attribute, Facet facet, std::size_t event) const {
    const Values& values = values_for(attribute, facet);
    if (values.keys[event] == kAbsentKey) return std::nullopt;
    return events_[event].value(values.places[event] / 4, Type(values.places[event] % 4));
  }
  /// An absent string reads as empty.
  Bytes text(AttributeId attribute, std::size_t event) const {
    const Values& values = values_for(attribute, Facet::text);
    return values.keys[event] == kAbsentKey ? Bytes("") : events_[event].text(values.places[event] / 4);
  }
  bool has(AttributeId attribute, std::size_t event) const {
    const auto key = [&](Facet facet) { return values_for(attribute, facet).keys[event]; };
    return (key(Facet::number) & key(Facet::text) & key(Facet::boolean)) != kAbsentKey;
  }

 private:
  /// The values of one attribute that are numbers, or strings, or booleans.
  struct alignas(64) Values {
    std::array<Key, kGroupSize> keys;
    std::array<ValuePlace, kGroupSize> places;
    std::array<bool, 4> has_type{};
  };
  struct AxisValues {
    std::size_t derived, encoded, worded[2];  ///< How many events have been asked for so far.
    std::array<std::uint8_t, kGroupSize> bytes;
    std::array<Place, kGroupSize> places;
    std::array<Word, kGroupSize> words[2];  ///< By Unit.
    bool has_floats;
    std::array<float, kGroupSize> floats;
    std::array<Key, kGroupSize> own_keys;  ///< If they are not those of the attribute.
  };
  /// A name and a type, as they begin in an event, and their Source.
  struct KnownName {
    std::array<std::uint64_t, 3> bytes;
    Source source;
  };

  Values& values_for(AttributeId attribute, Facet facet) const { return *values_[source(attribute, facet)]; }
  void follow_catalog();
  Source source_of(Bytes name, Type type);
  Source look_up(Bytes name, Type type) const;
  void for_each_value(const EventView& event, auto visit);
  void read_one(std::size_t event);
  void read_run(std::size_t first, std::size_t end);
  Values& lend_values(Source source);
  void compute(const Attribute& expression);
  AxisValues& on(const Axis& axis);
  Events still_to_do(Events wanted, std::size_t& done) const;
  AxisValues& encode(const Axis& axis, Events wanted);

  const Catalog& catalog_;
  std::uint64_t attributes_version_ = 0;

  std::array<EventView, kGroupSize> events_;
  std::size_t count_ = 0;
  std::vector<KnownName> known_names_;  ///< A hash table, which is emptied when it is half full.
  std::size_t known_count_ = 0;

  Values absent_values_;
  std::vector<Values*> values_;           ///< By Source. Each is `absent_values_` or is lent from `spare_values_`.
  std::vector<AxisValues*> axis_values_;  ///< By axis. Each is null or is lent from `spare_axis_values_`.
  std::vector<std::unique_ptr<Values>> spare_values_;
  std::vector<std::unique_ptr<AxisValues>> spare_axis_values_;
  // Those that have values.
  std::vector<Source> sources_;
  std::vector<std::uint32_t> axes_;
  std::vector<AttributeId> attributes_;
};

}  // namespace weir::match
