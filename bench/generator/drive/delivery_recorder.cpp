#include "bench/generator/drive/delivery_recorder.h"

namespace weir::bench {

/// A stamp that is further ahead than this is garbled, and must not stretch the histograms.
constexpr Micros kFurthestAhead = 60 * kSecond;

DeliveryRecorder::DeliveryRecorder(const RunState& state, Tally& tally)
    : state_(state), tally_(tally), prefix_(state.prefix) {
  for (const PublisherPlan& plan : state.workload.publishers) publisher_sites_.push_back(plan.site);
}

bool DeliveryRecorder::open(const SessionSet& session_set, const Delivery& delivery) {
  if (!same_bytes(delivery.publisher.substr(0, prefix_.size()), prefix_)) {
    ++tally_.foreign_deliveries;
    return false;
  }
  const Bytes bytes = delivery.event.bytes(), payload = delivery.event.payload();
  const Stamp stamp = payload.size() < sizeof(Stamp) ? Stamp{} : load<Stamp>(payload.data());
  if (payload.size() < sizeof stamp || stamp.publisher >= publisher_sites_.size()) {
    tally_.findings.note(Wrong::altered, "event {}:{}", delivery.publisher, delivery.number);
    return false;
  }
  if (untimed_count_ == untimed_.size()) read_clock();
  untimed_[untimed_count_++] = {stamp.due(), 0, static_cast<std::uint16_t>(stamp.publisher), session_set.site,
                                session_set.slow};
  const Bytes shape = delivery.event.shape();
  session_set.transcript.event(shape, {shape.data() + shape.size(), payload.data() + sizeof stamp},
                               payload.size() - sizeof stamp);
  open_ = {&session_set, delivery.number, bytes, payload.data(), stamp};
  return true;
}

void DeliveryRecorder::read_clock() {
  if (untimed_count_ == 0) return;
  const Micros now = state_.clock.now();
  Micros second_from = kEndOfTime;
  Histogram* of_second = nullptr;
  for (const auto& [due, deliveries, publisher, site, slow] : std::span(untimed_.data(), untimed_count_)) {
    tally_.deliveries += deliveries;
    if (due > now + kFurthestAhead) {
      tally_.findings.note(Wrong::altered, "an event that is not due until {} us", due);
    } else if (slow) {
      tally_.slow_delivery.record(now - due, deliveries);
    } else {
      if (due < second_from || due >= second_from + kSecond) {
        of_second = &tally_.by_second[due / kSecond];
        second_from = due / kSecond * kSecond;
      }
      of_second->record(now - due, deliveries);
      tally_.by_sites[publisher_sites_[publisher] * kSites + site].record(now - due, deliveries);
    }
  }
  untimed_count_ = 0;
  open_.session_set = nullptr;
}

}  // namespace weir::bench
