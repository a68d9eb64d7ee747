#include "bench/generator/drive/worker.h"

#include <thread>

namespace weir::bench {
namespace {

using std::chrono::microseconds;

constexpr Micros kLongestTurn = 10 * kMillisecond, kSubmitEvery = 50 * kMillisecond;
constexpr std::size_t kStandingInFlight = 32'000;
constexpr Micros kLookAhead = 600 * kMillisecond, kLookAheadStep = 20 * kMillisecond;
constexpr Micros kLongestPreparedRun = 120 * kSecond;  // And checked afterwards.
constexpr Micros kCheckEvery = 200 * kMillisecond;
constexpr std::size_t kMaxUncheckedBytes = 64 << 20;  // Beyond that, checking comes first.
constexpr std::size_t kReservedAtOnce = 2 << 20;
constexpr double kBytesOfADelivery = 8;
constexpr std::size_t kSessionsInASet = 64;
constexpr Micros kReadsInAQuantum = 2;

}  // namespace

Worker::Worker(RunState& state, const Assignment& assignment) : state_(state) {
  for (const ConnectionPlan& connection : assignment.publishers)
    publishers_.emplace_back(state, tally_, clients_.emplace_back(loop_, ClientOptions{connection.servers}),
                             connection.clients[0]);
  add_subscribers(assignment.subscribers);

  const auto share = [](std::size_t part, std::size_t whole) { return part ? static_cast<double>(part) / whole : 0; };
  const double of_sessions = share(subscribers_.size(), state.sessions);
  script_bytes_ = state.budget_bytes * (share(publishers_.size(), state.publishers) + of_sessions);
  const bool is_short = state.end <= kLongestPreparedRun;
  if (is_short) deferred_bytes_ = state.budget_bytes * of_sessions;
  const double seconds = static_cast<double>(is_short ? state.end.load() : 2 * kCheckEvery) / kSecond;
  to_reserve_ = std::min<std::size_t>(state.deliveries_per_second * of_sessions * seconds * kBytesOfADelivery,
                                      std::max(deferred_bytes_, kMaxUncheckedBytes));
}

/// All of a connection's sessions share one transcript, and so do several small connections.
void Worker::add_subscribers(std::span<const ConnectionPlan> connections) {
  struct OpenSet {
    DeliveryRecorder::SessionSet* session_set = nullptr;
    std::size_t sessions = 0;
  };
  std::map<std::pair<int, bool>, OpenSet> open_sets;
  for (const ConnectionPlan& connection : connections) {
    const SubscriberPlan& plan = state_.workload.subscribers[connection.clients[0]];
    OpenSet& open_set = open_sets[{plan.site, plan.slow}];
    if (!open_set.session_set || open_set.sessions >= kSessionsInASet) {
      session_sets_.push_back(
          {shared_.recorder, shared_.checker.add_transcript(), static_cast<std::uint8_t>(plan.site), plan.slow});
      open_set = {&session_sets_.back()};
    }
    open_set.sessions += connection.clients.size();
    ClientOptions options{connection.servers};
    if (const auto& credentials = state_.firm_credentials; !credentials.empty())
      options.credential = credentials[plan.firm % credentials.size()];
    Client& client = clients_.emplace_back(loop_, std::move(options));
    for (const std::uint32_t subscriber : connection.clients)
      subscribers_.emplace_back(shared_, *open_set.session_set, client, clients_.size(), subscriber);
    if (plan.slow) slow_clients_.push_back(&client);
  }
}

void Worker::run(std::atomic<int>& finished) {
  Micros next_submit = 0;
  for (Phase phase = Phase::loading; phase != Phase::over;) {
    const Micros now = state_.clock.now();
    const bool newly_complete = work(phase, now) && finished <= static_cast<int>(phase);
    if (newly_complete || local_time() >= next_submit) {
      submit_tally();
      next_submit = local_time() + kSubmitEvery;
    }
    if (newly_complete) finished = static_cast<int>(phase) + 1;
    read_until(local_time() + (next_turn(phase, now) - state_.clock.now()));
    if (const Phase next = state_.phase; next != phase) {
      phase = next;
      enter(phase);
    }
  }
  shared_.checker.check_all(tally_.findings);
  submit_tally();
}

void Worker::enter(Phase phase) {
  playing_ = phase == Phase::running;
  if (phase != Phase::closing) return;
  note_unanswered();
  for (Client* client : slow_clients_) client->pause_reading(false);
  for (LoadPublisher& publisher : publishers_) publisher.close();
  for (LoadSubscriber& subscriber : subscribers_) subscriber.erase();
}

bool Worker::work(Phase phase, Micros now) {
  if (phase == Phase::closing) return shared_.live == 0 && std::ranges::all_of(publishers_, &LoadPublisher::ended);
  const bool pause = phase == Phase::running && now >= state_.workload.pause_from && now < state_.workload.pause_until;
  if (std::exchange(paused_, pause) != pause)
    for (Client* client : slow_clients_) client->pause_reading(pause);
  return phase == Phase::loading ? load(now) : phase == Phase::running ? play(now) : drain(now);
}

bool Worker::load(Micros now) {
  if (has_loaded_) return prepare_run();
  while (loaded_ < subscribers_.size() && shared_.unanswered < kStandingInFlight) {
    if (subscribers_[loaded_].due() == kStanding) {
      subscribers_[loaded_].send_next(now);
    } else {
      ++loaded_;
    }
  }
  has_loaded_ = loaded_ == subscribers_.size() && shared_.unanswered + shared_.unopened == 0 &&
                std::ranges::all_of(publishers_, &LoadPublisher::opened);
  if (has_loaded_)
    for (LoadSubscriber& subscriber : subscribers_) changes_.add(subscriber);
  return false;
}

/// Returns whether it has finished. It stops now and then, so that the connections are served.
bool Worker::prepare_run() {
  const Micros horizon = state_.end <= kLongestPreparedRun ? state_.end + kLookAheadStep : kLookAhead;
  for (const Micros until = local_time() + 2 * kLongestTurn; local_time() < until;) {
    if (reserved_ < to_reserve_)
      shared_.checker.reserve(reserved_ += kReservedAtOnce);
    else if (!prepare_slice(horizon))
      return true;
  }
  return false;
}

bool Worker::play(Micros now) {
  // The idle time before the start must not count towards the average.
  if (now >= 0 && !std::exchange(started_, true)) budget_ = {};
  for (LoadPublisher& publisher : publishers_) publisher.send_due(now);
  changes_.send(std::min(now, state_.end - 1), now);
  if (state_.live_audit && now >= next_markers_) {
    // Otherwise a session that changes nothing would never be known to have had all that it was owed.
    next_markers_ = now + kAuditWindow;
    for (LoadSubscriber& subscriber : subscribers_)
      if (subscriber.audited() && subscriber.unanswered() == 0) subscriber.send_marker(now);
  }
  const auto finished = [](const LoadPublisher& publisher) {
    return publisher.due() == kEndOfTime && publisher.unanswered() == 0;
  };
  return now >= state_.end && next_change() == kEndOfTime && std::ranges::all_of(publishers_, finished);
}

bool Worker::drain(Micros now) {
  while (marked_ < subscribers_.size()) subscribers_[marked_++].send_marker(now);
  return shared_.unanswered == 0;
}

Micros Worker::next_change() const { return changes_.due() < state_.end ? changes_.due() : kEndOfTime; }

Micros Worker::next_turn(Phase phase, Micros now) const {
  if (phase != Phase::running) return now + 2 * kMillisecond;
  Micros due = std::min(next_change(), now + kLongestTurn);
  for (const LoadPublisher& publisher : publishers_) due = std::min(due, publisher.due());
  return std::max(due, now + state_.quantum);
}

void Worker::read_until(Micros deadline) {
  Micros left = std::min(deadline - local_time(), kLongestTurn);
  deadline = local_time() + left;
  do {
    const Micros began = local_time();
    const std::uint64_t deliveries = tally_.deliveries, events = tally_.events_acked;
    loop_.poll(microseconds(std::max<Micros>(left, 0)));
    shared_.recorder.read_clock();
    const Micros now = state_.clock.now();
    for (LoadPublisher& publisher : publishers_) publisher.note_answers(now);
    const std::uint64_t traffic = tally_.deliveries - deliveries + tally_.events_acked - events;
    do_background_work(traffic);
    // Being woken for every packet costs more than all the checking, so sleep briefly to let a few accumulate.
    const Micros period = !subscribers_.empty() ? state_.quantum / kReadsInAQuantum : state_.quantum;
    const Micros rest = std::min(began + period, deadline) - local_time();
    if (rest > 0) std::this_thread::sleep_for(microseconds(rest));
    left = deadline - local_time();
  } while (left > 0);
}

void Worker::do_background_work(std::uint64_t traffic) {
  const Micros now = local_time();
  TranscriptChecker& checker = shared_.checker;
  const auto is_behind_by = [&](std::size_t bytes) { return checker.backlog_bytes() > deferred_bytes_ + bytes; };
  const auto check_slice = [&] { return is_behind_by(0) && checker.check_slice(tally_.findings); };
  if (now >= next_round_ && is_behind_by(0)) {
    checker.close_chunks();
    next_round_ = now + kCheckEvery;
  }
  while (is_behind_by(kMaxUncheckedBytes) && check_slice()) continue;
  const Micros horizon = std::min<Micros>(state_.clock.now() + kLookAhead, state_.end);
  const bool piling_up = is_behind_by(kMaxUncheckedBytes / 4) || written_until_ < horizon - kLookAhead / 2;
  const Micros until = now + budget_.allowance(now, traffic, piling_up);
  while (local_time() < until && ((playing_ && prepare_slice(horizon)) || check_slice())) continue;
}

/// All scripts are extended to the same time, a step at a time. Each slice is then long enough to run with warm caches.
bool Worker::prepare_slice(Micros horizon) {
  for (;; written_until_ += kLookAheadStep) {
    for (LoadPublisher& publisher : publishers_)
      if (publisher.prepare(written_until_)) return true;
    if (changes_.prepare(written_until_)) return true;
    if (written_until_ + kLookAheadStep > horizon) return false;
    std::size_t bytes = changes_.bytes_prepared();
    for (const LoadPublisher& publisher : publishers_) bytes += publisher.bytes_prepared();
    if (bytes > script_bytes_) return false;
  }
}

void Worker::note_unanswered() {
  for (const LoadPublisher& publisher : publishers_) tally_.findings[Wrong::unanswered] += publisher.unanswered();
  tally_.findings[Wrong::unanswered] += shared_.unanswered;
  const auto stuck = std::ranges::find_if(subscribers_, &LoadSubscriber::unanswered);
  if (shared_.unanswered) tally_.findings.examples.push_back("unanswered: changes by " + stuck->name());
}

void Worker::submit_tally() {
  shared_.recorder.flush();
  state_.tallies.add(std::exchange(tally_, {}));
}

}  // namespace weir::bench
