#include "bench/drive/worker.h"

#include <thread>

namespace weir::bench {
namespace {

using std::chrono::microseconds;

constexpr Micros kLongestTurn = 10 * kMillisecond, kHandInEvery = 50 * kMillisecond;
constexpr std::size_t kStandingInFlight = 32'000;
constexpr int kMostChangesInOneTurn = 2'000;
constexpr std::uint64_t kBusyDeliveries = 32;  // In one look at the sockets.

}  // namespace

Worker::Worker(Stage& stage, const Placement& placement) : stage_(stage) {
  for (const Seat& seat : placement.publishers)
    feeders_.emplace_back(stage, tally_, clients_.emplace_back(loop_, ClientOptions{seat.servers}), seat.clients[0]);
  for (const Seat& seat : placement.subscribers) {
    Client& client = clients_.emplace_back(loop_, ClientOptions{seat.servers});
    for (const std::uint32_t subscriber : seat.clients) watchers_.emplace_back(desk_, client, subscriber);
    if (stage.workload.subscribers[seat.clients[0]].slow) slow_clients_.push_back(&client);
  }
}

void Worker::run(std::atomic<int>& finished) {
  Micros next_hand_in = 0;
  for (Phase phase = Phase::loading; phase != Phase::over;) {
    const Micros now = stage_.clock.now();
    const bool newly_complete = work(phase, now) && finished <= static_cast<int>(phase);
    if (newly_complete || local_time() >= next_hand_in) hand_in_tally(), next_hand_in = local_time() + kHandInEvery;
    if (newly_complete) finished = static_cast<int>(phase) + 1;
    read_until(local_time() + (next_turn(phase, now) - stage_.clock.now()));
    if (const Phase next = stage_.phase; next != phase) enter(phase = next);
  }
  hand_in_tally();
}

void Worker::enter(Phase phase) {
  if (phase == Phase::running)
    for (Watcher& watcher : watchers_) agenda_.push({watcher.due(), &watcher});
  if (phase != Phase::closing) return;
  note_unanswered();
  for (Client* client : slow_clients_) client->pause_reading(false);
  for (Feeder& feeder : feeders_) feeder.close();
  for (Watcher& watcher : watchers_) watcher.erase();
}

bool Worker::work(Phase phase, Micros now) {
  if (phase == Phase::closing) return desk_.live == 0 && std::ranges::all_of(feeders_, &Feeder::ended);
  const bool pause = phase == Phase::running && now >= stage_.workload.pause_from && now < stage_.workload.pause_until;
  if (std::exchange(paused_, pause) != pause)
    for (Client* client : slow_clients_) client->pause_reading(pause);
  return phase == Phase::loading ? load(now) : phase == Phase::running ? play(now) : drain(now);
}

bool Worker::load(Micros now) {
  while (loaded_ < watchers_.size() && desk_.unanswered < kStandingInFlight) {
    if (watchers_[loaded_].due() != kStanding) {
      ++loaded_;
    } else if (!watchers_[loaded_].send_next(now)) {
      break;
    }
  }
  return loaded_ == watchers_.size() && desk_.unanswered + desk_.unopened == 0 &&
         std::ranges::all_of(feeders_, &Feeder::opened);
}

bool Worker::play(Micros now) {
  for (Feeder& feeder : feeders_) feeder.send_due(now);
  send_changes(now);
  if (stage_.live_audit && now >= next_markers_) {
    // Otherwise a session that changes nothing would never be known to have had all that it was owed.
    next_markers_ = now + kAuditWindow;
    for (Watcher& watcher : watchers_)
      if (watcher.audited() && watcher.unanswered() == 0) watcher.send_marker(now);
  }
  const auto finished = [](const Feeder& feeder) { return feeder.due() == kEndOfTime && feeder.unanswered() == 0; };
  return now >= stage_.end && next_change() == kEndOfTime && std::ranges::all_of(feeders_, finished);
}

bool Worker::drain(Micros now) {
  while (marked_ < watchers_.size() && watchers_[marked_].send_marker(now)) ++marked_;
  return marked_ == watchers_.size() && desk_.unanswered == 0;
}

void Worker::send_changes(Micros now) {
  for (int count = 0; count < kMostChangesInOneTurn && next_change() <= now; ++count) {
    Watcher* const watcher = agenda_.top().watcher;
    agenda_.pop();
    if (watcher->due() >= stage_.end) continue;
    const bool sent = watcher->send_next(now);
    agenda_.push({sent ? watcher->due() : std::min(now + kLongestTurn, stage_.end - 1), watcher});
    if (!sent) return;
  }
}

Micros Worker::next_change() const {
  return !agenda_.empty() && agenda_.top().due < stage_.end ? agenda_.top().due : kEndOfTime;
}

Micros Worker::next_turn(Phase phase, Micros now) const {
  if (phase != Phase::running) return now + 2 * kMillisecond;
  Micros due = std::min(next_change(), now + kLongestTurn);
  for (const Feeder& feeder : feeders_) due = std::min(due, feeder.due());
  return std::max(due, now + stage_.quantum);
}

void Worker::read_until(Micros deadline) {
  Micros left = std::min(deadline - local_time(), kLongestTurn);
  deadline = local_time() + left;
  do {
    const Micros began = local_time();
    const std::uint64_t deliveries = tally_.deliveries;
    loop_.poll(microseconds(std::max<Micros>(left, 0)));
    desk_.intake.flush();
    const Micros now = stage_.clock.now();
    for (Feeder& feeder : feeders_) feeder.note_answers(now);
    // Being woken for every packet costs more than all the checking. A short rest lets a few gather.
    const Micros period = tally_.deliveries - deliveries < kBusyDeliveries ? stage_.quantum / 2 : stage_.quantum;
    const Micros rest = std::min(began + period, deadline) - local_time();
    if (rest > 0) std::this_thread::sleep_for(microseconds(rest));
    left = deadline - local_time();
  } while (left > 0);
}

void Worker::note_unanswered() {
  for (const Feeder& feeder : feeders_) tally_.findings[Wrong::unanswered] += feeder.unanswered();
  tally_.findings[Wrong::unanswered] += desk_.unanswered;
  const auto stuck = std::ranges::find_if(watchers_, &Watcher::unanswered);
  if (desk_.unanswered) tally_.findings.examples.push_back("unanswered: changes by " + stuck->name());
}

void Worker::hand_in_tally() { stage_.scoreboard.add(std::exchange(tally_, {})); }

}  // namespace weir::bench
