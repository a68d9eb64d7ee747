// The edge: a change's way from request to acknowledgement.
//
//   admitted --fence--> window opened --client confirms--> logged --saved--> window closed

#include "core/edge/edge.h"

#include "base/check.h"

namespace weir {
namespace {
using Phase = Dispatcher::Phase;
constexpr std::size_t kMostChangesInAChangeBatch = 256;
/// No more than this many are fetched into the cache at once.
constexpr std::size_t kMostArrivals = 256;
constexpr std::size_t kAdmissionsFetchedTogether = 32;
/// One longer is counted against its tenant at once.
constexpr std::size_t kLongSelectorBytes = 4096;
/// A window is logged in one entry, which has to fit in a frame.
constexpr std::size_t kMostBytesInAChangeBatch = 1 << 20;
/// It is also indexed in one turn, so a filter that is large once compiled counts as if it were long.
constexpr std::size_t kBytesForAShareOfTheTurn = 1024;
}  // namespace

void Edge::change(ChannelKey channel_key, const wire::Change& change) {
  // One byte too many is enough for the parser to refuse it.
  const Bytes selector = change.selector.substr(0, kMaxSelectorBytes + 1);
  arrivals_.push_back(
      {channel_key, change.number, change.answered, {change.op, change.id, std::string(selector), context_.clock.now}});
  if (arrivals_.size() == kMostArrivals || selector.size() > kLongSelectorBytes) take_arrivals();
}

/// Each loop follows one pointer for all the changes, and asks for what the next will need.
void Edge::take_arrivals() {
  for (Arrival& arrival : arrivals_)
    if ((arrival.session = find(arrival.channel_key))) arrival.session->prefetch();
  for (Arrival& arrival : arrivals_)
    if (arrival.session) prefetch_current_version(*arrival.session, arrival.change.id);
  for (Arrival& arrival : arrivals_)
    if (arrival.session && arrival.session->is_active()) take(*arrival.session, arrival);
  arrivals_.clear();
}

void Edge::prefetch_current_version(const Session& session, wire::SubscriptionId id) {
  if (const auto found = session.versions.find(id); found != session.versions.end())
    dispatcher_.prefetch(found->second);
}

void Edge::take(Session& session, Arrival& arrival) {
  if (session.state == State::opening || arrival.number != session.answered + session.changes.size() + 1 ||
      arrival.answered > session.answered || arrival.number - arrival.answered > wire::kMaxUnansweredChanges)
    return end(session, {Code::protocol_error, "changes were sent out of turn"});
  session.client_has = arrival.answered;
  if (!queue_change(session, std::move(arrival.change))) return;
  if (!std::exchange(session.is_queued_to_admit, true)) to_admit_.push_back(&session);
}

/// Looks at the session again in this turn or the next: it may have changes to admit, a window to open, or be done.
void Edge::wake(Session& session) {
  if (session.admitted < session.changes.size() && !std::exchange(session.is_queued_to_admit, true))
    to_admit_.push_back(&session);
  if (session.admitted > 0 || session.wants_to_close) to_wake_.push_back(&session);
}

SessionRef Edge::mark_queues_of_changes() {
  const SessionRef marker = new Session;
  marker->state = State::gone;
  to_admit_.push_back(marker);
  to_wake_.push_back(marker);
  to_close_.push_back(marker);
  return marker;
}

/// A long queue has been waiting, so what take_arrivals() fetched for it has left the cache again.
void Edge::prefetch_admissions() {
  if (to_admit_.size() <= kMostArrivals) return;
  const auto first = to_admit_.begin(), last = first + kAdmissionsFetchedTogether;
  std::for_each(first, last, [](const SessionRef& session) { session->prefetch(); });
  std::for_each(first, last, [](const SessionRef& session) {
    if (session->admitted < session->changes.size()) prefetch(&session->changes[session->admitted], sizeof(Change));
  });
  std::for_each(first, last, [this](const SessionRef& session) {
    if (session->admitted >= session->changes.size()) return;
    const Change& change = session->changes[session->admitted];
    prefetch(change.selector.data(), std::min<std::size_t>(change.selector.size(), 256));
    prefetch_current_version(*session, change.id);
  });
}

void Edge::admit_changes(int& budget) {
  if (context_.puts_off()) return;
  for (std::size_t done = 0; !to_admit_.empty() && budget > 0; ++done) {
    if (done % kAdmissionsFetchedTogether == 0) prefetch_admissions();
    const SessionRef session = std::move(to_admit_.front());
    to_admit_.pop_front();
    session->is_queued_to_admit = false;
    if (!session->is_active() || session->join_fence == 0 || session->admitted == session->changes.size()) continue;
    if (pacer_.must_wait(*session, context_.clock.now)) {
      session->is_queued_to_admit = true;
      pacer_.hold(session, context_.clock.now);
      continue;
    }
    // Sessions take turns, so that one with thousands of changes does not make the others wait.
    const std::size_t last = std::min(session->changes.size(), session->admitted + 128);
    for (; session->admitted < last && budget > 0; ++session->admitted) {
      Change& change = session->changes[session->admitted];
      const Cost cost = admit(*session, change);
      budget -= charge_for_loading(*session, cost) + change.selector.size() / 256;
    }
    fenced_.emplace_back(upstream_.request_fence(), session);
    if (context_.settings.planted.acknowledge_covered_change_locally) wake(*session);
    if (session->admitted < session->changes.size() && !std::exchange(session->is_queued_to_admit, true))
      to_admit_.push_back(session);
  }
  if (!to_admit_.empty()) context_.clock.wake_at(context_.clock.now);
}

Cost Edge::admit(Session& session, Change& change) {
  const PlantedBugs& planted = context_.settings.planted;
  ++context_.telemetry.counters.changes;
  const bool is_covered = change.op == wire::Op::unsubscribe;
  change.fence = planted.acknowledge_covered_change_locally && is_covered ? 0 : upstream_.request_fence();

  const auto current = session.versions.find(change.id);
  const bool exists = current != session.versions.end();
  const auto refuse = [&](Code code, const char* why) {
    change.error = {code, "subscription " + std::to_string(change.id) + why};
    return cost_of_text(0);
  };
  if (change.error.code != Code::ok) return cost_of_text(0);
  if (change.op > wire::Op::unsubscribe) return refuse(Code::invalid_request, " was sent an unknown operation");
  if (change.op == wire::Op::subscribe && exists) return refuse(Code::duplicate_subscription, " already exists");
  if (change.op != wire::Op::subscribe && !exists) return refuse(Code::unknown_subscription, " does not exist");

  Cost cost = cost_of_text(change.selector.size());
  if (change.op == wire::Op::unsubscribe) {
    if (session.account) {
      --session.account->here.subscriptions;
      context_.tenants.accounts.have_news = true;
    }
    change.replaces = current->second;
    session.versions.erase(current);
  } else {
    if (exists) dispatcher_.prefetch(current->second);  // Its cost is needed as soon as the selector is compiled.
    const LoadMarker::Step step(dispatcher_.load_marker(), &session);
    auto filter = session.compile(change.selector);
    if (filter) cost = filter->footprint().cost(change.selector.size());
    change.error =
        filter ? charge(session, change, *filter, cost, exists ? current->second : kNoVersion) : filter.error();
    if (change.error.code != Code::ok) return cost;
    change.filter = std::move(*filter);
    change.brings =
        dispatcher_.announce(session, change.id, change.filter, cost, exists ? current->second : kNoVersion);
    if (exists)
      change.replaces = std::exchange(current->second, change.brings);
    else
      session.versions.emplace(change.id, change.brings);
  }
  if (planted.narrow_before_swap && change.replaces != kNoVersion) dispatcher_.withdraw(change.replaces);
  return cost;
}

/// A version counts against its tenant until it is retired, since until then it is in memory.
void Edge::retire(Session& session, Version version) {
  if (Account* account = session.account) {
    const Cost cost = dispatcher_.cost(version);
    account->here.filter_bytes -= cost.bytes;
    account->here.filter_work -= cost.work;
    context_.tenants.accounts.have_news = true;
  }
  dispatcher_.retire(version);
}

void Edge::note_cost(Session& session, Cost cost) {
  if (std::exchange(session.charged, cost) != cost) session.group->note(SessionTable::Charged{session.number, cost});
}

void Edge::open_change_batches(int& budget) {
  if (context_.clock.housekeeping && (catch_up_.has_waiting() || catch_up_.has_replay_groups())) wake_those_behind();
  const flow::FenceNumber passed = fenced_.empty() ? 0 : upstream_.passed();
  for (; !fenced_.empty() && fenced_.front().first <= passed; fenced_.pop_front())
    to_wake_.emplace_back(std::move(fenced_.front().second))->prefetch();
  const auto soon = to_wake_.begin() + std::min(to_wake_.size(), kMostArrivals);
  std::for_each(to_wake_.begin(), soon, [](const SessionRef& session) { session->prefetch_changes(); });
  boost::container::small_vector<Version, kMostArrivals> replaced;
  std::for_each(to_wake_.begin(), soon, [&](const SessionRef& session) {
    if (session->admitted == 0) return;
    const Change& change = session->changes.front();
    prefetch_versions(change);
    if (!session->change_batch && change.fence <= passed && change.brings != kNoVersion &&
        change.replaces != kNoVersion)
      replaced.push_back(change.replaces);
  });
  dispatcher_.prefetch_index({replaced.data(), replaced.size()});
  for (; !to_wake_.empty() && budget > 0; to_wake_.pop_front()) {
    Session& session = *to_wake_.front();
    if (!session.is_active() || session.state == State::opening || session.change_batch || session.is_within_batch)
      continue;
    if (session.admitted > 0 && change_batch_pacer_.must_wait(session, context_.clock.now)) {
      change_batch_pacer_.hold(&session, context_.clock.now);
      continue;
    }
    if (session.state == State::live && session.admitted > 0)
      open_change_batch(session, upstream_.passed(), offset_vector(), budget);
    if (session.is_behind()) check_barrier(session, budget);
    if (!session.wants_to_close || !session.changes.empty() || session.is_ahead_of_sent) continue;
    const OffsetVector last = reached(session);
    stop_delivering(session);
    claim(session, Claim::Kind::farewell, last);
  }
}

void Edge::wake_those_behind() {
  for (const auto& [connection, line] : lines_)
    for (const auto& [channel, session] : line.sessions)
      if (session->is_behind() &&
          (session->awaits_barrier(context_) || (session->is_ahead_of_sent && !session->barrier.offset_vector)))
        to_wake_.push_back(session);
}

/// One that reads more slowly than its events come will never be live, and must still be able to narrow its filters,
/// or close. Either can be done as soon as its replay is beyond its barrier, and it sets out again from there.
void Edge::check_barrier(Session& session, int& budget) {
  const flow::FenceNumber fence = session.admitted ? session.changes.front().fence : 0;
  Session::Barrier& barrier = session.barrier;
  if (!barrier.offset_vector || barrier.fence < fence) barrier = {upstream_.passed(), offset_vector()};
  if (barrier.fence < fence || !session.awaits_barrier(context_)) return;
  const OffsetVector at = reached(session);
  if (is_short_of(*at, *barrier.offset_vector)) return;
  if (std::exchange(session.is_ahead_of_sent, false))
    context_.telemetry.notice("landmark_reached", session.record().name);
  if (!session.admitted) return;
  catch_up_.fall_behind(session, at);
  open_change_batch(session, barrier.fence, at, budget);
  context_.telemetry.notice("window_opened_behind", session.record().name);
}

void Edge::open_change_batch(Session& session, flow::FenceNumber passed, const OffsetVector& at, int& budget) {
  WEIR_CHECK(session.change_batch == 0 && session.admitted <= session.changes.size());
  WEIR_CHECK(session.state == State::live || session.state == State::behind);
  const std::size_t most = std::min(session.admitted, kMostChangesInAChangeBatch);
  Work work = 0;
  for (std::size_t bytes = 0; session.change_batch < most && bytes < kMostBytesInAChangeBatch;
       ++session.change_batch, --budget) {
    Change& change = session.changes[session.change_batch];
    if (change.fence > passed) break;
    bytes += change.selector.size() + change.error.message.size();
    if (change.brings != kNoVersion) {
      const LoadMarker::Step step(dispatcher_.load_marker(), &session);
      dispatcher_.index(change.brings, std::exchange(change.filter, {}), Phase::entering, change.replaces);
      const Work to_load = dispatcher_.forms().work_to_load(session.account, dispatcher_.cost(change.brings));
      const int extra = share_of_turn(to_load) - 1;
      work += to_load;
      budget -= extra;
      bytes += extra * kBytesForAShareOfTheTurn;
    }
    if (change.replaces == kNoVersion) continue;
    // A window is acknowledged all at once, so a version that both comes and goes within it is never in force.
    if (dispatcher_.phase(change.replaces) == Phase::entering) {
      std::ranges::find(session.changes, change.replaces, &Change::brings)->brings = kNoVersion;
      retire(session, std::exchange(change.replaces, kNoVersion));
    } else {
      dispatcher_.set_phase(change.replaces, Phase::leaving);
    }
  }
  if (!session.change_batch) return;
  if (context_.tenants.accounts.has_several_in_use) change_batch_pacer_.charge(session, work, context_.clock.now);
  if (!session.logged) session.first_change_batch = at;
  claim(session, Claim::Kind::change_batch, session.sent = at);
}

void Edge::log_change_batch(Session& session, const OffsetVector& offset_vector) {
  WEIR_CHECK(session.change_batch > 0 && session.change_batch <= session.admitted);
  Group& group = *session.group;
  const SessionTable::Number number = session.number;
  group.note_reached(session, offset_vector);
  std::uint64_t request = session.answered;
  Cost cost = session.charged;
  for (std::size_t index = 0; index < session.change_batch; ++index) {
    const Change& change = session.changes[index];
    ++request;
    if (change.brings != kNoVersion) cost += dispatcher_.cost_to_log(change.brings);
    if (change.replaces != kNoVersion) cost -= dispatcher_.cost_to_log(change.replaces);
    if (change.error.code != Code::ok)
      group.note(SessionTable::Refused{number, {request, request, change.error.code, change.error.message}});
    else if (change.op == wire::Op::unsubscribe)
      group.note(SessionTable::Removed{number, change.id});
    else
      group.note(SessionTable::Put{number, change.id, change.selector});
  }
  note_cost(session, cost);
  group.note(SessionTable::Took{number, request, session.client_has});
  group.await_change_batch(session);
  group.limit_entry(context_.settings.chunk_bytes);
}

void Edge::close_change_batches(const std::vector<SessionRef>& sessions) {
  for (const SessionRef& session : sessions) session->prefetch();
  for (const SessionRef& session : sessions) session->prefetch_changes();
  for (const SessionRef& session : sessions)
    if (session->change_batch) prefetch_versions(session->changes.front());
  for (const SessionRef& session : sessions) close_change_batch(*session);
}

void Edge::prefetch_versions(const Change& change) {
  change.filter.prefetch();
  for (const Version version : {change.brings, change.replaces})
    if (version != kNoVersion) dispatcher_.prefetch(version);
}

void Edge::close_change_batch(Session& session) {
  if (!session.is_active()) return;
  WEIR_CHECK(session.change_batch > 0 && session.change_batch <= session.admitted && session.logged);
  const std::uint64_t after = session.answered;
  session.admitted -= session.change_batch;
  const std::span change_batch(session.changes.data(), std::exchange(session.change_batch, 0));
  Outcomes outcomes;
  for (const Change& change : change_batch) {
    const std::uint64_t request = ++session.answered;
    if (change.error.code != Code::ok)
      outcomes.refusals.push_back({request, request, change.error.code, change.error.message});
    context_.telemetry.timings.change.record(context_.clock.now - change.arrived);
    if (change.replaces != kNoVersion) retire(session, change.replaces);
    if (change.brings != kNoVersion) dispatcher_.set_phase(change.brings, Phase::steady);
  }
  if (!outcomes.refusals.empty()) session.was_refused = true;
  outcomes.answer(network_.output(session.line->connection), session.channel, after, session.answered);
  session.changes.erase(session.changes.begin(), session.changes.begin() + change_batch.size());
  // The next change of any session is then given this memory, which is still in the cache.
  if (session.changes.empty()) std::vector<Change>().swap(session.changes);
  dispatcher_.release(session);
  wake(session);
}

void Edge::claim(Session& session, Claim::Kind kind, OffsetVector offset_vector) {
  Line& line = *session.line;
  if (line.gathering.empty()) to_checkpoint_.push_back(line.connection);
  line.gathering.push_back({kind, &session, std::move(offset_vector)});
}

void Edge::send_checkpoints() {
  for (const ConnectionId connection : to_checkpoint_) {
    const auto found = lines_.find(connection);
    if (found == lines_.end()) continue;
    Line& line = found->second;
    if (std::exchange(line.has_unconfirmed, false)) {
      line.awaiting.push_back({++line.last_checkpoint, std::exchange(line.gathering, {}), context_.clock.now});
      wire::write(network_.output(connection), wire::Checkpoint{line.last_checkpoint});
      continue;
    }
    // With nothing delivered since the last checkpoint, that one's answer will do, even if it has already come.
    for (Claim& claim : line.gathering)
      line.awaiting.empty() ? settle(claim) : line.awaiting.back().claims.push_back(std::move(claim));
    line.gathering.clear();
  }
  to_checkpoint_.clear();
}

void Edge::confirm(ConnectionId connection, std::uint64_t checkpoint) {
  const auto found = lines_.find(connection);
  if (found == lines_.end()) return;
  auto& awaiting = found->second.awaiting;
  for (; !awaiting.empty() && awaiting.front().number <= checkpoint; awaiting.pop_front())
    settle(awaiting.front().claims);
}

void Edge::settle(const std::vector<Claim>& claims) {
  for (const Claim& claim : claims)
    claim.kind == Claim::Kind::change_batch ? claim.session->prefetch() : prefetch(claim.session.get());
  for (const Claim& claim : claims)
    if (claim.kind == Claim::Kind::change_batch) claim.session->prefetch_changes();
  for (const Claim& claim : claims)
    if (claim.kind == Claim::Kind::change_batch && claim.session->change_batch)
      prefetch_versions(claim.session->changes.front());
  for (const Claim& claim : claims) settle(claim);
}

void Edge::settle(const Claim& claim) {
  Session& session = *claim.session;
  if (!session.number) return;
  if (claim.kind == Claim::Kind::change_batch) return log_change_batch(session, claim.offset_vector);
  WEIR_CHECK(claim.kind == Claim::Kind::routine || session.state == State::ending);
  if (claim.offset_vector && session.logged) session.group->note_reached(session, claim.offset_vector);
  if (claim.answered) forget_refusals(session, claim.answered);
  if (claim.kind == Claim::Kind::farewell) end(session, {Code::closed, "closed"});
}

}  // namespace weir
