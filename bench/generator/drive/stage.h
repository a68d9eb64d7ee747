#pragma once

#include "bench/generator/measure/tally.h"
#include "bench/generator/shards/clock.h"
#include "bench/generator/verify/ledger.h"

namespace weir::bench {

enum class Phase : std::uint8_t {
  loading,   ///< Connecting, and making the standing subscriptions.
  running,   ///< Over for a thread when all its events are answered.
  draining,  ///< Each session makes a last change, whose answer follows everything that it is owed.
  closing,   ///< Deleting the sessions.
  over,
};

/// What the load threads of one process share. Only the atomics and the thread-safe records change once they run.
struct Stage {
  const Workload& workload;
  const RunClock& clock;
  std::string prefix;  ///< Of every name in this run.
  Micros quantum = 0;
  bool advertise = false;
  bool live_audit = false;

  std::vector<std::unique_ptr<Ledger>> ledgers;  ///< By subscriber. Null if it is not audited.
  std::vector<AckLog> ack_logs;                  ///< By publisher.
  Scoreboard scoreboard;
  std::atomic<Phase> phase = Phase::loading;
  std::atomic<Micros> end = kEndOfTime;  ///< Nothing that is due from here on is sent.

  std::string publisher_name(std::size_t index) const { return fmt::format("{}p{}", prefix, index); }
  std::string session_name(std::size_t index) const { return fmt::format("{}s{}", prefix, index); }
};

}  // namespace weir::bench
