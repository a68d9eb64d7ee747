#include <fmt/format.h>

#include <span>

#include "matching/summary/tuning.h"
#include "measurements.h"

namespace weir::summary_bench {
namespace {

/// The share of some of the samples that a link pulls.
double share_pulled(Link& link, const Workload& workload) {
  double pulled = 0, offered = 0;
  for (std::size_t i = 0; i < workload.samples.size(); i += workload.samples.size() / 5000 + 1) {
    ++offered;
    pulled += link.pulls(workload.samples[i].event);
  }
  return pulled / offered;
}

}  // namespace

void measure_uncovering(const Workload& workload, std::size_t edge_count, const std::string& selector,
                        std::size_t holders, const std::string& policy) {
  Site site(workload, maker(policy), edge_count);
  const std::span<Link> holding(site.edges.data(), holders);
  std::vector<Summary::Member> members;
  for (Link& edge : holding) members.push_back(edge.summary().add(parsed(selector)));

  // Just after a sweep has started, which is the longest wait for the next.
  while (site.elapsed() < 2 * summary::Tuning{}.sweep_period + 50ms) site.turn();
  site.edge_burst = site.relay_burst = 0;
  site.relay.changing = site.relay.narrowing = {};
  const std::uint64_t earlier_updates = holding[0].updates();
  for (std::size_t i = 0; i < holders; ++i) {
    holding[i].changing = holding[i].narrowing = {};
    holding[i].changing.time([&] { holding[i].summary().remove(members[i]); });
  }

  const Duration start = site.elapsed();
  std::vector<std::array<double, 2>> pulled;
  for (Duration step{}; step <= 12s; step += 250ms) {
    while (site.elapsed() < start + step) site.turn();
    pulled.push_back({share_pulled(holding[0], workload), share_pulled(site.relay, workload)});
  }
  // Tight once nine tenths of the traffic that is going to go has gone.
  const auto seconds_to_tight = [&](int level) {
    const double first = pulled.front()[level], last = pulled.back()[level];
    return 0.25 * (std::ranges::find_if(pulled, [&](auto at) { return at[level] <= last + 0.1 * (first - last); }) -
                   pulled.begin());
  };
  const auto longest_ms = [](const Link& link) {
    return 1e3 * seconds(std::max(link.changing.longest, link.narrowing.longest));
  };
  fmt::print("{}\t{}\t{}\t{}\t{}\t{}\t{}\t{:.2f}\t{:.2f}\t{:.3f}\t{:.3f}\t{:.3f}\t{:.3f}\t{:.2f}\t{:.2f}\n", selector,
             edge_count, holders, policy, holding[0].updates() - earlier_updates, site.edge_burst, site.relay_burst,
             longest_ms(holding[0]), longest_ms(site.relay), pulled.front()[0], pulled.back()[0], pulled.front()[1],
             pulled.back()[1], seconds_to_tight(0), seconds_to_tight(1));
  std::fflush(stdout);
}

}  // namespace weir::summary_bench
