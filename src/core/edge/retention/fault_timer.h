#pragma once

#include <cstdint>

#include "base/time.h"

namespace weir {

/// Measures for how long one session has been away, or behind, by its own fault. Retention owns one for each session,
/// and tells it what happened in each round. It knows nothing of limits.
///
/// A backlog that built up while the cluster was not sending is excused. A session that is working that off is not
/// charged, however long it takes, unless it loses ground.
class FaultTimer {
 public:
  /// What was seen of the session in one round. Backlogs are counted in entries of all streams together.
  struct Round {
    Duration length{};
    bool was_present = false;       ///< A client had it open at some time.
    bool was_at_fault = false;      ///< The cluster could have served it, and was waiting for the client.
    std::uint64_t unconfirmed = 0;  ///< How far the edge is beyond what the client has confirmed.
    std::uint64_t unsent = 0;       ///< How far the edge is beyond what the client has been sent.
    bool has_advanced = false;      ///< It confirmed something.
    Duration lag{};                 ///< The age of the oldest thing that it has not confirmed.
  };

  void add(const Round& round);

  Duration away() const { return away_; }
  Duration behind() const { return behind_; }
  /// The time to hold against a limit. It is zero unless the session was at fault in the last round. It leaves that
  /// round out, since the cluster may have failed in the middle of it, and only the next round can show that it did
  /// not.
  Duration proven() const { return proven_; }

 private:
  bool has_begun_ = false;
  std::uint64_t excused_ = 0, unsent_ = 0;
  Duration away_{}, behind_{}, proven_{};
};

}  // namespace weir
