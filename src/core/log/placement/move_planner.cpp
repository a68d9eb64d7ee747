#include "core/log/placement/move_planner.h"

#include <algorithm>

#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir {

using replication::Intent;

MovePlanner::Step MovePlanner::next_step(Intent backups_intent) {
  const std::vector<BrokerId> best = best_holders();
  if (best.empty()) return {};
  const bool is_together = selector_.shares_our_domain(placement_.backup);
  // A broken link may keep us, but not our backup, from the only broker in another domain.
  const bool only_backup_can_separate = is_together && backups_intent == Intent::separate_copies &&
                                        !selector_.can_reach_a_domain_besides(context_.cluster.self);
  // Getting the copies into separate domains comes before any other step.
  if (const BrokerId elsewhere = first_in_another_domain(best); is_together && elsewhere != kNoBroker)
    return {Step::Kind::add_learner, elsewhere};
  if (only_backup_can_separate) return {Step::Kind::hand_over};
  if (best[0] == placement_.backup) return would_soon_be_handed_back() ? Step{} : Step{Step::Kind::hand_over};
  if (selector_.shares_our_domain(best[0]) && !is_together &&
      selector_.can_reach_a_domain_besides(context_.cluster.self))
    return make_way_for(best, backups_intent);
  const BrokerId newcomer = best[0] == context_.cluster.self ? best.back() : best[0];
  return placement_.names(newcomer) ? Step{} : Step{Step::Kind::add_learner, newcomer};
}

/// A step takes about five round trips to the directory, and the log is unsettled for most of them. If the directory is
/// far away, steps that followed each other at once would leave the cluster with no moment at which all is settled.
/// Nor is a full disk left until it has been full for as long as a step takes, or logs would chase room that comes and
/// goes.
bool MovePlanner::must_wait(Instant changed_at, Instant wanted_since) const {
  constexpr int kRoundTripsBetweenMoves = 20, kRoundTripsOfAStep = 5;
  // A log that was founded elsewhere goes home at once, rather than disturb a new cluster that has just come into use.
  if (placement_.epoch == 1) return false;
  if (selector_.is_draining_a_holder() || selector_.shares_our_domain(placement_.backup)) return false;
  const Duration round_trip = std::min(storage_.services().placements.read_took(storage_.id()), kLongestRoundTrip);
  if (peers_.gossip().is_full(context_.cluster.self) || peers_.gossip().is_full(placement_.backup))
    return context_.clock.now < wanted_since + kRoundTripsOfAStep * round_trip;
  return context_.clock.now < changed_at + kRoundTripsBetweenMoves * round_trip;
}

BrokerId MovePlanner::first_in_another_domain(const std::vector<BrokerId>& brokers) const {
  const auto found = std::ranges::find_if(brokers, [this](BrokerId broker) {
    return broker != context_.cluster.self && !selector_.shares_our_domain(broker);
  });
  return found == brokers.end() ? kNoBroker : *found;
}

Intent MovePlanner::intent_if_leading() {
  if (placement_.backup != context_.cluster.self) return Intent::none;
  const std::vector<BrokerId> best = best_holders();
  if (selector_.shares_our_domain(placement_.primary))
    return first_in_another_domain(best) != kNoBroker ? Intent::separate_copies : Intent::none;
  return !best.empty() && best[0] != placement_.primary ? Intent::keep_log : Intent::none;
}

bool MovePlanner::would_soon_be_handed_back() const {
  return may_fill_again(placement_.backup) && !peers_.gossip().is_full(context_.cluster.self) &&
         !selector_.is_draining_a_holder();
}

bool MovePlanner::is_backup_ready_to_lead() const {
  // We do not hand over to a backup whose disk is full, except for a drain. It may know of room that we do not, and
  // would hand the log straight back.
  const BrokerId backup = placement_.backup;
  const bool has_room = !peers_.gossip().is_full(backup) || selector_.is_draining_a_holder();
  return has_room && is_fit_to_lead(backup) && peers_.detector().is_steady(backup);
}

/// The best primary is in our domain, so it must not become our backup. We hand the log to the best backup instead,
/// which then takes it on in our place.
MovePlanner::Step MovePlanner::make_way_for(const std::vector<BrokerId>& best, Intent backups_intent) const {
  if (best.size() < 2 || best[1] == context_.cluster.self || selector_.shares_our_domain(best[1])) return {};
  if (best[1] != placement_.backup) return {Step::Kind::add_learner, best[1]};
  // A backup that cannot reach that broker, or finds too little room there, would hand the log back unless we are full.
  // It may still do so if things change meanwhile, and we must not then keep passing the log to and fro.
  const bool is_agreed = backups_intent == Intent::keep_log;
  if ((!is_agreed || context_.clock.now < next_making_way_) && !selector_.is_draining_a_holder()) return {};
  return {Step::Kind::make_way};
}

void MovePlanner::on_making_way() {
  // Every handover interrupts the log's clients and adds entries to be trimmed, so each wait is twice the last.
  next_making_way_ = context_.clock.now + making_way_backoff_.wait(10 * context_.settings[setting::failback_delay]);
  making_way_backoff_.lengthen();
}

MovePlanner::RoomNeeded MovePlanner::room_needed() const {
  const std::uint64_t bytes = storage_.local_log().bytes();
  // A new holder without room for the log's traffic would soon be full, and pass the log on. That is worth it only to
  // get the copies into separate domains.
  if (selector_.shares_our_domain(placement_.partner_of(context_.cluster.self)))
    return {.least = bytes, .ample = 2 * bytes};
  // A broker that the log has left has room again for that very reason, so the log's size alone is not enough to move
  // it back. Our other logs may be moving there too, and a broker that is almost full would soon end absent sessions.
  const Journal& journal = storage_.services().journal;
  return {.least = bytes + journal.recent_growth_of(storage_.id()), .ample = 2 * bytes + journal.recent_growth()};
}

/// Refusing publishes loses nothing, but losing the domain with both copies would. So a small log goes to a full
/// broker in another domain, as it would after a failure.
bool MovePlanner::fits_in_reserve_of(BrokerId broker) const {
  constexpr std::uint64_t kShareOfReserve = 64;
  if (context_.clock.now < next_try_of_reserve_) return false;
  return !selector_.shares_our_domain(broker) && peers_.gossip().is_fit_for(broker, storage_.id()) &&
         storage_.local_log().bytes() <= context_.settings[setting::disk_reserve_bytes] / kShareOfReserve;
}

/// A move takes many round trips, to brokers and to the directory, and the log is unsettled meanwhile. So if either
/// path is long, a broker must have had room for several times as long as a move takes, or logs would follow it back
/// and forth for ever.
bool MovePlanner::may_fill_again(BrokerId broker) const {
  constexpr int kRoundTripsOfRoom = 30;
  const auto round_trip_to = [this](BrokerId peer) {
    return peers_.gossip().has_told_its_room(peer) ? peers_.round_trip(peers_.reach(peer)) : Duration{};
  };
  const Duration round_trip =
      std::max({round_trip_to(broker), round_trip_to(placement_.partner_of(context_.cluster.self)),
                storage_.services().placements.read_took(storage_.id())});
  return peers_.gossip().may_fill_again(broker, kRoundTripsOfRoom * std::min(round_trip, kLongestRoundTrip));
}

std::optional<std::uint64_t> MovePlanner::bytes_of_blocked_move() {
  const bool is_together = selector_.shares_our_domain(placement_.backup);
  if (!is_together && !peers_.gossip().is_full(context_.cluster.self) && !peers_.gossip().is_full(placement_.backup))
    return std::nullopt;
  const std::uint64_t needed = room_needed().least;
  bool has_a_candidate = false;
  for (const BrokerId holder : selector_.holders()) {
    if (placement_.names(holder) || !peers_.detector().is_steady(holder) ||
        (is_together && selector_.shares_our_domain(holder)))
      continue;
    if (peers_.gossip().spare_bytes(holder) > needed) return std::nullopt;
    has_a_candidate = true;
  }
  return has_a_candidate ? std::optional(needed) : std::nullopt;
}

std::vector<BrokerId> MovePlanner::best_holders() {
  const BrokerId partner = placement_.partner_of(context_.cluster.self);
  bool may_share = false;
  const auto first_two = [&](auto is_fit) {
    std::vector<BrokerId> best;
    for (const BrokerId holder : selector_.holders()) {
      if (best.size() == 2) break;
      if (!best.empty() && !may_share && context_.cluster.layout.may_fail_together(best[0], holder)) continue;
      const bool may_join =
          peers_.detector().is_steady(holder) && !selector_.was_passed_over(holder, context_.clock.now);
      if ((placement_.names(holder) || may_join) && is_fit(holder)) best.push_back(holder);
    }
    return best;
  };
  const auto is_healthy = [this](BrokerId holder) { return peers_.gossip().is_fit_for(holder, storage_.id()); };
  std::optional<RoomNeeded> needed;  // It is costly, and a log that is on its best holders never needs it.
  const auto has_room_for = [&](BrokerId holder, bool is_ample) {
    if (placement_.names(holder)) return peers_.gossip().spare_bytes(holder) > 0;
    if (selector_.is_last_resort(holder) || (is_ample && may_fill_again(holder))) return false;
    if (!needed) needed = room_needed();
    return peers_.gossip().spare_bytes(holder) > (is_ample ? needed->ample : needed->least);
  };
  const auto has_ample_room = [&](BrokerId holder) { return has_room_for(holder, /*is_ample=*/true); };
  const auto has_room = [&](BrokerId holder) { return has_room_for(holder, /*is_ample=*/false); };
  const auto choose = [&] {
    if (auto best = first_two(has_ample_room); best.size() == 2) return best;
    // The present holders will not do, so the log takes any place where it fits.
    if (auto best = first_two(has_room); best.size() == 2) return best;
    // One full disk refuses as many publishes as two, so a move gains nothing unless it separates the copies.
    if (!selector_.is_draining_a_holder()) {
      return first_two([&](BrokerId holder) {
        return placement_.names(holder) ||
               (selector_.shares_our_domain(partner) ? has_room(holder) || fits_in_reserve_of(holder)
                                                     : has_ample_room(holder));
      });
    }
    // A drain must go somewhere: to healthy disks if there are any, or else to any that are not far worse than ours.
    auto best = first_two([&](BrokerId holder) { return placement_.names(holder) || is_healthy(holder); });
    if (best.size() == 2) return best;
    return first_two([&](BrokerId holder) { return !selector_.is_worth_leaving(holder, context_.cluster.self); });
  };
  std::vector<BrokerId> apart = choose();
  if (apart.size() != 1) return apart;
  // Refusing publishes loses nothing, so a full disk is no reason to bring the copies together. An order to drain is,
  // if no other domain is left.
  may_share = selector_.shares_our_domain(partner) ||
              (selector_.is_draining_a_holder() && !selector_.can_reach_a_domain_besides(apart[0]));
  return may_share ? choose() : apart;
}

bool MovePlanner::is_fit_to_lead(BrokerId backup) const {
  return peers_.gossip().is_fit_for(backup, storage_.id()) ||
         (selector_.is_draining_a_holder() && !selector_.is_worth_leaving(backup, context_.cluster.self));
}

}  // namespace weir
