#pragma once

#include "bench/generator/drive/run_state.h"

namespace weir::bench {

/// Adds the threads' tallies to a total, measures how long nothing has happened, and prints a line each second on
/// stderr. A ShardRun owns it.
class Progress {
 public:
  Progress(RunState& state, Tally& total, bool quiet) : state_(state), total_(total), quiet_(quiet) {}

  void collect();
  void say(std::string_view line);

  /// The time since anything of this shard's was answered or delivered.
  Micros silent_for() const { return local_time() - last_moved_; }
  void reset_timeout() { last_moved_ = local_time(); }

 private:
  RunState& state_;
  Tally& total_;
  bool quiet_;
  Tally recent_;
  Micros last_line_ = local_time(), last_moved_ = local_time();
};

}  // namespace weir::bench
