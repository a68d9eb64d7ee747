#pragma once

#include "core/cluster/membership_watcher.h"
#include "core/cluster/peers.h"

namespace weir {

/// While copies are kept in two sites, has the first broker in service in each site measure its round trips to the
/// other sites, and record them in the membership. The broker's Roles own it.
///
/// A new record may move logs. So only the shortest round trip of a long period counts, and it replaces the record only
/// if it is clearly different.
class SiteSurvey {
 public:
  SiteSurvey(Context& context, Peers& peers, MembershipWatcher& membership_watcher)
      : context_(context), peers_(peers), membership_watcher_(membership_watcher) {}

  void work();

 private:
  bool is_ours_to_measure() const;
  /// Returns false if some site in service has yet to be measured in this period.
  bool measure();
  bool differs_from(const std::vector<std::uint32_t>& recorded) const;
  void record(std::vector<std::uint32_t> round_trips_us);

  Context& context_;
  Peers& peers_;
  MembershipWatcher& membership_watcher_;
  Instant period_began_ = kNever;
  std::vector<std::uint32_t> shortest_us_;  ///< As Member::round_trips_us.
  bool is_recording_ = false;
};

}  // namespace weir
