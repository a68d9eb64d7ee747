#include "admin/status/metrics.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "admin/status/fields.h"
#include "base/metric.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

/// A metric that is one number in the report, divided by `scale`.
struct Scalar {
  std::string_view part, key;  ///< Where it is in the report.
  std::string_view name, help;
  double scale = 1;
};

// clang-format off
constexpr Scalar kScalars[] = {
    {"gauges", "sessions", "sessions", "Sessions of the groups led here, attached or not."},
    {"gauges", "publishers", "publishers", "Publishers attached here."},
    {"gauges", "publishers_awaiting_room", "publishers_awaiting_room", "Publishers whose requests wait for room."},
    {"gauges", "feed_idle_ms", "feed_idle_seconds", "The longest silence, up to a day, of a publisher here that has sequence numbers and has not closed.", 1e3},
    {"gauges", "feeds_without_standby", "feeds_without_standby", "Publishers here that asked to stand by and have the name, with no other waiting."},
    {"gauges", "oldest_kept_ms", "oldest_kept_seconds", "The age of the oldest event that a stream has for `keep`. It is the least among the streams led here that have any.", 1e3},
    {"gauges", "subscriptions", "subscriptions", "Filters in this edge's index."},
{"gauges", "stored_subscriptions", "stored_subscriptions", "Filters of the sessions that are led here, connected or not."},
    {"gauges", "edge_summary_entries", "edge_entries", "Summary entries that cover this edge's filters."},
    {"gauges", "summary_entries", "entries", "Entries in the summaries of this edge and its relays."},
    {"gauges", "relays", "relays", "Relays running here."},
    {"gauges", "client_connections", "client_connections", "Clients' connections."},
    {"gauges", "lookups_waiting", "lookups_waiting", "Names that wait their turn to be looked up in etcd."},
    {"gauges", "behind_ms", "behind_seconds", "About how long an acknowledged event takes to be written to subscribers here.", 1e3},
    {"gauges", "client_backlog_bytes", "client_backlog_bytes", "Deliveries that clients have yet to read."},
    {"gauges", "catch_up_buffer_bytes", "catch_up_buffer_bytes", "Events kept at this edge for sessions that are behind."},
    {"gauges", "memory_used_bytes", "memory_used_bytes", "Memory that counts against the limit."},
    {"gauges", "memory_limit_bytes", "memory_limit_bytes", "The limit that the broker keeps by shedding tenants."},
    {"gauges", "tenants_shed", "tenants_shed", "Tenants that are refused anything new here, or are disconnected."},
    {"gauges", "sessions_quarantined", "sessions_quarantined", "Sessions kept out because they brought brokers down."},
    {"gauges", "etcd_generation", "etcd_generation", "How many times the brokers have rebuilt etcd's contents."},
    {"gauges", "etcd_rebuilding", "etcd_rebuilding", "1 while this broker waits for etcd's contents to be rebuilt."},
    {"gauges", "peer_links", "peer_links", "Connections to other brokers."},
    {"gauges", "proxied_clients", "proxied_clients", "Connections proxied to a broker that their client cannot reach."},
    {"gauges", "proxied_links", "proxied_links", "Links to other brokers that a third broker proxies, because the direct one is broken."},
    {"gauges", "journal_segments", "journal_segments", "Files of the journal on disk."},
    {"gauges", "disk_nearly_full", "disk_nearly_full", "1 while publishes are refused for lack of disk."},
    {"gauges", "broker_slow", "broker_slow", "1 while this broker gives up roles because it is or was far slower than its peers."},
    {"gauges", "clock_error_ms", "clock_error_seconds", "How far this broker's time of day is from that of most of its peers.", 1e3},
    {"gauges", "disk_slow", "disk_slow", "1 while this broker's disk hangs or is very slow."},
    {"gauges", "disk_recovering", "disk_recovering", "1 while this broker is given no logs because its disk was lately slow."},
    {"gauges", "disk_latency_ms", "disk_latency_seconds", "The wait of the disk's latest or present read or flush.", 1e3},
    {"gauges", "disk_unflushed_bytes", "disk_unflushed_bytes", "Bytes held in memory until the disk has flushed them."},
    {"gauges", "retention_used_percent", "retention_used_ratio", "Share in use of the room for events. At 1, only a margin is left.", 100},
    {"gauges", "sessions_at_risk", "sessions_at_risk", "Sessions here that hold back a stream that is short of room."},
    {"runtime", "processor_us", "processor_seconds_total", "Processor time of the whole process.", 1e6},
    {"runtime", "resident_bytes", "resident_bytes", "Memory in use."},
    {"runtime", "allocated_bytes", "allocated_bytes", "Resident memory that holds data, and is not spare."},
    {"runtime", "loop_page_faults", "loop_page_faults_total", "Page faults on the event loop, each of which stalls it."},
    {"runtime", "busy_us", "loop_busy_seconds_total", "Time spent in turns, by both of the threads that take them.", 1e6},
    {"runtime", "lock_wait_us", "loop_lock_wait_seconds_total", "Time that the broker's two threads spent waiting for each other.", 1e6},
    {"runtime", "turns", "loop_turns_total", "Turns of the event loop."},
    {"runtime", "slowdown_percent", "loop_slowdown_ratio", "How many times as long the event loop takes for want of a core. Batches linger by its square root.", 100},
    {"runtime", "bytes_read", "read_bytes_total", "Bytes read from clients and brokers."},
    {"runtime", "bytes_written", "written_bytes_total", "Bytes written to clients and brokers."},
    {"runtime", "reads", "reads_total", "Reads from clients and brokers."},
    {"runtime", "sent_at_once", "batches_sent_at_once_total", "Writes that did not linger, because the broker had been idle."},
    {"runtime", "sent_when_full", "batches_sent_when_full_total", "Writes that did not linger, because they were large."},
    {"runtime", "sent_at_deadline", "batches_sent_at_deadline_total", "Writes that lingered."},
    {"runtime", "writes_paced", "writes_paced_total", "Writes put off because a client's packets were arriving late."},
    {"runtime", "io_busy_us", "io_busy_seconds_total", "Time spent on sockets and TLS, by any thread.", 1e6},
    {"runtime", "accepted", "connections_accepted_total", "Connections accepted."},
    {"runtime", "refused", "connections_refused_total", "Connections refused because there were too many."},
    {"runtime", "tls_failures", "tls_failures_total", "Clients' and brokers' connections on which TLS failed."},
    {"runtime", "pending_connections", "pending_connections", "Connections, to any port, that have not yet sent their first message."},
    {"runtime", "pending_connections_evicted", "pending_connections_evicted_total", "Pending connections that were closed to make room."},
    {"stomp", "connections", "stomp_connections", "Connections to the STOMP port, WebSockets included."},
    {"stomp", "accepted", "stomp_connections_accepted_total", "Connections accepted on the STOMP port."},
    {"stomp", "refused", "stomp_connections_refused_total", "STOMP clients refused for lack of open files or memory."},
    {"stomp", "held_bytes", "stomp_held_bytes", "Memory that counts toward stomp_bytes."},
    {"stomp", "dropped_for_memory", "stomp_dropped_for_memory_total", "STOMP connections closed for holding too much."},
    {"stomp", "events_taken", "stomp_sends_total", "SEND frames passed on to the cluster."},
    {"stomp", "messages_sent", "stomp_messages_total", "MESSAGE frames written."},
    {"stomp", "errors_sent", "stomp_errors_total", "STOMP connections that ended with an ERROR frame."},
};

constexpr Scalar kTenantScalars[] = {
    {"tenants", "deliveries", "tenant_deliveries_total", "Events written to the tenant's sessions, with repeats after a failover."},
    {"tenants", "delivered_bytes", "tenant_delivered_bytes_total", "Their size on the wire, before TLS."},
    {"tenants", "matching_ns", "tenant_matching_seconds_total", "Time spent on matching the tenant's filters, estimated from samples.", 1e9},
    {"tenants", "checks", "tenant_checks_total", "Times that one of them was checked against an event, estimated from samples."},
    {"tenants", "matches", "tenant_matches_total", "Times that one accepted an event, estimated from samples. Many checks for each match mean dear filters."},
    {"tenants", "sessions", "tenant_sessions", "The tenant's sessions in the groups led here."},
    {"tenants", "subscriptions", "tenant_subscriptions", "Their subscriptions."},
    {"tenants", "filter_bytes", "tenant_filter_bytes", "The size of their filters, compiled and stored."},
    {"tenants", "lag_ms", "tenant_lag_seconds", "How far behind the slowest of them is.", 1e3},
};
// clang-format on

/// These are written even at zero, because alerts depend on them and Prometheus sees no increase in a series' first
/// sample.
constexpr std::string_view kAlarmingNotices[] = {"took_over",           "peer_down",
                                                 "session_fell_behind", "session_expired",
                                                 "data_lost",           "publisher_back_pressured",
                                                 "keep_cut_short",      "stored_filter_invalid"};

/// Builds a page in Prometheus's text format. Each sample belongs to the family that was begun last.
class Exposition {
 public:
  void family(std::string_view name, std::string_view help, std::string_view type = {}) {
    name_ = name;
    if (type.empty()) type = name.ends_with("_total") ? "counter" : "gauge";
    text_ += fmt::format("# HELP weir_{0} {1}\n# TYPE weir_{0} {2}\n", name, help, type);
  }
  /// `rest` follows the family's name: a suffix, labels, or both.
  void sample(double value, std::string_view rest = {}) { text_ += fmt::format("weir_{}{} {}\n", name_, rest, value); }
  std::string take() { return std::move(text_); }

 private:
  std::string name_, text_;
};

/// JSON's escapes are Prometheus's, for the printable text that names are made of.
std::string in_quotes(std::string_view label) { return json::serialize(json::string(label)); }

std::string exported_name(const metric::Description& described, std::string_view suffix) {
  return described.exported_as.empty() ? std::string(described.key).append(suffix) : std::string(described.exported_as);
}

void write_histogram(Exposition& out, const DurationHistogram& durations) {
  std::uint64_t seen = 0;
  for (std::size_t n = 0; n + 1 < DurationHistogram::kBuckets; ++n) {
    seen += durations.buckets[n];
    // Show two buckets for each doubling between 1 and 100 ms, where latency targets lie, and one for each outside.
    const Duration limit = DurationHistogram::limit(n);
    const bool is_shown = limit > 1ms && limit < 100ms ? n % 2 == 1 : limit > 100us && n % 4 == 3;
    if (is_shown) out.sample(seen, fmt::format("_bucket{{le=\"{}\"}}", limit / 1us / 1e6));
  }
  out.sample(durations.count, "_bucket{le=\"+Inf\"}");
  out.sample(durations.total / 1us / 1e6, "_sum");
  out.sample(durations.count, "_count");
}

void write_logs(Exposition& out, const json::array& logs) {
  const auto family = [&](std::string_view name, std::string_view help, auto value_of) {
    out.family(name, help);
    for (const json::value& log : logs)
      out.sample(value_of(log),
                 fmt::format("{{log={},role={}}}", in_quotes(text(log, "log")), in_quotes(text(log, "role"))));
  };
  family("log_in_sync", "1 if this copy and its partner are in sync.", [](auto& log) { return flag(log, "in_sync"); });
  family("log_epoch", "The epoch, which rises whenever the log's placement changes.",
         [](auto& log) { return number(log, "epoch"); });
  family("log_entries", "Entries that cannot be trimmed yet.", [](auto& log) { return number(log, "entries_kept"); });
}

void write_threads(Exposition& out, const json::array& threads, const json::array& work) {
  const auto family = [&](std::string_view name, std::string_view help, const json::array& kinds, std::string_view key,
                          double scale) {
    out.family(name, help);
    for (const json::value& load : kinds)
      out.sample(number(load, key) / scale, fmt::format("{{kind={}}}", in_quotes(text(load, "kind"))));
  };
  family("threads_busy_ratio", "Share of the last second for which these threads had work. Absent while nearly idle.",
         threads, "busy_percent", 100);
  family("threads_queued_ratio", "The part of that for which they waited for a core.", threads, "queued_percent", 100);
  family("work_jobs_total", "Jobs of this class that workers have begun.", work, "jobs", 1);
  family("work_wait_seconds_total", "How long those jobs waited for a worker.", work, "waited_us", 1e6);
  family("work_seconds_total", "The workers' time on this class.", work, "ran_us", 1e6);
}

void write_tenants(Exposition& out, const json::array& tenants) {
  for (const auto& [part, key, name, help, scale] : kTenantScalars) {
    out.family(name, help);
    for (const json::value& tenant : tenants)
      out.sample(number(tenant, key) / scale, fmt::format("{{tenant={}}}", in_quotes(text(tenant, "tenant"))));
  }
}

void write_notices(Exposition& out, json::object notices) {
  out.family("notices_total", "Notices of each kind, as named in the broker's log.");
  for (const std::string_view what : kAlarmingNotices) notices.emplace(what, 0);
  for (const auto& [what, count] : notices) out.sample(number(count), fmt::format("{{what={}}}", in_quotes(what)));
}

}  // namespace

std::string metrics_of(const json::value& report) {
  Exposition out;
  const auto gauge = [&](std::string_view name, std::string_view help, double value, std::string_view labels = {}) {
    out.family(name, help);
    out.sample(value, labels);
  };
  gauge("ready", "1 if this broker's logs have two copies and its edge is attached.", flag(report, "ready"));
  if (!text(report, "broker").empty()) {
    gauge("broker_info", "Which broker this is.", 1,
          fmt::format("{{broker={},site=\"{}\",site_name={}}}", in_quotes(text(report, "broker")),
                      number(report, "site"), in_quotes(text(report, "site_name"))));
  }
  gauge("build_info", "Which version this is.", 1, fmt::format("{{version={}}}", in_quotes(text(report, "version"))));
  gauge("problems", "Problems that weir status would name at this broker, such as stalled work.",
        list(report, "problems").size());
  gauge("risks", "Reasons found here why one more failure is not safe, such as a dead etcd member.",
        list(report, "risks").size());
  gauge("draining", "1 if this broker is handing on its logs.", flag(report, "draining"));
  gauge("uptime_seconds", "Time since this process started.", number(report, "uptime_ms") / 1e3);
  if (const json::value& certificates = field(report, "certificates"); certificates.is_object())
    gauge("certificate_validity_seconds", "Time until the first of its certificates expires.",
          number(certificates, "seconds_left"));
  const json::array& slowest = list(report, "slowest");
  gauge("session_lag_seconds", "How far behind the slowest session here is.",
        slowest.empty() ? 0 : number(slowest.front(), "lag_ms") / 1e3);
  for (const metric::Counter* counter : metric::Counter::all()) {
    out.family(exported_name(*counter, "_total"), counter->help);
    out.sample(number(field(report, "counters"), counter->key) / counter->scale);
  }
  for (const auto& [part, key, name, help, scale] : kScalars) {
    out.family(name, help);
    out.sample(number(field(report, part), key) / scale);
  }
  for (const metric::Timing* timing : metric::Timing::all()) {
    out.family(exported_name(*timing, "_seconds"), timing->help, "histogram");
    write_histogram(out, histogram(report, timing->key));
  }
  write_logs(out, list(report, "logs"));
  write_threads(out, list(report, "threads"), list(report, "work"));
  write_tenants(out, list(report, "tenants"));
  write_notices(out, table(report, "notices"));
  return out.take();
}

}  // namespace weir::admin
