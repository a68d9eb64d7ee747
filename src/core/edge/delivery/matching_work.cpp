#include "core/edge/delivery/matching_work.h"

#include <algorithm>

namespace weir {

void MatchingWork::add(Account* account, Work work) {
  total_ += work;
  attribute(account, work);
}

void MatchingWork::attribute(Account* account, Work work) {
  if (!account || !account->has_time_quota()) return;
  const auto part = std::ranges::find(parts_, account, &std::pair<Account*, Work>::first);
  if (part == parts_.end())
    parts_.emplace_back(account, work);
  else
    part->second += work;
}

void MatchingWork::count_events(std::size_t matched, std::size_t arrived) {
  matched_ += matched;
  arrived_ += arrived;
}

Work MatchingWork::part_of(const Account* account) const {
  const auto part = std::ranges::find(parts_, account, &std::pair<Account*, Work>::first);
  return part == parts_.end() ? 0 : part->second;
}

std::vector<Account*> MatchingWork::charge_tenants(Instant now) {
  std::vector<Account*> to_blame;
  for (auto [account, work] : parts_) {
    // A small part may come from a single sample, which is too little evidence to blame a tenant.
    const bool used_up_the_turn = matched_ < arrived_ && work >= total_ / 4;
    const Work for_each_event = work / (matched_ + 1);
    if (used_up_the_turn) work = for_each_event * arrived_;
    account->matching.charge(Account::price_of_work(work), now);
    if (account->matching.allowed_at() <= now) continue;
    account->matching = {};  // The debt is cancelled, since the tenant is about to be shed or has done no harm.
    if (used_up_the_turn && for_each_event > kMostOrdinaryWork) to_blame.push_back(account);
  }
  clear();
  return to_blame;
}

std::vector<Account*> MatchingWork::take_tenants_beyond(Work most) {
  std::vector<Account*> tenants;
  for (const auto& [account, work] : parts_)
    if (work > most) tenants.push_back(account);
  clear();
  return tenants;
}

void MatchingWork::clear() {
  parts_.clear();
  total_ = matched_ = arrived_ = 0;
}

}  // namespace weir
