#pragma once

#include <unistd.h>

#include <boost/json/object.hpp>
#include <vector>

#include "runtime/os/thread_times.h"
#include "runtime/workers/pool.h"

namespace weir::server {

/// Finds out how busy each kind of the broker's threads has been in the last second, and which is the limit. The broker
/// process owns it, and only the loop's thread uses it.
class ThreadLoads {
 public:
  using Times = std::map<int, os::ThreadTimes>;

  /// Call it in each turn. It reads the threads' times once a second, unless the process is nearly idle.
  void on_turn(Instant now, workers::Pool& pool);
  void take_sample(Instant now, Times times, Duration time_in_live_jobs);

  /// Adds "threads", the busiest kind first, and a warning if that kind is holding events up.
  void add_to(boost::json::object& report) const;

 private:
  struct Load {
    std::string_view kind, advice;
    double running = 0, queued = 0;  ///< Shares of the time.

    double busy() const { return running + queued; }
  };

  const int loop_thread_ = gettid();
  Instant checked_at_, sampled_at_;
  Duration processor_time_{};     ///< At `checked_at_`.
  Times times_;                   ///< At `sampled_at_`.
  Duration time_in_live_jobs_{};  ///< Likewise.
  std::vector<Load> loads_;
};

/// Adds what each class of work has had of the workers, and how long it has waited for them.
void add_usage(workers::Pool& pool, boost::json::object& report);

}  // namespace weir::server
