#pragma once

#include "tools/etcd_launcher/comparison.h"
#include "tools/etcd_launcher/etcd_api.h"
#include "tools/etcd_launcher/etcd_process.h"
#include "tools/etcd_launcher/waiting.h"

namespace weir::launcher {

/// What this member shows to those that compare logs. The log changes during a trial, and the verdicts stay.
struct ShownLog {
  ShownLog(const Config& config, LogEnd at_start) : log(std::move(at_start)), comparison(config, log) {}
  ShownLog(const ShownLog&) = delete;

  LogEnd log;
  LogComparison comparison;
};

/// Judges a member's data by trial runs of etcd. The launcher owns it.
class TrialJudge {
 public:
  enum class Outcome { healthy, failed, differs, interrupted, has_rival };

  TrialJudge(const Config& config, EtcdApi& api, WaitLog& waits)
      : config_(config), own_url_(config.url_of(config.self.peer())), api_(api), waits_(waits) {}

  /// Runs etcd where clients cannot reach it, until it is a voting member with the same keys as the others. It votes
  /// meanwhile, so all the members can be in their trial runs at once. It goes on showing the verdicts that
  /// `shown` has reached, or a member that is still waiting could take it to be needed by a forked one.
  Outcome run_trial(const Bootstrap& bootstrap, const LogEnd& log, ShownLog& shown, bool has_leader);
  /// Distinguishes a fault in the data from one in the program, its options or the machine, which rejoining would not
  /// mend.
  bool starts_on_an_empty_folder();

 private:
  enum class Keys { agree, differ, unknown };

  Keys compare_keys(std::uint64_t sent, std::uint64_t latest);

  const Config& config_;
  const std::string own_url_;
  EtcdApi& api_;
  WaitLog& waits_;
};

}  // namespace weir::launcher
