#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::admin {

/// One broker's copy of one log, as that broker reports it.
struct LogCopy {
  std::string log, role, partner, state;
  std::uint64_t epoch = 0;
  bool complete = false, in_sync = false;
  std::uint64_t entries_kept = 0;
  std::string learner;  ///< The broker that this one is preparing to become a holder, if any.
  std::uint64_t head = 0, saved = 0;
  bool recoverable = false;  ///< As far as its broker knows, it has all that was acknowledged.
  bool fetching = false;     ///< It lacks older entries, which some broker in reach may yet supply.
  std::uint64_t history_bytes = 0;

  bool holds_role() const { return role == "primary" || role == "backup"; }
};

/// One broker of the membership, with its report.
struct BrokerHealth {
  std::string name, client, http;
  std::uint64_t site = 0;
  bool draining = false, retired = false;
  bool stopped = false;  ///< It is retired, and an operator has recorded that it does not run.
  bool asks_for_two_sites = false;
  std::string site_name = std::to_string(site);

  bool up = false, ready = false;
  std::string trouble;  ///< Why it is not up.
  std::vector<LogCopy> copies;
  boost::json::value report;  ///< The whole report. It is null unless the broker is up.

  std::string_view state() const;
  std::size_t count(std::string_view role) const;
  /// Takes the reply to {"op":"report"}.
  void take_report(const Result<boost::json::value>& reply);
};

/// A machine whose broker has since been started on another, and that no operator has recorded as stopped.
struct FormerMachine {
  std::string name, peer;

  std::string text() const { return "the former " + name + " at " + peer; }
  friend auto operator<=>(const FormerMachine&, const FormerMachine&) = default;
};

struct Problem {
  /// `broker` means that it is down or not ready, and `finding` that it is up and reports a problem itself. `risk`
  /// means that work goes on, but would not after one more failure.
  enum class About { membership, broker, log, finding, risk } about;
  std::string subject;  ///< The broker or log, if it is one that has a name.
  std::string text;
};

/// The health of a whole cluster at one moment, which `weir status` prints. It is a plain value and does no I/O. The
/// caller makes it with from_membership(), gives each broker its report, and then calls judge() once.
struct Health {
  std::uint64_t logs = 0;  ///< How many there should be.
  std::vector<std::string> log_names;
  std::uint64_t logs_in_sync = 0;
  std::uint64_t membership_revision = 0;
  bool has_copies_in_two_sites = false;
  std::vector<FormerMachine> former_machines;
  std::vector<BrokerHealth> brokers;
  std::vector<Problem> problems;
  std::vector<std::string> warnings;  ///< These do not make the cluster unhealthy.

  /// Every broker is up and making progress, and every log has two complete copies, so any one broker or etcd member
  /// may now be killed.
  bool healthy() const { return problems.empty(); }
  const BrokerHealth* find(std::string_view name) const;
  /// Says how a log might still arrive at a draining broker whose own report shows none. It is empty if none can.
  std::string move_toward(std::string_view name) const;

  /// Takes the reply to {"op":"membership"}. If that is of no use there is a problem, and there are no brokers.
  static Health from_membership(const Result<boost::json::value>& reply);
  /// Finds the problems, once every broker that is not retired has had take_report().
  void judge();
  /// Whether some broker knows a later membership than the one that this check used.
  bool has_outdated_membership() const;

  /// Whether the broker may be stopped for good: it holds no log, none is moving to it, it is not needed as a witness,
  /// and no other broker has a problem.
  bool can_spare(std::string_view broker) const;
  /// Whether it is up, and some broker still counts on it as a witness although it is draining.
  bool is_needed_as_witness(std::string_view name) const;
  /// Whether another broker still gets events through it, and would have to wait for them if it stopped.
  bool is_relaying(std::string_view name) const;
  /// The first problem that stopping this broker would not put an end to, other than a risk. Null if there is none.
  const Problem* problem_apart_from(std::string_view broker) const;

  boost::json::value to_json() const;
};

}  // namespace weir::admin
