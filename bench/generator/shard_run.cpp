#include "bench/generator/shard_run.h"

#include <sys/prctl.h>

#include <filesystem>
#include <numeric>

#include "bench/generator/shards/ack_report.h"
#include "bench/generator/workload/random.h"
#include "runtime/os/memory.h"
#include "runtime/os/process.h"

namespace weir::bench {
namespace {

using std::chrono::microseconds;

constexpr Micros kNoticeOfStart = 300 * kMillisecond;
constexpr Micros kLongestWithoutLiveAudit = 200 * kSecond;
constexpr std::size_t kSessionsInSmallRun = 3'500;
constexpr Micros kQuantum = 500;
constexpr std::size_t kFewThreads = 4;  // With more, their writes and wake-ups are a large part of the machine's work.
constexpr std::size_t kShareOfMemoryForEachBudget = 10;
constexpr double kAuditedShare = 0.02;
// A busy machine shares its cores equally among threads, so each load thread must need less than a broker does, even in
// a burst.
constexpr double kSessionsPerThread = 1'100, kEventsPerThread = 20'000;
// But every thread's wake-ups also slow the brokers, so beyond this many threads each takes on more.
constexpr double kPlentyOfThreads = 8, kWorthOfMoreThreads = 0.1;
// Reading a small event costs as much as reading this many more bytes of one.
constexpr double kSmallEventBytes = 100, kBytesWorthAnEvent = 200;
constexpr double kAckReportBudgetBytes = 4e8, kBytesPerAckStep = 3;  // All that the reference has to send.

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

/// An estimate from the first events of one publisher.
double mean_event_bytes(const Workload& workload) {
  constexpr std::size_t kSample = 5'000, kBytesOfAnAttribute = 10;
  if (workload.publishers.empty()) return 0;
  const auto source = workload.publishers.front().events();
  std::vector<Datum> row(workload.columns.size());
  std::size_t bytes = 0, events = 0;
  for (; events < kSample && source->due() < workload.length; ++events) {
    bytes += source->take(row);
    for (std::size_t column = 0; column < row.size(); ++column)
      if (row[column].kind != Datum::Kind::absent)
        bytes += kBytesOfAnAttribute + workload.columns[column].size() + row[column].length;
  }
  return events ? static_cast<double>(bytes) / events : 0;
}

std::string describe(const Recipe& recipe) {
  const std::string base = recipe.trace.empty() ? fmt::format("{} at scale {}", recipe.shape, recipe.scale)
                                                : "trace " + std::filesystem::path(recipe.trace).filename().string();
  if (recipe.scenario != "uncover") return recipe.scenario.empty() ? base : base + ", " + recipe.scenario;
  return fmt::format("{}, uncover ({}, {}, on {})", base, recipe.uncover, recipe.keyless ? "keyless" : "keyed",
                     recipe.holders);
}

}  // namespace

ShardRun::ShardRun(const Options& options, const Workload& workload, ShardGroup& group,
                   std::span<const int> shard_sites, std::string prefix)
    : options_(options),
      group_(group),
      assignment_(assign_clients(workload, options.brokers, options.connection_each, shard_sites, group.index())),
      state_{.workload = workload,
             .clock = group.clock(),
             .prefix = prefix,
             .budget_bytes = os::available_memory() / kShareOfMemoryForEachBudget / group.count(),
             .publishers = assignment_.publishers.size(),
             .advertise = options.advertise,
             .key = options.key,
             .leaves = options.leaves,
             .live_audit = group.count() == 1 && workload.length > kLongestWithoutLiveAudit,
             .quiet = options.quiet,
             .ack_logs = std::vector<AckLog>(workload.publishers.size()),
             .end = workload.length},
      outcome_{prefix, options.recipe.seed, describe(options.recipe), group.count()},
      figures_{group.index(), shard_sites[group.index()], thread_count(), assignment_.subscribers.size()},
      progress_(state_, outcome_.tally, options.quiet) {
  state_.quantum = options.quantum >= 0 ? options.quantum : figures_.threads > kFewThreads ? 2 * kQuantum : kQuantum;
  state_.deliveries_per_second = event_rate() * options.recipe.likely_fanout() / group.count();
  state_.firm_credentials = options.firm_credentials;
  choose_audited();
  state_.sessions = figures_.sessions;
  if (group.index() == 0) brokers_.emplace(options.brokers);
}

Result<Outcome> ShardRun::run() {
  workers_.emplace(state_, assignment_, figures_.threads);
  if (const auto error = load()) {
    close();
    return *error;
  }
  allow_new_huge_pages(false);
  play();
  exchange_ack_reports();
  if (!run_phase(Phase::draining))
    outcome_.tally.findings.note(Wrong::failed, "gave up waiting for the last deliveries");
  allow_new_huge_pages(true);
  close();
  finish_audit();
  figures_.peak_rss_mb = static_cast<double>(os::peak_resident_bytes()) / (1 << 20);
  outcome_.shards = {figures_};
  return std::move(outcome_);
}

void ShardRun::choose_audited() {
  const auto& plans = state_.workload.subscribers;
  const double share = options_.check_share >= 0             ? options_.check_share
                       : plans.size() <= kSessionsInSmallRun ? 1
                                                             : kAuditedShare;
  std::vector<std::size_t> ranks(plans.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::shuffle(ranks.begin(), ranks.end(), Random(options_.recipe.seed, 'c'));

  std::vector<SessionHistory*> histories;
  state_.histories.resize(plans.size());
  for (const ConnectionPlan& connection : assignment_.subscribers) {
    figures_.sessions += connection.clients.size();
    for (const std::uint32_t s : connection.clients)
      if (plans[s].always_checked || static_cast<double>(ranks[s]) < share * static_cast<double>(plans.size())) {
        state_.histories[s] = std::make_unique<SessionHistory>(state_.session_name(s));
        histories.push_back(state_.histories[s].get());
      }
  }
  figures_.sessions_checked = histories.size();
  audit_.emplace(state_.workload, histories);
}

double ShardRun::event_rate() const {
  return options_.recipe.trace.empty() ? options_.recipe.event_rate() : state_.workload.events_per_second;
}

std::size_t ShardRun::thread_count() const {
  if (options_.threads > 0) return options_.threads;
  const double by_size = 1 + std::max(0.0, mean_event_bytes(state_.workload) - kSmallEventBytes) / kBytesWorthAnEvent;
  const double heaviness =
      std::max(options_.connection_each ? 1.5 : 1, by_size * options_.recipe.fanout / Recipe().fanout);
  double wanted =
      std::max(state_.workload.subscribers.size() / kSessionsPerThread, heaviness * event_rate() / kEventsPerThread) /
      group_.count();
  if (!options_.connection_each) wanted = std::min(wanted, std::lerp(kPlentyOfThreads, wanted, kWorthOfMoreThreads));
  // Even a light load costs a write for each publisher in nearly every turn, which is one thread's work.
  return std::min<std::size_t>(1 + static_cast<std::size_t>(std::ceil(wanted)), cores());
}

std::optional<Error> ShardRun::load() {
  const Micros began = local_time();
  if (!run_phase(Phase::loading))
    return Error{Code::unavailable, fmt::format("gave up connecting and subscribing, with {} subscriptions made",
                                                outcome_.tally.subscriptions)};
  figures_.load_seconds = in_seconds(local_time() - began);

  RunClock& clock = group_.clock();
  const double wait_seconds = group_.index() == 0 ? options_.start_unix - unix_time() : 0;
  const Micros earliest = clock.reference_time() + std::max(kNoticeOfStart, from_seconds(wait_seconds));
  const auto proposals = group_.exchange(earliest, for_other_shards());
  if (!proposals) return proposals.error();
  clock.start_at(std::ranges::max(*proposals));
  outcome_.started_unix = unix_time() - in_seconds(clock.now());
  return std::nullopt;
}

void ShardRun::play() {
  state_.phase = Phase::running;
  std::jthread auditor;
  if (state_.live_audit) auditor = std::jthread([this](std::stop_token stop) { audit_live(stop); });
  while (state_.clock.now() < -kNoticeOfStart / 2 && *options_.interrupts == 0)
    std::this_thread::sleep_for(microseconds(10'000));
  if (brokers_) brokers_->sample(state_.clock.now());
  if (brokers_ && options_.watch_seconds > 0) next_sample_ = from_seconds(options_.watch_seconds);

  const double cpu_before = own_cpu_seconds();
  if (!run_phase(Phase::running)) outcome_.tally.findings.note(Wrong::failed, "gave up waiting for acknowledgements");
  state_.end = std::clamp<Micros>(state_.clock.now(), 1, state_.end);
  outcome_.seconds = in_seconds(state_.end);
  figures_.cores = (own_cpu_seconds() - cpu_before) / in_seconds(std::max(state_.clock.now(), state_.end.load()));
  next_sample_ = kEndOfTime;
  if (brokers_) {
    brokers_->sample(state_.clock.now());
    outcome_.brokers = brokers_->figures();
  }
}

void ShardRun::audit_live(std::stop_token stop) {
  while (!stop.stop_requested()) {
    for (std::size_t p = 0; p < state_.ack_logs.size(); ++p) {
      const std::vector<AckStep> steps = state_.ack_logs[p].take();
      if (figures_.sessions_checked) audit_->acknowledged(p, steps, 0);
    }
    Tally found;
    if (!audit_->audit_settled_window(found.findings)) std::this_thread::sleep_for(microseconds(100'000));
    state_.tallies.add(found);
  }
}

/// Sends the other shards the times of this one's acknowledgements, and receives theirs. It is also a barrier before
/// the last changes are sent: once it is passed, every shard's events are answered.
void ShardRun::exchange_ack_reports() {
  const ShardGroup::ClockQuality quality = group_.stop_clock_sync();
  figures_.clock_error_ms = 1000 * in_seconds(quality.error);
  figures_.clock_drift_ms = 1000 * in_seconds(quality.drift);
  const double copies = static_cast<double>(state_.ack_logs.size()) * (group_.count() - 1);
  const Micros grain = 1 + static_cast<Micros>(state_.end * copies * kBytesPerAckStep / kAckReportBudgetBytes);
  AckReport mine{quality.error};
  for (const ConnectionPlan& connection : assignment_.publishers) {
    const std::uint32_t p = connection.clients[0];
    const std::vector<AckStep> steps = state_.ack_logs[p].take();
    audit_->acknowledged(p, steps, 2 * quality.largest_step);
    mine.publishers.push_back(AckReport::Publisher::of(p, steps, grain));
  }

  const auto all = group_.exchange(mine, for_other_shards());
  if (!all) return outcome_.tally.findings.note(Wrong::failed, "{}", all.error().message);
  Micros uncertainty = 2 * quality.largest_step;
  for (int shard = 0; shard < group_.count(); ++shard) {
    const AckReport& theirs = (*all)[shard];
    uncertainty = std::max(uncertainty, quality.error + theirs.clock_error);
    for (const AckReport::Publisher& publisher : theirs.publishers)
      if (shard != group_.index() && publisher.index < state_.ack_logs.size())
        audit_->acknowledged(publisher.index, publisher.steps(), quality.error + theirs.clock_error);
  }
  // The last changes must follow every acknowledgement by more than the clock error, or the last events would not be
  // audited.
  std::this_thread::sleep_for(microseconds(2 * uncertainty + kMillisecond));
}

void ShardRun::close() {
  if (!run_phase(Phase::closing)) progress_.say("Some sessions could not be deleted. They will expire.");
  progress_.say("Checking every delivery");
  workers_.reset();
  progress_.collect();
}

void ShardRun::finish_audit() {
  if (*options_.interrupts > 1) return outcome_.tally.findings.note(Wrong::failed, "interrupted before the audit");
  progress_.say(fmt::format("Auditing {} sessions", figures_.sessions_checked));
  const Micros began = local_time();
  // Other shards may have stopped a little later than this one.
  audit_->audit_rest(state_.end + kSecond, cores(), outcome_.tally.findings);
  figures_.audit_seconds = in_seconds(local_time() - began);
}

bool ShardRun::run_phase(Phase phase) {
  state_.phase = phase;
  progress_.reset_timeout();
  const Micros began = local_time();
  for (; !workers_->finished(phase); std::this_thread::sleep_for(microseconds(10'000)))
    if (!supervise() && (phase != Phase::closing || local_time() > began + kSecond)) return false;
  return true;
}

bool ShardRun::supervise() {
  const Micros now = state_.clock.now();
  const int interrupts = *options_.interrupts;
  if (interrupts > 0 && now < state_.end) {
    state_.end = std::max<Micros>(now, 1);
    outcome_.interrupted = true;
  }
  if (now >= next_sample_ && now < state_.end) {
    brokers_->sample(now);
    next_sample_ += from_seconds(options_.watch_seconds);
  }
  progress_.collect();
  if (interrupts > (state_.phase == Phase::loading ? 0 : 1)) return false;
  if (state_.phase == Phase::running && now < state_.end) progress_.reset_timeout();
  const double patience = interrupts ? std::min(5.0, options_.patience_seconds) : options_.patience_seconds;
  return progress_.silent_for() < from_seconds(patience);
}

/// Other shards may still be loading or catching up while this one is idle, and they have their own timeouts, so wait
/// longer.
KeepWaiting ShardRun::for_other_shards() {
  progress_.reset_timeout();
  return [this] {
    return supervise() ||
           (*options_.interrupts == 0 && progress_.silent_for() < from_seconds(3 * options_.patience_seconds));
  };
}

}  // namespace weir::bench
