#include "bench/generator/workload/scenarios.h"

namespace weir::bench {

void add_slow_readers(Workload& workload, const Recipe& recipe) {
  workload.pause_from = recipe.scenario_time();
  workload.pause_until = workload.pause_from + 10 * kSecond;
  Random random(recipe.seed, 'z');
  const std::size_t count = workload.subscribers.size();
  for (std::size_t first = 0; first < count; first += 100) {
    SubscriberPlan& plan = workload.subscribers[first + random.below(std::min<std::size_t>(100, count - first))];
    plan.slow = plan.always_checked = true;
  }
}

}  // namespace weir::bench
