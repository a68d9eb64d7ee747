#pragma once

#include "bench/generator/measure/tally.h"
#include "bench/generator/shards/clock.h"
#include "bench/generator/verify/event_cache.h"
#include "bench/generator/verify/session_history.h"

namespace weir::bench {

enum class Phase : std::uint8_t {
  loading,   ///< Connecting, and making the standing subscriptions.
  running,   ///< A thread finishes this phase when all its events are answered.
  draining,  ///< Each session makes a last change, whose answer follows everything that it is owed.
  closing,   ///< Deleting the sessions.
  over,
};

/// The state that the load threads of one process share. A ShardRun owns it. Once the threads run, only the atomics and
/// the thread-safe records change.
struct RunState {
  const Workload& workload;
  const RunClock& clock;
  std::string prefix;  ///< Every publisher's and session's name in this run starts with it.
  Micros quantum = 0;
  /// The memory that may be taken by prepared events, by prepared changes, and by unchecked transcripts, each.
  std::size_t budget_bytes = 0;
  std::size_t publishers = 0, sessions = 0;  ///< How many this process has.
  double deliveries_per_second = 0;          ///< A guess, for this process.
  /// If there are any, each firm's subscribers take one of these in turn, in place of the process's own.
  std::vector<std::string> firm_credentials;
  bool advertise = false;
  std::string key;
  bool leaves = false;
  bool live_audit = false;
  bool quiet = false;

  std::vector<std::unique_ptr<SessionHistory>> histories;  ///< By subscriber. Null if it is not audited.
  std::vector<AckLog> ack_logs;                            ///< By publisher.
  EventCache events{workload, std::min<std::size_t>(budget_bytes / 4, 512 << 20)};
  TallyCollector tallies;
  std::atomic<Phase> phase = Phase::loading;
  std::atomic<Micros> end = kEndOfTime;  ///< Nothing that is due from here on is sent.

  std::string publisher_name(std::size_t index) const { return fmt::format("{}p{}", prefix, index); }
  std::string session_name(std::size_t index) const { return fmt::format("{}s{}", prefix, index); }
};

}  // namespace weir::bench
