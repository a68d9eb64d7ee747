// Measures summary policies over two levels, edges and their relay, and prints a tab-separated row for each.
// run.sh makes every published figure with it.

#include <CLI/CLI.hpp>
#include <map>
#include <sstream>

#include "matching/summary/merged.h"
#include "matching/summary/unmerged.h"
#include "measurements.h"

namespace weir::summary_bench {

MakeSummary maker(const std::string& policy) {
  if (make_summary(policy)) return [=] { return make_summary(policy); };
  if (policy.starts_with("unmerged,grid="))
    return [bits = std::stoi(policy.substr(policy.find('=') + 1))] {
      return std::make_unique<summary::UnmergedSummary>(bits);
    };
  summary::Tuning tuning;
  std::map<std::string, double*> knobs{{"boxes", &tuning.boxes_per_root}, {"width", &tuning.slack.of_width},
                                       {"bound", &tuning.slack.of_bound}, {"relayed", &tuning.relayed_slack},
                                       {"tolerance", &tuning.tolerance},  {"threshold", &tuning.slack.of_threshold},
                                       {"least", &tuning.least_slack},    {"most", &tuning.most_slack},
                                       {"tile", &tuning.tile_widths},     {"gain", &tuning.regroup_gain}};
  double period = std::chrono::duration<double>(tuning.sweep_period).count();
  knobs["period"] = &period;
  std::istringstream settings(policy.substr(policy.find(',') + 1));
  for (std::string name, value; std::getline(settings, name, '=') && std::getline(settings, value, ',');)
    *knobs.at(name) = std::stod(value);
  tuning.sweep_period = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(period));
  return [=] { return std::make_unique<summary::MergedSummary>(tuning); };
}

}  // namespace weir::summary_bench

int main(int argc, char** argv) {
  using namespace weir::summary_bench;
  std::string source, broad;
  bool alone = false, relay = false;
  std::size_t edges = 27, holders = 1;
  std::uint32_t subscriptions = 675'000;
  std::uint64_t seed = 1;
  std::vector<std::string> policies{"merged"};
  CLI::App app("Measures what covering summaries pull and what they cost");
  app.add_option("workload", source,
                 "A trace's folder, a shape of weir bench, or ranges, sparse, logic, bands or unique")
      ->required();
  app.add_option("policies", policies,
                 "flood, exact, merged, unmerged, or such as merged,boxes=4,width=0.5 or unmerged,grid=2");
  app.add_option("--edges", edges, "Edges in the site")->check(CLI::Range(1, 64));
  app.add_option("--subscriptions", subscriptions, "In the site, unless a trace says");
  app.add_option("--seed", seed, "For a shape of weir bench. With the shape random, it decides the whole load");
  app.add_option("--uncover", broad, "Measure the removal of this broad filter instead");
  app.add_option("--holders", holders, "How many edges hold it");
  app.add_flag("--alone", alone, "Measure the time and memory of one edge instead");
  app.add_flag("--relay", relay, "Measure the time of the relay instead");
  CLI11_PARSE(app, argc, argv);

  std::optional<Workload> workload = invent(source, subscriptions, std::chrono::seconds(24));
  if (!workload) workload = generate(source, std::chrono::seconds(24), 50, seed);
  const std::string name = workload ? source : "trace";
  if (!workload) workload = read_trace(source, 50);
  if (relay) {
    measure_relay(*workload, name, edges);
  } else if (alone) {
    for (const std::string& policy : policies) measure_alone(*workload, edges, policy);
  } else if (!broad.empty()) {
    for (const std::string& policy : policies)
      measure_uncovering(*workload, edges, broad, std::min(holders, edges), policy);
  } else {
    measure_churn(*workload, name, edges, policies);
  }
}
