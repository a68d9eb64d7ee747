#include "bench/verify/decoder.h"

namespace weir::bench {

bool Decoder::decode(Bytes start, std::size_t size, std::span<Datum> row, Stamp& stamp) {
  const EventView event(start);
  if (!layout_ || event.shape() != shape_) learn_shape(event);
  if (!layout_->is_known) return false;
  if (!layout_->has_every_column) std::ranges::fill(row, Datum{});
  const char* cell = start.data() + shape_.size();
  bool has_long_text = false;
  for (const auto [column, kind] : layout_->slots) {
    // A short text's cell is just what its hash should be. If it is not, the checksum will say so.
    const auto bits = load<std::uint64_t>(cell);
    const auto length = static_cast<std::uint32_t>(bits >> event_format::kTopByte);
    row[column] = {bits, cell, length, kind};
    if ((kind == Datum::Kind::text) & (length >= event_format::kLongString)) [[unlikely]] {
      row[column] = Datum::of_text(event.text((cell - start.data() - shape_.size()) / sizeof bits));
      has_long_text = true;
    }
    cell += sizeof bits;
  }
  const Bytes payload = has_long_text ? event.payload() : start.substr(cell - start.data());
  if (payload.size() < sizeof stamp) return false;
  stamp = load<Stamp>(payload.data());
  return stamp.checksum == stamp.checksum_with(row, size - (payload.data() - start.data())) &&
         stamp.publisher < workload_.publishers.size();
}

void Decoder::learn_shape(const EventView& event) {
  constexpr Datum::Kind kKinds[] = {Datum::Kind::text, Datum::Kind::integer, Datum::Kind::real, Datum::Kind::boolean};
  const auto [found, is_new] = shapes_.try_emplace(shape_ = event.shape());
  Layout& layout = found->second;
  layout_ = &layout;
  if (!is_new) return;
  layout.has_every_column = event.size() == workload_.columns.size();
  for (auto attribute = event.begin(); attribute != event.end(); ++attribute) {
    const auto column = find_column(workload_.columns, attribute.name());
    layout.is_known = column && attribute.type() <= Type::boolean;
    if (!layout.is_known) return;
    layout.has_every_column &= *column == attribute.index();
    layout.slots.push_back({*column, kKinds[static_cast<std::size_t>(attribute.type())]});
  }
  layout.is_known = layout.slots.size() == event.size();
}

}  // namespace weir::bench
