#include "core/edge/rounds/dispatcher.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// Tenants with costly filters may hold the others up for one part in so many of `matching_per_turn`.
constexpr Work kPartsOfATurn = 32;

std::uint64_t left_of(std::uint64_t limit, std::uint64_t used) { return limit - std::min(limit, used); }
}  // namespace

Dispatcher::Dispatcher(Context& context, Network& network, Summary& summary)
    : context_(context), filters_(context, summary), writer_(context, network, overflows_) {}

const Session* Dispatcher::session_at_work(std::size_t worker) const {
  if (const auto loading = filters_.load_marker(worker).subject()) return *loading;
  return round_.matcher(worker).session_at_work();
}

std::size_t Dispatcher::most_output_of_a_round() const { return context_.settings[setting::edge_backlog_bytes] / 8; }

void Dispatcher::separate(Account& account) {
  account.time.use_up_time_for_events(context_.clock.now);
  if (filters_.indexes().separate(account, context_.clock.now))
    context_.telemetry.notice("tenant_separated", account.name);
}

Dispatcher::Outcome Dispatcher::collect(MatchingCosts& costs, RoundSizer& sizer) {
  Outcome outcome{.longest = round_.longest()};
  const std::size_t delivered_slices = round_.delivered_slices().size();
  for (std::size_t index = 0; const Slice& slice : round_.slices()) {
    costs.add(slice.costs());
    outcome.total += slice.costs().work.total();
    outcome.arrived += slice.size();
    for (Account* account : slice.costs().costly) separate(*account);
    if (const Account* account = slice.costs().too_slow)
      context_.tenants.shedder.on_matching_overload(account->name, context_.clock.now);
    if (index++ >= delivered_slices) continue;
    outcome.delivered += slice.matched();
    outcome.wanted += slice.wanted();
    for (Session* session : slice.costs().dropped.sessions) overflows_.add_for_costly_filters(*session);
    for (const Account* account : slice.costs().dropped.tenants) overflows_.add(*outcome.dropped.emplace_back(account));
  }
  round_.report_to(sizer);
  round_.move_samples_to(work_samples_);
  return outcome;
}

std::size_t Dispatcher::write_frames() {
  std::size_t bytes = 0;
  for (EncodedFrames& frames : round_.finish()) bytes += writer_.write(std::move(frames));
  return bytes;
}

/// A burst waits here, so that the broker's other roles go on meanwhile.
std::size_t Dispatcher::most_bytes_gathered() const {
  constexpr std::size_t kChunksForEachThread = 64, kMostChunks = 256;
  return std::min(kChunksForEachThread * context_.workers.count(), kMostChunks) *
         context_.settings[setting::chunk_bytes];
}

/// A backlog is worked off in rounds that are as large as is safe. By what recent ones took, each stays far within its
/// time and its room, since events that it had to drop would be matched a second time.
std::size_t Dispatcher::most_events_of_a_round() const {
  return live_sizer_.events_within(work_of_a_run() / 2 * context_.workers.count());
}

std::size_t Dispatcher::most_bytes_of_a_round() const {
  constexpr std::size_t kRoundsGathered = 8, kMargin = 4;
  return std::min<std::size_t>(most_bytes_gathered() / kRoundsGathered,
                               most_output_of_a_round() / (kMargin * output_for_a_byte_ + 1));
}

Work Dispatcher::work_of_a_run() const {
  return std::max<Work>(context_.settings[setting::matching_per_turn] / 1ns / 4, 1);
}

Work Dispatcher::most_costly_work(RoundSizer::Size size) const {
  const std::size_t slices_of_a_thread = (size.slices - 1) / context_.workers.count() + 1;
  return context_.settings[setting::matching_per_turn] / 1ns / kPartsOfATurn / slices_of_a_thread;
}

Work Dispatcher::time_left_for_live_events() const {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  return left_of(per_turn / (sweeper_.is_clearing_for_a_shed_tenant() ? 16 : 1), live_time_);
}

Slice::Plan Dispatcher::plan_live_round(RoundSizer::Size size) {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  // Threads run side by side, so each has all the time. Matches take memory, so the slices share a limit on those.
  matches_left_ = 2 * per_turn / kWorkOfAMatch;
  return {.job = {.costs = &charges_.live(),
                  .work_limit = time_left_for_live_events(),
                  .long_search_share = per_turn / LongSearchShares::kShares,
                  .sources = filters_.borrowed().for_live_events | filters_.indexes().sources_for_live_events(),
                  .skips_unserved = is_overrun_ || sweeper_.is_clearing_for_a_shed_tenant(),
                  .most_ordinary_work = charges_.most_ordinary_work(),
                  .most_costly_work = most_costly_work(size)},
          .matches_left = &matches_left_,
          .shares = size.shares,
          .has_diversions = writer_.has_diversions()};
}

void Dispatcher::move_out_of_the_way(const Account& tenant, Work most) {
  filters_.indexes().note_all_behind(&tenant);
  for (EdgeIndexes::Tenant& separated : filters_.indexes().tenants())
    if (separated.account == &tenant && separated.next_to_move != kNoVersion)
      live_time_ += filters_.move_filters(separated, std::min(most, time_left_for_live_events() / 2));
}

/// Even to pass over a dropped tenant's filters could take all the time. So the round first moves them, for as long as
/// the rest of its events might have taken.
bool Dispatcher::deliver_live(std::size_t events) {
  RoundSizer::Size size = live_sizer_.size_of(events, context_.workers);
  round_.begin(size.shares, most_output_of_a_round());
  for (std::size_t first = 0;; size.slices = live_sizer_.size_of(events - first, context_.workers).slices) {
    for (const Account* tenant : filters_.indexes().take_those_beside_one_behind()) overflows_.add(*tenant);
    round_.run(plan_live_round(size), &gathered_, first, events, size.slices);
    const Outcome outcome = collect(charges_.live(), live_sizer_);
    const bool is_complete = outcome.delivered == outcome.arrived;
    if (!is_complete) first = round_.first_left();
    round_.clear();
    live_time_ += outcome.longest;
    context_.telemetry.counters[metric::events_pulled] += outcome.delivered;
    context_.telemetry.counters[metric::events_wanted] += outcome.wanted;
    if (is_complete || outcome.dropped.empty()) return is_complete;
    for (const Account* tenant : outcome.dropped)
      move_out_of_the_way(*tenant, outcome.longest * (events - first) / (outcome.delivered + 1));
  }
}

bool Dispatcher::run_round(const std::function<void(const flow::Batch&)>& on_batch) {
  const GatheredBatches::Front front = gathered_.front(most_events_of_a_round(), most_bytes_of_a_round());
  for (std::size_t index = 0; index < front.batches; ++index) on_batch(gathered_[index]);
  if (front.events == 0) {
    gathered_.drop(front);
    return true;
  }
  const bool is_complete = deliver_live(front.events);
  const std::size_t output = write_frames();
  gathered_.drop(front);
  const double remembered = context_.settings[setting::chunk_bytes];
  output_for_a_byte_ = (output_for_a_byte_ * remembered + output) / (remembered + front.bytes);
  is_overrun_ |= !is_complete;
  return is_complete;
}

void Dispatcher::begin_replay(std::size_t replay_groups, bool is_shared, BorrowedIndexes::Sources sources) {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  MatchingCosts& costs = charges_.replays();
  costs.long_searches.clear();
  // A replay gets more time than the live events took, so that it gains on them. One that does not read the shared
  // index, as in a takeover, gets a share on every thread.
  const std::size_t threads = sources & BorrowedIndexes::kOwn ? 1 : context_.workers.count();
  const Work work = std::min(per_turn / replay_groups, threads * per_turn / 8 + 2 * charges_.live().work.total());
  replay_limits_ = {.is_shared = is_shared,
                    .long_search_share = std::max<Work>(per_turn / 8 / replay_groups, 1),
                    .work = costs.work.total() + (sweeper_.is_clearing_for_a_shed_tenant() ? 0 : work),
                    .bytes = replay_bytes_ + most_output_of_a_round() / 4 / replay_groups,
                    .sources = sources};
}

/// Another tenant's event waits for several turns on its way, so a slice is no longer than it takes to be worth the
/// workers. Beside long live rounds it has a third of their time, and all such slices together as much as they.
Duration Dispatcher::shorten_replay(const ReplayMemory& memory, std::size_t groups) {
  constexpr int kPartsForWorkers = 8;
  const Duration least = context_.settings[setting::matching_per_turn] / kPartsOfATurn / 10;
  const Duration shared = context_.workers.count() > 2 ? kPartsForWorkers * context_.workers.least_part() : 0s;
  const Work slice = std::max<Work>(std::max(least, shared) / 1ns, live_time_ / std::max<std::size_t>(groups, 3));
  replay_limits_.work = std::min<Work>(replay_limits_.work, charges_.replays().work.total() + slice * memory.threads);
  return std::int64_t(slice) * 1ns;
}

std::size_t Dispatcher::deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                                         const Offsets& cursor, ReplayMemory& memory, std::size_t end) {
  writer_.note_replayed_stream(stream);
  MatchingCosts& costs = charges_.replays();
  // A replay may consist of any number of short batches, so not even one event of each is certain.
  constexpr Work kMostWorkBeyondLimit = 10'000'000;
  // One event cannot be put down half way. Other tenants would wait for it, and in the end the broker would be taken
  // for dead.
  const Duration per_turn = context_.settings[setting::matching_per_turn];
  const Duration longest_event =
      filters_.forms().tenants() < 2 ? std::max<Duration>(2 * per_turn, 160ms) : std::max<Duration>(per_turn / 4, 20ms);
  Matcher::Replay replay{.cursor = &cursor,
                         .results = &memory.long_searches,
                         .is_shared = replay_limits_.is_shared,
                         .must_match_one = costs.work.total() <= replay_limits_.work + kMostWorkBeyondLimit,
                         .most_work_of_an_event = Work(longest_event / 1ns)};
  const bool skips_unserved = context_.tenants.accounts.has_several_in_use ||
                              sweeper_.is_clearing_for_a_shed_tenant() ||
                              live_sizer_.events_within(MatchingWork::kMostOrdinaryWork) < 2;
  for (end = std::min(end, events.size()); first < end; replay.must_match_one = false) {
    const Work work = left_of(replay_limits_.work, costs.work.total());
    // The work on events beyond the one at which a round stops is wasted. So it takes only what should fit, and may
    // go on for as long again.
    const std::size_t count = std::clamp<std::size_t>(memory.sizer.events_within(work), 1, end - first);
    const RoundSizer::Size size = memory.sizer.size_of(count, context_.workers);
    const Slice::Plan plan{.replayed = &events,
                           .stream = stream,
                           .job = {.costs = &costs,
                                   .work_limit = std::min<Work>(2 * work / size.slices, per_turn / 1ns),
                                   .long_search_share = replay_limits_.long_search_share,
                                   .replay = replay,
                                   .sources = replay_limits_.sources,
                                   .skips_unserved = skips_unserved,
                                   .most_costly_work = most_costly_work(size)},
                           .most_bytes = left_of(replay_limits_.bytes, replay_bytes_) / size.slices,
                           .shares = size.shares};
    const std::size_t last = first + count;
    round_.begin(size.shares, most_output_of_a_round());
    round_.run(plan, nullptr, first, last, size.slices);
    const Outcome outcome = collect(costs, memory.sizer);
    context_.telemetry.counters[metric::events_replayed] += outcome.delivered;
    round_.clear();
    memory.threads = (memory.threads + (outcome.total + 1.0) / (outcome.longest + 1.0)) / 2;
    replay_bytes_ += write_frames();
    first += outcome.delivered;
    // A session that has overflowed must leave its group before it is sent more.
    if (first < last || !overflows_.empty()) break;
    if (left_of(replay_limits_.work, costs.work.total()) < work / 2) break;  // The rest would be small groups.
  }
  return first;
}

void Dispatcher::charge_tenants() {
  charges_.charge_tenants();
  live_time_ = replay_bytes_ = 0;
}

void Dispatcher::sweep(Work spare) { sweeper_.sweep(charges_.take_time(), spare); }

}  // namespace weir
