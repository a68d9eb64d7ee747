#include "core/edge/delivery/dispatcher.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace weir {

using State = Session::State;

namespace {
/// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has arrived.
constexpr std::size_t kLongFrameBytes = 32 << 10;
/// Events are decoded about this many bytes at a time, so that they stay in the first-level cache while being matched.
constexpr std::size_t kSliceBytes = 12 << 10;

constexpr std::size_t most_recipient_bytes(std::size_t ids) { return (3 + ids) * kMaxVarintBytes; }

/// Adds a session to an event's list of recipients, and terminates the list. Returns the end of what it wrote.
[[gnu::always_inline]] inline char* write_recipient(char* to, wire::Channel channel,
                                                    std::span<const wire::SubscriptionId> ids) {
  to = store_varint(store_varint(to, channel), ids.size());
  for (const wire::SubscriptionId id : ids) to = store_varint(to, zigzag(id));
  *to = 0;
  return to + 1;
}

void end_frame(ClientConnection::Output& output) {
  const std::size_t bytes = output.buffer->size() - output.frame_start;
  output.bytes_since_routine = std::min<std::size_t>(output.bytes_since_routine + bytes, UINT32_MAX);
  wire::end_frame(*output.buffer, output.frame_start, wire::ClientType::deliveries);
}
}  // namespace

static_assert(kNoVersion == KeyCounts::kNoFilter);

Dispatcher::Dispatcher(Context& context, Network& network, Summary& summary)
    : context_(context), network_(network), summary_(summary) {}

Version Dispatcher::add_to_summary(Session& session, wire::SubscriptionId id, const Filter& filter, Cost cost,
                                   Version replaces) {
  constexpr std::uint32_t kMostWork = (1 << 24) - 1;
  WEIR_CHECK(cost.bytes <= UINT32_MAX);
  const Version version = versions_.reserve();
  versions_[version] = {&session, id, kNone, summary_.add(filter), Phase::unindexed};
  versions_[version].work = std::min<Work>(cost.work, kMostWork);
  versions_[version].bytes = cost.bytes;
  session.delivery.edit().loaded += this->cost(version);
  if (session.account) {
    forms_.add(version, *session.account, form_of(filter.encoded_terms()));
    keys_.add(version, *session.account, filter, replaces);
    session.delivery.edit().summary_share += keys_.share(version);
  }
  return version;
}

void Dispatcher::index(Version version, const Filter& filter, Phase phase, Version similar) {
  WEIR_CHECK(versions_[version].phase == Phase::unindexed && versions_[version].handle == kNone);
  WEIR_CHECK(similar == kNoVersion || versions_[similar].handle != kNone);
  versions_[version].handle = similar == kNoVersion ? index_.add(filter, version)
                                                    : index_.add_beside(versions_[similar].handle, filter, version);
  versions_[version].phase = phase;
}

void Dispatcher::prefetch_index(std::span<const Version> versions) {
  boost::container::small_vector<Index::Handle, 64> handles;
  for (const Version version : versions) handles.push_back(versions_[version].handle);
  index_.prefetch({handles.data(), handles.size()});
}

void Dispatcher::retire(Version version) {
  if (versions_[version].phase == Phase::retired) return;
  versions_[version].phase = Phase::retired;
  versions_[version].session->delivery.edit().loaded -= cost(version);
  versions_[version].session->delivery.edit().summary_share -= keys_.share(version);
  if (Account* account = versions_[version].session->account) keys_.remove(version, *account);
  retired_.push_back(version);
}

void Dispatcher::retire_all(Session& session, std::vector<Version> versions) {
  if (versions.empty()) return;
  if (Account* account = session.account) {
    // A session that is away counts for its share of the summaries, which KeyCounts refunds only bit by bit.
    account->here.filter_bytes += session.delivery().summary_share;
    account->departing_bytes += session.delivery().summary_share;
    const LoadShedder::Shed* shed = context_.tenants.shedder.find(account->name);
    clears_index_first_ |= shed && shed->cause == LoadShedder::Cause::matching;
  }
  departures_.push_back({&session, std::move(versions)});
}

void Dispatcher::retire_departed(Work most) {
  if (departures_.empty()) return;
  Stopwatch stopwatch(context_.work_clock);
  for (Work work = 0; !departures_.empty() && work <= most;) {
    auto& [session, versions, out_of_index] = departures_.front();
    const Version version = versions.back();
    versions.pop_back();
    out_of_index = std::min(out_of_index, versions.size());
    WEIR_CHECK(versions_[version].session == session && versions_[version].phase != Phase::retired);
    if (session->account) session->account->departing_bytes -= keys_.share(version);
    retire(version);
    if (versions.empty()) departures_.pop_front();
    work += std::max(cost(version).work_to_load() / 4, stopwatch.lap());
  }
  context_.tenants.accounts.has_unreported_usage = true;
  if (!departures_.empty()) context_.clock.wake_at(context_.clock.now);
}

void Dispatcher::remove_from_summary(Version version) {
  Summary::Member& member = versions_[version].member;
  if (member != kNone) summary_.remove(member);
  member = kNone;
}

std::size_t Dispatcher::spare_bytes() const {
  return index_.spare_bytes() + index_.vacant_bytes() + summary_.spare_bytes() + versions_.spare_bytes() +
         forms_.spare_bytes() + keys_.spare_bytes() + (retired_.capacity() - retired_.size()) * sizeof(Version);
}

std::vector<wire::SubscriptionId> Dispatcher::accepting(const Session& session, Bytes event) {
  std::vector<Version> matches;
  index_.match(event, matches);
  std::vector<wire::SubscriptionId> ids;
  for (const Version version : matches) {
    const Entry& entry = versions_[version];
    if (entry.session == &session && (entry.phase == Phase::steady || entry.phase == Phase::leaving))
      ids.push_back(entry.id);
  }
  return ids;
}

void Dispatcher::sort_by_session(const Matches::Tags& matches) {
  sessions_.clear();
  if (matches_.size() < matches.size()) matches_.resize(2 * matches.size());
  for (std::uint32_t match = 0; match < matches.size(); ++match) {
    const Entry& entry = versions_[matches[match]];
    if (is_void(entry)) continue;
    Session& session = *entry.session;
    Session::Matching& matching = session.matching.edit();
    const bool is_first = matching.last_event != event_;
    matching.last_event = event_;
    if (is_first) sessions_.push_back(&session);
    matches_[match] = {entry.id, is_first ? kNone : matching.first_match, entry.phase,
                       is_first && entry.phase == Phase::steady};
    matching.first_match = match;
  }
  if (sessions_.size() < 2 || context_.tenants.operator_hash.empty()) return;
  // The index finds matches in an order that all tenants' filters have shaped, so a client must not be shown that
  // order. Only sessions that share a connection could show it.
  const auto is_alone = [](const Session* session) { return session->connection->sessions().size() == 1; };
  const auto sharing = std::partition(sessions_.begin(), sessions_.end(), is_alone);
  std::ranges::sort(sharing, sessions_.end(), {}, &Session::channel);
}

[[gnu::always_inline]] inline bool Dispatcher::collect(const Session& session, Phase excluded, Ids& ids) const {
  bool all_steady = true;
  ids.clear();
  for (std::uint32_t match = session.matching().first_match; match != kNone; match = matches_[match].next) {
    all_steady &= matches_[match].phase == Phase::steady;
    if (matches_[match].phase != excluded) ids.push_back(matches_[match].id);
  }
  if (ids.size() > 1) std::ranges::sort(ids);
  return all_steady;
}

Buffer& Dispatcher::output(ClientConnection& connection) {
  ClientConnection::Output& output = connection.output.edit();
  output.has_unconfirmed = true;
  if (!output.buffer) {
    output.buffer = &network_.output(connection.id);
    output.written_at = context_.clock.now;
    written_.push_back(&connection);
  }
  return *output.buffer;
}

std::int64_t Dispatcher::bytes_per_turn() const { return context_.settings.edge_backlog_bytes / 8; }

/// Once the turn has used up its bytes, a connection is still sent events while it has had less than an equal share of
/// them. Only the connections that took the most therefore fall behind.
bool Dispatcher::overflows(Session& session, const flow::Event& event) {
  // An event is written once for all of a connection's sessions, so leaving some of them out would save nothing.
  if (session.connection->output().last_event == event_) return session.matching().has_overflowed;
  const Buffer* output = session.connection->output().buffer;
  const std::size_t bytes = (output ? output->size() : 0) + event.publication.event.size();
  if (bytes > bytes_per_turn() / (written_.size() + 1)) overflow(session);
  return session.matching().has_overflowed;
}

void Dispatcher::overflow(Session& session) {
  if (session.matching().has_overflowed) return;
  session.matching.edit().has_overflowed = true;
  overflowed_.push_back(&session);
}

std::vector<SessionRef> Dispatcher::take_overflowed() {
  for (const SessionRef& session : overflowed_) session->matching.edit().has_overflowed = false;
  return std::exchange(overflowed_, {});
}

void Dispatcher::begin_frame(ClientConnection& connection) {
  Buffer& out = output(connection);
  ClientConnection::Output& state = connection.output.edit();
  if (state.frame_start == ClientConnection::kNoFrame)
    open_frames_.push_back(&connection);
  else
    end_frame(state);
  state.frame_start = wire::begin_frame(out, wire::ClientType::deliveries);
  state.delta_encoder = {};
}

[[gnu::always_inline]] inline void Dispatcher::send(Session& session, const flow::Event& event, IdSpan ids) {
  ClientConnection& connection = *session.connection;
  ClientConnection::Output& output = connection.output.edit();
  if (bytes_left_ < 0 && overflows(session, event)) [[unlikely]]
    return;
  const wire::Channel channel = session.channel;
  const std::size_t recipient_bytes = most_recipient_bytes(ids.size());
  bytes_left_ -= (1 + ids.size()) * kMaxVarintBytes;
  ++context_.telemetry.counters.deliveries;
  if (output.last_event == event_) {
    // The event has just been written for another session, so overwrite the terminator of its list of recipients.
    Buffer& out = *output.buffer;
    out.commit_to(write_recipient(out.room(recipient_bytes) - 1, channel, ids));
    return;
  }
  output.last_event = event_;
  if (output.frame_start == ClientConnection::kNoFrame || output.buffer->size() - output.frame_start > kLongFrameBytes)
    begin_frame(connection);
  bytes_left_ -= event.publication.event.size();
  Buffer& out = *output.buffer;
  char* const to = out.room(wire::DeltaEncoder::most_bytes(event.publication) + recipient_bytes);
  out.commit_to(write_recipient(output.delta_encoder.write(to, event.publication, event.dictionary_ids), channel, ids));
}

Account* Dispatcher::account_of(Version version) const {
  return is_void(versions_[version]) ? nullptr : versions_[version].session->account;
}

/// A replay stops between events long before it has done this much, so only a single costly event can exceed it.
Work Dispatcher::most_work_of_a_replay() const {
  return std::max<Duration>(2 * context_.settings.matching_per_turn, 160ms) / 1ns;
}

/// Matching then has little time, since nearly all of it would go on filters that are about to leave the index.
bool Dispatcher::is_clearing_for_a_shed_tenant() const {
  return clears_index_first_ && !context_.tenants.shedder.shed().empty();
}

bool Dispatcher::must_stop() const {
  if (!is_replaying_) return live_.work.total() > work_limit_;
  const std::int64_t bytes = replay_.bytes + bytes_per_turn() - bytes_left_;
  return !must_deliver_one_ && (replay_.work.total() > work_limit_ || bytes > replay_bytes_limit_);
}

bool Dispatcher::on_check(std::uint32_t version, Work work, std::size_t event) {
  Account* const account = account_of(version);
  MatchingWork& totals = is_replaying_ ? replay_.work : live_.work;
  totals.add(account, work);
  if (totals.total() <= work_limit_) return true;
  if (!must_deliver_one_ || event > 0) return false;
  // A replay's first event is taking too long. It is abandoned only if the filters to blame are retired, or if their
  // tenant will be shed for it. Otherwise the replay would meet the same event in every turn.
  const Work work_to_blame = is_void(versions_[version]) ? totals.total() : totals.part_of(account);
  return work_to_blame <= most_work_of_a_replay();
}

/// Lets the index skip the filters of sessions that would not be sent the event. All sessions share the index, so every
/// replay would otherwise pay for the most expensive tenant's filters.
bool Dispatcher::wants(std::uint32_t version) const {
  if (is_void(versions_[version])) return false;
  const Session& session = *versions_[version].session;
  const bool is_served =
      is_replaying_ ? session.progress().replayed == replaying_.cursor : session.state == State::live;
  return is_served && !session.matching().has_overflowed;
}

void Dispatcher::on_walk(std::uint32_t version, Work work) {
  if (is_void(versions_[version])) walk_of_retired_ += work;
  Account* const account = account_of(version);
  (is_replaying_ ? replay_ : live_).work.add(account, work);
  const auto walk = std::ranges::find(walks_, account, &std::pair<Account*, Work>::first);
  if (walk == walks_.end())
    walks_.emplace_back(account, work);
  else
    walk->second += work;
}

/// A search is left out if its session would not be sent the event anyway, so a tenant that has fallen behind through
/// long strings costs the live events no more than short strings would.
Dispatcher::Verdict Dispatcher::run_long_check(std::uint32_t version, const LongCheck& check, std::size_t event) {
  if (has_deferred_ && event > 0) return Verdict::stop;
  if (!wants(version)) return Verdict::reject;
  // Matching resumes at the event where it stopped, so only progress on the first event of a group need be remembered.
  const std::size_t in_batch = event_ - replaying_.first_event;
  LongCheck::Progress afresh;
  LongCheck::Progress& progress = is_replaying_ && event == 0 ? replaying_.results->of(in_batch, version) : afresh;
  if (advance(version, check, progress)) return *progress.accepts ? Verdict::accept : Verdict::reject;

  // The tenant has had its share. A replay for that tenant alone can wait for the next turn. Live events and shared
  // replays cannot, so the session falls behind.
  if (is_replaying_ && !replaying_.is_shared) {
    if (event > 0) return Verdict::stop;
    replaying_.results->deferred(in_batch).push_back({version, check});
    has_deferred_ = true;
    return Verdict::reject;  // match() discards this group's matches.
  }
  Session& session = *versions_[version].session;
  session.delivery.edit().needs_own_replay = true;
  overflow(session);
  return Verdict::reject;
}

bool Dispatcher::advance(Version version, const LongCheck& check, LongCheck::Progress& progress) {
  constexpr Work kWorkOfASlice = 500'000;
  const Account* account = versions_[version].session->account;
  LongSearchShares& shares = (is_replaying_ ? replay_ : live_).long_searches;
  const Work live_share = context_.settings.matching_per_turn / 1ns / LongSearchShares::kShares;
  Stopwatch stopwatch(context_.work_clock);
  while (!progress.accepts && !shares.is_used_up(account, is_replaying_ ? replaying_.share : live_share)) {
    const Marker::Step step(check_marker, version);
    const Work estimated = check.advance(progress, kWorkOfASlice), measured = stopwatch.lap();
    shares.add(account, std::max(estimated, measured));
    measured_long_checks_ += measured;
  }
  return progress.accepts.has_value();
}

bool Dispatcher::finish_deferred_checks(Bytes event) {
  const std::size_t in_batch = event_ - replaying_.first_event;
  for (auto& deferred = replaying_.results->deferred(in_batch); !deferred.empty(); deferred.pop_back()) {
    const auto& [version, check] = deferred.back();
    if (wants(version) && !advance(version, check.on(EventView(event)), replaying_.results->of(in_batch, version)))
      return false;
  }
  return true;
}

/// A long walk waits for memory, and can take several times its estimate. A tenant whose walk is long even by the
/// estimate pays its part of the difference. That has a limit, since some of the time may have gone on something else.
void Dispatcher::charge_for_slow_walks(std::size_t events, Work measured, Work estimated, MatchingWork& work) {
  constexpr double kMostSlowdown = 6;
  if (measured <= estimated) return;
  for (const auto& [account, walk] : walks_)
    if (walk > events * MatchingWork::kMostOrdinaryWork)
      work.add(account, walk * (std::min(double(measured) / estimated, kMostSlowdown) - 1));
}

/// Other time that the estimates have missed still counts toward the end of the turn. Nothing says whose filters took
/// it, so no tenant is charged. Only half of that counts, since a busy machine's processors and caches are slower.
std::size_t Dispatcher::match(std::span<const Bytes> events, MatchingWork& work) {
  if (is_replaying_ && !finish_deferred_checks(events.front())) return 0;
  has_deferred_ = false;
  const Work before = work.total();
  measured_long_checks_ = 0;
  walks_.clear();
  Stopwatch stopwatch(context_.work_clock);
  index_.match(events, found_, this);
  const Work measured = stopwatch.lap() - measured_long_checks_, estimated = work.total() - before;
  charge_for_slow_walks(std::max<std::size_t>(found_.events(), 1), measured, estimated, work);
  work.add(nullptr, measured / 2 - std::min(measured / 2, work.total() - before));
  missed_by_estimates_ += work.total() - before - estimated;
  return has_deferred_ ? 0 : found_.events();
}

const Session* Dispatcher::session_at_work() const {
  if (const auto loading = load_marker_.subject()) return *loading;
  const auto version = check_marker.subject();
  return version && !is_void(versions_[*version]) ? versions_[*version].session : nullptr;
}

/// Events are matched in groups, because most of the index is out of the cache and the misses can then overlap.
template <class Deliver>
std::size_t Dispatcher::dispatch(const flow::EventList& events, std::size_t first, std::size_t end, Deliver&& deliver) {
  MatchingWork& work = is_replaying_ ? replay_.work : live_.work;
  wants_only_some = is_replaying_;  // Nearly every session wants live events, so there it is not worth asking.
  while (first < end && !must_stop()) {
    const std::size_t count = std::min(group_size_, end - first);
    for (std::size_t at = 0; at < count; ++at) bodies_[at] = events[first + at].publication.event;
    const std::size_t matched = match(std::span(bodies_).first(count), work);
    group_size_ = std::clamp<std::size_t>(matched < count ? matched : 2 * group_size_, 1, bodies_.size());
    if (matched == 0) break;
    for (const Version version : found_.all()) weir::prefetch(&versions_[version]);
    for (const Version version : found_.all()) weir::prefetch(versions_[version].session);
    for (std::size_t at = 0; at < matched; ++at) {
      ++event_;
      ++first;
      must_deliver_one_ = false;
      const Matches::Tags matches = found_[at];
      if (matches.empty()) continue;
      ++events_matched_;
      work.add_matches(matches.size(), [&](std::size_t index) { return account_of(matches[index]); });
      sort_by_session(matches);
      const flow::Event event = events[first - 1];
      for (Session* session : sessions_) deliver(event, *session);
      if (must_stop()) {
        work.count_undelivered(matched - at - 1);
        return first;
      }
    }
  }
  return first;
}

void Dispatcher::end_frames() {
  for (ClientConnection* connection : open_frames_) {
    ClientConnection::Output& output = connection->output.edit();
    end_frame(output);
    output.frame_start = ClientConnection::kNoFrame;
  }
  open_frames_.clear();
}

[[gnu::always_inline]] inline void Dispatcher::deliver_live(Session& session, const flow::Event& event) {
  if (session.state != State::live || session.matching().has_overflowed) return;
  const Match& first = matches_[session.matching().first_match];
  if (first.is_sole_and_steady && !session.matching().is_holding) [[likely]] {
    const wire::SubscriptionId id = first.id;
    return send(session, event, {&id, 1});
  }
  if (!collect(session, Phase::leaving, ids_) && !session.matching().is_holding) {
    // After a crash the open change batch may or may not be in force, so an event is sent now only if both outcomes
    // agree on it. The first on which they differ is held, and so are all later ones, to keep their order.
    collect(session, Phase::entering, ids_before_);
    session.matching.edit().is_holding = ids_ != ids_before_;
  }
  if (ids_.empty()) return;
  if (session.matching().is_holding)
    hold(session, event);
  else
    send(session, event, collected());
}

void Dispatcher::gather_live(const flow::Batch& batch) {
  if (batch.events.empty()) return;
  gathered_.append_fixed(batch.from);
  encode(gathered_, batch.events);
}

bool Dispatcher::deliver_live() {
  const std::uint64_t events = event_, matched = events_matched_;
  is_replaying_ = must_deliver_one_ = false;
  work_limit_ = context_.settings.matching_per_turn / 1ns / (is_clearing_for_a_shed_tenant() ? 16 : 1);
  bytes_left_ = bytes_per_turn() - live_.bytes;
  std::size_t arrived = 0;
  for (Reader in(gathered_.view()); !in.empty(); events_.clear_within_run()) {
    while (!in.empty() && events_.bytes() < kSliceBytes)
      events_.add({.from = in.fixed<Offset>(), .events = in.sized_bytes()});
    arrived += events_.size();
    dispatch(events_, 0, events_.size(),
             [&](const flow::Event& event, Session& session) { deliver_live(session, event); });
  }
  end_frames();
  events_.clear();
  gathered_.clear();
  live_.bytes = bytes_per_turn() - bytes_left_;
  live_.work.count_events(event_ - events, arrived);
  context_.telemetry.counters.events_pulled += event_ - events;
  context_.telemetry.counters.events_wanted += events_matched_ - matched;
  return event_ - events == arrived;
}

void Dispatcher::begin_replay(std::size_t replay_groups, bool is_shared) {
  const Work per_turn = context_.settings.matching_per_turn / 1ns;
  replaying_ = {.is_shared = is_shared, .share = std::max<Work>(per_turn / 8 / replay_groups, 1)};
  replay_.long_searches.clear();
  // A replay gets more time than the live events took, so that it gains on them.
  replay_work_limit_ = replay_.work.total() + std::min(per_turn / replay_groups, per_turn / 8 + 2 * live_.work.total());
  if (is_clearing_for_a_shed_tenant()) replay_work_limit_ = replay_.work.total();
  replay_bytes_limit_ = replay_.bytes + bytes_per_turn() / 4 / replay_groups;
}

std::size_t Dispatcher::deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                                         const Offsets& cursor, LongSearchResults& results, std::size_t end) {
  WEIR_CHECK(gathered_.empty());
  replaying_.cursor = &cursor;
  replaying_.results = &results;
  replaying_.first_event = event_ - first;
  is_replaying_ = true;
  // A replay may consist of any number of short batches, so not even one event of each is certain.
  constexpr Work kMostWorkBeyondLimit = 10'000'000;
  must_deliver_one_ = replay_.work.total() <= replay_work_limit_ + kMostWorkBeyondLimit;
  work_limit_ = replay_work_limit_;
  bytes_left_ = bytes_per_turn();
  const std::size_t next =
      dispatch(events, first, std::min(end, events.size()), [&](const flow::Event& event, Session& session) {
        if (session.progress().replayed != &cursor || session.matching().has_overflowed ||
            event.offset <= (*session.progress().sent)[stream])
          return;
        collect(session, Phase::leaving, ids_);
        send(session, event, collected());
      });
  end_frames();
  replay_.bytes += bytes_per_turn() - bytes_left_;
  context_.telemetry.counters.events_replayed += next - first;
  return next;
}

/// A replay runs as fast as it can, so its work says nothing about a tenant's rate. It counts only against a tenant
/// that caused the replay, or if a single event overran the turn. The latter applies even to a broker's only tenant,
/// since the broker could be taken for dead.
void Dispatcher::charge_tenants() {
  work_since_clearing_ += live_.work.total() + replay_.work.total();
  const bool is_shared = context_.tenants.accounts.has_several_in_use;
  for (const Account* account : live_.work.charge_tenants(context_.clock.now))
    if (is_shared) context_.tenants.shedder.on_matching_overload(account->name, context_.clock.now);
  for (const Account* account : replay_.work.charge_for_replays(most_work_of_a_replay(), is_shared, context_.clock.now))
    context_.tenants.shedder.on_matching_overload(account->name, context_.clock.now);
  live_.bytes = replay_.bytes = 0;
  live_.long_searches.clear();
}

void Dispatcher::hold(Session& session, const flow::Event& event) {
  const Settings& settings = context_.settings;
  Buffer& out = session.delivery.edit().held;
  if (out.size() > settings.hold_bytes || held_bytes_ > settings.edge_backlog_bytes) return overflow(session);
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  wire::DeltaEncoder::write_alone(out, event.publication);
  out.commit_to(write_recipient(out.room(most_recipient_bytes(ids_.size())), session.channel, collected()));
  ++context_.telemetry.counters.deliveries;
  wire::end_frame(out, start, wire::ClientType::deliveries);
  held_bytes_ += out.size() - start;
  ++context_.telemetry.counters.deliveries_held;
}

void Dispatcher::release(Session& session) {
  WEIR_CHECK(session.batch_size() == 0 && (session.delivery().held.empty() || session.state == State::live));
  if (!session.delivery().held.empty()) output(*session.connection).append(session.delivery().held.view());
  discard_held(session);
}

void Dispatcher::discard_held(Session& session) {
  WEIR_CHECK(held_bytes_ >= session.delivery().held.size());
  held_bytes_ -= session.delivery().held.size();
  session.delivery.edit().held.release();
  session.matching.edit().is_holding = false;
}

void Dispatcher::forget(ClientConnection& connection) {
  if (connection.output().buffer) std::erase(written_, &connection);
}

/// Clearing pauses after a large filter. Another tenant's change takes several turns, and would otherwise wait for one
/// such filter in each.
bool Dispatcher::rests_from_clearing() {
  constexpr Duration kRest = 20ms;
  if (has_cleared_a_large_filter_) next_clearing_ = context_.clock.now + kRest;
  has_cleared_a_large_filter_ = false;
  return context_.tenants.accounts.has_several_in_use && context_.tenants.shedder.shed().empty() &&
         !context_.clock.due(next_clearing_);
}

bool Dispatcher::take_out_of_index(std::span<const Version> versions, std::size_t& done, Work& work) {
  constexpr std::size_t kTogether = 16;
  const Work most = context_.settings.matching_per_turn / 1ns;
  while (done < versions.size() && work <= most) {
    Stopwatch stopwatch(context_.work_clock);
    const std::span<const Version> some = versions.subspan(done, std::min(kTogether, versions.size() - done));
    for (const Version version : some) prefetch(version);
    prefetch_index(some);
    for (const Version version : some) {
      Index::Handle& handle = versions_[version].handle;
      if (handle != kNone) index_.remove_one_of_many(std::exchange(handle, kNone));
      work += std::max(cost(version).work_to_load() / 4, stopwatch.lap());
      ++done;
      if (work > most) break;
    }
  }
  return done == versions.size();
}

/// Every session is waiting for these versions to leave the index, so that comes before the rest of their clearing.
bool Dispatcher::clear_index_first() {
  context_.clock.wake_at(context_.clock.now);
  Work work = 0;
  for (Departure& departure : departures_)
    if (!take_out_of_index(departure.versions, departure.out_of_index, work)) return false;
  return take_out_of_index(retired_, retired_out_of_index_, work);
}

void Dispatcher::end_turn() {
  WEIR_CHECK(open_frames_.empty());
  for (ClientConnection* connection : written_) connection->output.edit().buffer = nullptr;
  written_.clear();
  // Retired filters are still matched until they are cleared away, so clearing gets as much time as matching took.
  constexpr Work kLeastWork = 2'000'000;
  const Work matching = std::exchange(work_since_clearing_, 0);
  // The walk is only estimated, so it is compared with the other estimates and not with the time that was measured.
  const Work estimated_matching = matching - std::min(matching, std::exchange(missed_by_estimates_, 0));
  clears_index_first_ |= std::exchange(walk_of_retired_, 0) > std::max(kLeastWork, estimated_matching / 2);
  if (clears_index_first_) {
    clears_index_first_ = !clear_index_first();
    return;
  }
  const Work per_turn = context_.settings.matching_per_turn / 1ns;
  retire_departed(std::clamp(matching, per_turn / 8, per_turn / 2));
  if (matching < kLeastWork && (rests_from_clearing() || context_.puts_off())) return;
  constexpr std::size_t kTogether = 16;
  Work work = 0;
  Stopwatch stopwatch(retired_.empty() ? nullptr : context_.work_clock);
  for (std::size_t done = 0; !retired_.empty(); retired_.pop_back(), ++done) {
    if (work > std::max(kLeastWork, matching)) {
      has_cleared_a_large_filter_ = work > 2 * kLeastWork;
      return context_.clock.wake_at(context_.clock.now);
    }
    if (done % kTogether == 0) prefetch_index(std::span(retired_).last(std::min(kTogether, retired_.size())));
    const Version version = retired_.back();
    WEIR_CHECK(versions_[version].phase == Phase::retired);
    const Work estimated = forms_.work_to_load(forms_.remove(version), cost(version));
    remove_from_summary(version);
    if (versions_[version].handle != kNone) index_.remove(versions_[version].handle);
    versions_.erase(version);
    retired_out_of_index_ = std::min(retired_out_of_index_, retired_.size() - 1);
    work += std::max(estimated, stopwatch.lap());
  }
}

}  // namespace weir
