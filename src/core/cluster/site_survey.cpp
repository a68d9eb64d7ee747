#include "core/cluster/site_survey.h"

#include "core/cluster/settings.h"

namespace weir {

void SiteSurvey::work() {
  if (!context_.clock.housekeeping || is_recording_) return;
  const std::vector<std::uint32_t>& recorded = context_.cluster.membership[context_.cluster.self].round_trips_us;
  if (!is_ours_to_measure()) {
    period_began_ = kNever;
    if (!recorded.empty()) record({});
    return;
  }
  if (period_began_ == kNever) {
    period_began_ = context_.clock.now;
    shortest_us_.assign(context_.cluster.membership.shape.sites, 0);
  }
  // The first record is wanted before the logs have grown.
  const Duration period =
      recorded.empty() ? 4 * context_.settings[setting::heartbeat] : 10 * context_.settings[setting::failback_delay];
  if (!measure() || context_.clock.now < period_began_ + period) return;
  period_began_ = kNever;
  if (differs_from(recorded)) record(shortest_us_);
}

bool SiteSurvey::is_ours_to_measure() const {
  const ClusterView& cluster = context_.cluster;
  if (!cluster.layout.keeps_copies_in_two_sites()) return false;
  const std::vector<Member>& members = cluster.membership.members;
  const auto first = std::ranges::find_if(members, [&](const Member& member) {
    return member.is_in_service() && member.site == cluster.membership[cluster.self].site;
  });
  return first - members.begin() == raw(cluster.self);
}

bool SiteSurvey::measure() {
  const Membership& membership = context_.cluster.membership;
  const std::uint32_t sites = membership.shape.sites, our_site = membership[context_.cluster.self].site % sites;
  std::vector<bool> is_in_service(sites), is_asked(sites);
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const Member& member = membership.members[id];
    const std::uint32_t site = member.site % sites;
    if (!member.is_in_service() || site == our_site || is_asked[site]) continue;
    is_in_service[site] = true;
    const Link link = peers_.reach(BrokerId{id});
    is_asked[site] = !peers_.detector().is_down(BrokerId{id});
    if (!link) continue;
    const auto measured_us = std::uint32_t(std::clamp<Duration>(peers_.round_trip(link), 1us, 1min) / 1us);
    shortest_us_[site] = shortest_us_[site] == 0 ? measured_us : std::min(shortest_us_[site], measured_us);
  }
  for (std::uint32_t site = 0; site < sites; ++site)
    if (is_in_service[site] && shortest_us_[site] == 0) return false;
  return true;
}

bool SiteSurvey::differs_from(const std::vector<std::uint32_t>& recorded) const {
  const auto is_alike = [](std::uint32_t one_us, std::uint32_t other_us) {
    const Duration one = 1us * one_us, other = 1us * other_us;
    return (one_us == 0) == (other_us == 0) && !is_clearly_shorter(one, other) && !is_clearly_shorter(other, one);
  };
  return !std::ranges::equal(shortest_us_, recorded, is_alike);
}

void SiteSurvey::record(std::vector<std::uint32_t> round_trips_us) {
  is_recording_ = true;
  const auto change = [round_trips_us = std::move(round_trips_us)](Member& member) {
    member.round_trips_us = round_trips_us;
    return Error{};
  };
  membership_watcher_.update(context_.cluster.name_of(context_.cluster.self), change,
                             [this](const Error&) { is_recording_ = false; });
}

}  // namespace weir
