#pragma once

#include <algorithm>

#include "core/cluster/context.h"

namespace weir {

/// The time that events leave to an edge's changes, turn by turn. The Edge owns it.
///
/// It lasts until the next round is due. Beyond that, changes may go on until all their steps together have had a fifth
/// of the time, so they never starve. The longer they stay behind, the longer they may hold a round up, until they have
/// half of the time. That limit is a duration and not a share, because a longer turn would earn them a longer one still
/// (journal/length-of-a-turn.md). It goes by the time that really passes, since waiting for a processor or a
/// lock delays a round as much as working does. Without a WorkClock it goes by estimates.
class SpareTime {
 public:
  explicit SpareTime(Context& context) : context_(context) {}

  void begin_turn() {
    now_ = context_.clock.now;
    const bool is_behind = std::exchange(was_short_, false);
    if (!is_behind) behind_since_ = now_;
    const Duration passed = now_ - turn_began_;
    credit_ = std::max(credit_, -kMostDebt) + std::clamp((now_ - behind_since_) / kTimesBehind, passed / 5, passed / 2);
    if (!is_behind) credit_ = std::min(credit_, kMostSaved);
    turn_began_ = now_;
  }

  /// Runs a step of changes that cannot wait, and counts it against their share.
  template <class Step>
  void count(const Step& step) {
    advance(0);
    step();
    credit_ -= advance(0);
  }

  /// Call it once the round's output has left. The turn ends in time to read more events, even if none are waiting.
  void last_until(Instant next_round) {
    advance(0);
    until_ = next_round == kNever ? now_ + waits::turn : std::min(next_round, turn_began_ + waits::round);
  }

  /// Ask only with work to do. If there is no time for it, another turn follows at once.
  bool is_left() {
    if (now_ < until_ || credit_ > 0s) return true;
    was_short_ = true;
    context_.clock.wake_at(context_.clock.now);
    return false;
  }

  /// Counts the work since the last call.
  void spend(Work estimated) {
    const Instant free_until = std::max(now_, until_);
    advance(estimated);
    credit_ -= std::max(now_, free_until) - free_until;
  }

  /// What remains until the next round.
  Work left() const { return now_ < until_ ? (until_ - now_) / 1ns : 0; }

 private:
  /// Changes that have been behind for so many times a duration may have that long in each turn.
  static constexpr int kTimesBehind = 32;
  static constexpr Duration kMostSaved = 500us, kMostDebt = 2 * waits::round;

  Duration advance(Work estimated) {
    const std::optional<Instant> read = context_.work_clock ? context_.work_clock->now() : std::nullopt;
    const Instant before = std::exchange(now_, read.value_or(now_ + std::int64_t(estimated) * 1ns));
    return now_ - before;
  }

  Context& context_;
  Instant turn_began_, now_, until_, behind_since_;
  Duration credit_{};
  bool was_short_ = false;  ///< Work was left over in this turn.
};

}  // namespace weir
