#include "match/shapes.h"

namespace weir::match {
namespace {

bool can_have_value(Type type, Facet facet) {
  if (facet == Facet::presence) return true;
  if (facet == Facet::number) return type == Type::integer || type == Type::real;
  return type == (facet == Facet::boolean ? Type::boolean : Type::string);
}

}  // namespace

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
