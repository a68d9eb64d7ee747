#include "core/directory/witness_replacer.h"

#include <fmt/format.h>

namespace weir::directory {

bool WitnessReplacer::update(const Witnesses& named) {
  if (witnesses_ == named) return false;
  witnesses_ = named;
  is_review_due_ = false;  // That review was of other witnesses.
  return true;
}

void WitnessReplacer::assume_witnesses_if_none() {
  if (witnesses_.current.empty()) witnesses_.current = {{ideal_witnesses(context_.cluster.membership).all()}};
}

void WitnessReplacer::review_if_due() {
  if (!keeper_.is_review_due(witnesses_)) return;
  keeper_.review_stand_in(witnesses_);
  is_review_due_ = is_keeper_ = keeper_.is_in_charge(witnesses_);
}

/// A replacement takes two writes. The first names both sets, and the second drops the old set once the first has been
/// confirmed. So if etcd goes back to a root that names only the old set, a check by that set still notices.
/// Until the second write, the old set has had a part in every poll, so it is always safe to go back to it.
std::optional<Witnesses> WitnessReplacer::next_step(bool is_root_confirmed) {
  if (!witnesses_.former.empty()) {
    if (is_root_confirmed) return Witnesses{.current = witnesses_.current};
    if (std::exchange(is_review_due_, false) && keeper_.should_abandon_replacement(witnesses_))
      return Witnesses{.current = witnesses_.former};
  } else if (std::exchange(is_review_due_, false)) {
    if (const auto replacement = keeper_.find_replacement(witnesses_.current))
      return Witnesses{.current = *replacement, .former = witnesses_.current};
  }
  return std::nullopt;
}

std::vector<std::string> WitnessReplacer::draining_witnesses() const {
  const Membership& membership = context_.cluster.membership;
  const auto stays = [&](BrokerId broker) { return !membership.has(broker) || !membership[broker].draining; };
  // If no broker can take a witness's place, it stays one, and may go as long as the rest can do without it.
  const bool are_few =
      std::ranges::count(membership.members, false, &Member::draining) < std::ptrdiff_t{kFewestTolerantWitnesses};
  std::vector<BrokerId> draining = witnesses_.all();
  std::erase_if(draining, stays);
  const bool is_kept = draining.size() == 1 && std::ranges::count(possible_witnesses(membership), draining[0]) > 0;
  if ((are_few || is_kept) && witnesses_.can_check(stays)) return {};
  const auto stays_and_is_up = [&](BrokerId broker) { return stays(broker) && !peers_.detector().is_down(broker); };
  if (draining == std::vector{keeper_.stand_in()} && witnesses_.can_check(stays_and_is_up)) return {};
  return names_of(membership, draining);
}

std::string WitnessReplacer::risk() const {
  const Membership& membership = context_.cluster.membership;
  const auto is_known = [&membership](BrokerId witness) { return membership.has(witness); };
  if (!is_keeper_ || !std::ranges::all_of(witnesses_.all(), is_known)) return {};
  const Tolerance ideal = tolerance_of(membership, ideal_witnesses(membership).current);
  for (const WitnessSet& set : {witnesses_.current, witnesses_.former}) {
    if (set.empty()) continue;
    if (ideal.checks_without_any_broker && has_no_spare_in_service(membership, set))
      return "a retired broker is still a witness of etcd, so one more failure could stop failover";
    if (tolerance_of(membership, set) >= ideal) continue;
    return fmt::format("the only witnesses of etcd are {}, so one more failure could stop failover",
                       fmt::join(names_of(membership, set.members()), ", "));
  }
  return {};
}

}  // namespace weir::directory
