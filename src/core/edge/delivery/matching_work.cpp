#include "core/edge/delivery/matching_work.h"

#include <algorithm>

namespace weir {

void MatchingWork::add(Account* account, Work work) {
  total_ += work;
  attribute(account, work);
}

void MatchingWork::add(const MatchingWork& other) {
  total_ += other.total_;
  undelivered_ += other.undelivered_;
  for (const auto& [account, work] : other.parts_) attribute(account, work);
}

void MatchingWork::forget_those_without_quota() {
  std::erase_if(parts_, [](const auto& part) { return !part.first->has_time_quota(); });
}

Work MatchingWork::attribute(Account* account, Work work) {
  if (!account) return 0;
  const auto part = std::ranges::find(parts_, account, &std::pair<Account*, Work>::first);
  return (part == parts_.end() ? parts_.emplace_back(account, 0) : *part).second += work;
}

void MatchingWork::charge_for_coming_replays(Account& account, Instant now) {
  if (now >= account.pays_for_replays_until) {
    account.prepaid_for_replays = 0;
    account.matching_charged_at = now;
    account.shares_matching_with = 1;
  }
  account.pays_for_replays_until = now + kReplaysChargedFor;
}

void MatchingWork::count_events(std::size_t matched, std::size_t arrived) {
  matched_ += matched;
  arrived_ += arrived;
}

Work MatchingWork::part_of(const Account* account) const {
  const auto part = std::ranges::find(parts_, account, &std::pair<Account*, Work>::first);
  return part == parts_.end() || !account->has_time_quota() ? 0 : part->second;
}

std::vector<Account*> MatchingWork::charge_tenants(Instant now) {
  forget_those_without_quota();
  const std::size_t events = matched_ + undelivered_ + 1;
  const auto is_costly = [events](Work work) { return work >= kLeastEvidence && work / events > kMostOrdinaryWork; };
  Work costly_total = 0, costly_most = 0;
  for (const auto& [account, work] : parts_) {
    if (!is_costly(work)) continue;
    costly_total += work;
    costly_most = std::max(costly_most, work);
  }
  std::vector<Account*> to_blame;
  for (auto [account, work] : parts_) {
    // A tenant cannot hide among others like it. One that did far less than those is not one of them.
    const bool is_one_of_several = is_costly(work) && work >= costly_most / 4 && costly_total >= total_ / 2;
    const bool used_up_the_turn = matched_ < arrived_ && (work >= total_ / 4 || is_one_of_several);
    const Work for_each_event = work / events;
    const Work done = work;
    if (used_up_the_turn) work = for_each_event * arrived_;
    const bool is_the_cause = used_up_the_turn && for_each_event > kMostOrdinaryWork;
    if (is_the_cause) {
      charge_for_coming_replays(*account, now);
      account->prepaid_for_replays += work - std::min(work, done);
      account->shares_matching_with = is_one_of_several ? std::max(double(costly_total) / costly_most / 2, 1.0) : 1;
    }
    const bool is_suspect = now < account->pays_for_replays_until;
    if (charge_beyond_share(*account, work, now) && is_suspect) to_blame.push_back(account);
  }
  clear();
  return to_blame;
}

std::vector<Account*> MatchingWork::charge_for_replays(Work most, bool is_broker_shared, Instant now) {
  forget_those_without_quota();
  std::vector<Account*> to_blame;
  for (const auto& [account, work] : parts_) {
    const bool pays = is_broker_shared && now < account->pays_for_replays_until;
    const Work prepaid = std::min(work, account->prepaid_for_replays);
    account->prepaid_for_replays -= prepaid;
    if ((pays && charge_beyond_share(*account, work - prepaid, now)) || work > most) to_blame.push_back(account);
  }
  clear();
  return to_blame;
}

bool MatchingWork::charge_beyond_share(Account& account, Work work, Instant now) {
  // A smaller share only slows the earning of credit. What the tenant may have at once stays the same, or a single
  // burst of events would unload every tenant with costly filters.
  if (now < account.pays_for_replays_until) {
    const Instant then = std::exchange(account.matching_charged_at, now);
    const double withheld = 1 - 1 / account.shares_matching_with;
    account.matching.charge(std::chrono::duration_cast<Duration>((now - then) * withheld), then);
  }
  account.matching.charge(Account::price_of_work(work), now);
  if (account.matching.allowed_at() <= now) return false;
  // The debt is cancelled, since the tenant is about to be shed or has done no harm.
  account.matching = {};
  account.pays_for_replays_until = {};
  return true;
}

void MatchingWork::clear() {
  parts_.clear();
  total_ = matched_ = undelivered_ = arrived_ = 0;
}

}  // namespace weir
