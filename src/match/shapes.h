#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "match/catalog.h"
#include "weir/event.h"

namespace weir::match {

/// Says that the attribute at `index` of an event may have a value on `axis`.
struct Reading {
  Axis* axis;
  std::uint16_t index;
  Type type;
  Facet facet;

  /// Not for Facet::infix.
  std::optional<Key> key(const EventView& event) const {
    const std::uint64_t cell = event.cell(index);
    if (facet == Facet::number)
      return number_key(type == Type::real ? std::bit_cast<double>(cell) : static_cast<std::int64_t>(cell));
    if (facet == Facet::text && cell >> event_format::kTopByte < event_format::kLongString) return cell;
    return key_of(event.value(index, type), facet, axis->dimension.length);
  }
};

/// Remembers how to read the last few shapes of event, so that most events cost one comparison and no name lookup.
class Shapes {
 public:
  explicit Shapes(const Catalog& catalog) : catalog_(catalog) {}

  /// Valid until the next call.
  std::span<const Reading> readings(const EventView& event) {
    const Bytes bytes = event.shape();
    Shape& shape = shapes_[(bytes.size() + 7 * event.size()) % shapes_.size()];
    if (shape.version != catalog_.version() || shape.bytes != bytes) learn(shape, event);
    return shape.readings;
  }

 private:
  struct Shape {
    std::uint64_t version = 0;
    std::string bytes;
    std::vector<Reading> readings;
  };
  void learn(Shape& shape, const EventView& event) const;

  const Catalog& catalog_;
  std::array<Shape, 16> shapes_;
};

}  // namespace weir::match
