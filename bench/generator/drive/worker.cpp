#include "bench/generator/drive/worker.h"

#include <thread>

namespace weir::bench {
namespace {

using std::chrono::microseconds;

constexpr Micros kLongestTurn = 10 * kMillisecond, kHandInEvery = 50 * kMillisecond;
constexpr std::size_t kStandingInFlight = 32'000;
constexpr Micros kLookAhead = 600 * kMillisecond, kLookAheadStep = 20 * kMillisecond;
constexpr Micros kExamineEvery = 200 * kMillisecond;
constexpr std::size_t kMostUnexaminedBytes = 64 << 20;  // Beyond that, checking comes first.
constexpr std::size_t kReservedForASession = 10 << 10;
constexpr std::size_t kSessionsInAParty = 64;
constexpr std::uint64_t kBusyTraffic = 8;  // Deliveries and answers to events, in one look at the sockets.

}  // namespace

Worker::Worker(Stage& stage, const Placement& placement) : stage_(stage) {
  for (const Seat& seat : placement.publishers)
    feeders_.emplace_back(stage, tally_, clients_.emplace_back(loop_, ClientOptions{seat.servers}), seat.clients[0]);
  seat_subscribers(placement.subscribers);
  desk_.examiner.reserve(watchers_.size() * kReservedForASession);
}

/// A connection's sessions are in one party, and small connections share one.
void Worker::seat_subscribers(std::span<const Seat> seats) {
  struct Gathering {
    Intake::Party* party = nullptr;
    std::size_t sessions = 0;
  };
  std::map<std::pair<int, bool>, Gathering> gatherings;
  for (const Seat& seat : seats) {
    const SubscriberPlan& plan = stage_.workload.subscribers[seat.clients[0]];
    Gathering& gathering = gatherings[{plan.site, plan.slow}];
    if (!gathering.party || gathering.sessions >= kSessionsInAParty) {
      parties_.push_back(
          {desk_.intake, desk_.examiner.add_transcript(), static_cast<std::uint8_t>(plan.site), plan.slow});
      gathering = {&parties_.back()};
    }
    gathering.sessions += seat.clients.size();
    Client& client = clients_.emplace_back(loop_, ClientOptions{seat.servers});
    for (const std::uint32_t subscriber : seat.clients)
      watchers_.emplace_back(desk_, *gathering.party, client, subscriber);
    if (plan.slow) slow_clients_.push_back(&client);
  }
}

void Worker::run(std::atomic<int>& finished) {
  Micros next_hand_in = 0;
  for (Phase phase = Phase::loading; phase != Phase::over;) {
    const Micros now = stage_.clock.now();
    const bool newly_complete = work(phase, now) && finished <= static_cast<int>(phase);
    if (newly_complete || local_time() >= next_hand_in) {
      hand_in_tally();
      next_hand_in = local_time() + kHandInEvery;
    }
    if (newly_complete) finished = static_cast<int>(phase) + 1;
    read_until(local_time() + (next_turn(phase, now) - stage_.clock.now()));
    if (const Phase next = stage_.phase; next != phase) {
      phase = next;
      enter(phase);
    }
  }
  desk_.intake.read_clock();
  desk_.examiner.examine_all(tally_.findings);
  hand_in_tally();
}

void Worker::enter(Phase phase) {
  playing_ = phase == Phase::running;
  if (playing_)
    for (Watcher& watcher : watchers_) changes_.add(watcher);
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
    if (watchers_[loaded_].due() == kStanding) {
      watchers_[loaded_].send_next(now);
    } else {
      ++loaded_;
    }
  }
  return loaded_ == watchers_.size() && desk_.unanswered + desk_.unopened == 0 &&
         std::ranges::all_of(feeders_, &Feeder::opened);
}

bool Worker::play(Micros now) {
  if (now >= 0 && !std::exchange(started_, true)) lulls_ = {};  // The wait for the start was not what is usual.
  for (Feeder& feeder : feeders_) feeder.send_due(now);
  changes_.send(std::min(now, stage_.end - 1), now);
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
  while (marked_ < watchers_.size()) watchers_[marked_++].send_marker(now);
  return desk_.unanswered == 0;
}

Micros Worker::next_change() const { return changes_.due() < stage_.end ? changes_.due() : kEndOfTime; }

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
    const std::uint64_t deliveries = tally_.deliveries, events = tally_.events_acked;
    loop_.poll(microseconds(std::max<Micros>(left, 0)));
    desk_.intake.read_clock();
    const Micros now = stage_.clock.now();
    for (Feeder& feeder : feeders_) feeder.note_answers(now);
    const std::uint64_t traffic = tally_.deliveries - deliveries + tally_.events_acked - events;
    do_chores(traffic);
    // Being woken for every packet costs more than all the checking. A short rest lets a few gather.
    const Micros period = traffic < kBusyTraffic ? stage_.quantum / 2 : stage_.quantum;
    const Micros rest = std::min(began + period, deadline) - local_time();
    if (rest > 0) std::this_thread::sleep_for(microseconds(rest));
    left = deadline - local_time();
  } while (left > 0);
}

void Worker::do_chores(std::uint64_t traffic) {
  const Micros now = local_time();
  Examiner& examiner = desk_.examiner;
  const bool overfull = examiner.backlog_bytes() > kMostUnexaminedBytes;
  if (now >= next_round_ || overfull) {
    examiner.begin_round();
    next_round_ = now + kExamineEvery;
  }
  while (examiner.backlog_bytes() > kMostUnexaminedBytes && examiner.examine_slice(tally_.findings)) continue;
  const Micros horizon = std::min<Micros>(stage_.clock.now() + kLookAhead, stage_.end);
  const bool piling_up =
      examiner.backlog_bytes() > kMostUnexaminedBytes / 4 || written_until_ < horizon - kLookAhead / 2;
  const Micros until = now + lulls_.allowance(now, traffic, piling_up);
  while (local_time() < until && do_a_chore(horizon)) continue;
}

/// The scripts grow a step at a time, which keeps them level, and makes each slice of work long enough to run warm.
bool Worker::do_a_chore(Micros horizon) {
  while (playing_) {
    for (Feeder& feeder : feeders_)
      if (feeder.prepare(written_until_)) return true;
    if (changes_.prepare(written_until_)) return true;
    if (written_until_ + kLookAheadStep > horizon) break;
    written_until_ += kLookAheadStep;
  }
  return desk_.examiner.examine_slice(tally_.findings);
}

void Worker::note_unanswered() {
  for (const Feeder& feeder : feeders_) tally_.findings[Wrong::unanswered] += feeder.unanswered();
  tally_.findings[Wrong::unanswered] += desk_.unanswered;
  const auto stuck = std::ranges::find_if(watchers_, &Watcher::unanswered);
  if (desk_.unanswered) tally_.findings.examples.push_back("unanswered: changes by " + stuck->name());
}

void Worker::hand_in_tally() { stage_.scoreboard.add(std::exchange(tally_, {})); }

}  // namespace weir::bench
