#include "session/dispatcher.h"

#include "wire/publication.h"

namespace weir {

using State = Session::State;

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

void Dispatcher::index(Version version, const Filter& filter, Phase phase) {
  versions_[version].handle = index_.add(filter, version);
  versions_[version].phase = phase;
}

void Dispatcher::retire(Version version) {
  if (std::exchange(versions_[version].phase, Phase::retired) != Phase::retired) retired_.push_back(version);
}

void Dispatcher::withdraw(Version version) {
  if (const Summary::Member member = std::exchange(versions_[version].member, kNone); member != kNone)
    summary_.remove(member);
}

void Dispatcher::match(Bytes publication) {
  ++event_;
  matches_.clear();
  sessions_.clear();
  index_.match(wire::Publication::read(publication).event, matches_);
  if (next_match_.size() < matches_.size()) next_match_.resize(2 * matches_.size());
  for (const Version version : matches_) __builtin_prefetch(&versions_[version]);
  for (std::uint32_t match = 0; match < matches_.size(); ++match) {
    const Entry& entry = versions_[matches_[match]];
    if (entry.phase == Phase::retired) continue;
    Session& session = *entry.session;
    const bool is_first = std::exchange(session.last_event, event_) != event_;
    if (is_first) sessions_.push_back(&session);
    next_match_[match] = is_first ? kNone : session.first_match;
    session.first_match = match;
  }
}

void Dispatcher::collect(const Session& session, Phase excluded) {
  ids_.clear();
  for (std::uint32_t match = session.first_match; match != kNone; match = next_match_[match])
    if (const Entry& entry = versions_[matches_[match]]; entry.phase != excluded) ids_.push_back(entry.id);
  if (ids_.size() > 1) std::ranges::sort(ids_);
}

/// Whether the event would be delivered differently before and after the session's window. Call after collect().
bool Dispatcher::window_matters(const Session& session) {
  ids_.swap(other_ids_);
  collect(session, Phase::entering);
  ids_.swap(other_ids_);
  return ids_ != other_ids_;
}

template <class Deliver>
void Dispatcher::for_each_event(const flow::Batch& batch, Deliver&& deliver) {
  Reader in(batch.events);
  for (flow::Event next = flow::Event::read(in); in.ok();) {
    const flow::Event event = std::exchange(next, flow::Event::read(in));
    index_.prefetch(wire::Publication::read(next.publication).event);
    if (event.position <= batch.from) continue;
    match(event.publication);
    deliver(event);
    for (Line* line : open_frames_) wire::end_frame(*line->output, line->frame_start);
    open_frames_.clear();
  }
}

void Dispatcher::deliver_live(const flow::Batch& batch) {
  for_each_event(batch, [&](const flow::Event& event) {
    ++context_.counters.events_pulled;
    context_.counters.events_wanted += !sessions_.empty();
    for (Session* session : sessions_) {
      if (session->state != State::live && session->state != State::catching_up) continue;
      collect(*session, Phase::leaving);
      // A crash could still settle the window either way, so the client may see only what is true of both outcomes.
      if (session->window && !session->is_holding) session->is_holding = window_matters(*session);
      if (ids_.empty()) continue;
      session->is_holding ? hold(*session, event.publication) : send(*session, event.publication);
    }
  });
}

void Dispatcher::deliver_replayed(const flow::Batch& batch, const Positions& cursor) {
  for_each_event(batch, [&](const flow::Event& event) {
    ++context_.counters.events_replayed;
    for (Session* session : sessions_) {
      if (session->replayed != &cursor || event.position <= (*session->sent)[batch.stream]) continue;
      collect(*session, Phase::leaving);
      send(*session, event.publication);
    }
  });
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

void Dispatcher::write_recipient(Buffer& out, const Session& session) {
  char* to = out.room((2 + ids_.size()) * kMaxVarintBytes);
  to = store_varint(store_varint(to, session.channel), ids_.size());
  for (const wire::SubscriptionId id : ids_) to = store_varint(to, zigzag(id));
  out.commit_to(to);
  ++context_.counters.deliveries;
}

void Dispatcher::send(Session& session, Bytes publication) {
  Line& line = *session.line;
  if (std::exchange(line.last_event, event_) != event_) {
    Buffer& out = output(line);
    line.frame_start = wire::begin_frame(out, wire::ClientType::deliveries);
    encode(out, publication);
    open_frames_.push_back(&line);
  }
  write_recipient(*line.output, session);
}

void Dispatcher::hold(Session& session, Bytes publication) {
  const Settings& settings = context_.settings;
  Buffer& out = session.held;
  if (out.size() > settings.hold_bytes || held_bytes_ > settings.edge_backlog_bytes) {
    if (overflowed_.empty() || overflowed_.back().get() != &session) overflowed_.push_back(session.shared_from_this());
    return;
  }
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  encode(out, publication);
  write_recipient(out, session);
  wire::end_frame(out, start);
  held_bytes_ += out.size() - start;
  ++context_.counters.deliveries_held;
}

void Dispatcher::release(Session& session) {
  if (!session.held.empty()) output(*session.line).append(session.held.view());
  discard_held(session);
}

void Dispatcher::discard_held(Session& session) {
  held_bytes_ -= session.held.size();
  session.held.release();
  session.is_holding = false;
}

void Dispatcher::forget(Line& line) {
  if (line.output) std::erase(written_, &line);
}

void Dispatcher::end_turn() {
  for (Line* line : written_) line->output = nullptr;
  written_.clear();
  for (int budget = 1024; !retired_.empty(); retired_.pop_back()) {
    if (--budget < 0) return context_.wake_at(context_.now);
    const Version version = retired_.back();
    withdraw(version);
    if (versions_[version].handle != kNone) index_.remove(versions_[version].handle);
    free_.push_back(version);
  }
}

}  // namespace weir
