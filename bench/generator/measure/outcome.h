#pragma once

#include "bench/generator/measure/tally.h"
#include "weir/error.h"

namespace weir::bench {

/// What one load process knows about itself.
struct ShardFigures {
  int index = 0;
  int site = -1;  ///< Negative if it had clients in any site.
  std::uint64_t threads = 0, connections = 0, sessions = 0, sessions_checked = 0;
  double load_seconds = 0;  ///< Until its standing subscriptions were acknowledged.
  double audit_seconds = 0;
  double cores = 0;  ///< While the clock ran.
  double peak_rss_mb = 0;
  double clock_error_ms = 0, clock_drift_ms = 0;
};

/// The result of a run, or of some of its shards, with nothing yet rounded or summed away.
struct Outcome {
  std::string run;  ///< The prefix of the run's names.
  std::uint64_t seed = 0;
  std::string load;
  int shard_count = 1;
  double started_unix = 0, seconds = 0;
  bool interrupted = false;
  std::vector<ShardFigures> shards;
  Tally tally;
  std::string brokers;  ///< A JSON object from the shard that watched them, or empty.

  bool all_right() const { return tally.findings.total() == 0 && tally.refused == 0; }
};

std::string to_file(const Outcome& outcome);
Result<Outcome> from_file(std::string_view text);

/// A shard that is absent counts as a failure. Parts of different runs, or one given twice, are an error.
Result<Outcome> merge(std::vector<Outcome> parts);

}  // namespace weir::bench
