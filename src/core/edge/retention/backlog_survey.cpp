#include "core/edge/retention/backlog_survey.h"

namespace weir {
namespace {

/// A pass compiles its filters in one turn. It takes no more sessions, and no more filters of one, beyond this cost.
constexpr std::uint64_t kMostFilterBytes = 512 << 10;
/// An entry takes room on disk and in the index even if it has no event, as when it records a refusal.
constexpr std::uint64_t kBytesOfAnEntry = 64;
/// The survey may take one part in so many of a turn's time for matching.
constexpr int kPartsOfATurn = 16;
/// A check that is estimated to take this long is timed too. For a shorter one, reading the clock would cost too much.
constexpr Work kLeastWorkToMeasure = 10'000;

}  // namespace

std::uint64_t entries_between(const OffsetVector& cursor, const Offsets& edge) {
  if (!cursor) return 0;
  std::uint64_t entries = 0;
  for (std::size_t stream = 0; stream < std::min(cursor->size(), edge.size()); ++stream) {
    const Offset from = (*cursor)[stream], to = edge[stream];
    // An offset's count can go back from one epoch to the next.
    if (from < to) entries += count_of(from) < count_of(to) ? count_of(to) - count_of(from) : 1;
  }
  return entries;
}

void BacklogSurvey::begin_pass(std::vector<Request> requests, const OffsetVector& until) {
  if (pass_) return;
  std::erase_if(requests, [&](const Request& request) { return !is_short_of(*request.tally->through, *until); });
  if (requests.empty()) return;
  std::ranges::stable_sort(requests, {}, [](const Request& request) { return request.tally->last_pass; });
  pass_ = Pass{.until = until};
  ++passes_;
  std::uint64_t bytes = 0;
  for (const Request& request : requests)
    if (bytes < kMostFilterBytes) bytes += add_member(request);
  flows_.context.clock.wake_at(flows_.context.clock.now);
}

std::uint64_t BacklogSurvey::add_member(const Request& request) {
  request.tally->last_pass = passes_;
  pass_->members.push_back({{request.group, request.record->name}, request.tally, request.tally->through});
  std::uint64_t bytes = 0;
  for (const auto& [id, selector] : request.record->selectors) {
    if (bytes >= kMostFilterBytes) break;
    const Marker::Step step(marker_, &pass_->members.back().subject);
    auto filter = request.account ? request.account->entitlement.confine(selector) : Filter::parse(selector);
    bytes += filter ? filter->footprint().cost(selector.size()).bytes : selector.size();
    if (filter) pass_->filters.push_back({std::move(*filter), pass_->members.size() - 1});
  }
  return bytes;
}

bool BacklogSurvey::work() {
  if (pass_ && std::ranges::all_of(pass_->members, [](const Member& member) { return member.tally.expired(); }))
    pass_.reset();
  if (!pass_) return false;
  std::int64_t budget = flows_.context.settings.matching_per_turn / kPartsOfATurn / 1ns;
  while (count_events(budget)) {
    if (!find_replay()) {
      end_pass();
      return true;
    }
    const auto batch = pass_->replay->next();
    if (!batch) return false;
    pass_->events.clear();
    pass_->events.add(batch->get());
    pass_->next_event = 0;
  }
  flows_.context.clock.wake_at(flows_.context.clock.now);
  return false;
}

bool BacklogSurvey::count_events(std::int64_t& budget) {
  Pass& pass = *pass_;
  const Work most_work = flows_.context.settings.matching_per_turn / kPartsOfATurn / 1ns;
  for (; pass.next_event < pass.events.size(); ++pass.next_event) {
    const flow::Event event = pass.events[pass.next_event];
    const EventView view(event.publication.event);
    for (; pass.next_filter < pass.filters.size(); ++pass.next_filter) {
      if (budget < 0) return false;
      const auto& [filter, index] = pass.filters[pass.next_filter];
      Member& member = pass.members[index];
      budget -= kWorkOfAMatch;
      if (member.wants_event || event.offset <= (*member.from)[pass.stream]) continue;
      // The session has come back, or has left this broker, so a crash could no longer be blamed on it.
      if (member.tally.expired()) continue;
      const Marker::Step step(marker_, &member.subject);
      const Work work = filter.footprint().work_to_check(filter.longest_string_searched(view));
      if (work > most_work) continue;
      Stopwatch stopwatch(work < kLeastWorkToMeasure ? nullptr : flows_.context.work_clock);
      member.wants_event = filter.accepts(view);
      budget -= std::int64_t(std::max(work, stopwatch.lap()));
    }
    pass.next_filter = 0;

    const std::uint64_t bytes = event.publication.event.size();
    const bool begins_entry = pass.next_event == 0 || pass.events[pass.next_event - 1].offset != event.offset;
    for (Member& member : pass.members) {
      if (event.offset > (*member.from)[pass.stream]) member.kept_bytes += bytes;
      if (std::exchange(member.wants_event, false)) member.owed_bytes += bytes + (begins_entry ? kBytesOfAnEntry : 0);
    }
  }
  return true;
}

bool BacklogSurvey::find_replay() {
  Pass& pass = *pass_;
  if (pass.replay && !pass.replay->is_done()) return true;
  if (pass.replay) ++pass.stream;
  pass.replay.reset();
  for (; pass.stream < pass.until->size(); ++pass.stream) {
    const Offset until = (*pass.until)[pass.stream];
    Offset from = until;
    for (const Member& member : pass.members) from = std::min(from, (*member.from)[pass.stream]);
    if (from == until) continue;
    pass.replay = std::make_unique<Replay>(flows_, pass.stream, from, until);
    return true;
  }
  return false;
}

void BacklogSurvey::end_pass() {
  for (const Member& member : pass_->members) {
    const std::shared_ptr<Tally> tally = member.tally.lock();
    if (!tally) continue;
    tally->kept_bytes += member.kept_bytes + kBytesOfAnEntry * entries_between(member.from, *pass_->until);
    tally->owed_bytes += member.owed_bytes;
    Offsets through = *member.from;
    raise(through, *pass_->until);
    tally->through = offset_vector_at(std::move(through));
  }
  pass_.reset();
}

}  // namespace weir
