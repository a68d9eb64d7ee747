#include "bench/generator/verify/decoder.h"

namespace weir::bench {

void Decoder::set_shape(Bytes shape) {
  shape_ = shape;
  const auto [found, is_new] = layouts_.try_emplace(shape_);
  if (is_new) found->second = layout_of(shape);
  layout_ = &found->second;
}

Decoder::Layout Decoder::layout_of(Bytes shape) const {
  constexpr Datum::Kind kKinds[] = {Datum::Kind::text, Datum::Kind::integer, Datum::Kind::real, Datum::Kind::boolean};
  const std::string blank = std::string(shape) + std::string(kMaxAttributes * event_format::kCellBytes, '\0');
  const EventView event(blank);
  Layout layout{.has_every_column = event.size() == workload_.columns.size()};
  for (auto attribute = event.begin(); attribute != event.end(); ++attribute) {
    const auto column = find_column(workload_.columns, attribute.name());
    if (!column || attribute.type() > Type::boolean) return {};
    layout.has_every_column &= *column == attribute.index();
    layout.slots.push_back({*column, kKinds[static_cast<std::size_t>(attribute.type())]});
  }
  layout.is_known = event.shape() == shape && layout.slots.size() == event.size();
  return layout;
}

}  // namespace weir::bench
