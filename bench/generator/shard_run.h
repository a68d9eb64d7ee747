#pragma once

#include "bench/generator/bench.h"
#include "bench/generator/broker_watch.h"
#include "bench/generator/drive/crew.h"
#include "bench/generator/progress.h"
#include "bench/generator/shards/team.h"
#include "bench/generator/verify/audit.h"

namespace weir::bench {

/// Conducts one process's part of a run, from the first connection to the verdict.
class ShardRun {
 public:
  ShardRun(const Options& options, const Workload& workload, Team& team, std::span<const int> shard_sites,
           std::string prefix);

  Result<Outcome> run();

 private:
  void choose_audited();
  std::size_t thread_count() const;

  std::optional<Error> load();
  void play();
  void audit_live(std::stop_token stop);
  void hear_testimony();
  void close();
  void finish_audit();

  /// Moves to `phase`, and says whether all threads finished it before patience ran out.
  bool go_through(Phase phase);
  /// Does what is due between waits, and says whether to go on waiting.
  bool attend();
  KeepWaiting for_other_shards();

  const Options& options_;
  Team& team_;
  Placement placement_;
  Stage stage_;
  Outcome outcome_;
  ShardFigures figures_;
  Progress progress_;
  std::optional<BrokerWatch> brokers_;
  Micros next_sample_ = kEndOfTime;
  std::optional<Audit> audit_;
  std::optional<Crew> crew_;
};

}  // namespace weir::bench
