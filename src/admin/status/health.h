#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::admin {

/// One broker's part in one log, in its own words.
struct LogCopy {
  std::string log, role, partner, state;
  std::uint64_t epoch = 0;
  bool complete = false, settled = false;
  std::uint64_t entries_kept = 0;
  std::string learner;  ///< The broker that this one is preparing to become a holder, if any.

  bool holds_role() const { return role == "primary" || role == "backup"; }
};

/// A member of the membership, and what it had to say.
struct BrokerHealth {
  std::string name, client, http;
  std::uint64_t site = 0;
  bool draining = false, retired = false;

  bool up = false, ready = false;
  std::string trouble;  ///< Why it is not up.
  std::vector<LogCopy> copies;
  boost::json::value report;  ///< Whole, with its links, counters and gauges. Null unless it is up.

  std::string_view state() const;
  std::size_t count(std::string_view role) const;
  /// Takes the reply to {"op":"report"}.
  void take_report(const Result<boost::json::value>& reply);
};

struct Problem {
  /// `broker` means that it is down or not ready, and `finding` that it is up and reports a problem itself. `risk`
  /// means that work goes on, but would not after one more failure.
  enum class About { membership, broker, log, finding, risk } about;
  std::string subject;  ///< The broker or log, if it is one that has a name.
  std::string text;
};

/// One look at a whole cluster.
struct Health {
  std::uint64_t logs = 0;  ///< How many there should be.
  std::uint64_t sound_logs = 0;
  std::uint64_t membership_revision = 0;
  std::vector<BrokerHealth> brokers;
  std::vector<Problem> problems;
  std::vector<std::string> warnings;  ///< These do not make the cluster unhealthy.

  /// Every broker is up and making progress, and every log has two complete copies, so any one broker or etcd member
  /// may now be killed.
  bool healthy() const { return problems.empty(); }
  const BrokerHealth* find(std::string_view name) const;
  /// Says how a log might yet arrive at that draining broker, though its own report shows none. Empty if none can.
  std::string move_toward(std::string_view name) const;

  /// Takes the reply to {"op":"membership"}. If that is of no use there is a problem, and there are no brokers.
  static Health from_membership(const Result<boost::json::value>& reply);
  /// Finds the problems, once every broker that is not retired has had take_report().
  void judge();
  /// Whether some broker knows a later membership than the one that this look went by.
  bool has_outdated_membership() const;

  /// The cluster is whole without this broker, which holds no role or is down.
  bool can_spare(std::string_view broker) const;
  /// The first problem that stopping this broker would not put an end to, other than a risk. Null if there is none.
  const Problem* problem_apart_from(std::string_view broker) const;

  boost::json::value to_json() const;
};

}  // namespace weir::admin
