#pragma once

#include <cstdint>

#include "base/check.h"
#include "base/time.h"

namespace weir {

/// Tracks the attempts at one test of a broker's progress, such as a write to its disk. The HealthCheck owns it.
///
/// Checks are numbered from one. An attempt counts only for the checks that had begun when it began, so an answer is
/// never older than the question. One attempt runs at a time, so a stalled broker does not pile up work however often
/// it is asked.
class HealthProbe {
 public:
  using CheckNumber = std::uint64_t;

  /// An attempt that has run for this long is reported even to those who do not wait for a check of their own.
  static constexpr Duration kOverdue = 6s;

  /// Returns true if the caller should now make an attempt: none is running, and none has counted for `latest`.
  bool begin(CheckNumber latest, Instant now) {
    if (is_running() || has_finished(latest)) return false;
    begun_ = latest;
    began_at_ = now;
    return true;
  }

  void finish() {
    WEIR_CHECK(is_running());
    finished_ = begun_;
  }

  bool is_running() const { return finished_ < begun_; }
  bool has_finished(CheckNumber check) const { return finished_ >= check; }
  Instant began_at() const { return began_at_; }

  /// Whether it should be reported to someone who has waited for `check`, or for none if that is zero.
  bool is_late(CheckNumber check, Instant now) const {
    return is_running() && (!has_finished(check) || now - began_at_ >= kOverdue);
  }

 private:
  CheckNumber begun_ = 0, finished_ = 0;
  Instant began_at_;
};

}  // namespace weir
