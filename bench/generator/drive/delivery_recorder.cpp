#include "bench/generator/drive/delivery_recorder.h"

#include "base/same_bytes.h"

namespace weir::bench {

/// A stamp that is further ahead than this is garbled, and must not stretch the histograms.
constexpr Micros kFurthestAhead = 60 * kSecond;

DeliveryRecorder::DeliveryRecorder(const RunState& state, Tally& tally)
    : state_(state), tally_(tally), prefix_(state.prefix) {
  for (const PublisherPlan& plan : state.workload.publishers) publisher_sites_.push_back(plan.site);
}

[[gnu::flatten]] bool DeliveryRecorder::open(const SessionSet& session_set, std::uint32_t connection,
                                             const Delivery& delivery) {
  if (!same_bytes(delivery.publisher.substr(0, prefix_.size()), prefix_)) {
    ++tally_.foreign_deliveries;
    return false;
  }
  const Bytes bytes = delivery.event.bytes();
  if (!Stamp::is_intact(bytes) || Stamp::of(bytes).publisher >= publisher_sites_.size()) {
    note_altered(delivery);
    return false;
  }
  if (untimed_count_ == untimed_.size()) read_clock();
  const Stamp stamp = Stamp::of(bytes);
  const auto sites = static_cast<std::uint8_t>(publisher_sites_[stamp.publisher] * kSites + session_set.site);
  untimed_[untimed_count_++] = {stamp.due(), 0, sites, session_set.slow};
  session_set.transcript.event(stamp.publisher, stamp.sequence);
  open_ = {connection, delivery.number, bytes.size(), stamp.checksum};
  return true;
}

[[gnu::noinline]] void DeliveryRecorder::note_altered(const Delivery& delivery) {
  tally_.findings.note(Wrong::altered, "event {}:{}", delivery.publisher, delivery.number);
}

[[gnu::noinline]] void DeliveryRecorder::read_clock() {
  if (untimed_count_ == 0) return;
  const Micros now = state_.clock.now();
  for (const auto& [due, deliveries, sites, slow] : std::span(untimed_.data(), untimed_count_)) {
    tally_.deliveries += deliveries;
    if (due > now + kFurthestAhead) {
      tally_.findings.note(Wrong::altered, "an event that is not due until {} us", due);
    } else if (slow) {
      tally_.slow_delivery.record(now - due, deliveries);
    } else {
      Second& second = seconds_[static_cast<std::size_t>(due / kSecond) % seconds_.size()];
      if (second.number != due / kSecond) [[unlikely]] {
        move_to_tally(second);
        second.number = due / kSecond;
      }
      second.by_sites[sites].record(now - due, deliveries);
    }
  }
  untimed_count_ = 0;
  open_.connection = 0;
}

void DeliveryRecorder::flush() {
  read_clock();
  for (Second& second : seconds_) move_to_tally(second);
}

void DeliveryRecorder::move_to_tally(Second& second) {
  for (std::size_t sites = 0; sites < second.by_sites.size(); ++sites) {
    Histogram& histogram = second.by_sites[sites];
    if (histogram.counts.empty()) continue;
    tally_.by_second[second.number].add(histogram);
    tally_.by_sites[sites].add(histogram);
    histogram.clear();
  }
}

}  // namespace weir::bench
