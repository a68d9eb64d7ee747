#pragma once

#include <deque>

#include "bench/generator/drive/assignment.h"
#include "bench/generator/drive/background_budget.h"
#include "bench/generator/drive/change_script.h"
#include "bench/generator/drive/load_publisher.h"
#include "bench/generator/drive/load_subscriber.h"

namespace weir::bench {

/// One load thread, which owns its connections, publishers and subscribers. In each turn it sends what has fallen due,
/// however much is still unanswered, and then reads until the next turn. It generates the load before the run and
/// checks deliveries after it, as far as memory allows. It does the rest of both as background work between bursts.
class Worker {
 public:
  /// Makes its clients, so it must be constructed on its own thread.
  Worker(RunState& state, const Assignment& assignment);

  /// Follows the run's phases until it is over. `finished` counts the phases that this thread has completed.
  void run(std::atomic<int>& finished);

 private:
  void add_subscribers(std::span<const ConnectionPlan> connections);
  void enter(Phase phase);
  /// Sends what it can, and says whether the phase's work is complete.
  bool work(Phase phase, Micros now);
  bool load(Micros now);
  bool prepare_run();
  bool play(Micros now);
  bool drain(Micros now);
  Micros next_change() const;
  Micros next_turn(Phase phase, Micros now) const;
  void read_until(Micros deadline);
  void do_background_work(std::uint64_t traffic);
  /// Returns false if there is nothing to prepare before `horizon`, or no memory for it.
  bool prepare_slice(Micros horizon);
  void note_unanswered();
  void submit_tally();

  RunState& state_;
  Tally tally_;
  LoadSubscriber::Shared shared_{state_, tally_};
  std::deque<DeliveryRecorder::SessionSet> session_sets_;
  Loop loop_;
  std::deque<Client> clients_;
  std::vector<Client*> slow_clients_;
  std::deque<LoadPublisher> publishers_;
  std::deque<LoadSubscriber> subscribers_;
  ChangeScript changes_;
  BackgroundBudget budget_;
  std::size_t loaded_ = 0, marked_ = 0;  ///< How far through the subscribers each phase has got.
  /// How much load it may have prepared, and how much of its transcripts it may leave until after the run.
  std::size_t script_bytes_ = 0, deferred_bytes_ = 0;
  std::size_t reserved_ = 0, to_reserve_ = 0;  ///< Bytes for transcripts.
  Micros next_markers_ = 0, next_round_ = 0, written_until_ = 0;
  bool has_loaded_ = false, playing_ = false, started_ = false, paused_ = false;
};

}  // namespace weir::bench
