#include "bench/generator/measure/tally.h"

namespace weir::bench {

void Tally::add(const Tally& other) {
  for (const auto count : {&Tally::subscriptions, &Tally::events_acked, &Tally::changes_acked, &Tally::refused,
                           &Tally::deliveries, &Tally::foreign_deliveries, &Tally::reconnections})
    this->*count += other.*count;
  for (const auto histogram : {&Tally::slow_delivery, &Tally::publish_ack, &Tally::change_ack, &Tally::lateness})
    (this->*histogram).add(other.*histogram);
  for (std::size_t i = 0; i < by_sites.size() && i < other.by_sites.size(); ++i) by_sites[i].add(other.by_sites[i]);
  for (const auto& [second, histogram] : other.by_second) by_second[second].add(histogram);
  findings.add(other.findings);
}

Histogram Tally::delivery() const {
  Histogram all;
  for (const Histogram& pair : by_sites) all.add(pair);
  return all;
}

}  // namespace weir::bench
