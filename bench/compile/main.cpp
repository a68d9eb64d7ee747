// Times the compiling of each synthetic load's selectors, as an edge does it for a tenant. The checksum covers the
// compiled filters and their costs, so it shows whether two builds agree.
//
//     compile_bench [SHAPE | SEED_OF_A_RANDOM_LOAD]...

#include <fmt/format.h>

#include <chrono>

#include "bench/generator/workload/recipe.h"
#include "core/edge/sessions/compiled_filter.h"

namespace weir::bench {
namespace {

constexpr std::size_t kSelectors = 50'000;
constexpr int kRepeats = 7;

std::vector<std::string> selectors_of(const Workload& workload) {
  std::vector<std::string> selectors;
  PlannedChange change;
  for (const SubscriberPlan& subscriber : workload.subscribers) {
    for (const auto changes = subscriber.changes(); changes->due() == kStanding;) {
      changes->take(change);
      selectors.push_back(change.selector);
      if (selectors.size() == kSelectors) return selectors;
    }
  }
  return selectors;
}

bool measure(const std::string& load) {
  const std::uint64_t seed = std::strtoull(load.c_str(), nullptr, 10);
  const Result<Workload> workload = make_workload({.shape = seed ? "random" : load, .seed = seed ? seed : 1});
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error().message);
    return false;
  }
  const std::vector<std::string> selectors = selectors_of(*workload);
  const Account account;
  const FilterCompiler compiler(&account);
  CompiledFilter compiled;
  std::size_t bytes = 0, checksum = 0;
  for (const std::string& selector : selectors) {
    if (compiler.compile(selector, compiled).code != Code::ok) return false;
    bytes += selector.size();
    for (const Bytes part : {compiled.filter.encoded_terms(), compiled.filter.remainder()})
      checksum = 31 * checksum + std::hash<Bytes>()(part) + compiled.cost.bytes + 7 * compiled.cost.work;
  }
  auto best = std::chrono::nanoseconds::max();
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    const auto began = std::chrono::steady_clock::now();
    for (const std::string& selector : selectors)
      if (compiler.compile(selector, compiled).code != Code::ok) return false;
    best = std::min(best, std::chrono::steady_clock::now() - began);
  }
  fmt::print("{:10} {:4} bytes {:5} ns  checksum {:016x}\n", load, bytes / selectors.size(),
             best.count() / selectors.size(), checksum);
  return true;
}

}  // namespace
}  // namespace weir::bench

int main(int argc, char** argv) {
  std::vector<std::string> loads(argv + 1, argv + argc);
  if (loads.empty()) loads = {"tidewater", "gauges", "payments", "telemetry", "rides", "logs", "listings", "adverts"};
  return std::ranges::all_of(loads, weir::bench::measure) ? 0 : 1;
}
