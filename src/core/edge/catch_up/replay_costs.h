#pragma once

#include <map>
#include <vector>

#include "core/edge/delivery/matching_work.h"

namespace weir {

/// Finds the tenants whose filters hold up the others in a replay that they share, and whether the whole replay holds
/// up the sessions outside it. Each replay group owns one.
///
/// Tenants whose filters cost about the same stay together, since a replay for each would take longer in all. So the
/// cheapest always stays, and the replay always makes progress.
class ReplayCosts {
 public:
  /// Call these two after each turn of the replay, the first for each of its tenants.
  void add_work(const Account* tenant, Work work) { parts_[tenant] += work; }
  void add_events(std::size_t events) { events_ += events; }

  /// Returns nobody until the tenants have done `enough` work together. It then judges that work, and starts afresh.
  std::vector<const Account*> take_costly_tenants(Work enough) {
    Work total = 0, least = std::numeric_limits<Work>::max();
    for (const auto& [tenant, work] : parts_) {
      total += work;
      least = std::min(least, work);
    }
    if (parts_.empty() || total < std::max(enough, 2 * MatchingWork::kLeastEvidence)) return {};
    const Work ordinary = MatchingWork::kMostOrdinaryWork * (events_ + 1);
    const Work most = std::max({ordinary, kTimesAsCostly * least, MatchingWork::kLeastEvidence});
    std::vector<const Account*> costly;
    for (const auto& [tenant, work] : parts_)
      if (work > most) costly.push_back(tenant);
    *this = {};
    are_all_costly_ = least > std::max(ordinary, MatchingWork::kLeastEvidence);
    return costly;
  }
  /// By the work that was last judged.
  bool are_all_costly() const { return are_all_costly_; }

 private:
  static constexpr Work kTimesAsCostly = 4;

  std::map<const Account*, Work> parts_;
  std::size_t events_ = 0;
  bool are_all_costly_ = false;
};

}  // namespace weir
