#pragma once

// The data that `weir top` and the console show. Rates and latencies come from the difference between two rounds of
// reports.

#include <optional>

#include "admin/status/health.h"

namespace weir::admin {

/// The percentiles are empty if nothing was timed.
struct Latency {
  std::optional<double> p50_ms, p99_ms;
};

/// The statistics of one broker, or of all brokers together.
struct Figures {
  // These are rates, for each second.
  double published = 0, forwarded = 0, withheld = 0, pulled = 0, wanted = 0, replayed = 0, deliveries = 0;
  double changes = 0, summary_updates = 0, bytes_between_sites = 0;
  // These are present values.
  double sessions = 0, publishers = 0, subscriptions = 0, summary_entries = 0, backlog_bytes = 0, memory_bytes = 0;
  double stored_subscriptions = 0;  ///< With those of absent sessions, which are in no index.
  double cores = 0;
  Latency publish, change, fence, flush, round;
};

struct BrokerOverview {
  std::string name, state, http;
  std::uint64_t site = 0;
  std::string site_name;
  std::uint64_t streams = 0, relays = 0, groups = 0, backups = 0;  ///< Streams and groups that it leads.
  std::uint64_t lag_ms = 0;                                        ///< The lag of its slowest session.
  double busy = 0;                                                 ///< The share of the time that its loop worked.
  /// Its busiest kind of threads, and their share of the time. It is empty while the broker is nearly idle.
  std::string limit;
  double limit_busy = 0;
  std::uint64_t behind_ms = 0;  ///< How late its live deliveries are.
  Figures figures;
};

/// The events each second on all flows from one broker to another.
struct LinkOverview {
  std::string from, to;
  double forwarded = 0, withheld = 0;
};

struct StreamOverview {
  std::string name, primary, backup, state;
  std::uint64_t epoch = 0, entries_kept = 0;
};

struct SlowSession {
  std::string name, broker, state;
  std::uint64_t lag_ms = 0;
};

struct RecentNotice {
  std::string broker, what, detail;
  std::uint64_t number = 0, age_ms = 0;
};

/// A whole cluster over one interval. to_json() uses the names of the members as keys, and console/ depends on them.
struct Overview {
  bool has_rates = false;  ///< Some broker answered both times.
  std::uint64_t logs = 0, logs_in_sync = 0;
  std::vector<std::string> problems, warnings;
  Figures total;
  std::vector<BrokerOverview> brokers;  ///< Retired brokers are left out.
  std::vector<LinkOverview> links;
  std::vector<StreamOverview> streams;
  std::vector<SlowSession> slowest;   ///< Slowest first.
  std::vector<RecentNotice> notices;  ///< Those of the last minute, newest first.

  /// Each broker's rates are measured by its own clock. A broker that has restarted, or did not answer both times, has
  /// none.
  static Overview between(const Health& before, const Health& now);
  boost::json::value to_json() const;
};

}  // namespace weir::admin
