#pragma once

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

/// Remembers how to read the shapes of event that it meets, so that most events cost one comparison and no name lookup.
class Shapes {
 public:
  explicit Shapes(const Catalog& catalog) : catalog_(catalog) {}

  /// Valid until the next call.
  std::span<const Reading> readings(const EventView& event) {
    if (!fits(*latest_, event.shape())) find(event);
    return latest_->readings;
  }

 private:
  struct Shape {
    std::uint64_t version = 0;
    std::string bytes;
    std::vector<Reading> readings;
  };
  bool fits(const Shape& shape, Bytes bytes) const {
    return shape.version == catalog_.version() && shape.bytes == bytes;
  }
  void find(const EventView& event);
  void learn(Shape& shape, const EventView& event) const;

  const Catalog& catalog_;
  /// Eight optional attributes make 256 shapes, so the table grows while shapes keep evicting each other.
  std::vector<Shape> shapes_{2};
  Shape* latest_ = shapes_.data();
  std::size_t evictions_ = 0;
};

}  // namespace weir::match
