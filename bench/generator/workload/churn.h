#pragma once

#include "bench/generator/workload/arrivals.h"
#include "bench/generator/workload/recipe.h"

namespace weir::bench {

inline constexpr int kSubscribersPerFirm = 75;

/// Appends the selector of the filter that `identity` stands for, as it is at that time. Filters are drawn afresh from
/// their identity on every change, so two million of them take no memory.
using FilterWriter = std::function<void(Random identity, Micros when, std::string& selector)>;

/// How the subscribers of a load behave. The defaults are Tidewater's.
struct Habits {
  double modify_share = 0.8;          ///< Of changes. The others subscribe and unsubscribe in equal numbers.
  double extra_share_of_busy = 0.75;  ///< Of changes, which a fifth of the subscribers make beyond an even share.
  double filter_skew = 0;             ///< With none, all have the same number of filters.
  Bursts bursts;                      ///< Publishers have the same.
};

/// A subscriber that keeps `filters` subscriptions, moving them and now and then replacing one.
class Churn : public ChangeSource {
 public:
  struct Behaviour {
    int filters = 1;
    double changes_per_second = 0;
    bool bursts = false;
    Micros first_at = kStanding;
    Micros remake_at = kEndOfTime;  ///< When it drops all its filters and makes new ones.
    std::string fixed_selector;     ///< One more subscription that never changes, if not empty.
    Habits habits;
  };

  Churn(std::uint64_t seed, Behaviour behaviour, FilterWriter writer);

  Micros due() const override;
  void take(PlannedChange& change) override;

 private:
  void subscribe(int slot, Micros when, PlannedChange& change);

  std::uint64_t seed_;
  Behaviour behaviour_;
  FilterWriter writer_;
  Random random_;
  Arrivals arrivals_;
  std::vector<std::uint32_t> ids_;  ///< By slot.
  std::uint32_t next_id_ = 0;
  // Slots [drop_, end_) are about to be unsubscribed, and then slots [fill_, end_) subscribed, all at one time.
  int drop_, fill_ = 0, end_;
  Micros swap_at_;
};

/// The recipe's subscribers, in firms of 75 dealt round the sites. `fixed_selector` is asked about each.
std::vector<SubscriberPlan> churning_subscribers(const Recipe& recipe, FilterWriter writer,
                                                 std::function<std::string(int subscriber)> fixed_selector,
                                                 const Habits& habits = {});

}  // namespace weir::bench
