#include "core/directory/witness_keeper.h"

#include "core/cluster/settings.h"
#include "core/log/settings.h"

namespace weir::directory {
namespace {
/// A large cluster is searched a few brokers at a time, and each few get long enough to be linked across a long path.
constexpr std::size_t kTriedAtOnce = 12;
constexpr Duration kTriedFor = 6 * kLongestRoundTrip;
}  // namespace

bool WitnessKeeper::is_review_due(const Witnesses& witnesses) {
  const Duration heartbeat = context_.settings[setting::heartbeat];
  const auto has_one_down = [this](const std::vector<BrokerId>& group) {
    return std::ranges::any_of(group, [this](BrokerId broker) { return peers_.detector().is_down(broker); });
  };
  // It is urgent only at first, since a witness that cannot be replaced may stay down for ever.
  const bool is_fresh = lost_since_ == kNever || context_.clock.now - lost_since_ < heartbeat;
  const bool is_urgent = is_fresh && witnesses.includes(context_.cluster.self) &&
                         std::ranges::any_of(witnesses.current.groups, has_one_down);
  if (!context_.clock.housekeeping && !(is_urgent && context_.clock.now - reviewed_at_ >= heartbeat / 16)) return false;
  reviewed_at_ = context_.clock.now;
  return true;
}

/// A witness confirms only what it has flushed. A disk is still called slow for a while after it has become quick.
bool WitnessKeeper::has_slow_disk(BrokerId broker) const {
  const DiskHealth disk = peers_.gossip().disk_of(broker);
  return disk.is_slow() && disk.latency() >= context_.settings[setting::slow_disk];
}

/// Whether that broker can be reached and its disk works. A proxied link counts, but one is tried only after a
/// heartbeat without a direct link, by when the witness has usually been replaced.
bool WitnessKeeper::is_fit(BrokerId broker) {
  if (peers_.reach(broker)) {
    unlinked_since_.erase(broker);
    return !has_slow_disk(broker);
  }
  const Instant since = unlinked_since_.try_emplace(broker, context_.clock.now).first->second;
  return context_.clock.now - since >= context_.settings[setting::heartbeat] && peers_.reach_by_any_path(broker);
}

bool WitnessKeeper::is_out_of_reach(BrokerId broker) { return !is_fit(broker) && peers_.detector().is_down(broker); }

/// Only the witnesses look, and any draining broker that must say whether a draining witness may be stopped. They ask
/// the other witnesses first, so that a healthy cluster needs no more links.
bool WitnessKeeper::are_too_few_up(const Witnesses& witnesses) {
  const Membership& membership = context_.cluster.membership;
  const auto is_draining = [&](BrokerId broker) { return membership.has(broker) && membership[broker].draining; };
  const std::vector<BrokerId> all = witnesses.all();
  const BrokerId self = context_.cluster.self;
  if (!witnesses.includes(self) && !(is_draining(self) && std::ranges::any_of(all, is_draining))) return false;
  if (std::ranges::none_of(membership.members, [](const Member& one) { return one.draining && !one.retired; }))
    return false;
  std::vector<BrokerId> possible = possible_witnesses(membership);
  // With two witnesses that may be stopped, the rest could not go on alone.
  if (std::ranges::any_of(possible, is_draining)) return false;
  std::stable_partition(possible.begin(), possible.end(),
                        [&](BrokerId broker) { return std::ranges::count(all, broker) > 0; });
  std::size_t up = 0;
  for (const BrokerId broker : possible)
    if (!is_out_of_reach(broker) && ++up == kFewestTolerantWitnesses) return false;
  return up == kFewestTolerantWitnesses - 1;  // With fewer, the stand-in could not be stopped.
}

/// A drained broker may be stopped at any moment, so it does not stand in for one that is only restarting.
void WitnessKeeper::review_stand_in(const Witnesses& witnesses) {
  stand_in_ = kNoBroker;
  too_few_since_ = are_too_few_up(witnesses) ? std::min(too_few_since_, context_.clock.now) : kNever;
  if (too_few_since_ == kNever || context_.clock.now - too_few_since_ < context_.settings[setting::failback_delay])
    return;
  const Membership& membership = context_.cluster.membership;
  const std::vector<BrokerId> possible = possible_witnesses(membership);
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const BrokerId broker{id};
    if (membership[broker].retired || std::ranges::count(possible, broker) > 0 || is_out_of_reach(broker)) continue;
    if (stand_in_ == kNoBroker || (witnesses.includes(broker) && !witnesses.includes(stand_in_))) stand_in_ = broker;
  }
}

/// A broker that is still being dialled is neither fit nor lost. One that is draining is usually lost, as it may be
/// stopped at any moment.
bool WitnessKeeper::is_lost(BrokerId broker) {
  const Membership& membership = context_.cluster.membership;
  if (membership[broker].retired) return true;
  if (membership[broker].draining && broker != stand_in_ &&
      std::ranges::count(possible_witnesses(membership), broker) == 0)
    return true;
  return !is_fit(broker) && (peers_.detector().is_down(broker) || has_slow_disk(broker));
}

bool WitnessKeeper::is_in_charge(const Witnesses& witnesses) {
  const std::vector<BrokerId> all = witnesses.all();
  // One that is missing from this broker's membership cannot be judged until a newer membership has come.
  const auto is_known = [this](BrokerId broker) { return context_.cluster.membership.has(broker); };
  if (witnesses.includes(context_.cluster.self) && std::ranges::all_of(all, is_known)) {
    const auto first = std::ranges::find_if(all, [this](BrokerId broker) { return !is_lost(broker); });
    // If all are lost, as when all have been retired, any of them may hand the task on.
    if (first == all.end() || *first == context_.cluster.self) return true;
  }
  searching_since_ = lost_since_ = kNever;
  return false;
}

std::optional<WitnessSet> WitnessKeeper::find_replacement(const WitnessSet& current) {
  const Membership& membership = context_.cluster.membership;
  const WitnessSet last_choice = std::exchange(chosen_, {});
  std::vector<BrokerId> kept = current.members();
  if (lost_since_ == kNever) seen_lost_.clear();
  const std::size_t lost = std::erase_if(kept, [this](BrokerId broker) {
    if (!is_lost(broker)) return false;
    // Each further witness that is lost begins the wait again, since it may soon be back too.
    if (seen_lost_.insert(broker).second) lost_since_ = context_.clock.now;
    return true;
  });
  const bool has_lost_any = lost > 0;
  if (!has_lost_any) lost_since_ = kNever;
  if (!has_lost_any && !is_better(membership, ideal_witnesses(membership).current, current)) {
    searching_since_ = kNever;
    return std::nullopt;
  }
  const WitnessSet choice = choose_witnesses(membership, find_candidates(kept));
  if (!(has_lost_any ? is_worth_it(current, choice) : is_better(membership, choice, current))) return std::nullopt;
  const auto would_reply = [this](BrokerId broker) { return is_fit(broker); };
  if (!Witnesses{choice, current}.can_confirm(would_reply)) return std::nullopt;
  if (choice != last_choice) chosen_at_ = context_.clock.now;
  if (!have_newcomers_shown_life(current, choice)) {
    chosen_ = choice;
    return std::nullopt;
  }
  searching_since_ = kNever;
  return choice;
}

/// A broker that has just lost power still seems fit. So a witness that is running, even with a slow disk, gives up its
/// place only to brokers that have been heard from since they were chosen.
bool WitnessKeeper::have_newcomers_shown_life(const WitnessSet& current, const WitnessSet& choice) {
  const std::vector<BrokerId> before = current.members(), after = choice.members();
  const auto stays_or_is_down = [&](BrokerId broker) {
    return std::ranges::count(after, broker) > 0 || peers_.detector().is_down(broker);
  };
  const auto is_old_or_alive = [&](BrokerId broker) {
    return std::ranges::count(before, broker) > 0 || peers_.has_heard_from(broker, chosen_at_);
  };
  return std::ranges::all_of(before, stays_or_is_down) || std::ranges::all_of(after, is_old_or_alive);
}

bool WitnessKeeper::should_abandon_replacement(const Witnesses& witnesses) {
  return !witnesses.current.can_confirm([this](BrokerId broker) { return !is_lost(broker); }) &&
         witnesses.former.can_confirm([this](BrokerId broker) { return is_fit(broker); });
}

/// Whether to replace the set now. A lost witness may soon be back, while the new set may tolerate fewer failures.
bool WitnessKeeper::is_worth_it(const WitnessSet& current, const WitnessSet& choice) {
  const Membership& membership = context_.cluster.membership;
  const Tolerance tolerance = tolerance_of(membership, choice);
  if (tolerance >= tolerance_of(membership, current)) return true;
  // One that was drained and has stopped is not expected back soon.
  const auto has_left = [&](BrokerId one) {
    return membership[one].retired || (membership[one].draining && peers_.detector().is_down(one));
  };
  if (tolerance.checks_without_any_broker && std::ranges::any_of(current.members(), has_left)) return true;
  if (context_.clock.now - lost_since_ < context_.settings[setting::failback_delay]) return false;
  // A witness with a slow disk still answers checks, so it stays if its replacement would make some host indispensable.
  const auto is_still_there = [&](BrokerId one) {
    return !membership[one].draining && !peers_.detector().is_down(one);
  };
  if (tolerance.confirms_without_any_host < tolerance_of(membership, current).confirms_without_any_host &&
      std::ranges::all_of(current.members(), is_still_there))
    return false;
  // Two of three are no better off on their own than with a third that may yet return.
  const bool has_retired =
      std::ranges::any_of(current.members(), [&](BrokerId one) { return membership[one].retired; });
  return tolerance.checks_without_any_broker || has_retired ||
         !current.can_check([this](BrokerId broker) { return !is_lost(broker); });
}

/// Returns the witnesses that are kept, followed by other brokers that are up.
std::vector<BrokerId> WitnessKeeper::find_candidates(std::vector<BrokerId> kept) {
  std::vector<BrokerId> others =
      spread_out(context_.cluster.membership, possible_witnesses(context_.cluster.membership));
  if (stand_in_ != kNoBroker) others.insert(others.begin(), stand_in_);
  std::erase_if(others, [&](BrokerId broker) { return std::ranges::count(kept, broker) > 0; });
  searching_since_ = std::min(searching_since_, context_.clock.now);
  const std::size_t tried_before = (context_.clock.now - searching_since_) / kTriedFor * kTriedAtOnce;
  for (std::size_t n = 0; n < std::min(kTriedAtOnce, others.size()); ++n)
    if (const BrokerId broker = others[(tried_before + n) % others.size()]; is_fit(broker)) kept.push_back(broker);
  return kept;
}

}  // namespace weir::directory
