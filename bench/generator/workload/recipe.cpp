#include "bench/generator/workload/recipe.h"

#include "bench/generator/workload/scenarios.h"
#include "bench/generator/workload/shape.h"
#include "bench/generator/workload/tidewater.h"
#include "bench/generator/workload/trace.h"

namespace weir::bench {
namespace {

bool suits_its_scenario(const Recipe& recipe) {
  const std::string& scenario = recipe.scenario;
  if (scenario.empty() || scenario == "slow") return true;
  if (!recipe.trace.empty()) return false;
  if (recipe.shape == "tidewater") return scenario != "large-publisher";
  return scenario == "hot-symbol" ? has_hot_symbol(recipe.shape) : scenario != "uncover" && scenario != "race";
}

}  // namespace

Result<Workload> make_workload(const Recipe& recipe) {
  const bool is_tidewater = recipe.trace.empty() && recipe.shape == "tidewater";
  const auto market = is_tidewater ? std::make_shared<const Market>(recipe.seed, recipe.fanout) : nullptr;
  Result<Workload> workload = is_tidewater           ? tidewater(recipe, market)
                              : recipe.trace.empty() ? shaped(recipe)
                                                     : read_trace(recipe.trace);
  if (!workload) return workload;
  if (recipe.trace.empty() || recipe.seconds > 0) workload->length = std::min(workload->length, recipe.length());

  const std::string& scenario = recipe.scenario;
  if (!suits_its_scenario(recipe))
    return Error{Code::invalid_request, "the scenario " + scenario + " does not go with " +
                                            (recipe.trace.empty() ? "the shape " + recipe.shape : "a trace")};
  if (scenario == "slow") add_slow_readers(*workload, recipe);
  if (scenario == "uncover") add_uncovering(*workload, recipe, market);
  if (scenario == "race") add_races(*workload, recipe);
  if (scenario == "hot-symbol" && market) add_hot_symbol(*workload, recipe, market);
  return workload;
}

}  // namespace weir::bench
