#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "core/edge/sessions/session.h"

namespace weir {

/// How much of a turn's budget it takes to load a filter, where an ordinary filter takes one.
inline int share_of_turn(Work work) {
  constexpr Work kWorkOfAShare = 8192;
  return 1 + work / kWorkOfAShare;
}

/// Keeps each tenant to its share of an edge's time for compiling and indexing filters, whether they come as changes or
/// are loaded for a session that has reconnected. A tenant that has used its share is not refused: its sessions wait
/// here, out of the edge's queues, so that other tenants' sessions pass them. The Edge owns it.
///
/// A tenant has a share of each second, and also of each turn. The latter holds even on a machine that is much slower
/// than the estimates assume. A filter that is too large for a turn cannot be divided, so its tenant rests afterwards,
/// whatever credit it has. Another tenant's change takes several turns, and would otherwise meet one such filter in
/// each.
///
/// A session holds the streams back while it waits here. So a load that Retention finds overdue has only the share of
/// each turn to keep to.
class LoadPacer {
 public:
  void charge(const Session& session, Work work, SharedTime& shared_time, Instant now) {
    if (!session.account || !session.account->has_time_quota()) return;
    if (!is_overdue(session)) {
      shared_time.charge(session.account->time, work * 1ns, now);
      if (session.load_cause() == LoadCause::cluster && !session.is_loaded())
        session.account->reloading_until = session.account->time.allowed_at();
    }
    if (turn_ != now) work_in_turn_.clear();
    turn_ = now;
    work_in_turn_[session.account] += work;
    if (work < kLeastWorkBeforeARest) return;
    rests_[session.account] = {std::min<Duration>(work * 1ns, kLongestRest)};
    next_release_ = std::min(next_release_, now);
  }

  bool must_wait(const Session& session, Instant now) const {
    if (!session.account) return false;
    if (allowed_at(session) > now) return true;
    if (!rests_.empty() && rests_.contains(session.account)) return true;
    const auto work = work_in_turn_.find(session.account);
    return turn_ == now && work != work_in_turn_.end() && work->second >= kMostWorkInATurn;
  }

  /// Keeps a session for which must_wait() is true, until release() returns it.
  void hold(SessionRef session, Instant now) {
    if (allowed_at(*session) > now)
      next_release_ = std::min(next_release_, allowed_at(*session) + kLeastWait);
    else if (!rests_.contains(session->account))
      next_release_ = std::min(next_release_, now);
    waiting_.push_back(std::move(session));
  }

  /// When release() will next have something to return.
  Instant next_release() const { return next_release_; }

  /// The sessions whose tenants have time again, in the order in which they came. Some may have ended.
  std::vector<SessionRef> release(Instant now) {
    std::vector<SessionRef> released;
    next_release_ = kNever;
    time_rests(now);
    for (SessionRef& session : std::exchange(waiting_, {})) {
      if (must_wait(*session, now))
        hold(std::move(session), now);
      else
        released.push_back(std::move(session));
    }
    return released;
  }

 private:
  /// A rest begins with the next turn, since nobody knows how long the present one will really take.
  struct Rest {
    Duration length;
    Instant until = kNever;
  };

  static bool is_overdue(const Session& session) { return session.is_load_overdue() && !session.is_loaded(); }
  static Instant allowed_at(const Session& session) {
    return is_overdue(session) ? Instant{} : session.account->time.allowed_at();
  }

  void time_rests(Instant now) {
    for (auto& [account, rest] : rests_)
      if (rest.until == kNever && now != turn_) rest.until = now + rest.length;
    std::erase_if(rests_, [&](const auto& entry) {
      // A tenant that is out of time has to wait that long anyway.
      return entry.second.until <= std::max(now, entry.first->time.allowed_at());
    });
    for (const auto& [account, rest] : rests_)
      next_release_ = std::min(next_release_, rest.until == kNever ? now : rest.until);
  }

  /// This is the work of a filter with a set of about 1,500 values.
  static constexpr Work kLeastWorkBeforeARest = 2'000'000;
  /// This is time enough for an ordinary change from start to finish.
  static constexpr Duration kLongestRest = 20ms;
  /// This is about 300 ordinary filters, which is half of what an edge takes in a turn.
  static constexpr Work kMostWorkInATurn = 600'000;
  /// A tenant that is out of time waits this much longer, so that it comes back with enough for a few turns.
  static constexpr Duration kLeastWait = 10ms;

  std::vector<SessionRef> waiting_;
  Instant next_release_ = kNever;
  Instant turn_;
  std::map<const Account*, Rest> rests_;
  boost::unordered_flat_map<const Account*, Work> work_in_turn_;
};

}  // namespace weir
