#include <fmt/format.h>

#include "bench/generator/workload/churn.h"
#include "bench/generator/workload/scenarios.h"

namespace weir::bench {
namespace {

constexpr int kNarrowFilters = 50'000, kFiltersPerSession = 200;
constexpr int kCoveredSymbol = 20;  // Busy, with half a percent of the feed.
constexpr Micros kFlapEvery = 250 * kMillisecond, kFlapFor = 10 * kSecond;

/// The share of a symbol's trades that the broad filter takes. No narrow one takes more.
double broad_share(const Recipe& recipe) { return recipe.keyless ? 0.02 : 1; }

/// The changes of a subscriber whose one broad filter covers the narrow ones, until it is removed, is narrowed or
/// flaps.
class BroadFilter : public ChangeSource {
 public:
  BroadFilter(const Recipe& recipe, std::string symbol) : recipe_(recipe), symbol_(std::move(symbol)) {}

  Micros due() const override {
    if (step_ == 0) return kStanding;
    const Micros since_first = (step_ - 1) * kFlapEvery;
    return step_ == 1 || (recipe_.uncover == "flap" && since_first <= kFlapFor) ? recipe_.scenario_time() + since_first
                                                                                : kEndOfTime;
  }

  void take(PlannedChange& change) override {
    using Op = PlannedChange::Op;
    const int id = step_ / 2;
    if (step_++ % 2 == 0) {
      change = {Op::subscribe, id, selector(broad_share(recipe_))};
    } else {
      change = recipe_.uncover == "narrow" ? PlannedChange{Op::modify, id, selector(1e-6)}
                                           : PlannedChange{Op::unsubscribe, id};
    }
  }

 private:
  std::string selector(double share) const {
    return fmt::format("{}price BETWEEN 0.00 AND 100000.00 AND volume > {}",
                       recipe_.keyless ? "" : "symbol IN ('" + symbol_ + "') AND ", Market::volume_exceeded_by(share));
  }

  Recipe recipe_;
  std::string symbol_;
  int step_ = 0;
};

}  // namespace

void add_uncovering(Workload& workload, const Recipe& recipe, std::shared_ptr<const Market> market) {
  const auto write_narrow = [=](Random identity, Micros when, std::string& selector) {
    const int symbol = recipe.keyless ? identity.below(Market::kSymbols) : kCoveredSymbol;
    Watch watch = market->draw_narrow_watch(identity, symbol);
    watch.passing = identity.log_uniform(1e-4, 0.02);
    market->write_selector(watch, when, selector);
  };
  const int first_firm = workload.subscribers.back().firm + 1;
  const int each = std::max(1, static_cast<int>(kNarrowFilters * std::min(1.0, recipe.scale) / recipe.holders));
  for (int holder = 0; holder < recipe.holders; ++holder) {
    SubscriberPlan plan{
        .site = holder % kSites, .firm = first_firm + holder, .always_checked = true, .stays_with_firm = true};
    plan.changes = [=] { return std::make_unique<BroadFilter>(recipe, std::string(market->name(kCoveredSymbol))); };
    workload.subscribers.push_back(plan);
    for (int made = 0; made < each; made += kFiltersPerSession) {
      const Churn::Behaviour behaviour{.filters = std::min(kFiltersPerSession, each - made)};
      const std::uint64_t seed = Random(recipe.seed, 'u', holder, made)();
      plan.changes = [=] { return std::make_unique<Churn>(seed, behaviour, write_narrow); };
      workload.subscribers.push_back(plan);
    }
  }
}

}  // namespace weir::bench
