#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "session/session.h"

namespace weir {

/// Keeps each firm to its share of an edge's time for compiling and indexing filters, whether they come as changes or
/// are loaded for a session that has reconnected. A firm that has used its share is not refused: its sessions wait
/// here, out of the edge's queues, so that other firms' sessions pass them. The Edge owns it.
///
/// A firm has a share of each second, and also of each turn. The latter holds even on a machine that is much slower
/// than the estimates assume.
class LoadPacer {
 public:
  void charge(const Session& session, Work work, Instant now) {
    if (!session.account || !session.account->has_time_quota()) return;
    session.account->loading.owe(Account::price_of_work(work), now);
    if (std::exchange(turn_, now) != now) work_in_turn_.clear();
    work_in_turn_[session.account] += work;
  }

  bool must_wait(const Session& session, Instant now) const {
    if (!session.account) return false;
    if (session.account->loading.solvent_at() > now) return true;
    const auto work = work_in_turn_.find(session.account);
    return turn_ == now && work != work_in_turn_.end() && work->second >= kMostWorkInATurn;
  }

  /// Only for a session that must_wait().
  void hold(SessionRef session, Instant now) {
    const Instant solvent_at = session->account->loading.solvent_at();
    next_release_ = std::min(next_release_, solvent_at > now ? solvent_at + kLeastWait : now);
    waiting_.push_back(std::move(session));
  }

  /// When release() will next have something to return.
  Instant next_release() const { return next_release_; }

  /// The sessions whose firms have time again, in the order in which they came. Some may have ended.
  std::vector<SessionRef> release(Instant now) {
    std::vector<SessionRef> released;
    next_release_ = kNever;
    for (SessionRef& session : std::exchange(waiting_, {})) {
      if (must_wait(*session, now))
        hold(std::move(session), now);
      else
        released.push_back(std::move(session));
    }
    return released;
  }

 private:
  /// About 300 ordinary filters, which is half of what an edge takes in a turn.
  static constexpr Work kMostWorkInATurn = 600'000;
  /// So that a firm that was out of time comes back with enough for a few turns.
  static constexpr Duration kLeastWait = 10ms;

  std::vector<SessionRef> waiting_;
  Instant next_release_ = kNever;
  Instant turn_;
  boost::unordered_flat_map<const Account*, Work> work_in_turn_;
};

}  // namespace weir
