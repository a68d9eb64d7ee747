#pragma once

#include <vector>

#include "base/time.h"
#include "core/cluster/membership.h"

namespace weir {

/// Whether a round trip is shorter than another by more than measurements vary, and enough to be worth moving logs for.
inline bool is_clearly_shorter(Duration one, Duration other) { return one + 2ms < other * 3 / 4; }

/// Which sites are near each other, by the round trips that the SiteSurvey has put in the membership. The Layout owns
/// it. Until all have been measured, every site is as near as any other. Sites with no broker in service are left out.
class SiteDistances {
 public:
  SiteDistances() = default;
  explicit SiteDistances(const Membership& membership);

  const std::vector<std::uint32_t>& sites() const { return sites_; }
  /// The other sites than which none is clearly nearer to that one, going round from it.
  const std::vector<std::uint32_t>& nearest_to(std::uint32_t site) const { return nearest_[site]; }
  /// The sites that have another about as near as any two are.
  const std::vector<std::uint32_t>& central() const { return central_; }

 private:
  std::vector<std::uint32_t> sites_, central_;
  std::vector<std::vector<std::uint32_t>> nearest_;
};

}  // namespace weir
