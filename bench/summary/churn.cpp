#include <fmt/format.h>

#include <span>

#include "measurements.h"

namespace weir::summary_bench {
namespace {

/// Counting starts once the summaries have had four sweeps to settle after loading.
constexpr Duration kWarmUp = 12s;

/// For each sample, a bit for each edge that has a filter that accepts it.
std::vector<std::uint64_t> find_wanted(const Workload& workload, std::size_t edges) {
  Index index;
  std::vector<std::optional<Index::Handle>> handles(workload.subscriptions);
  std::vector<std::uint64_t> wanted;
  std::vector<std::uint32_t> tags;
  auto change = workload.changes.begin();
  for (const Workload::Sample& sample : workload.samples) {
    const Duration end_of_turn = (sample.at / Site::kTurn + 1) * Site::kTurn;
    for (; change != workload.changes.end() && change->at < end_of_turn; ++change) {
      auto& handle = handles[change->subscription];
      if (handle) index.remove(*handle);
      handle = change->filter ? std::optional(index.add(*change->filter, change->subscriber % edges)) : std::nullopt;
    }
    tags.clear();
    index.match(sample.event, tags);
    wanted.push_back(0);
    for (const std::uint32_t edge : tags) wanted.back() |= std::uint64_t{1} << edge;
  }
  return wanted;
}

/// One level of links, summed.
struct Level {
  void begin(std::span<Link> measured) {
    links = measured;
    for (Link& link : links) {
      earlier_updates += link.updates();
      link.changing = link.narrowing = {};
    }
  }

  void offer(Link& link, Bytes event, bool is_wanted) {
    const bool is_pulled = link.pulls(event);
    ++offered;
    wanted += is_wanted;
    pulled += is_pulled;
    missed += is_wanted && !is_pulled;
  }

  std::string row(double changes, Duration length) const {
    double entries = 0, updates = -earlier_updates, changing = 0, calls = 0, narrowing = 0;
    for (Link& link : links) {
      entries += link.summary().entries();
      updates += link.updates();
      changing += seconds(link.changing.total);
      calls += link.changing.calls;
      narrowing += seconds(link.narrowing.total);
    }
    return fmt::format("{:.0f}\t{:.4f}\t{:.4f}\t{:.2f}\t{:.4f}\t{}\t{:.0f}\t{:.4f}", entries / links.size(),
                       wanted / offered, pulled / offered, pulled / wanted, updates / changes, missed,
                       1e9 * changing / std::max(calls, 1.0), narrowing / seconds(length) / links.size());
  }

  std::span<Link> links;
  double earlier_updates = 0, offered = 0, wanted = 0, pulled = 0, missed = 0;
};

}  // namespace

void measure_churn(const Workload& workload, const std::string& name, std::size_t edge_count,
                   const std::vector<std::string>& policies) {
  const std::vector<std::uint64_t> wanted = find_wanted(workload, edge_count);
  for (const std::string& policy : policies) {
    Site site(workload, maker(policy), edge_count);
    while (site.elapsed() < kWarmUp) site.turn();
    const std::size_t earlier_changes = site.changes_made();
    Level edges, relay;
    edges.begin(site.edges);
    relay.begin({&site.relay, 1});
    for (std::size_t i = 0; i < wanted.size(); ++i) {
      const Workload::Sample& sample = workload.samples[i];
      if (sample.at < kWarmUp) continue;
      while (site.elapsed() <= sample.at) site.turn();
      for (std::size_t e = 0; e < edge_count; ++e) edges.offer(site.edges[e], sample.event, wanted[i] >> e & 1);
      relay.offer(site.relay, sample.event, wanted[i] != 0);
    }
    const double changes = site.changes_made() - earlier_changes;
    for (const auto& [level, figures] : {std::pair("edge", &edges), std::pair("relay", &relay)})
      fmt::print("{}\t{}\t{}\t{}\t{}\n", name, edge_count, policy, level,
                 figures->row(changes, site.elapsed() - kWarmUp));
    std::fflush(stdout);
  }
}

}  // namespace weir::summary_bench
