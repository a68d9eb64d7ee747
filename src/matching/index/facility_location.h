#pragma once

#include <vector>

#include "matching/index/sliced.h"

namespace weir::match {

/// Solves the uncapacitated facility location problem by local search. Each facility has a fixed cost if it is open,
/// and each client goes to the open one that bids least for it. To the Planner they are tables and terms.
class FacilityLocation {
 public:
  struct Bid {
    std::uint32_t client;
    float cost;
  };
  struct Facility {
    double fixed_cost;
    bool is_open = false;
    std::vector<Bid> bids;
  };

  explicit FacilityLocation(std::size_t clients) : clients_(clients) {}

  /// Facilities are numbered in the order in which they are added.
  void add(Facility facility) { facilities_.push_back(std::move(facility)); }
  Sliced solve();

  double cost() const { return cost_; }
  bool is_open(std::size_t facility) const { return facilities_[facility].is_open; }
  double cost_of(std::size_t client) const { return clients_[client].least; }

 private:
  struct Client {
    float least, second_least;
    std::uint32_t choice;
  };

  /// Gives each client its choice, and works out the cost.
  Work assign();
  /// An upper bound on what opening the facility would save, with closing those that it makes needless.
  double most_saved_by(const Facility& facility);
  Sliced close_needless(const Facility* spared = nullptr);

  std::vector<Facility> facilities_;
  std::vector<Client> clients_;
  std::vector<std::size_t> open_;
  std::vector<double> worth_;  ///< By facility, what its clients would lose if it closed.
  std::vector<double> worth_after_;
  double cost_ = 0;
};

}  // namespace weir::match
