#include "session/catch_up.h"

namespace weir {
namespace {

using State = Session::State;

constexpr std::ptrdiff_t kCohortsOfEachKind = 2;
/// Sessions that were away for long travel apart, so that they do not hold up those that only missed a moment.
constexpr std::uint64_t kFarEntries = 4096;
/// For more filters than this, the edge's own summary is about as tight, and costs nothing to make.
constexpr std::size_t kMostFiltersToSummarise = 1500;

bool is_far(const Positions& sent, const Positions& now) {
  for (std::size_t stream = 0; stream < now.size(); ++stream)
    if (count_of(now[stream]) > count_of(sent[stream]) + kFarEntries) return true;
  return false;
}

}  // namespace

void CatchUp::fall_behind(Session& session, Cut sent) {
  dispatcher_.discard_held(session);
  session.sent = std::move(sent);
  session.is_ahead_of_sent |= session.window > 0;
  session.replayed = nullptr;
  if (std::exchange(session.state, State::behind) != State::behind) waiting_.push_back(&session);
}

void CatchUp::start(const Cut& now) {
  if (!board_.context.due(next_start_)) return;
  std::erase_if(waiting_, [](const SessionRef& session) { return session->state != State::behind; });
  const std::size_t cohorts = cohorts_.size();
  for (const bool far : {false, true})
    if (std::ranges::count(cohorts_, far, &Cohort::is_far) < kCohortsOfEachKind) start(now, far);
  // Those left are waiting for their clients to read, which wakes nobody.
  if (cohorts_.size() == cohorts) next_start_ = board_.context.now + board_.context.settings.heartbeat / 16;
  if (!waiting_.empty()) board_.context.wake_at(next_start_);
}

void CatchUp::start(const Cut& now, bool far) {
  const auto stays = [&](const SessionRef& session) {
    return session->window || !listener_.has_room(*session->line) || is_far(*session->sent, *now) != far;
  };
  const auto going = std::stable_partition(waiting_.begin(), waiting_.end(), stays);
  if (going == waiting_.end()) return;
  Cohort& cohort = cohorts_.emplace_back(Cohort{far, now, *now, {going, waiting_.end()}});
  waiting_.erase(going, waiting_.end());
  for (const SessionRef& member : cohort.members) {
    lower(cohort.cursor, *member->sent);
    member->state = State::catching_up;
    member->is_holding = true;
    member->replayed = &cohort.cursor;
  }
  for (flow::Stream stream = 0; stream < now->size(); ++stream)
    cohort.replays.push_back(
        std::make_unique<Replay>(board_, stream, cohort.cursor[stream], (*now)[stream],
                                 [this, &cohort]() -> const Summary& { return summary_of(cohort); }));
  board_.context.notice("catch_up_started", std::to_string(cohort.members.size()) + " sessions");
  board_.context.wake_at(board_.context.now);
}

const Summary& CatchUp::summary_of(Cohort& cohort) {
  if (cohort.summary) return *cohort.summary;
  std::vector<const Registry::Session*> records;
  std::size_t filters = 0;
  for (const SessionRef& member : cohort.members)
    if (member->replayed == &cohort.cursor) filters += records.emplace_back(&member->record())->selectors.size();
  if (filters > kMostFiltersToSummarise) return edge_summary_;
  cohort.summary = make_summary(board_.context.settings.summary_policy);
  for (const Registry::Session* record : records)
    for (const auto& [id, selector] : record->selectors)
      if (const auto filter = Filter::parse(selector)) cohort.summary->add(*filter);
  return *cohort.summary;
}

bool CatchUp::advance(Cohort& cohort) {
  const auto is_member = [&](const SessionRef& session) { return session->replayed == &cohort.cursor; };
  bool is_done = true;
  for (flow::Stream stream = 0; stream < cohort.replays.size(); ++stream) {
    Replay& replay = *cohort.replays[stream];
    while (const auto kept = replay.next()) {
      const flow::Batch batch = kept->get();
      for (const SessionRef& member : cohort.members)
        if (batch.lost && is_member(member) && (*member->sent)[stream] < batch.to) listener_.on_events_lost(*member);
      dispatcher_.deliver_replayed(batch, cohort.cursor);
      cohort.cursor[stream] = batch.to;
    }
    is_done &= replay.is_done();
  }
  if (!is_done) return std::ranges::none_of(cohort.members, is_member);
  for (const SessionRef& member : cohort.members) {
    if (!is_member(member)) continue;
    member->replayed = nullptr;
    member->sent = cohort.until;
    dispatcher_.release(*member);
    listener_.on_caught_up(*member);
  }
  return true;
}

void CatchUp::work() {
  cohorts_.remove_if([&](Cohort& cohort) { return advance(cohort); });
}

}  // namespace weir
