#include "match/shapes.h"

#include <xxhash.h>

namespace weir::match {
namespace {

constexpr std::size_t kMostShapes = 2048, kLargestShapeKept = 512;

bool can_have_value(Type type, Facet facet) {
  if (facet == Facet::presence) return true;
  if (facet == Facet::number) return type == Type::integer || type == Type::real;
  return type == (facet == Facet::boolean ? Type::boolean : Type::string);
}

}  // namespace

void Shapes::find(const EventView& event) {
  const Bytes bytes = event.shape();
  if (evictions_ > shapes_.size() && shapes_.size() < kMostShapes) {
    shapes_ = std::vector<Shape>(2 * shapes_.size());
    evictions_ = 0;
  }
  // Each shape has two places, and the one that was there first is the first to go. Large ones all share a pair.
  const std::size_t place =
      bytes.size() > kLargestShapeKept ? 0 : XXH3_64bits(bytes.data(), bytes.size()) & (shapes_.size() - 1);
  Shape &newer = shapes_[place & ~std::size_t{1}], &older = shapes_[place | 1];
  latest_ = fits(older, bytes) ? &older : &newer;
  if (fits(*latest_, bytes)) return;
  evictions_ += older.version == catalog_.version();
  std::swap(newer, older);
  learn(newer, event);
}

void Shapes::learn(Shape& shape, const EventView& event) const {
  shape.version = catalog_.version();
  shape.bytes = event.shape();
  shape.readings.clear();
  for (auto at = event.begin(); at != event.end(); ++at)
    for (const auto& axis : catalog_.axes_of(at.name()))
      if (can_have_value(at.type(), axis->dimension.facet))
        shape.readings.push_back(
            {axis.get(), static_cast<std::uint16_t>(at.index()), at.type(), axis->dimension.facet});
}

}  // namespace weir::match
