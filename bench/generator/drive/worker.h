#pragma once

#include <deque>

#include "bench/generator/drive/change_script.h"
#include "bench/generator/drive/feeder.h"
#include "bench/generator/drive/lulls.h"
#include "bench/generator/drive/placement.h"
#include "bench/generator/drive/watcher.h"

namespace weir::bench {

/// One load thread, with its own connections. In each turn it sends what has fallen due, whatever is still unanswered,
/// and then reads until the next turn. Making what will be sent, and checking what came, are chores that it does
/// between bursts.
class Worker {
 public:
  /// Makes its clients, so it must be constructed on its own thread.
  Worker(Stage& stage, const Placement& placement);

  /// Follows the stage's phases until it is over. `finished` counts those that this thread has no more to do in.
  void run(std::atomic<int>& finished);

 private:
  void seat_subscribers(std::span<const Seat> seats);
  void enter(Phase phase);
  /// Sends what it can, and says whether the phase's work is complete.
  bool work(Phase phase, Micros now);
  bool load(Micros now);
  bool play(Micros now);
  bool drain(Micros now);
  Micros next_change() const;
  Micros next_turn(Phase phase, Micros now) const;
  void read_until(Micros deadline);
  void do_chores(std::uint64_t traffic);
  bool do_a_chore(Micros horizon);
  void note_unanswered();
  void hand_in_tally();

  Stage& stage_;
  Tally tally_;
  Watcher::Desk desk_{stage_, tally_};
  std::deque<Intake::Party> parties_;
  Loop loop_;
  std::deque<Client> clients_;
  std::vector<Client*> slow_clients_;
  std::deque<Feeder> feeders_;
  std::deque<Watcher> watchers_;
  ChangeScript changes_;
  Lulls lulls_;
  std::size_t loaded_ = 0, marked_ = 0;  ///< How far through the watchers each phase has got.
  Micros next_markers_ = 0, next_round_ = 0, written_until_ = 0;
  bool playing_ = false, started_ = false, paused_ = false;
};

}  // namespace weir::bench
