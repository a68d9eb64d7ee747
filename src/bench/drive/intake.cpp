#include "bench/drive/intake.h"

namespace weir::bench {
namespace {

constexpr std::size_t kBatch = 64;
constexpr std::size_t kTextBytes = 64 << 10;

}  // namespace

Intake::Intake(const Stage& stage, Tally& tally)
    : stage_(stage), tally_(tally), columns_(stage.workload.columns.size()), rows_(kBatch * columns_) {
  for (const PublisherPlan& plan : stage.workload.publishers) publisher_sites_.push_back(plan.site);
}

void Intake::take(Recipient& recipient, const Delivery& delivery) {
  if (taken_.size() == kBatch) flush();
  if (!is_open(delivery) && !open(delivery)) return;
  prefetch(&recipient);
  taken_.push_back({&recipient, std::uint32_t(events_.size() - 1), std::uint32_t(ids_.size()),
                    std::uint32_t(delivery.subscriptions.size())});
  for (const std::int64_t id : delivery.subscriptions) ids_.push_back(id);
}

void Intake::flush_for(const Recipient& recipient) {
  if (std::ranges::find(taken_, &recipient, &Taken::recipient) != taken_.end()) flush();
}

void Intake::flush() {
  const Micros now = stage_.clock.now();
  for (const Taken& taken : taken_) taken.recipient->check.prefetch_tables(events_[taken.event], ids_of(taken));
  for (const Taken& taken : taken_) taken.recipient->check.prefetch_filters(ids_of(taken));
  std::int64_t second = -1;
  Histogram* of_second = nullptr;
  for (const Taken& taken : taken_) {
    const Stamp& stamp = events_[taken.event];
    const Micros latency = now - stamp.due();
    auto& [site, slow, check] = *taken.recipient;
    check.delivered(stamp, row_of(taken.event), ids_of(taken), tally_.findings);
    if (slow) {
      tally_.slow_delivery.record(latency);
      continue;
    }
    if (stamp.due() / kSecond != second) of_second = &tally_.by_second[second = stamp.due() / kSecond];
    of_second->record(latency);
    tally_.by_sites[publisher_sites_[stamp.publisher] * kSites + site].record(latency);
  }
  tally_.deliveries += taken_.size();
  taken_.clear(), ids_.clear(), events_.clear(), texts_.clear();
  last_bytes_ = {};
}

bool Intake::is_open(const Delivery& delivery) const {
  return delivery.event.bytes().data() == last_bytes_.data() && delivery.number == last_number_ &&
         delivery.publisher == last_publisher_;
}

bool Intake::open(const Delivery& delivery) {
  if (!delivery.publisher.starts_with(stage_.prefix)) return ++tally_.foreign_deliveries, false;
  if (const std::size_t bytes = delivery.event.bytes().size(); texts_.size() + bytes > texts_.capacity())
    flush(), texts_.reserve(kTextBytes + bytes);
  Stamp stamp;
  if (!decode(delivery.event, row_of(events_.size()), stamp)) {
    tally_.findings.note(Wrong::altered, "event {}:{}", delivery.publisher, delivery.number);
    return false;
  }
  events_.push_back(stamp);
  last_bytes_ = delivery.event.bytes(), last_number_ = delivery.number, last_publisher_ = delivery.publisher;
  return true;
}

bool Intake::decode(const EventView& event, std::span<Datum> row, Stamp& stamp) {
  if (event.shape() != shape_) learn_shape(event);
  if (slots_.size() < columns_) std::ranges::fill(row, Datum{});
  for (std::size_t i = 0; i < slots_.size(); ++i) {
    const auto& [type, column] = slots_[i];
    if (!column) return false;
    row[*column] = type == Type::string    ? Datum::of_text(event.text(i))
                   : type == Type::integer ? Datum::of_integer(static_cast<std::int64_t>(event.cell(i)))
                   : type == Type::real    ? Datum::of_real(std::bit_cast<double>(event.cell(i)))
                                           : Datum::of_boolean(event.cell(i));
  }
  const std::string_view payload = event.payload();
  if (payload.size() < sizeof stamp) return false;
  stamp = load<Stamp>(payload.data());
  if (stamp.checksum != stamp.checksum_with(row, payload.size()) || stamp.publisher >= publisher_sites_.size())
    return false;
  keep_texts(row, event.bytes().substr(0, payload.data() - event.bytes().data()));
  return true;
}

void Intake::learn_shape(const EventView& event) {
  shape_ = event.shape();
  slots_.clear();
  for (auto attribute = event.begin(); attribute != event.end(); ++attribute)
    slots_.push_back({attribute.type(), find_column(stage_.workload.columns, attribute.name())});
}

/// The client library's bytes last only for its call.
void Intake::keep_texts(std::span<Datum> row, std::string_view attributes) {
  const char* const copy = &*texts_.insert(texts_.end(), attributes.begin(), attributes.end());
  for (Datum& datum : row)
    if (datum.kind == Datum::Kind::text) datum.characters = copy + (datum.characters - attributes.data());
}

}  // namespace weir::bench
