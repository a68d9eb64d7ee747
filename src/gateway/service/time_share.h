#pragma once

#include <functional>
#include <list>
#include <unordered_map>

#include "base/time.h"
#include "client/reactor.h"

namespace weir::gateway {

/// One tenant's share of the gateway's thread. Time is dealt in rounds, and a tenant gets the same slice of each
/// however many connections it has. When that is spent, its connections and their native clients wait in line for a
/// later round, and whatever it overspent is taken from those. A round lasts only while someone has work, so a tenant
/// that is alone loses nothing. This is deficit round robin. It has no clock: its owner says how long each turn took.
class TimeShare {
 public:
  using Actor = client::Reactor::Actor;
  static constexpr Duration kSlice = 1ms;

  /// Whether the actor may take a turn now. If not it is in line, and a later round wakes it.
  bool may_run(Actor& actor) {
    const auto position = positions_.find(&actor);
    const bool is_queued = position != positions_.end();
    if (spent_ < kSlice && (is_queued ? position->second->is_woken : queue_.empty())) {
      forget(actor);
      return true;
    }
    if (!is_queued) positions_.emplace(&actor, queue_.insert(queue_.end(), {&actor}));
    return false;
  }

  void spend(Duration time) { spent_ += time; }

  /// Wakes those at the head of the line, unless the tenant is still in debt.
  void begin_round(const std::function<void(Actor&)>& wake) {
    spent_ -= std::min(spent_, kSlice);
    std::size_t woken = 0;
    for (auto next = queue_.begin(); spent_ < kSlice && next != queue_.end() && woken < kMostWoken; ++next, ++woken) {
      next->is_woken = true;
      wake(*next->actor);
    }
  }

  /// Must come before the actor is destroyed.
  void forget(Actor& actor) {
    if (const auto position = positions_.extract(&actor)) queue_.erase(position.mapped());
  }

  bool has_waiters() const { return !queue_.empty(); }

 private:
  /// More than a slice has time for.
  static constexpr std::size_t kMostWoken = 128;

  struct Waiter {
    Actor* actor;
    bool is_woken = false;
  };

  Duration spent_{};
  std::list<Waiter> queue_;
  std::unordered_map<Actor*, std::list<Waiter>::iterator> positions_;
};

}  // namespace weir::gateway
