#include "session/dispatcher.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace weir {

using State = Session::State;

namespace {
/// A client handles nothing of a frame until all of it has come.
constexpr std::size_t kLongFrameBytes = 32 << 10;
/// Events are made whole about this many bytes at a time, which stay in the nearest cache.
constexpr std::size_t kSliceBytes = 12 << 10;
}  // namespace

Dispatcher::Dispatcher(Context& context, Network& network, Summary& summary)
    : context_(context), network_(network), summary_(summary) {}

Version Dispatcher::announce(Session& session, wire::SubscriptionId id, const Filter& filter) {
  if (free_.empty()) {
    free_.push_back(versions_.size());
    versions_.emplace_back();
  }
  const Version version = free_.back();
  free_.pop_back();
  versions_[version] = {&session, id, kNone, summary_.add(filter), Phase::announced};
  return version;
}

void Dispatcher::index(Version version, const Filter& filter, Phase phase, Version like) {
  WEIR_CHECK(versions_[version].phase == Phase::announced && versions_[version].handle == kNone);
  WEIR_CHECK(like == kNoVersion || versions_[like].handle != kNone);
  versions_[version].handle =
      like == kNoVersion ? index_.add(filter, version) : index_.add_beside(versions_[like].handle, filter, version);
  versions_[version].phase = phase;
}

void Dispatcher::prefetch_index(std::span<const Version> versions) {
  boost::container::small_vector<Index::Handle, 64> handles;
  for (const Version version : versions) handles.push_back(versions_[version].handle);
  index_.prefetch({handles.data(), handles.size()});
}

void Dispatcher::retire(Version version) {
  if (std::exchange(versions_[version].phase, Phase::retired) != Phase::retired) retired_.push_back(version);
}

void Dispatcher::withdraw(Version version) {
  if (const Summary::Member member = std::exchange(versions_[version].member, kNone); member != kNone)
    summary_.remove(member);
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

void Dispatcher::sort_by_session(const BatchMatcher::Tags& matches) {
  sessions_.clear();
  if (matches_.size() < matches.size()) matches_.resize(2 * matches.size());
  for (std::uint32_t match = 0; match < matches.size(); ++match) {
    const Entry& entry = versions_[matches[match]];
    if (entry.phase == Phase::retired) continue;
    Session& session = *entry.session;
    const bool is_first = std::exchange(session.last_event, event_) != event_;
    if (is_first) sessions_.push_back(&session);
    matches_[match] = {entry.id, is_first ? kNone : session.first_match, entry.phase,
                       is_first && entry.phase == Phase::steady};
    session.first_match = match;
  }
  if (sessions_.size() < 2 || context_.operator_hash.empty()) return;
  // The index finds matches in an order that all firms' filters have shaped, so a client must not be shown that order.
  // Only sessions that share a connection could show it.
  const auto is_alone = [](const Session* session) { return session->line->sessions.size() == 1; };
  std::ranges::sort(std::ranges::partition(sessions_, is_alone), {}, &Session::channel);
}

[[gnu::always_inline]] inline bool Dispatcher::collect(const Session& session, Phase excluded, Ids& ids) const {
  bool all_steady = true;
  ids.clear();
  for (std::uint32_t match = session.first_match; match != kNone; match = matches_[match].next) {
    all_steady &= matches_[match].phase == Phase::steady;
    if (matches_[match].phase != excluded) ids.push_back(matches_[match].id);
  }
  if (ids.size() > 1) std::ranges::sort(ids);
  return all_steady;
}

Buffer& Dispatcher::output(Line& line) {
  line.has_unconfirmed = true;
  if (!line.output) {
    line.output = &network_.output(line.connection);
    line.written_at = context_.now;
    written_.push_back(&line);
  }
  return *line.output;
}

[[gnu::always_inline]] inline void Dispatcher::write_recipient(Buffer& out, const Session& session, Chosen ids) {
  char* to = out.room((3 + ids.size()) * kMaxVarintBytes);
  to = store_varint(store_varint(to, session.channel), ids.size());
  for (const wire::SubscriptionId id : ids) to = store_varint(to, zigzag(id));
  *to = 0;
  out.commit_to(to + 1);
  ++context_.counters.deliveries;
}

void Dispatcher::begin_frame(Line& line) {
  Buffer& out = output(line);
  line.frame_start == Line::kNoFrame ? open_frames_.push_back(&line) : wire::end_frame(out, line.frame_start);
  line.frame_start = wire::begin_frame(out, wire::ClientType::deliveries);
  line.abridger = {};
}

[[gnu::always_inline]] inline void Dispatcher::send(Session& session, const flow::Event& event, Chosen ids) {
  Line& line = *session.line;
  if (std::exchange(line.last_event, event_) == event_) {
    line.output->shrink_to(line.output->size() - 1);  // The list of sessions has not ended after all.
  } else {
    if (line.frame_start == Line::kNoFrame || line.output->size() - line.frame_start > kLongFrameBytes)
      begin_frame(line);
    line.abridger.write(*line.output, event.publication, event.kin);
  }
  write_recipient(*line.output, session, ids);
}

template <class Deliver>
void Dispatcher::dispatch(Deliver&& deliver) {
  const auto foresee = [&](const BatchMatcher::Tags& matches) {
    for (const Version version : matches) weir::prefetch(&versions_[version]);
    for (const Version version : matches) weir::prefetch(versions_[version].session);
  };
  matcher_.run(index_, events_.each(), foresee, [&](const flow::Event& event, const BatchMatcher::Tags& matches) {
    ++event_;
    if (matches.empty()) return;
    ++events_matched_;
    sort_by_session(matches);
    for (Session* session : sessions_) deliver(event, *session);
  });
  events_.clear();
}

void Dispatcher::end_frames() {
  for (Line* line : open_frames_) wire::end_frame(*line->output, std::exchange(line->frame_start, Line::kNoFrame));
  open_frames_.clear();
}

[[gnu::always_inline]] inline void Dispatcher::deliver_live(Session& session, const flow::Event& event) {
  if (session.state != State::live) return;
  const Match& first = matches_[session.first_match];
  if (first.is_sole_and_steady && !session.is_holding) [[likely]]
    return send(session, event, {&first.id, 1});
  if (!collect(session, Phase::leaving, ids_) && !session.is_holding) {
    // A crash could still settle the window either way, so the client may see only what is true of both outcomes.
    collect(session, Phase::entering, ids_before_);
    session.is_holding = ids_ != ids_before_;
  }
  if (!ids_.empty()) session.is_holding ? hold(session, event) : send(session, event, collected());
}

void Dispatcher::gather_live(const flow::Batch& batch) {
  if (batch.events.empty()) return;
  gathered_.append_fixed(batch.from);
  encode(gathered_, batch.events);
}

void Dispatcher::deliver_live() {
  const std::uint64_t events = event_, matched = events_matched_;
  for (Reader in(gathered_.view()); !in.empty();) {
    while (!in.empty() && events_.bytes() < kSliceBytes)
      events_.add({.from = in.fixed<Position>(), .events = in.sized_bytes()});
    dispatch([&](const flow::Event& event, Session& session) { deliver_live(session, event); });
  }
  end_frames();
  gathered_.clear();
  context_.counters.events_pulled += event_ - events;
  context_.counters.events_wanted += events_matched_ - matched;
}

void Dispatcher::deliver_replayed(const flow::Batch& batch, const Positions& cursor) {
  WEIR_CHECK(gathered_.empty());
  const std::uint64_t events = event_;
  events_.add(batch);
  dispatch([&](const flow::Event& event, Session& session) {
    if (session.replayed != &cursor || event.position <= (*session.sent)[batch.stream]) return;
    collect(session, Phase::leaving, ids_);
    send(session, event, collected());
  });
  end_frames();
  context_.counters.events_replayed += event_ - events;
}

void Dispatcher::hold(Session& session, const flow::Event& event) {
  const Settings& settings = context_.settings;
  Buffer& out = session.held;
  if (out.size() > settings.hold_bytes || held_bytes_ > settings.edge_backlog_bytes) {
    if (overflowed_.empty() || overflowed_.back().get() != &session) overflowed_.push_back(&session);
    return;
  }
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  wire::Abridger::write_alone(out, event.publication);
  write_recipient(out, session, collected());
  wire::end_frame(out, start);
  held_bytes_ += out.size() - start;
  ++context_.counters.deliveries_held;
}

void Dispatcher::release(Session& session) {
  WEIR_CHECK(session.window == 0 && (session.held.empty() || session.state == State::live));
  if (!session.held.empty()) output(*session.line).append(session.held.view());
  discard_held(session);
}

void Dispatcher::discard_held(Session& session) {
  WEIR_CHECK(held_bytes_ >= session.held.size());
  held_bytes_ -= session.held.size();
  session.held.release();
  session.is_holding = false;
}

void Dispatcher::forget(Line& line) {
  if (line.output) std::erase(written_, &line);
}

void Dispatcher::end_turn() {
  WEIR_CHECK(open_frames_.empty());
  for (Line* line : written_) line->output = nullptr;
  written_.clear();
  if (context_.puts_off()) return;
  constexpr std::size_t kMostInATurn = 1024, kTogether = 16;
  for (std::size_t done = 0; !retired_.empty(); retired_.pop_back(), ++done) {
    if (done == kMostInATurn) return context_.wake_at(context_.now);
    if (done % kTogether == 0) prefetch_index(std::span(retired_).last(std::min(kTogether, retired_.size())));
    const Version version = retired_.back();
    WEIR_CHECK(versions_[version].phase == Phase::retired);
    withdraw(version);
    if (versions_[version].handle != kNone) index_.remove(versions_[version].handle);
    free_.push_back(version);
  }
}

}  // namespace weir
