#pragma once

#include <atomic>

#include "bench/generator/drive/assignment.h"
#include "bench/generator/measure/outcome.h"
#include "bench/generator/workload/recipe.h"

namespace weir::bench {

struct Options {
  Recipe recipe;
  std::vector<BrokerAddress> brokers;
  /// Gives each session its own connection. It is off because a trading firm's sessions share one in the standard load.
  /// It gains no speed. Turn it on to see what many connections cost (journal/last-hop.md).
  bool connection_each = false;
  /// Publishers advertise what they publish, so that streams are sent fewer summary entries. The gain was not measured,
  /// and it has no journal entry. It is off because clients need not advertise. Turn it on to model those that do.
  std::vector<std::string> firm_credentials;  ///< See RunState.
  bool advertise = false;
  /// These measure what keys and leaves cost (journal/leaves-and-conflation.md). Leaves are not verified.
  std::string key;
  bool leaves = false;
  /// The share of sessions to audit. If negative, all in a small run and 2% in a large one.
  double check_share = -1;

  int threads = 0;      ///< For each process. Zero follows the load.
  int processes = 0;    ///< On this machine. Zero means as many as the limit on open files calls for.
  Micros quantum = -1;  ///< How often a thread sends and reads. If negative, it follows the number of threads.
  double patience_seconds = 120;  ///< How long to wait while nothing at all is answered or delivered.
  double watch_seconds = 0;       ///< How often to sample the brokers during the run, if at all.
  bool quiet = false;

  int shard = 0, shard_count = 1;
  std::optional<int> site;  ///< This shard's site. By default, its index modulo three.
  std::string reference_host = "127.0.0.1";
  std::uint16_t reference_port = 0;
  double start_unix = 0;  ///< By the reference's clock. The run starts later if some shard is not ready.

  /// How many times the user has asked to stop. The first ends the run early but still checks it, and the second
  /// abandons it.
  std::atomic<int>* interrupts = nullptr;
};

/// Runs the benchmark, or this shard of it. It may fork, so the caller must have no other threads, and `interrupts`
/// should be in shared memory. An error means that the run never began.
Result<Outcome> run(const Options& options);

}  // namespace weir::bench
