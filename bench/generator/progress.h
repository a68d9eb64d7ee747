#pragma once

#include "bench/generator/drive/stage.h"

namespace weir::bench {

/// Adds the threads' tallies to a total, notices when nothing moves, and shows a line each second on stderr.
class Progress {
 public:
  Progress(Stage& stage, Tally& total, bool quiet) : stage_(stage), total_(total), quiet_(quiet) {}

  void collect();
  void say(std::string_view line);

  /// Since anything of ours was answered or delivered.
  Micros silent_for() const { return local_time() - last_moved_; }
  void reset_patience() { last_moved_ = local_time(); }

 private:
  Stage& stage_;
  Tally& total_;
  bool quiet_;
  Tally recent_;
  Micros last_line_ = local_time(), last_moved_ = local_time();
};

}  // namespace weir::bench
