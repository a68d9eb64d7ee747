#include "bench/generator/workload/churn.h"

#include <numeric>

namespace weir::bench {
namespace {

constexpr double kShareOfALargeSession = 0.05;
constexpr int kFirmsRemadeTogether = 4;

/// An action is a modify, or a replacement, which is two changes.
double actions_per_change(const Habits& habits) { return (1 + habits.modify_share) / 2; }
double share_of_replacements(const Habits& habits) { return (1 - habits.modify_share) / (1 + habits.modify_share); }

/// How many filters each subscriber has. Each has at least one.
std::vector<int> deal_filters(const Recipe& recipe, double skew) {
  const int count = recipe.subscriber_count(), filters = recipe.subscription_count();
  std::vector<double> weights(count);
  Random random(recipe.seed, 'd');
  for (double& weight : weights) weight = std::pow(random.uniform(3e-4, 1), -skew);
  if (recipe.scenario == "large-session")
    weights[0] += kShareOfALargeSession * std::reduce(weights.begin(), weights.end());
  const double for_each_weight = (filters - count) / std::reduce(weights.begin(), weights.end());
  std::vector<int> dealt;
  for (const double weight : weights) dealt.push_back(1 + static_cast<int>(weight * for_each_weight));
  for (int s = 0, left = filters - std::reduce(dealt.begin(), dealt.end()); s < left; ++s) ++dealt[s % count];
  return dealt;
}

}  // namespace

Churn::Churn(std::uint64_t seed, Behaviour behaviour, FilterWriter writer)
    : seed_(seed),
      behaviour_(std::move(behaviour)),
      writer_(std::move(writer)),
      random_(seed, 'r'),
      arrivals_(Random(seed, 'a'), behaviour_.changes_per_second * actions_per_change(behaviour_.habits),
                behaviour_.bursts, behaviour_.habits.bursts),
      ids_(behaviour_.filters),
      drop_(behaviour_.filters),
      end_(behaviour_.filters),
      swap_at_(behaviour_.first_at) {
  while (arrivals_.due() < behaviour_.first_at) arrivals_.advance();
}

Micros Churn::due() const {
  if (fill_ < end_ || !behaviour_.fixed_selector.empty()) return swap_at_;
  return std::min(arrivals_.due(), behaviour_.remake_at);
}

void Churn::take(PlannedChange& change) {
  const Micros when = due();
  change.selector.clear();
  if (!behaviour_.fixed_selector.empty()) {
    change = {PlannedChange::Op::subscribe, next_id_++, std::exchange(behaviour_.fixed_selector, {})};
    return;
  }
  if (fill_ == end_ && when == behaviour_.remake_at) {
    drop_ = fill_ = 0;
    end_ = behaviour_.filters;
    swap_at_ = std::exchange(behaviour_.remake_at, kEndOfTime);
  } else if (fill_ == end_) {
    arrivals_.advance();
    const int slot = random_.below(ids_.size());
    if (!random_.chance(share_of_replacements(behaviour_.habits))) {
      change.op = PlannedChange::Op::modify;
      change.id = ids_[slot];
      return writer_(Random(seed_, 'f', change.id), when, change.selector);
    }
    drop_ = fill_ = slot;
    end_ = slot + 1;
    swap_at_ = when;
  }
  if (drop_ == end_) return subscribe(fill_++, when, change);
  change.op = PlannedChange::Op::unsubscribe;
  change.id = ids_[drop_++];
}

void Churn::subscribe(int slot, Micros when, PlannedChange& change) {
  change.op = PlannedChange::Op::subscribe;
  change.id = ids_[slot] = next_id_++;
  writer_(Random(seed_, 'f', change.id), std::max<Micros>(when, 0), change.selector);
}

std::vector<SubscriberPlan> churning_subscribers(const Recipe& recipe, FilterWriter writer,
                                                 std::function<std::string(int)> fixed_selector, const Habits& habits) {
  const int count = recipe.subscriber_count(), busy = (count + 4) / 5;
  const std::vector<int> filters = deal_filters(recipe, habits.filter_skew);
  const double extra = habits.extra_share_of_busy;
  std::vector<SubscriberPlan> plans;
  for (int s = 0; s < count; ++s) {
    const int firm = recipe.scenario == "large-firm" && s < count / 4 ? 0 : s / kSubscribersPerFirm;
    const double own_share = recipe.scenario == "large-session" && s == 0 ? kShareOfALargeSession : 0;
    const bool remakes = recipe.scenario == "firm-remake" && firm == 0;
    const Churn::Behaviour behaviour{.filters = filters[s],
                                     .changes_per_second = recipe.change_rate() * (own_share + (1 - extra) / count +
                                                                                   (s % 5 == 0 ? extra / busy : 0)),
                                     .bursts = recipe.bursts != 0,
                                     .remake_at = remakes || recipe.scenario == "remakes"
                                                      ? recipe.scenario_time() + firm / kFirmsRemadeTogether * kSecond
                                                      : kEndOfTime,
                                     .fixed_selector = fixed_selector(s),
                                     .habits = habits};
    const std::uint64_t seed = Random(recipe.seed, 's', s)();
    plans.push_back({.site = firm % kSites,
                     .firm = firm,
                     .changes = [=] { return std::make_unique<Churn>(seed, behaviour, writer); },
                     .always_checked = remakes});
  }
  return plans;
}

}  // namespace weir::bench
