#include "core/edge/delivery/dispatcher.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {
/// A tenant with costly filters may hold the others up for one part in so many of `matching_per_turn`.
constexpr Work kPartsOfATurn = 32;

std::uint64_t left_of(std::uint64_t limit, std::uint64_t used) { return limit - std::min(limit, used); }
}  // namespace

Dispatcher::Dispatcher(Context& context, Network& network, Summary& summary)
    : context_(context), filters_(summary, context.workers), writer_(context, network, overflows_) {}

const Session* Dispatcher::session_at_work(std::size_t worker) const {
  if (const auto loading = filters_.load_marker(worker).subject()) return *loading;
  return round_.matcher(worker).session_at_work();
}

std::size_t Dispatcher::bytes_per_round() const { return context_.settings[setting::edge_backlog_bytes] / 8; }

Dispatcher::Outcome Dispatcher::collect(MatchingCosts& costs, RoundSizer& sizer) {
  round_.wait();
  Outcome outcome{.longest = round_.longest()};
  const std::size_t delivered_slices = round_.delivered_slices().size();
  for (std::size_t index = 0; const Slice& slice : round_.slices()) {
    costs.add(slice.costs());
    outcome.arrived += slice.size();
    if (index++ >= delivered_slices) {
      costs.work.count_undelivered(slice.matched());
      continue;
    }
    outcome.delivered += slice.matched();
    outcome.wanted += slice.wanted();
    for (Session* session : slice.costs().dropped) overflows_.add_for_costly_filters(*session);
    for (Account* account : slice.costs().left_behind) charges_.note_left_behind(*account);
  }
  for (const Shard& shard : round_.shards()) {
    writer_.write(shard);
    outcome.bytes += shard.bytes_sent;
  }
  round_.report_to(sizer);
  round_.clear();
  return outcome;
}

std::size_t Dispatcher::bytes_of_any_round() const {
  constexpr std::size_t kChunksForEachThread = 2, kMostChunks = 8;
  return std::min(kChunksForEachThread * context_.workers.count(), kMostChunks) *
         context_.settings[setting::chunk_bytes];
}

/// The workers are idle between rounds, so a burst needs long ones. A round takes more than the usual bytes if recent
/// ones show that its time and its output will be far within their limits.
bool Dispatcher::is_enough_for_a_round(const GatheredBatches& batches) const {
  constexpr std::size_t kMostTimesUsual = 8, kMargin = 8;
  if (batches.bytes() <= bytes_of_any_round()) return false;
  const Work work = context_.settings[setting::matching_per_turn] / 1ns * (context_.workers.count() - 1);
  return batches.bytes() > kMostTimesUsual * bytes_of_any_round() ||
         batches.events() >= live_sizer_.events_within(work / kMargin) ||
         batches.bytes() * output_for_a_byte_ * kMargin > bytes_per_round();
}

void Dispatcher::gather_live(const flow::Batch& batch) {
  gathered_.back().add(batch, context_.clock.now);
  if (!is_enough_for_a_round(gathered_.back())) return;
  bytes_of_full_rounds_ += gathered_.back().bytes();
  gathered_.emplace_back();
}

/// A burst waits here, so that the broker's other roles go on meanwhile. Without workers they would gain nothing.
bool Dispatcher::is_full() const {
  constexpr std::size_t kMostRoundsWaiting = 32;
  return bytes_of_full_rounds_ > (context_.workers.count() > 1 ? kMostRoundsWaiting * bytes_of_any_round() : 0);
}

RoundSizer::Size Dispatcher::live_size_of(std::size_t events) const {
  return live_sizer_.size_of(events, context_.workers.count() - 1, context_.workers.least_part());
}

void Dispatcher::open_live_round(RoundSizer::Size expected) {
  const Workers& workers = context_.workers;
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  const Work limit = per_turn / (sweeper_.is_clearing_for_a_shed_tenant() ? 16 : 1);
  const std::size_t slices_of_a_thread = (expected.slices - 1) / std::max<std::size_t>(workers.count() - 1, 1) + 1;
  // Threads run side by side, so each has all the time. Matches take memory, so the slices share a limit on those.
  matches_left_ = 2 * per_turn / kWorkOfAMatch;
  const Slice::Plan plan{.job = {.costs = &charges_.live(),
                                 .work_limit = left_of(limit, live_time_),
                                 .long_search_share = per_turn / LongSearchShares::kShares,
                                 .limited_tenants = charges_.limited_tenants(),
                                 .most_ordinary_work = charges_.most_ordinary_work(),
                                 .most_work_of_a_tenant = std::max(per_turn / kPartsOfATurn / slices_of_a_thread,
                                                                   MatchingWork::kLeastEvidence),
                                 .has_costly_sessions_behind =
                                     !charges_.left_behind().empty() || sweeper_.is_clearing_for_a_shed_tenant()},
                         .matches_left = &matches_left_,
                         .shards = expected.shards};
  round_.open(plan, 0, bytes_per_round());
}

void Dispatcher::match_early(std::size_t least_slices) {
  WEIR_CHECK(!is_in_round());
  if (context_.workers.count() == 1 || has_discarded_ || filters_.is_updating_index()) return;
  const std::size_t events = gathered().events() - round_.next_event();
  const std::size_t slices = std::min(
      {live_sizer_.early_slices_of(events, context_.workers.least_part()), events, round_.room_for_early_slices()});
  if (slices < least_slices) return;
  if (!round_.is_open()) open_live_round(live_size_of(std::max(events, events_of_last_round_)));
  round_.add_slices(gathered(), slices);
}

void Dispatcher::discard_early_matches() {
  if (!round_.is_open()) return;
  has_discarded_ = true;
  round_.abandon();
}

void Dispatcher::start_round() {
  WEIR_CHECK(state_ == State::between_rounds && in_round_.empty());
  std::swap(gathered_.front(), in_round_);
  if (is_next_round_full()) {
    gathered_.pop_front();
    bytes_of_full_rounds_ -= in_round_.bytes();
  }
  has_discarded_ = false;
  events_of_last_round_ = in_round_.events();
  if (in_round_.events() == 0) {
    was_on_workers_ = false;
    filters_.drop_update_for_round();
    in_round_.clear();
    state_ = State::written;
    return;
  }
  state_ = State::started;
  RoundSizer::Size size = live_size_of(in_round_.events() - round_.next_event());
  if (round_.is_open())
    size.is_inline = false;
  else
    open_live_round(size);
  was_on_workers_ = !size.is_inline;
  sweeper_.collect();
  if (size.is_inline) filters_.drop_update_for_round();
  round_.close(&in_round_, in_round_.events(), size, filters_.take_update_for_round());
}

void Dispatcher::write_round() {
  if (state_ != State::started) return;
  state_ = State::written;
  const Outcome outcome = collect(charges_.live(), live_sizer_);
  const double remembered = bytes_of_any_round();
  output_for_a_byte_ = (output_for_a_byte_ * remembered + outcome.bytes) / (remembered + in_round_.bytes());
  in_round_.clear();
  live_time_ += outcome.longest;
  was_complete_ = outcome.delivered == outcome.arrived;
  charges_.live().work.count_events(outcome.delivered, outcome.arrived);
  context_.telemetry.counters[metric::events_pulled] += outcome.delivered;
  context_.telemetry.counters[metric::events_wanted] += outcome.wanted;
}

bool Dispatcher::finish_round() {
  WEIR_CHECK(is_in_round());
  write_round();
  state_ = State::between_rounds;
  return std::exchange(was_complete_, true);
}

void Dispatcher::begin_replay(std::size_t replay_groups, bool is_shared, BorrowedIndexes::Sources sources) {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  MatchingCosts& costs = charges_.replays();
  costs.long_searches.clear();
  // A replay gets more time than the live events took, so that it gains on them. That of a takeover gets a share on
  // every thread.
  const std::size_t threads = sources & BorrowedIndexes::kOwn ? 1 : context_.workers.count();
  const Work work = std::min(per_turn / replay_groups, threads * per_turn / 8 + 2 * charges_.live().work.total());
  replay_limits_ = {.is_shared = is_shared,
                    .long_search_share = std::max<Work>(per_turn / 8 / replay_groups, 1),
                    .work = costs.work.total() + (sweeper_.is_clearing_for_a_shed_tenant() ? 0 : work),
                    .bytes = replay_bytes_ + bytes_per_round() / 4 / replay_groups,
                    .sources = sources};
}

/// On a busy edge its short slices never add up to its share, so it is unloaded if it stays behind.
void Dispatcher::unload_if_long_behind(const Account& account) {
  constexpr Duration kPatience = 1s;
  const Instant left_at = account.pays_for_replays_until - MatchingWork::kReplaysChargedFor;
  if (context_.clock.now - left_at > kPatience) charges_.unload(*context_.tenants.accounts.named(account.name));
}

/// Another tenant's event waits for several turns on its way, and a turn may come here several times.
void Dispatcher::shorten_replay(Duration share) {
  const Work work =
      std::max<Work>(context_.settings[setting::matching_per_turn] / 1ns / kPartsOfATurn / 10, share / 1ns);
  replay_limits_.work = std::min(replay_limits_.work, work_of_replays().total() + work);
}

std::size_t Dispatcher::deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                                         const Offsets& cursor, LongSearchResults& results, std::size_t end) {
  WEIR_CHECK(!is_in_round());
  writer_.note_replayed_stream(stream);
  MatchingCosts& costs = charges_.replays();
  const Workers& workers = context_.workers;
  // A replay may consist of any number of short batches, so not even one event of each is certain.
  constexpr Work kMostWorkBeyondLimit = 10'000'000;
  Matcher::Replay replay{.cursor = &cursor,
                         .results = &results,
                         .is_shared = replay_limits_.is_shared,
                         .must_match_one = costs.work.total() <= replay_limits_.work + kMostWorkBeyondLimit,
                         .most_work_of_a_tenant = charges_.most_work_of_a_replay(),
                         .sources = replay_limits_.sources,
                         .skips_others = context_.tenants.accounts.has_several_in_use ||
                                         sweeper_.is_clearing_for_a_shed_tenant() ||
                                         live_sizer_.events_within(MatchingWork::kMostOrdinaryWork) < 2};
  for (end = std::min(end, events.size()); first < end; replay.must_match_one = false) {
    const Work work = left_of(replay_limits_.work, costs.work.total());
    // The work of slices after one that stops early is wasted, so a round takes only what should fit with ease.
    const std::size_t count = std::clamp<std::size_t>(replay_sizer_.events_within(work / 2), 1, end - first);
    RoundSizer::Size size = replay_sizer_.size_of(count, workers.count(), workers.least_part());
    if (size.slices == 1) size = {};  // This thread would only wait.
    const Slice::Plan plan{.replayed = &events,
                           .stream = stream,
                           .job = {&costs, work / size.slices, replay_limits_.long_search_share, replay},
                           .most_bytes = left_of(replay_limits_.bytes, replay_bytes_) / size.slices,
                           .shards = size.shards};
    const std::size_t last = size.is_inline ? end : first + count;
    round_.open(plan, first, bytes_per_round());
    round_.close(nullptr, last, size);
    const Outcome outcome = collect(costs, replay_sizer_);
    context_.telemetry.counters[metric::events_replayed] += outcome.delivered;
    replay_bytes_ += outcome.bytes;
    first += outcome.delivered;
    // A session that has overflowed must leave its group before it is sent more.
    if (first < last || !overflows_.empty()) break;
  }
  return first;
}

void Dispatcher::charge_tenants() {
  WEIR_CHECK(!is_in_round());
  charges_.charge_tenants();
  live_time_ = replay_bytes_ = 0;
}

void Dispatcher::sweep(bool is_round_due) {
  WEIR_CHECK(!is_in_round());
  // A job of its own costs two wake-ups, which is worth while only if many filters are waiting.
  constexpr Work kMuchBacklog = 1'500'000;
  const bool is_pressed = is_round_due || context_.clock.is_in_burst;
  const bool can_wait = is_pressed || filters_.backlog_of_index() < kMuchBacklog;
  sweeper_.sweep(charges_.take_time(), can_wait && was_on_workers_ && gathered().events() > 0, !is_pressed);
}

}  // namespace weir
