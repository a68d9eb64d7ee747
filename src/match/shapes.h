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
};

/// As ==, but without a call, and shapes are short.
inline bool is_same_shape(Bytes a, Bytes b) {
  constexpr std::size_t kStep = sizeof(std::uint64_t);
  if (a.size() != b.size() || a.size() < kStep) return a == b;
  const auto difference_at = [&](std::size_t at) { return load<std::uint64_t>(&a[at]) ^ load<std::uint64_t>(&b[at]); };
  std::uint64_t difference = difference_at(a.size() - kStep);
  for (std::size_t at = 0; at + kStep < a.size(); at += kStep) difference |= difference_at(at);
  return difference == 0;
}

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
    return shape.version == catalog_.version() && is_same_shape(shape.bytes, bytes);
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
