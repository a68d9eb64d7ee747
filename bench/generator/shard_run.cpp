#include "bench/generator/shard_run.h"

#include <sys/prctl.h>

#include <filesystem>
#include <numeric>

#include "bench/generator/shards/testimony.h"
#include "bench/generator/workload/random.h"
#include "runtime/os/process.h"

namespace weir::bench {
namespace {

using std::chrono::microseconds;

constexpr Micros kNoticeOfStart = 300 * kMillisecond;
constexpr Micros kLongestWithoutLiveAudit = 200 * kSecond;
constexpr std::size_t kSessionsInSmallRun = 3'500;
constexpr Micros kQuantum = 500;
constexpr std::size_t kFewThreads = 4;  // With more, their writes and wake-ups are a large part of the machine's work.
constexpr double kAuditedShare = 0.02;
// A crowded machine shares itself out by the thread, so each must need less than a broker does, even in a burst.
constexpr double kSessionsPerThread = 1'100, kEventsPerThread = 20'000;
// But every thread's wake-ups cost the brokers too, so in a large crew each takes on more.
constexpr double kPlentyOfThreads = 8, kWorthOfMoreThreads = 0.4;
constexpr double kTestimonyBudgetBytes = 4e8, kBytesPerAckStep = 3;  // All that the reference has to send.

double in_seconds(Micros time) { return static_cast<double>(time) / kSecond; }
Micros from_seconds(double seconds) { return static_cast<Micros>(seconds * kSecond); }
double unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}
double own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
unsigned cores() { return std::max(1u, std::thread::hardware_concurrency()); }

/// The first touch of a huge page can stop a thread for 10 ms or more, which would count against the brokers.
/// Those that the process has already are kept.
void allow_new_huge_pages(bool allowed) { ::prctl(PR_SET_THP_DISABLE, !allowed, 0, 0, 0); }

std::string describe(const Recipe& recipe) {
  const std::string base = recipe.trace.empty() ? fmt::format("{} at scale {}", recipe.shape, recipe.scale)
                                                : "trace " + std::filesystem::path(recipe.trace).filename().string();
  if (recipe.scenario != "uncover") return recipe.scenario.empty() ? base : base + ", " + recipe.scenario;
  return fmt::format("{}, uncover ({}, {}, on {})", base, recipe.uncover, recipe.keyless ? "keyless" : "keyed",
                     recipe.holders);
}

}  // namespace

ShardRun::ShardRun(const Options& options, const Workload& workload, Team& team, std::span<const int> shard_sites,
                   std::string prefix)
    : options_(options),
      team_(team),
      placement_(place(workload, options.brokers, options.connection_each, shard_sites, team.index())),
      stage_{.workload = workload,
             .clock = team.clock(),
             .prefix = prefix,
             .advertise = options.advertise,
             .live_audit = team.count() == 1 && workload.length > kLongestWithoutLiveAudit,
             .ack_logs = std::vector<AckLog>(workload.publishers.size()),
             .end = workload.length},
      outcome_{prefix, options.recipe.seed, describe(options.recipe), team.count()},
      figures_{team.index(), shard_sites[team.index()], thread_count(), placement_.subscribers.size()},
      progress_(stage_, outcome_.tally, options.quiet) {
  stage_.quantum = options.quantum >= 0 ? options.quantum : figures_.threads > kFewThreads ? 2 * kQuantum : kQuantum;
  choose_audited();
  if (team.index() == 0) brokers_.emplace(options.brokers);
}

Result<Outcome> ShardRun::run() {
  crew_.emplace(stage_, placement_, figures_.threads);
  if (const auto error = load()) {
    close();
    return *error;
  }
  allow_new_huge_pages(false);
  play();
  hear_testimony();
  if (!go_through(Phase::draining))
    outcome_.tally.findings.note(Wrong::failed, "gave up waiting for the last deliveries");
  allow_new_huge_pages(true);
  close();
  finish_audit();
  figures_.peak_rss_mb = static_cast<double>(os::peak_resident_bytes()) / (1 << 20);
  outcome_.shards = {figures_};
  return std::move(outcome_);
}

void ShardRun::choose_audited() {
  const auto& plans = stage_.workload.subscribers;
  const double share = options_.check_share >= 0             ? options_.check_share
                       : plans.size() <= kSessionsInSmallRun ? 1
                                                             : kAuditedShare;
  std::vector<std::size_t> ranks(plans.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::shuffle(ranks.begin(), ranks.end(), Random(options_.recipe.seed, 'c'));

  std::vector<Ledger*> ledgers;
  stage_.ledgers.resize(plans.size());
  for (const Seat& seat : placement_.subscribers) {
    figures_.sessions += seat.clients.size();
    for (const std::uint32_t s : seat.clients)
      if (plans[s].always_checked || static_cast<double>(ranks[s]) < share * static_cast<double>(plans.size())) {
        stage_.ledgers[s] = std::make_unique<Ledger>(stage_.session_name(s));
        ledgers.push_back(stage_.ledgers[s].get());
      }
  }
  figures_.sessions_checked = ledgers.size();
  audit_.emplace(stage_.workload, ledgers);
}

std::size_t ShardRun::thread_count() const {
  if (options_.threads > 0) return options_.threads;
  const double event_rate =
      options_.recipe.trace.empty() ? options_.recipe.event_rate() : stage_.workload.events_per_second;
  const double heaviness = std::max(options_.connection_each ? 1.5 : 1, options_.recipe.fanout / Recipe().fanout);
  double wanted =
      std::max(stage_.workload.subscribers.size() / kSessionsPerThread, heaviness * event_rate / kEventsPerThread) /
      team_.count();
  if (!options_.connection_each) wanted = std::min(wanted, std::lerp(kPlentyOfThreads, wanted, kWorthOfMoreThreads));
  // Even a light load costs a write for each publisher in nearly every turn, which is one thread's work.
  return std::min<std::size_t>(1 + static_cast<std::size_t>(std::ceil(wanted)), cores());
}

std::optional<Error> ShardRun::load() {
  const Micros began = local_time();
  if (!go_through(Phase::loading))
    return Error{Code::unavailable, fmt::format("gave up connecting and subscribing, with {} subscriptions made",
                                                outcome_.tally.subscriptions)};
  figures_.load_seconds = in_seconds(local_time() - began);

  RunClock& clock = team_.clock();
  const double wait_seconds = team_.index() == 0 ? options_.start_unix - unix_time() : 0;
  const Micros earliest = clock.reference_time() + std::max(kNoticeOfStart, from_seconds(wait_seconds));
  const auto proposals = team_.exchange(earliest, for_other_shards());
  if (!proposals) return proposals.error();
  clock.start_at(std::ranges::max(*proposals));
  outcome_.started_unix = unix_time() - in_seconds(clock.now());
  return std::nullopt;
}

void ShardRun::play() {
  stage_.phase = Phase::running;
  std::jthread auditor;
  if (stage_.live_audit) auditor = std::jthread([this](std::stop_token stop) { audit_live(stop); });
  while (stage_.clock.now() < -kNoticeOfStart / 2 && *options_.interrupts == 0)
    std::this_thread::sleep_for(microseconds(10'000));
  if (brokers_) brokers_->sample(stage_.clock.now());
  if (brokers_ && options_.watch_seconds > 0) next_sample_ = from_seconds(options_.watch_seconds);

  const double cpu_before = own_cpu_seconds();
  if (!go_through(Phase::running)) outcome_.tally.findings.note(Wrong::failed, "gave up waiting for acknowledgements");
  stage_.end = std::clamp<Micros>(stage_.clock.now(), 1, stage_.end);
  outcome_.seconds = in_seconds(stage_.end);
  figures_.cores = (own_cpu_seconds() - cpu_before) / in_seconds(std::max(stage_.clock.now(), stage_.end.load()));
  next_sample_ = kEndOfTime;
  if (brokers_) {
    brokers_->sample(stage_.clock.now());
    outcome_.brokers = brokers_->figures();
  }
}

void ShardRun::audit_live(std::stop_token stop) {
  while (!stop.stop_requested()) {
    for (std::size_t p = 0; p < stage_.ack_logs.size(); ++p) {
      const std::vector<AckStep> steps = stage_.ack_logs[p].take();
      if (figures_.sessions_checked) audit_->acknowledged(p, steps, 0);
    }
    Tally found;
    if (!audit_->judge_settled_window(found.findings)) std::this_thread::sleep_for(microseconds(100'000));
    stage_.scoreboard.add(found);
  }
}

/// It is also the barrier that lets the last changes be sent: once it is passed, all events everywhere are answered.
void ShardRun::hear_testimony() {
  const Team::ClockQuality quality = team_.settle_clock();
  figures_.clock_error_ms = 1000 * in_seconds(quality.error);
  figures_.clock_drift_ms = 1000 * in_seconds(quality.drift);
  const double copies = static_cast<double>(stage_.ack_logs.size()) * (team_.count() - 1);
  const Micros grain = 1 + static_cast<Micros>(stage_.end * copies * kBytesPerAckStep / kTestimonyBudgetBytes);
  Testimony mine{quality.error};
  for (const Seat& seat : placement_.publishers) {
    const std::uint32_t p = seat.clients[0];
    const std::vector<AckStep> steps = stage_.ack_logs[p].take();
    audit_->acknowledged(p, steps, 2 * quality.largest_step);
    mine.publishers.push_back(Testimony::Publisher::of(p, steps, grain));
  }

  const auto all = team_.exchange(mine, for_other_shards());
  if (!all) return outcome_.tally.findings.note(Wrong::failed, "{}", all.error().message);
  Micros doubt = 2 * quality.largest_step;
  for (int shard = 0; shard < team_.count(); ++shard) {
    const Testimony& theirs = (*all)[shard];
    doubt = std::max(doubt, quality.error + theirs.clock_error);
    for (const Testimony::Publisher& publisher : theirs.publishers)
      if (shard != team_.index() && publisher.index < stage_.ack_logs.size())
        audit_->acknowledged(publisher.index, publisher.steps(), quality.error + theirs.clock_error);
  }
  // The last changes must be later than every acknowledgement beyond all doubt, or the last events would go unjudged.
  std::this_thread::sleep_for(microseconds(2 * doubt + kMillisecond));
}

void ShardRun::close() {
  if (!go_through(Phase::closing)) progress_.say("Some sessions could not be deleted. They will expire.");
  crew_.reset();
  progress_.collect();
}

void ShardRun::finish_audit() {
  if (*options_.interrupts > 1) return outcome_.tally.findings.note(Wrong::failed, "interrupted before the audit");
  progress_.say(fmt::format("Auditing {} sessions", figures_.sessions_checked));
  const Micros began = local_time();
  // Other shards may have stopped a little later than this one.
  audit_->judge_rest(stage_.end + kSecond, cores(), outcome_.tally.findings);
  figures_.audit_seconds = in_seconds(local_time() - began);
}

bool ShardRun::go_through(Phase phase) {
  stage_.phase = phase;
  progress_.reset_patience();
  const Micros began = local_time();
  for (; !crew_->finished(phase); std::this_thread::sleep_for(microseconds(10'000)))
    if (!attend() && (phase != Phase::closing || local_time() > began + kSecond)) return false;
  return true;
}

bool ShardRun::attend() {
  const Micros now = stage_.clock.now();
  const int interrupts = *options_.interrupts;
  if (interrupts > 0 && now < stage_.end) {
    stage_.end = std::max<Micros>(now, 1);
    outcome_.interrupted = true;
  }
  if (now >= next_sample_ && now < stage_.end) {
    brokers_->sample(now);
    next_sample_ += from_seconds(options_.watch_seconds);
  }
  progress_.collect();
  if (interrupts > (stage_.phase == Phase::loading ? 0 : 1)) return false;
  if (stage_.phase == Phase::running && now < stage_.end) progress_.reset_patience();
  const double patience = interrupts ? std::min(5.0, options_.patience_seconds) : options_.patience_seconds;
  return progress_.silent_for() < from_seconds(patience);
}

/// They may be loading or catching up while all is quiet here, and each has its own patience.
KeepWaiting ShardRun::for_other_shards() {
  progress_.reset_patience();
  return [this] {
    return attend() ||
           (*options_.interrupts == 0 && progress_.silent_for() < from_seconds(3 * options_.patience_seconds));
  };
}

}  // namespace weir::bench
