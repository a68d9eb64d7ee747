#include "bench/generator/broker_watch.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <numeric>
#include <sstream>

#include "admin/status/fields.h"
#include "admin/status/observer.h"
#include "bench/generator/measure/plain_json.h"
#include "runtime/os/files.h"

namespace weir::bench {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr std::size_t kMaxLinksListed = 400;

json::value parse(std::string_view text) {
  json::error_code unreadable;
  return json::parse(text, unreadable);
}

const json::value& member(const json::value& object, std::string_view name) {
  static const json::value kAbsent;
  const json::value* found = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return found ? *found : kAbsent;
}

double number(const json::value& value) { return value.is_number() ? value.to_number<double>() : 0; }
std::string text(const json::value& value) {
  return value.is_string() ? value.get_string().c_str() : json::serialize(value);
}
std::span<const json::value> elements(const json::value& value) {
  return value.is_array() ? std::span(value.get_array().data(), value.get_array().size())
                          : std::span<const json::value>();
}

std::string contents_of(const std::string& path) { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }

}  // namespace

Result<std::vector<BrokerAddress>> brokers_in_file(const std::string& path) {
  const auto contents = os::read_text_file(path);
  const json::value cluster = parse(contents ? *contents : "");
  std::vector<BrokerAddress> brokers;
  for (const json::value& broker : elements(member(cluster, "brokers")))
    brokers.push_back({text(member(broker, "name")), text(member(broker, "client")),
                       static_cast<int>(number(member(broker, "site"))),
                       static_cast<int>(number(member(broker, "pid")))});
  if (brokers.empty()) return Error{Code::invalid_config, path + " cannot be read, or lists no brokers"};
  return brokers;
}

Result<std::vector<BrokerAddress>> brokers_known_to(const std::vector<std::string>& servers) {
  const auto membership = admin::Health::from_membership(admin::ask({servers}, {{"op", "membership"}}, 20s));
  if (!membership.problems.empty()) return Error{Code::unavailable, membership.problems.front().text};
  std::vector<BrokerAddress> brokers;
  for (const admin::BrokerHealth& member : membership.brokers)
    if (!member.draining && !member.retired)
      brokers.push_back({member.name, member.client, static_cast<int>(member.site)});
  if (brokers.empty()) return Error{Code::unavailable, "every broker is draining or retired"};
  return brokers;
}

double BrokerWatch::Rise::observe(double value, bool first_sample) {
  const double rise = first_sample ? 0 : last && value >= *last ? value - *last : value;
  last = value;
  total += rise;
  return rise;
}

BrokerWatch::BrokerWatch(std::vector<BrokerAddress> brokers) {
  for (BrokerAddress& address : brokers) {
    clients_.emplace_back(loop_, ClientOptions{{address.client}});
    brokers_.push_back({std::move(address)});
  }
}

void BrokerWatch::sample(Micros now) {
  Counters moment{{"at_seconds", static_cast<double>(std::max<Micros>(now, 0)) / kSecond}};
  for (Broker& broker : brokers_) take_process(broker, moment);
  std::size_t waiting = clients_.size();
  for (std::size_t i = 0; i < clients_.size(); ++i)
    clients_[i].ask(R"({"op":"report"})", 1s, [&, i](Result<std::string> report) {
      if (report) take_report(brokers_[i], *report, moment);
      --waiting;
    });
  while (waiting > 0) loop_.poll(50ms);
  series_.push_back(std::move(moment));
}

void BrokerWatch::take_report(Broker& broker, const std::string& text_of_report, Counters& moment) const {
  const json::value report = parse(text_of_report);
  const json::value& counters = member(report, "counters");
  if (!counters.is_object()) return;
  const bool first = broker.counters.empty();
  moment["reporting"] += 1;
  for (const auto& counter : counters.get_object()) {
    const std::string name(counter.key());
    const double rise = broker.counters[name].observe(number(counter.value()), first);
    if (name == "events_pulled" || name == "events_wanted" || name.ends_with("summary_updates")) moment[name] += rise;
  }
  const json::value& runtime = member(report, "runtime");
  for (const char* name :
       {"turns", "busy_us", "input_us", "output_us", "reads", "writes", "bytes_written", "io_busy_us", "lock_wait_us"})
    broker.counters[name].observe(number(member(runtime, name)), first);
  for (const auto& written : admin::table(report, "timings")) {
    const DurationHistogram durations = admin::histogram(report, written.key());
    Timing& timing = broker.timings[written.key()];
    for (std::size_t n = 0; n < timing.buckets.size(); ++n) timing.buckets[n].observe(durations.buckets[n], first);
    timing.total_ms.observe(durations.total / 1.0ms, first);
  }
  moment["allocated_mb"] += number(member(runtime, "allocated_bytes")) / (1 << 20);
  moment["loop_page_faults"] += broker.page_faults.observe(number(member(runtime, "loop_page_faults")), first);
  for (const json::value& fields : elements(member(report, "links"))) {
    Link& link = broker.links[fmt::format("{} ({}, lane {})", text(member(fields, "peer")),
                                          text(member(fields, "role")), text(member(fields, "lane")))];
    link.forwarded.observe(number(member(fields, "forwarded")), first);
    link.withheld.observe(number(member(fields, "withheld")), first);
    link.entries = number(member(fields, "entries"));
    moment["summary_entries"] += link.entries;
  }
}

void BrokerWatch::take_process(Broker& broker, Counters& moment) const {
  const std::string stat = broker.address.pid ? contents_of(fmt::format("/proc/{}/stat", broker.address.pid)) : "";
  if (stat.find("(weir") == stat.npos) return;
  // proc(5) numbers the fields from one, and the second, the name, may hold spaces.
  std::istringstream after_name(stat.substr(stat.rfind(')') + 1));
  std::vector<std::string> fields(3);
  for (std::string field; after_name >> field;) fields.push_back(field);
  if (fields.size() <= 24) return;
  const double cpu_seconds = (std::stod(fields[14]) + std::stod(fields[15])) / ::sysconf(_SC_CLK_TCK);
  moment["cpu_seconds"] += broker.cpu_seconds.observe(cpu_seconds, series_.empty());
  broker.rss_mb = std::stod(fields[24]) * ::sysconf(_SC_PAGESIZE) / (1 << 20);
  moment["rss_mb"] += broker.rss_mb;
}

std::map<std::string, BrokerWatch::Counters> BrokerWatch::timings_ms() const {
  std::map<std::string, DurationHistogram> sums;
  Counters totals;
  for (const Broker& broker : brokers_) {
    for (const auto& [name, timing] : broker.timings) {
      for (std::size_t n = 0; n < timing.buckets.size(); ++n)
        sums[name].record(DurationHistogram::limit(n) - 1us, static_cast<std::uint64_t>(timing.buckets[n].total));
      totals[name] += timing.total_ms.total;
    }
  }
  std::map<std::string, Counters> figures;
  for (const auto& [name, sum] : sums) {
    if (sum.count == 0) continue;
    figures[name] = {{"count", sum.count}, {"mean", totals[name] / sum.count}};
    for (const int percent : {50, 90, 99})
      figures[name][fmt::format("p{}", percent)] = sum.quantile(percent / 100.0) / 1.0ms;
  }
  return figures;
}

std::string BrokerWatch::figures() const {
  const double seconds = std::max(1e-3, series_.back().at("at_seconds"));
  Counters totals, links;
  json::array each, each_link;
  std::vector<double> cores;
  double rss_mb = 0;
  for (const Broker& broker : brokers_) {
    for (const auto& [name, rise] : broker.counters) totals[name] += rise.total;
    Counters own;
    for (const auto& [name, link] : broker.links) {
      own["forwarded"] += link.forwarded.total;
      own["withheld"] += link.withheld.total;
      own["entries"] += link.entries;
      if (link.forwarded.total + link.withheld.total == 0) continue;
      each_link.push_back({{"from", broker.address.name},
                           {"to", name},
                           {"forwarded", link.forwarded.total},
                           {"withheld", link.withheld.total},
                           {"entries", link.entries}});
    }
    for (const auto& [name, count] : own) links[name] += count;
    json::object row{{"name", broker.address.name},
                     {"links", broker.links.size()},
                     {"forwarded", own["forwarded"]},
                     {"withheld", own["withheld"]}};
    if (broker.cpu_seconds.last) {
      row["cores"] = cores.emplace_back(broker.cpu_seconds.total / seconds);
      row["rss_mb"] = broker.rss_mb;
      rss_mb += broker.rss_mb;
    }
    each.push_back(std::move(row));
  }

  json::object figures{{"count", brokers_.size()},
                       {"events_forwarded", links["forwarded"]},
                       {"events_kept_off_links", links["withheld"]},
                       {"summary_entries", links["entries"]}};
  const auto add_ratio = [&](const char* name, const char* over, const char* under) {
    if (totals.contains(over) && totals.contains(under) && totals[under] > 0)
      figures[name] = totals[over] / totals[under];
  };
  add_ratio("events_pulled_per_wanted", "events_pulled", "events_wanted");
  add_ratio("edge_updates_per_change", "edge_summary_updates", "changes");
  add_ratio("relay_updates_per_change", "relay_summary_updates", "changes");
  if (totals.contains("bytes_between_sites")) figures["bytes_between_sites"] = totals["bytes_between_sites"];
  if (!cores.empty()) {
    std::ranges::sort(cores);
    figures["cores"] = std::reduce(cores.begin(), cores.end());
    figures["busiest_cores"] = cores.back();
    figures["median_cores"] = cores[cores.size() / 2];
    figures["rss_mb"] = rss_mb;
  }
  figures["counters"] = json::value_from(totals);
  figures["timings_ms"] = json::value_from(timings_ms());
  figures["each"] = std::move(each);
  if (each_link.size() <= kMaxLinksListed) figures["links"] = std::move(each_link);
  if (series_.size() > 2) figures["series"] = json::value_from(series_);
  return plain_json(figures);
}

}  // namespace weir::bench
