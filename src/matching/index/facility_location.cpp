#include "matching/index/facility_location.h"

#include <algorithm>

namespace weir::match {

Sliced FacilityLocation::solve() {
  constexpr double kLeastSavingBySweep[] = {300, 40, 8, 2, 2};
  for (Sliced part = close_needless(); !part.is_done();) co_yield part.advance();
  for (const double least_saving : kLeastSavingBySweep)
    for (Facility& facility : facilities_) {
      co_yield 50 + 3 * facility.bids.size();
      if (facility.is_open || most_saved_by(facility) < least_saving) continue;
      const double cost_before = cost_;
      const std::vector<std::size_t> open_before = open_;
      facility.is_open = true;
      for (Sliced part = close_needless(&facility); !part.is_done();) co_yield part.advance();
      if (cost_ < cost_before) continue;
      facility.is_open = false;
      for (const std::size_t number : open_before) facilities_[number].is_open = true;
      co_yield assign();
    }
}

Work FacilityLocation::assign() {
  constexpr float kCostUnserved = 1e6;
  std::ranges::fill(clients_, Client{kCostUnserved, kCostUnserved, std::uint32_t(facilities_.size())});
  open_.clear();
  cost_ = 0;
  Work work = 3 * clients_.size() + facilities_.size();
  for (std::uint32_t number = 0; number < facilities_.size(); ++number) {
    if (!facilities_[number].is_open) continue;
    open_.push_back(number);
    cost_ += facilities_[number].fixed_cost;
    work += 3 * facilities_[number].bids.size();
    for (const Bid bid : facilities_[number].bids) {
      Client& client = clients_[bid.client];
      client = {std::min(client.least, bid.cost), std::min(client.second_least, std::max(client.least, bid.cost)),
                bid.cost < client.least ? number : client.choice};
    }
  }
  worth_.assign(facilities_.size() + 1, 0);
  for (const Client& client : clients_) {
    cost_ += client.least;
    worth_[client.choice] += double(client.second_least) - client.least;
  }
  return work;
}

double FacilityLocation::most_saved_by(const Facility& facility) {
  worth_after_.resize(worth_.size());
  for (const std::size_t number : open_) worth_after_[number] = worth_[number];
  double saving = -facility.fixed_cost;
  for (const Bid bid : facility.bids) {
    const Client client = clients_[bid.client];
    saving += std::max(client.least - bid.cost, 0.0F);
    worth_after_[client.choice] -=
        double(client.second_least) - std::clamp(bid.cost, client.least, client.second_least);
  }
  for (const std::size_t number : open_) saving += std::max(facilities_[number].fixed_cost - worth_after_[number], 0.0);
  return saving;
}

Sliced FacilityLocation::close_needless(const Facility* spared) {
  const auto saved_by_closing = [&](std::size_t number) {
    return &facilities_[number] == spared ? 0 : facilities_[number].fixed_cost - worth_[number];
  };
  for (;;) {
    co_yield assign();
    const auto best = std::ranges::max_element(open_, {}, saved_by_closing);
    if (best == open_.end() || saved_by_closing(*best) <= 0) break;
    facilities_[*best].is_open = false;
  }
}

}  // namespace weir::match
