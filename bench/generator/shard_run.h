#pragma once

#include "bench/generator/bench.h"
#include "bench/generator/broker_watch.h"
#include "bench/generator/drive/worker_pool.h"
#include "bench/generator/progress.h"
#include "bench/generator/shards/shard_group.h"
#include "bench/generator/verify/audit.h"

namespace weir::bench {

/// Runs one process's part of a benchmark, from the first connection to the outcome. It owns the load threads and the
/// state that they share, and moves them through the phases in order.
class ShardRun {
 public:
  ShardRun(const Options& options, const Workload& workload, ShardGroup& group, std::span<const int> shard_sites,
           std::string prefix);

  Result<Outcome> run();

 private:
  void choose_audited();
  double event_rate() const;
  std::size_t thread_count() const;

  std::optional<Error> load();
  void play();
  void audit_live(std::stop_token stop);
  void exchange_ack_reports();
  void close();
  void finish_audit();

  /// Moves to `phase`, and returns whether all threads finished it before the timeout.
  bool run_phase(Phase phase);
  /// Handles interrupts, samples the brokers and collects tallies. Returns whether to go on waiting.
  bool supervise();
  KeepWaiting for_other_shards();

  const Options& options_;
  ShardGroup& group_;
  Assignment assignment_;
  RunState state_;
  Outcome outcome_;
  ShardFigures figures_;
  Progress progress_;
  std::optional<BrokerWatch> brokers_;
  Micros next_sample_ = kEndOfTime;
  std::optional<Audit> audit_;
  std::optional<WorkerPool> workers_;
};

}  // namespace weir::bench
