#include "admin/status/pulse.h"

#include <boost/describe/class.hpp>
#include <boost/json/value_from.hpp>
#include <map>

#include "admin/status/fields.h"

namespace weir::admin {

BOOST_DESCRIBE_STRUCT(Latency, (), (p50_ms, p99_ms))
BOOST_DESCRIBE_STRUCT(Figures, (),
                      (published, forwarded, withheld, pulled, wanted, replayed, deliveries, changes, summary_updates,
                       bytes_between_sites, sessions, publishers, subscriptions, summary_entries, backlog_bytes,
                       memory_bytes, cores, publish, change, fence, flush))
BOOST_DESCRIBE_STRUCT(BrokerPulse, (),
                      (name, state, http, site, streams, relays, groups, backups, lag_ms, busy, figures))
BOOST_DESCRIBE_STRUCT(LinkPulse, (), (from, to, forwarded, withheld))
BOOST_DESCRIBE_STRUCT(StreamPulse, (), (name, primary, backup, state, epoch, entries_kept))
BOOST_DESCRIBE_STRUCT(SlowSession, (), (name, broker, state, lag_ms))
BOOST_DESCRIBE_STRUCT(NewsItem, (), (broker, what, detail, number, age_ms))
BOOST_DESCRIBE_STRUCT(Pulse, (), (has_rates, logs, sound_logs, problems, total, brokers, links, streams, slowest, news))

namespace {

namespace json = boost::json;

constexpr std::size_t kMostSlowSessions = 10, kMostNews = 200;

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
    {&Figures::summary_entries, "edge_summary_entries"},
    {&Figures::backlog_bytes, "client_backlog_bytes"}};
constexpr std::pair<Latency Figures::*, std::string_view> kTimings[] = {{&Figures::publish, "publish"},
                                                                        {&Figures::change, "change"},
                                                                        {&Figures::fence, "fence"},
                                                                        {&Figures::flush, "flush"}};

/// Two reports of one process.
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

/// Takes the times in a bucket to be spread evenly over it.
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

BrokerPulse pulse_of(const BrokerHealth& broker, const std::optional<Span>& span) {
  BrokerPulse pulse{broker.name, std::string(broker.state()), broker.http, broker.site};
  for (const LogCopy& copy : broker.copies)
    if (copy.role == "primary") ++(is_stream(copy.log) ? pulse.streams : pulse.groups);
  pulse.backups = broker.count("backup");
  pulse.relays = number(field(broker.report, "gauges"), "relays");
  for (const json::value& session : list(broker.report, "slowest"))
    pulse.lag_ms = std::max(pulse.lag_ms, number(session, "lag_ms"));
  if (span) pulse.busy = span->rate("runtime", "busy_us") / 1e6;
  pulse.figures = figures_of({&broker}, span ? std::vector{*span} : std::vector<Span>());
  return pulse;
}

void add_links(std::vector<LinkPulse>& links, const BrokerHealth& broker, const std::optional<Span>& span) {
  const auto key_of = [](const json::value& flow) { return std::pair(text(flow, "peer"), number(flow, "flow")); };
  std::map<std::pair<std::string, std::uint64_t>, json::value> earlier;
  if (span)
    for (const json::value& flow : list(span->before, "links")) earlier[key_of(flow)] = flow;
  std::map<std::string, LinkPulse> by_peer;
  for (const json::value& flow : list(broker.report, "links")) {
    const std::string peer = text(flow, "peer");
    LinkPulse& link = by_peer.try_emplace(peer, LinkPulse{broker.name, peer}).first->second;
    if (!span) continue;
    link.forwarded += span->rate(earlier[key_of(flow)], flow, "forwarded");
    link.withheld += span->rate(earlier[key_of(flow)], flow, "withheld");
  }
  for (auto& [peer, link] : by_peer) links.push_back(std::move(link));
}

/// Each stream as its newest primary tells it, or failing that its backup.
std::vector<StreamPulse> streams_of(const Health& health) {
  std::map<std::pair<std::size_t, std::string>, StreamPulse> streams;  // So that 9 comes before 10.
  for (const BrokerHealth& broker : health.brokers) {
    for (const LogCopy& copy : broker.copies) {
      if (!is_stream(copy.log) || !copy.holds_role()) continue;
      StreamPulse& known = streams[{copy.log.size(), copy.log}];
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
  std::vector<StreamPulse> ordered;
  for (auto& [key, stream] : streams) ordered.push_back(std::move(stream));
  return ordered;
}

void add_sessions_and_news(Pulse& pulse, const BrokerHealth& broker) {
  for (const json::value& slow : list(broker.report, "slowest"))
    pulse.slowest.push_back({text(slow, "session"), broker.name, text(slow, "state"), number(slow, "lag_ms")});
  for (const json::value& item : list(broker.report, "recent_notices")) {
    if (text(item, "what") == "log_founded") continue;  // Every broker has several at its first start.
    pulse.news.push_back(
        {broker.name, text(item, "what"), text(item, "detail"), number(item, "number"), number(item, "age_ms")});
  }
}

}  // namespace

Pulse Pulse::between(const Health& before, const Health& now) {
  Pulse pulse{.logs = now.logs, .sound_logs = now.sound_logs, .streams = streams_of(now)};
  for (const Problem& problem : now.problems) pulse.problems.push_back(problem.text);
  std::vector<const BrokerHealth*> brokers;
  std::vector<Span> spans;
  for (const BrokerHealth& broker : now.brokers) {
    if (broker.retired) continue;
    const std::optional<Span> span = Span::of(before.find(broker.name), broker);
    brokers.push_back(&broker);
    if (span) spans.push_back(*span);
    pulse.brokers.push_back(pulse_of(broker, span));
    add_links(pulse.links, broker, span);
    add_sessions_and_news(pulse, broker);
  }
  pulse.has_rates = !spans.empty();
  pulse.total = figures_of(brokers, spans);
  std::ranges::stable_sort(pulse.slowest, std::greater<>{}, &SlowSession::lag_ms);
  pulse.slowest.resize(std::min(pulse.slowest.size(), kMostSlowSessions));
  std::ranges::stable_sort(pulse.news, {}, &NewsItem::age_ms);
  pulse.news.resize(std::min(pulse.news.size(), kMostNews));
  return pulse;
}

json::value Pulse::to_json() const { return json::value_from(*this); }

}  // namespace weir::admin
