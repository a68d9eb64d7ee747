#pragma once

#include <functional>
#include <list>
#include <unordered_map>

#include "base/time.h"
#include "client/reactor.h"

namespace weir::gateway {

/// One tenant's share of the gateway's thread, by deficit round robin. A tenant gets the same slice of each round
/// however many connections it has. Once that is spent, its connections and their native clients queue for a later
/// round, and any excess is taken from later slices. A round lasts only while some tenant has work, so a tenant that is
/// alone loses nothing. It has no clock: its owner says how long each turn took.
class TimeShare {
 public:
  using Actor = client::Reactor::Actor;
  static constexpr Duration kSlice = 1ms;

  /// Returns whether the actor may take a turn now. If not, it is queued, and a later round wakes it.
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

  /// Wakes the actors at the head of the queue, unless the tenant has already spent this round's slice.
  void begin_round(const std::function<void(Actor&)>& wake) {
    spent_ -= std::min(spent_, kSlice);
    std::size_t woken = 0;
    for (auto next = queue_.begin(); spent_ < kSlice && next != queue_.end() && woken < kMostWoken; ++next, ++woken) {
      next->is_woken = true;
      wake(*next->actor);
    }
  }

  /// This must be called before the actor is destroyed.
  void forget(Actor& actor) {
    if (const auto position = positions_.extract(&actor)) queue_.erase(position.mapped());
  }

  bool has_waiters() const { return !queue_.empty(); }

 private:
  /// This is more actors than can run in one slice.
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
