#pragma once

// What `weir top` and the console show: how a cluster did between two looks at it.

#include <optional>

#include "admin/status/health.h"

namespace weir::admin {

/// Empty if nothing was timed.
struct Latency {
  std::optional<double> p50_ms, p99_ms;
};

/// Of one broker, or of all together.
struct Figures {
  // Each second.
  double published = 0, forwarded = 0, withheld = 0, pulled = 0, wanted = 0, replayed = 0, deliveries = 0;
  double changes = 0, summary_updates = 0, bytes_between_sites = 0;
  // Now.
  double sessions = 0, publishers = 0, subscriptions = 0, summary_entries = 0, backlog_bytes = 0, memory_bytes = 0;
  double cores = 0;
  Latency publish, change, fence, flush;
};

struct BrokerPulse {
  std::string name, state, http;
  std::uint64_t site = 0;
  std::uint64_t streams = 0, relays = 0, groups = 0, backups = 0;  ///< Streams and groups that it leads.
  std::uint64_t lag_ms = 0;                                        ///< Of its slowest session.
  double busy = 0;                                                 ///< The share of the time that its loop worked.
  Figures figures;
};

/// All flows from one broker to another, in events each second.
struct LinkPulse {
  std::string from, to;
  double forwarded = 0, withheld = 0;
};

struct StreamPulse {
  std::string name, primary, backup, state;
  std::uint64_t epoch = 0, entries_kept = 0;
};

struct SlowSession {
  std::string name, broker, state;
  std::uint64_t lag_ms = 0;
};

struct NewsItem {
  std::string broker, what, detail;
  std::uint64_t number = 0, age_ms = 0;
};

struct Pulse {
  bool has_rates = false;  ///< Some broker answered both times.
  std::uint64_t logs = 0, sound_logs = 0;
  std::vector<std::string> problems;
  Figures total;
  std::vector<BrokerPulse> brokers;  ///< Without the retired.
  std::vector<LinkPulse> links;
  std::vector<StreamPulse> streams;
  std::vector<SlowSession> slowest;  ///< Slowest first.
  std::vector<NewsItem> news;        ///< Of the last minute, newest first.

  /// Each broker's rates are by its own clock. One that has restarted, or did not answer both times, has none.
  static Pulse between(const Health& before, const Health& now);
  boost::json::value to_json() const;
};

}  // namespace weir::admin
