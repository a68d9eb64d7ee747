#include "bench/verify/decoder.h"

namespace weir::bench {

bool Decoder::decode(Bytes start, std::size_t size, std::span<Datum> row, Stamp& stamp) {
  const EventView event(start);
  if (event.shape() != shape_) learn_shape(event);
  if (!has_every_column_) std::ranges::fill(row, Datum{});
  for (std::size_t i = 0; i < slots_.size(); ++i) {
    const auto& [type, column] = slots_[i];
    if (!column) return false;
    row[*column] = type == Type::string    ? Datum::of_text(event.text(i))
                   : type == Type::integer ? Datum::of_integer(static_cast<std::int64_t>(event.cell(i)))
                   : type == Type::real    ? Datum::of_real(std::bit_cast<double>(event.cell(i)))
                                           : Datum::of_boolean(event.cell(i));
  }
  const Bytes payload = event.payload();
  if (payload.size() < sizeof stamp) return false;
  stamp = load<Stamp>(payload.data());
  return stamp.checksum == stamp.checksum_with(row, size - (payload.data() - start.data())) &&
         stamp.publisher < workload_.publishers.size();
}

void Decoder::learn_shape(const EventView& event) {
  const auto [known, is_new] = shapes_.try_emplace(shape_ = event.shape());
  for (auto attribute = event.begin(); is_new && attribute != event.end(); ++attribute)
    known->second.push_back({attribute.type(), find_column(workload_.columns, attribute.name())});
  slots_ = known->second;
  has_every_column_ = slots_.size() == workload_.columns.size();
  for (std::size_t i = 0; i < slots_.size(); ++i) has_every_column_ &= slots_[i].column == i;
}

}  // namespace weir::bench
