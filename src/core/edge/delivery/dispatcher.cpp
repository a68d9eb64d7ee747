#include "core/edge/delivery/dispatcher.h"

#include "base/check.h"
#include "base/prefetch.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {
namespace {

using Phase = FilterTable::Phase;

/// Events are decoded about this many bytes at a time, so that they stay in the first-level cache while being matched.
constexpr std::size_t kSliceBytes = 12 << 10;

}  // namespace

Dispatcher::Dispatcher(Context& context, Network& network, Summary& summary)
    : context_(context), filters_(summary, context.workers.count()), writer_(context, network, overflows_) {}

const Session* Dispatcher::session_at_work(std::size_t worker) const {
  if (const auto loading = filters_.load_marker(worker).subject()) return (*loading)->is_active() ? *loading : nullptr;
  return worker ? nullptr : matcher_.session_at_work();
}

template <class MustStop, class Deliver>
std::size_t Dispatcher::dispatch(const flow::EventList& events, std::size_t first, std::size_t end, MatchingWork& work,
                                 MustStop&& must_stop, Deliver&& deliver) {
  const Matches& found = matcher_.found();
  const bool has_tenants = !context_.tenants.operator_hash.empty();
  while (first < end && !must_stop()) {
    const std::size_t matched = matcher_.match(events, first, end);
    if (matched == 0) break;
    for (const Version version : found.all()) weir::prefetch(&filters_[version]);
    for (const Version version : found.all()) weir::prefetch(filters_[version].session);
    for (std::size_t at = 0; at < matched; ++at) {
      ++first;
      const Matches::Tags matches = found[at];
      if (matches.empty()) continue;
      ++events_matched_;
      work.add_matches(matches.size(), [&](std::size_t index) { return filters_.account_of(matches[index]); });
      matches_.sort(writer_.next_event(), matches);
      if (has_tenants) matches_.hide_order();
      const flow::Event event = events[first - 1];
      for (Session* session : matches_.sessions()) deliver(event, *session);
      if (must_stop()) {
        work.count_undelivered(matched - at - 1);
        return first;
      }
    }
  }
  return first;
}

[[gnu::always_inline]] inline void Dispatcher::deliver_live(Session& session, const flow::Event& event) {
  if (session.state != Session::State::live || session.has_overflowed()) return;
  const SessionMatches::Match& first = matches_.first_of(session);
  if (first.is_sole_and_steady && !session.is_holding()) [[likely]] {
    const wire::SubscriptionId id = first.id;
    return writer_.send(session, event, {&id, 1});
  }
  if (!matches_.collect(session, Phase::leaving, ids_) && !session.is_holding()) {
    // After a crash the open change batch may or may not be in force, so an event is sent now only if both outcomes
    // agree on it. The first on which they differ is held, and so are all later ones, to keep their order.
    matches_.collect(session, Phase::entering, ids_before_);
    if (ids_ != ids_before_) writer_.start_holding(session);
  }
  if (ids_.empty()) return;
  if (session.is_holding())
    writer_.hold(session, event, collected());
  else
    writer_.send(session, event, collected());
}

void Dispatcher::gather_live(const flow::Batch& batch) {
  if (batch.events.empty()) return;
  gathered_.append_fixed(batch.from);
  encode(gathered_, batch.events);
}

bool Dispatcher::deliver_live() {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  MatchingCosts& costs = charges_.live();
  matcher_.begin({.costs = &costs,
                  .work_limit = per_turn / (sweeper_.is_clearing_for_a_shed_tenant() ? 16 : 1),
                  .long_search_share = per_turn / LongSearchShares::kShares});
  writer_.begin(writer_.bytes_per_turn() - live_bytes_);
  const auto must_stop = [this] { return matcher_.is_out_of_time(); };
  const auto deliver = [this](const flow::Event& event, Session& session) { deliver_live(session, event); };

  const std::uint64_t matched_before = events_matched_;
  std::size_t arrived = 0, dispatched = 0;
  for (Reader in(gathered_.view()); !in.empty(); events_.clear_within_run()) {
    while (!in.empty() && events_.bytes() < kSliceBytes)
      events_.add({.from = in.fixed<Offset>(), .events = in.sized_bytes()});
    arrived += events_.size();
    dispatched += dispatch(events_, 0, events_.size(), costs.work, must_stop, deliver);
  }
  writer_.end();
  events_.clear();
  gathered_.clear();
  live_bytes_ = writer_.bytes_per_turn() - writer_.bytes_left();
  costs.work.count_events(dispatched, arrived);
  context_.telemetry.counters[metric::events_pulled] += dispatched;
  context_.telemetry.counters[metric::events_wanted] += events_matched_ - matched_before;
  return dispatched == arrived;
}

void Dispatcher::begin_replay(std::size_t replay_groups, bool is_shared) {
  const Work per_turn = context_.settings[setting::matching_per_turn] / 1ns;
  MatchingCosts& costs = charges_.replays();
  costs.long_searches.clear();
  // A replay gets more time than the live events took, so that it gains on them.
  const Work work = std::min(per_turn / replay_groups, per_turn / 8 + 2 * charges_.live().work.total());
  replay_limits_ = {.is_shared = is_shared,
                    .long_search_share = std::max<Work>(per_turn / 8 / replay_groups, 1),
                    .work = costs.work.total() + (sweeper_.is_clearing_for_a_shed_tenant() ? 0 : work),
                    .bytes = replay_bytes_ + writer_.bytes_per_turn() / 4 / std::int64_t(replay_groups)};
}

std::size_t Dispatcher::deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                                         const Offsets& cursor, LongSearchResults& results, std::size_t end) {
  WEIR_CHECK(gathered_.empty());
  MatchingCosts& costs = charges_.replays();
  // A replay may consist of any number of short batches, so not even one event of each is certain.
  constexpr Work kMostWorkBeyondLimit = 10'000'000;
  const Matcher::Replay replay{.cursor = &cursor,
                               .results = &results,
                               .is_shared = replay_limits_.is_shared,
                               .must_match_one = costs.work.total() <= replay_limits_.work + kMostWorkBeyondLimit,
                               .most_work_of_a_tenant = charges_.most_work_of_a_replay()};
  matcher_.begin({&costs, replay_limits_.work, replay_limits_.long_search_share, replay});
  writer_.begin(writer_.bytes_per_turn());
  const auto bytes_written = [this] { return replay_bytes_ + writer_.bytes_per_turn() - writer_.bytes_left(); };
  const auto must_stop = [&] {
    return !matcher_.must_match_one() && (matcher_.is_out_of_time() || bytes_written() > replay_limits_.bytes);
  };
  const auto deliver = [&](const flow::Event& event, Session& session) {
    if (session.progress().replayed != &cursor || session.has_overflowed() ||
        event.offset <= (*session.progress().sent)[stream])
      return;
    matches_.collect(session, Phase::leaving, ids_);
    writer_.send(session, event, collected());
  };

  const std::size_t next = dispatch(events, first, std::min(end, events.size()), costs.work, must_stop, deliver);
  writer_.end();
  replay_bytes_ = bytes_written();
  context_.telemetry.counters[metric::events_replayed] += next - first;
  return next;
}

void Dispatcher::charge_tenants() {
  charges_.charge_tenants();
  live_bytes_ = replay_bytes_ = 0;
}

void Dispatcher::end_turn() {
  writer_.end_turn();
  sweeper_.sweep(charges_.take_time());
}

}  // namespace weir
