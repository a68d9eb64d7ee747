#pragma once

#include <string>
#include <thread>

#include "base/time.h"
#include "runtime/os/process.h"

namespace weir::launcher {

constexpr Duration kPoll = 50ms;
/// How long the others get to elect a leader, or to finish comparing logs, before a member with data starts and votes.
constexpr Duration kElectionWait = 5s;

inline Instant now() { return Instant::clock::now(); }
inline void wait_a_moment() { std::this_thread::sleep_for(kPoll); }

/// A clock for the timeouts of a trial run. A long gap between two readings counts as a short one, so that a pause of
/// this process or of the whole machine neither ends the checks early nor looks like a member that makes no progress.
class TrialClock {
 public:
  Instant read() {
    const Instant previous = last_read_;
    last_read_ = now();
    time_ += std::min(last_read_ - previous, kLongestGap);
    return time_;
  }

 private:
  static constexpr Duration kLongestGap = 1s;
  Instant last_read_ = now(), time_ = last_read_;
};

/// Logs what a member waits for: at most one line in ten seconds, and none in the first two, within which most waits
/// end.
class WaitLog {
 public:
  explicit WaitLog(std::string member) : member_(std::move(member)) {}

  void report(const std::string& what_for) {
    if (now() < next_report_) return;
    next_report_ = now() + 10s;
    os::log("etcd_waiting", member_ + " waits " + what_for);
  }

 private:
  std::string member_;
  Instant next_report_ = now() + 2s;
};

}  // namespace weir::launcher
