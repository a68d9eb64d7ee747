#include "bench/generator/workload/recipe.h"

#include "bench/generator/workload/scenarios.h"
#include "bench/generator/workload/shape.h"
#include "bench/generator/workload/tidewater.h"
#include "bench/generator/workload/trace.h"

namespace weir::bench {

Result<Workload> make_workload(const Recipe& recipe) {
  const bool is_tidewater = recipe.trace.empty() && recipe.shape == "tidewater";
  const auto market = is_tidewater ? std::make_shared<const Market>(recipe.seed, recipe.fanout) : nullptr;
  Result<Workload> workload = is_tidewater           ? tidewater(recipe, market)
                              : recipe.trace.empty() ? shaped(recipe)
                                                     : read_trace(recipe.trace);
  if (!workload) return workload;
  if (recipe.trace.empty() || recipe.seconds > 0) workload->length = std::min(workload->length, recipe.length());

  const std::string& scenario = recipe.scenario;
  if (scenario == "slow") {
    add_slow_readers(*workload, recipe);
  } else if (scenario == "firm-remake" ? !recipe.trace.empty() : !scenario.empty() && !market) {
    return Error{Code::invalid_request, "the scenario " + scenario + " needs the built-in Tidewater load"};
  }
  if (scenario == "uncover") add_uncovering(*workload, recipe, market);
  if (scenario == "race") add_races(*workload, recipe);
  if (scenario == "hot-symbol") add_hot_symbol(*workload, recipe, market);
  return workload;
}

}  // namespace weir::bench
