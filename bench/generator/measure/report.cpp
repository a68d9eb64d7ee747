#include "bench/generator/measure/report.h"

#include <boost/json.hpp>

#include "bench/generator/measure/plain_json.h"

namespace weir::bench {
namespace {

namespace json = boost::json;

double in_ms(Micros time) { return static_cast<double>(time) / kMillisecond; }
double p99_ms(const Histogram& histogram) { return in_ms(histogram.percentile(99)); }

json::object percentiles(const Histogram& histogram) {
  return {{"p50", in_ms(histogram.percentile(50))},
          {"p99", p99_ms(histogram)},
          {"p999", in_ms(histogram.percentile(99.9))},
          {"max", in_ms(histogram.max)}};
}

struct WorstSecond {
  std::int64_t second = 0;
  double p99_ms = 0;
};

WorstSecond worst_second(const Tally& tally) {
  WorstSecond worst;
  for (const auto& [second, histogram] : tally.by_second)
    if (p99_ms(histogram) > worst.p99_ms) worst = {second, p99_ms(histogram)};
  return worst;
}

template <class T>
T sum(const Outcome& outcome, T ShardFigures::*figure) {
  T total{};
  for (const ShardFigures& shard : outcome.shards) total += shard.*figure;
  return total;
}

double largest(const Outcome& outcome, double ShardFigures::*figure) {
  double most = 0;
  for (const ShardFigures& shard : outcome.shards) most = std::max(most, std::abs(shard.*figure));
  return most;
}

void add_latencies(json::object& report, const Tally& tally) {
  json::object delivery = percentiles(tally.delivery());
  delivery["worst_second_p99"] = worst_second(tally).p99_ms;
  delivery["worst_second"] = worst_second(tally).second;
  report["delivery_ms"] = std::move(delivery);
  report["publish_ack_ms"] = percentiles(tally.publish_ack);
  report["change_ack_ms"] = percentiles(tally.change_ack);
  if (tally.slow_delivery.count()) report["slow_delivery_ms"] = percentiles(tally.slow_delivery);

  json::object& sites = report["delivery_ms_by_sites"].emplace_object();
  for (std::size_t pair = 0; pair < tally.by_sites.size(); ++pair)
    if (tally.by_sites[pair].count())
      sites[fmt::format("{}-{}", pair / kSites, pair % kSites)] = percentiles(tally.by_sites[pair]);
  const auto add_series = [&](std::string_view name, auto figure_of) {
    json::array& series = report[name].emplace_array();
    for (const auto& [second, histogram] : tally.by_second) {
      series.resize(std::max<std::int64_t>(second, 0));
      series.push_back(figure_of(histogram));
    }
  };
  add_series("delivery_p99_ms_by_second", p99_ms);
  add_series("delivery_max_ms_by_second", [](const Histogram& histogram) { return in_ms(histogram.max); });
}

json::object brokers_of(const Outcome& outcome) {
  json::error_code unreadable;
  const json::value brokers = json::parse(outcome.brokers, unreadable);
  return brokers.is_object() ? brokers.get_object() : json::object();
}

std::string abbreviated(double count) {
  return count >= 1e6   ? fmt::format("{:.2f}M", count / 1e6)
         : count >= 1e4 ? fmt::format("{:.1f}k", count / 1e3)
                        : fmt::format("{:.0f}", count);
}

std::string latency_row(std::string_view name, const Histogram& histogram) {
  if (histogram.count() == 0) return "";
  return fmt::format("{:<22}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, in_ms(histogram.percentile(50)),
                     p99_ms(histogram), in_ms(histogram.percentile(99.9)), in_ms(histogram.max));
}

std::string verdict(const Outcome& outcome) {
  const Findings& findings = outcome.tally.findings;
  std::string text = fmt::format("{} of {} sessions were audited, and were owed {} deliveries.\n",
                                 sum(outcome, &ShardFigures::sessions_checked), sum(outcome, &ShardFigures::sessions),
                                 abbreviated(findings.owed));
  if (outcome.all_right()) return text + "Nothing was wrong.\n";
  text += fmt::format("WRONG: {} refused", outcome.tally.refused);
  for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind)
    if (findings.counts[kind]) text += fmt::format(", {} {}", findings.counts[kind], kWrongNames[kind]);
  for (const std::string& example : findings.examples) text += "\n  " + example;
  return text + "\n";
}

}  // namespace

std::string report_as_json(const Outcome& outcome) {
  const Tally& tally = outcome.tally;
  json::object report{{"subscriptions", tally.subscriptions}, {"connections", sum(outcome, &ShardFigures::connections)},
                      {"started_unix", outcome.started_unix}, {"seconds", outcome.seconds},
                      {"events_acked", tally.events_acked},   {"changes_acked", tally.changes_acked},
                      {"deliveries", tally.deliveries},       {"refused", tally.refused}};
  json::object& wrong = report["wrong"].emplace_object();
  for (std::size_t kind = 0; kind < kWrongNames.size(); ++kind) wrong[kWrongNames[kind]] = tally.findings.counts[kind];
  report["examples"] = json::value_from(tally.findings.examples);
  report["sessions"] = sum(outcome, &ShardFigures::sessions);
  report["sessions_checked_for_missing"] = sum(outcome, &ShardFigures::sessions_checked);
  report["owed_checked"] = tally.findings.owed;
  report["races_checked"] = tally.findings.races;
  report["foreign_deliveries"] = tally.foreign_deliveries;
  report["reconnections"] = tally.reconnections;
  report["load"] = outcome.load;
  report["seed"] = outcome.seed;
  report["interrupted"] = outcome.interrupted;
  report["load_seconds"] = largest(outcome, &ShardFigures::load_seconds);
  add_latencies(report, tally);
  report["generator"] = {{"processes", outcome.shards.size()},
                         {"threads", sum(outcome, &ShardFigures::threads)},
                         {"cores", sum(outcome, &ShardFigures::cores)},
                         {"busiest_process_cores", largest(outcome, &ShardFigures::cores)},
                         {"peak_rss_mb", sum(outcome, &ShardFigures::peak_rss_mb)},
                         {"lateness_ms", percentiles(tally.lateness)},
                         {"audit_seconds", largest(outcome, &ShardFigures::audit_seconds)},
                         {"clock_error_ms", largest(outcome, &ShardFigures::clock_error_ms)},
                         {"clock_drift_ms", largest(outcome, &ShardFigures::clock_drift_ms)}};
  report["brokers"] = brokers_of(outcome);
  return plain_json(report) + "\n";
}

std::string report_for_people(const Outcome& outcome) {
  const Tally& tally = outcome.tally;
  std::string text = fmt::format(
      "{}, seed {}: {} subscriptions on {} connections, loaded in {:.1f} s\n"
      "{:.1f} s: {} events, {} changes, {} deliveries\n\n{:<22}{:>10}{:>10}{:>10}{:>10}\n",
      outcome.load, outcome.seed, abbreviated(tally.subscriptions), sum(outcome, &ShardFigures::connections),
      largest(outcome, &ShardFigures::load_seconds), outcome.seconds, abbreviated(tally.events_acked),
      abbreviated(tally.changes_acked), abbreviated(tally.deliveries), "milliseconds", "p50", "p99", "p99.9", "max");
  text += latency_row("delivery", tally.delivery());
  for (std::size_t pair = 0; pair < tally.by_sites.size(); ++pair)
    text += latency_row(fmt::format("  site {} to {}", pair / kSites, pair % kSites), tally.by_sites[pair]);
  text += latency_row("  to slow readers", tally.slow_delivery) + latency_row("publish ack", tally.publish_ack) +
          latency_row("change ack", tally.change_ack) + latency_row("generator's lateness", tally.lateness);
  text += fmt::format("\nWorst second: p99 {:.2f} ms, at {} s\nGenerator: {:.2f} cores", worst_second(tally).p99_ms,
                      worst_second(tally).second, sum(outcome, &ShardFigures::cores));
  if (outcome.shard_count > 1)
    text += fmt::format(" in {} processes, each clock within {:.2f} ms of the reference", outcome.shards.size(),
                        largest(outcome, &ShardFigures::clock_error_ms));
  text += "\nBrokers:\n";
  for (const auto& figure : brokers_of(outcome))
    if (figure.value().is_number())
      text += fmt::format("  {:<36}{}\n", std::string_view(figure.key()), plain_json(figure.value()));
  return text + "\n" + verdict(outcome);
}

std::string progress_line(Micros now, const Tally& recent, Micros elapsed, std::uint64_t wrong_so_far) {
  const auto rate = [&](std::uint64_t count) { return abbreviated(static_cast<double>(count) * kSecond / elapsed); };
  const Histogram delivery = recent.delivery();
  return fmt::format(
      "{:4} s {:>7} events/s {:>7} changes/s {:>7} deliveries/s  p50 {:5.1f} p99 {:5.1f} ms  "
      "change p99 {:5.1f} ms  wrong {}",
      now / kSecond, rate(recent.events_acked), rate(recent.changes_acked), rate(recent.deliveries),
      in_ms(delivery.percentile(50)), p99_ms(delivery), p99_ms(recent.change_ack), wrong_so_far);
}

}  // namespace weir::bench
