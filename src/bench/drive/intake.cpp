#include "bench/drive/intake.h"

namespace weir::bench {

Intake::Intake(const Stage& stage, Tally& tally) : stage_(stage), tally_(tally), row_(stage.workload.columns.size()) {
  for (const PublisherPlan& plan : stage.workload.publishers) publisher_sites_.push_back(plan.site);
}

bool Intake::open(const Delivery& delivery) {
  const char* const at = delivery.event.bytes().data();
  if (at == opened_at_ && delivery.number == opened_number_ && delivery.publisher == opened_publisher_) return true;
  opened_at_ = nullptr;
  if (!delivery.publisher.starts_with(stage_.prefix)) return ++tally_.foreign_deliveries, false;
  const Micros now = stage_.clock.now();
  if (!decode(delivery.event)) {
    tally_.findings.note(Wrong::altered, "event {}:{}", delivery.publisher, delivery.number);
    return false;
  }
  opened_at_ = at, opened_number_ = delivery.number, opened_publisher_ = delivery.publisher;
  latency_ = now - stamp_.due();
  return true;
}

void Intake::count(int subscriber_site, bool slow) {
  ++tally_.deliveries;
  if (slow) return tally_.slow_delivery.record(latency_);
  if (stamp_.due() / kSecond != second_) of_second_ = &tally_.by_second[second_ = stamp_.due() / kSecond];
  of_second_->record(latency_);
  tally_.by_sites[publisher_sites_[stamp_.publisher] * kSites + subscriber_site].record(latency_);
}

bool Intake::decode(const EventView& event) {
  if (event.shape() != shape_) learn_shape(event);
  for (std::size_t i = 0; i < slots_.size(); ++i) {
    const auto& [type, column] = slots_[i];
    if (!column) return false;
    row_[*column] = type == Type::string    ? Datum::of_text(event.text(i))
                    : type == Type::integer ? Datum::of_integer(static_cast<std::int64_t>(event.cell(i)))
                    : type == Type::real    ? Datum::of_real(std::bit_cast<double>(event.cell(i)))
                                            : Datum::of_boolean(event.cell(i));
  }
  const std::string_view payload = event.payload();
  if (payload.size() < sizeof stamp_) return false;
  stamp_ = load<Stamp>(payload.data());
  return stamp_.checksum == stamp_.checksum_with(row_, payload.size()) && stamp_.publisher < publisher_sites_.size();
}

void Intake::learn_shape(const EventView& event) {
  shape_ = event.shape();
  slots_.clear();
  for (auto attribute = event.begin(); attribute != event.end(); ++attribute)
    slots_.push_back({attribute.type(), find_column(stage_.workload.columns, attribute.name())});
  std::ranges::fill(row_, Datum{});
}

}  // namespace weir::bench
