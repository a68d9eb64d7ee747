#include "admin/status/overview.h"

#include <boost/describe/class.hpp>
#include <boost/json/value_from.hpp>
#include <map>

#include "admin/status/fields.h"

namespace weir::admin {

BOOST_DESCRIBE_STRUCT(Latency, (), (p50_ms, p99_ms))
BOOST_DESCRIBE_STRUCT(Figures, (),
                      (published, forwarded, withheld, pulled, wanted, replayed, deliveries, changes, summary_updates,
                       bytes_between_sites, sessions, publishers, subscriptions, stored_subscriptions, summary_entries,
                       backlog_bytes, memory_bytes, cores, publish, change, fence, flush, round))
BOOST_DESCRIBE_STRUCT(BrokerOverview, (),
                      (name, state, http, site, site_name, streams, relays, groups, backups, lag_ms, busy, limit,
                       limit_busy, behind_ms, figures))
BOOST_DESCRIBE_STRUCT(LinkOverview, (), (from, to, forwarded, withheld))
BOOST_DESCRIBE_STRUCT(StreamOverview, (), (name, primary, backup, state, epoch, entries_kept))
BOOST_DESCRIBE_STRUCT(SlowSession, (), (name, broker, state, lag_ms))
BOOST_DESCRIBE_STRUCT(RecentNotice, (), (broker, what, detail, number, age_ms))
BOOST_DESCRIBE_STRUCT(Overview, (),
                      (has_rates, logs, logs_in_sync, problems, warnings, total, brokers, links, streams, slowest,
                       notices))

namespace {

namespace json = boost::json;

constexpr std::size_t kMaxSlowSessions = 10, kMaxNotices = 200;

constexpr std::pair<double Figures::*, std::string_view> kRates[] = {
    {&Figures::published, "events_published"},
    {&Figures::forwarded, "events_forwarded"},
    {&Figures::withheld, "events_withheld"},
    {&Figures::pulled, "events_pulled"},
    {&Figures::wanted, "events_wanted"},
    {&Figures::replayed, "events_replayed"},
    {&Figures::deliveries, "deliveries"},
    {&Figures::changes, "changes"},
    {&Figures::summary_updates, "edge_summary_updates"},
    {&Figures::bytes_between_sites, "bytes_between_sites"}};
constexpr std::pair<double Figures::*, std::string_view> kGauges[] = {
    {&Figures::sessions, "sessions"},
    {&Figures::publishers, "publishers"},
    {&Figures::subscriptions, "subscriptions"},
    {&Figures::stored_subscriptions, "stored_subscriptions"},
    {&Figures::summary_entries, "edge_summary_entries"},
    {&Figures::backlog_bytes, "client_backlog_bytes"}};
constexpr std::pair<Latency Figures::*, std::string_view> kTimings[] = {{&Figures::publish, "publish"},
                                                                        {&Figures::change, "change"},
                                                                        {&Figures::fence, "fence"},
                                                                        {&Figures::flush, "flush"},
                                                                        {&Figures::round, "round"}};

/// Two reports from the same run of one broker, and the time between them.
struct Span {
  const json::value &before, &now;
  double seconds;

  static std::optional<Span> of(const BrokerHealth* before, const BrokerHealth& now) {
    if (!before || !before->up || !now.up || field(before->report, "incarnation") != field(now.report, "incarnation"))
      return std::nullopt;
    const std::uint64_t began = number(before->report, "uptime_ms"), ended = number(now.report, "uptime_ms");
    if (ended <= began) return std::nullopt;
    return Span{before->report, now.report, (ended - began) / 1e3};
  }

  double rate(const json::value& earlier, const json::value& later, std::string_view key) const {
    return (number(later, key) - std::min(number(earlier, key), number(later, key))) / seconds;
  }
  double rate(std::string_view part, std::string_view key) const {
    return rate(field(before, part), field(now, part), key);
  }
  void add_timed(DurationHistogram& sum, std::string_view timing) const {
    const DurationHistogram earlier = histogram(before, timing), later = histogram(now, timing);
    for (std::size_t n = 0; n < DurationHistogram::kBuckets; ++n) {
      const std::uint64_t added = later.buckets[n] - std::min(earlier.buckets[n], later.buckets[n]);
      sum.buckets[n] += added;
      sum.count += added;
    }
  }
};

/// Interpolates, assuming that the times in a bucket are spread evenly over it.
std::optional<double> quantile_ms(const DurationHistogram& durations, double share) {
  double rank = share * durations.count, low = 0;
  for (std::size_t n = 0; n < DurationHistogram::kBuckets; ++n) {
    const double count = durations.buckets[n], high = DurationHistogram::limit(n) / 1.0ms;
    if (count > 0 && rank <= count) return low + (high - low) * rank / count;
    rank -= count;
    low = high;
  }
  return std::nullopt;
}

Figures figures_of(const std::vector<const BrokerHealth*>& brokers, const std::vector<Span>& spans) {
  Figures figures;
  for (const BrokerHealth* broker : brokers) {
    for (const auto& [figure, key] : kGauges) figures.*figure += number(field(broker->report, "gauges"), key);
    figures.memory_bytes += number(field(broker->report, "runtime"), "resident_bytes");
  }
  for (const Span& span : spans) {
    for (const auto& [figure, key] : kRates) figures.*figure += span.rate("counters", key);
    figures.cores += span.rate("runtime", "processor_us") / 1e6;
  }
  for (const auto& [latency, timing] : kTimings) {
    DurationHistogram timed;
    for (const Span& span : spans) span.add_timed(timed, timing);
    figures.*latency = {quantile_ms(timed, 0.5), quantile_ms(timed, 0.99)};
  }
  return figures;
}

bool is_stream(std::string_view log) { return log.starts_with("stream-"); }

BrokerOverview overview_of(const BrokerHealth& broker, const std::optional<Span>& span) {
  BrokerOverview overview{broker.name, std::string(broker.state()), broker.http, broker.site, broker.site_name};
  for (const LogCopy& copy : broker.copies) {
    if (copy.role != "primary") continue;
    if (is_stream(copy.log))
      ++overview.streams;
    else
      ++overview.groups;
  }
  overview.backups = broker.count("backup");
  overview.relays = number(field(broker.report, "gauges"), "relays");
  for (const json::value& session : list(broker.report, "slowest"))
    overview.lag_ms = std::max(overview.lag_ms, number(session, "lag_ms"));
  if (span) overview.busy = span->rate("runtime", "busy_us") / 1e6;
  if (const json::array& threads = list(broker.report, "threads"); !threads.empty()) {
    overview.limit = text(threads.front(), "kind");
    overview.limit_busy = number(threads.front(), "busy_percent") / 100.0;
  }
  overview.behind_ms = number(field(broker.report, "gauges"), "behind_ms");
  overview.figures = figures_of({&broker}, span ? std::vector{*span} : std::vector<Span>());
  return overview;
}

void add_links(std::vector<LinkOverview>& links, const BrokerHealth& broker, const std::optional<Span>& span) {
  const auto key_of = [](const json::value& flow) { return std::pair(text(flow, "peer"), number(flow, "flow")); };
  std::map<std::pair<std::string, std::uint64_t>, json::value> earlier;
  if (span)
    for (const json::value& flow : list(span->before, "links")) earlier[key_of(flow)] = flow;
  std::map<std::string, LinkOverview> by_peer;
  for (const json::value& flow : list(broker.report, "links")) {
    const std::string peer = text(flow, "peer");
    LinkOverview& link = by_peer.try_emplace(peer, LinkOverview{broker.name, peer}).first->second;
    if (!span) continue;
    link.forwarded += span->rate(earlier[key_of(flow)], flow, "forwarded");
    link.withheld += span->rate(earlier[key_of(flow)], flow, "withheld");
  }
  for (auto& [peer, link] : by_peer) links.push_back(std::move(link));
}

/// Describes each stream as its newest primary reports it, or failing that as its backup does.
std::vector<StreamOverview> streams_of(const Health& health) {
  std::map<std::pair<std::size_t, std::string>, StreamOverview> streams;  // So that 9 comes before 10.
  for (const BrokerHealth& broker : health.brokers) {
    for (const LogCopy& copy : broker.copies) {
      if (!is_stream(copy.log) || !copy.holds_role()) continue;
      StreamOverview& known = streams[{copy.log.size(), copy.log}];
      const bool leads = copy.role == "primary";
      if (copy.epoch < known.epoch || (copy.epoch == known.epoch && !known.name.empty() && !leads)) continue;
      known = {copy.log,
               leads ? broker.name : copy.partner,
               leads ? copy.partner : broker.name,
               copy.state,
               copy.epoch,
               copy.entries_kept};
    }
  }
  for (const std::string& log : health.log_names)
    if (is_stream(log))
      streams.try_emplace({log.size(), log}, StreamOverview{.name = log, .state = "no holder answers"});
  std::vector<StreamOverview> ordered;
  for (auto& [key, stream] : streams) ordered.push_back(std::move(stream));
  return ordered;
}

void add_sessions_and_notices(Overview& overview, const BrokerHealth& broker) {
  for (const json::value& slow : list(broker.report, "slowest"))
    overview.slowest.push_back({text(slow, "session"), broker.name, text(slow, "state"), number(slow, "lag_ms")});
  for (const json::value& item : list(broker.report, "recent_notices")) {
    if (text(item, "what") == "log_founded") continue;  // Every broker has several at its first start.
    overview.notices.push_back(
        {broker.name, text(item, "what"), text(item, "detail"), number(item, "number"), number(item, "age_ms")});
  }
}

}  // namespace

Overview Overview::between(const Health& before, const Health& now) {
  Overview overview{
      .logs = now.logs, .logs_in_sync = now.logs_in_sync, .warnings = now.warnings, .streams = streams_of(now)};
  for (const Problem& problem : now.problems) overview.problems.push_back(problem.text);
  std::vector<const BrokerHealth*> brokers;
  std::vector<Span> spans;
  for (const BrokerHealth& broker : now.brokers) {
    if (broker.retired) continue;
    const std::optional<Span> span = Span::of(before.find(broker.name), broker);
    brokers.push_back(&broker);
    if (span) spans.push_back(*span);
    overview.brokers.push_back(overview_of(broker, span));
    add_links(overview.links, broker, span);
    add_sessions_and_notices(overview, broker);
  }
  overview.has_rates = !spans.empty();
  overview.total = figures_of(brokers, spans);
  std::ranges::stable_sort(overview.slowest, std::greater<>{}, &SlowSession::lag_ms);
  overview.slowest.resize(std::min(overview.slowest.size(), kMaxSlowSessions));
  std::ranges::stable_sort(overview.notices, {}, &RecentNotice::age_ms);
  overview.notices.resize(std::min(overview.notices.size(), kMaxNotices));
  return overview;
}

json::value Overview::to_json() const { return json::value_from(*this); }

}  // namespace weir::admin
