#include "client/core.h"

#include <fmt/format.h>

#include <set>

#include "client/admin_requests.h"
#include "client/broker_finder.h"
#include "client/confirmations.h"
#include "client/delivery_hold.h"
#include "client/inbox.h"
#include "client/round_trip_check.h"
#include "protocol/client/answers.h"

namespace weir::client {

using Intent = Channel::Intent;

/// This is room for an event that matches a hundred million subscriptions.
constexpr std::size_t kMaxJoinedFrameBytes = 1 << 30;

constexpr std::size_t kHeldBytesInATurn = 256 << 10;

template <class Type, class... Others>
constexpr bool kIsOneOf = (std::is_same_v<Type, Others> || ...);

struct Core::Parts {
  Parts(ClientOptions options, Network& network)
      : book(options.servers, options.is_inside_first_server),
        links(network, book, std::move(options.credential), std::move(options.on_unreachable)),
        random(options.seed),
        confirmations(std::move(options.on_checkpoint), links, inbox, now),
        session_suffix(std::move(options.session_suffix)) {
    for (const std::string& address : options.forwarders) book.learn(address);
  }

  Channel::Identity new_identity() { return {++last_serial, random.next() | 1, rank}; }
  std::string random_name(Bytes prefix) { return fmt::format("{}{:012x}", prefix, random.next() >> 16); }

  template <class Kind>
  Kind& adopt(std::unique_ptr<Kind> channel) {
    Kind& adopted = *channel;
    channels.emplace(adopted.serial(), std::move(channel));
    adopted.mark_dirty();
    return adopted;
  }

  // ---- Frames from brokers. Each returns false if the broker has broken the protocol. ----

  bool on_frame(Link& link, Bytes frame);
  /// `follows_held` says that earlier frames are still held.
  FrameOutcome take_frame(Link& link, Bytes frame, bool follows_held);
  template <class Message>
  bool must_be_held(const Link& link, const Message& message, bool follows_held) const;
  void take_held_frames();
  bool handle(Link& link, const wire::Welcome& welcome);
  bool handle(Link& link, const wire::Opened& opened);
  bool handle(Link& link, const wire::StandingBy& standing_by);
  bool handle(Link& link, const wire::Redirect& redirect);
  bool handle(Link& link, const wire::Answered& answered);
  bool handle(Link& link, const wire::Receipt& receipt) {
    if (Channel* channel = channel_at(link, receipt.channel)) channel->on_receipt(receipt);
    return true;
  }
  bool handle(Link& link, const wire::Refused& refused);
  bool handle(Link& link, const wire::Checkpoint& checkpoint);
  bool handle(Link& link, const wire::Ended& ended);
  bool handle(Link& link, const wire::Reply& reply) {
    admin_requests.on_reply(link, reply);
    return true;
  }
  bool handle(Link& link, const wire::Heartbeat& heartbeat) {
    if (auto* session = dynamic_cast<SessionChannel*>(channel_at(link, heartbeat.channel))) {
      if (session->search.current.link == &link) finder.on_wait_explained(*session, heartbeat.is_in_touch);
      session->report_wait(heartbeat.waiting_for);
    }
    return true;
  }
  bool handle(Link& link, const wire::NoRoom& notice) {
    if (Channel* channel = channel_at(link, notice.channel)) {
      channel->search.lacks_room = true;
      channel->mark_dirty();
    }
    return true;
  }
  bool handle(Link& link, const wire::SnapshotRow& row) { return pass_to_session(link, row); }
  bool handle(Link& link, const wire::SnapshotIncomplete& notice) { return pass_to_session(link, notice); }
  bool handle(Link& link, const wire::Left& left) {
    confirmations.announce();
    return !left.source.empty() && left.source.size() <= UINT8_MAX && pass_to_session(link, left);
  }
  bool handle(Link& link, const wire::Existed& existed) { return pass_to_session(link, existed); }
  bool handle(Link& link, const wire::Listed& page) { return pass_to_session(link, page); }
  bool handle(Link& link, const wire::SnapshotOutdated& notice) { return pass_to_session(link, notice); }
  bool handle(Link& link, const wire::BookmarkSaved& saved) { return pass_to_session(link, saved); }
  bool handle(Link& link, const wire::CaughtUp& notice) {
    const Listener* listener = link.sessions.find(notice.channel).listener;
    if (listener && listener->bookmarked) confirmations.on_caught_up(*listener->bookmarked);
    return pass_to_session(link, notice);
  }
  bool handle(Link& link, const wire::Position& position) {
    if (position.token.size() > wire::kMaxPositionBytes) return false;
    link.position.take(position, [&](wire::Channel number) {
      Channel* channel = channel_at(link, number);
      return channel ? channel->position_on(link) : nullptr;
    });
    return true;
  }
  bool pass_to_session(Link& link, const auto& message) {
    Channel* channel = channel_at(link, message.channel);
    if (!channel || !channel->listening()) return true;
    if (channel->role() != wire::Role::subscriber || channel->search.current.link != &link) return false;
    static_cast<SessionChannel*>(channel)->on(message);
    return true;
  }
  bool handle(Link& link, const wire::Part& part);
  bool handle(Link& link, const wire::Pong& pong) {
    link.last_pong = pong.number;
    return pong.number <= link.last_ping;
  }

  /// Returns null if the number is no longer in use, which is normal after a Close.
  Channel* channel_at(const Link& link, wire::Channel number) const {
    const auto found = link.channels.find(number);
    if (found == link.channels.end()) return nullptr;
    prefetch(found->second, sizeof(SessionChannel));  // Handling an answer reads most of it.
    return found->second;
  }

  void send_signs_of_life();

  /// Closes a link. Its channels look for another broker if the error is `unavailable`, and otherwise end with that
  /// error.
  void on_link_failed(Link& link, const Error& error, Loss how = Loss::failed);
  void switch_to_successful_trials();
  void end(Channel& channel, Error error);

  // ---- The end of a turn ----

  void advance_dirty_channels();
  void advance(Channel& channel);
  void send_requests(Channel& channel, Link& link, wire::Channel number);
  void finish_closing(Channel& channel);
  void leave_unless_listening(Channel& channel);
  void destroy(Channel& channel);

  Instant now, next_timeout = kNever;
  AddressBook book;
  Links links;
  SplitMix random;
  Inbox inbox;
  DeliveryHold hold{links};
  BrokerFinder finder{links, book, random, now};
  AdminRequests admin_requests{links, book};
  RoundTripCheck round_trip_check{links, book};
  DirtyChannels dirty_channels, channels_in_progress;
  std::map<std::uint64_t, std::unique_ptr<Channel>> channels;
  std::uint64_t last_serial = 0;
  wire::Rank rank = wire::kNoRank;
  bool pause_wanted = false, has_tried_held_frames = false;
  Instant next_sign_of_life = kNever;  ///< Set while some publisher answers probes.

  Confirmations confirmations;
  std::string session_suffix;
};

bool Core::Parts::on_frame(Link& link, Bytes frame) {
  if (frame.empty()) return false;
  link.liveness_timer.heard(now);
  const auto type = static_cast<wire::ClientType>(frame.front());
  if (!link.welcomed && type != wire::ClientType::welcome && type != wire::ClientType::ended) return false;
  if (!link.parts.empty() && type != wire::ClientType::part) return false;
  has_tried_held_frames &= hold.has_frames();
  const FrameOutcome outcome = take_frame(link, frame, hold.has_frames());
  return outcome == FrameOutcome::handled || (outcome == FrameOutcome::held && hold.keep(link, frame));
}

FrameOutcome Core::Parts::take_frame(Link& link, Bytes frame, bool follows_held) {
  if (static_cast<wire::ClientType>(frame.front()) == wire::ClientType::deliveries) {
    if (follows_held) return FrameOutcome::held;
    confirmations.announce();  // Otherwise it could not be confirmed until these events had been handled too.
    return inbox.deliver(link, frame.substr(1));
  }
  FrameOutcome outcome = FrameOutcome::malformed;
  wire::dispatch<wire::Answered, wire::Receipt, wire::Checkpoint, wire::Heartbeat, wire::Refused, wire::Welcome,
                 wire::Opened, wire::Redirect, wire::Ended, wire::Reply, wire::Part, wire::Pong, wire::StandingBy,
                 wire::SnapshotRow, wire::SnapshotIncomplete, wire::Left, wire::Existed, wire::Listed, wire::CaughtUp,
                 wire::Position, wire::BookmarkSaved, wire::SnapshotOutdated, wire::NoRoom>(
      frame, [&](const auto& message) {
        if (must_be_held(link, message, follows_held))
          outcome = FrameOutcome::held;
        else if (handle(link, message))
          outcome = FrameOutcome::handled;
      });
  return outcome;
}

/// Whatever has its place among a session's deliveries keeps that place. All else overtakes them.
template <class Message>
bool Core::Parts::must_be_held(const Link& link, const Message& message, bool follows_held) const {
  if constexpr (kIsOneOf<Message, wire::Checkpoint, wire::Position>) {
    return follows_held;
  } else if constexpr (kIsOneOf<Message, wire::Welcome, wire::Heartbeat, wire::Pong, wire::Reply, wire::Part,
                                wire::Listed, wire::BookmarkSaved>) {
    return false;
  } else {
    // An answer may give the application a snapshot.
    const bool would_deliver = kIsOneOf<Message, wire::Left, wire::Answered, wire::Refused> && inbox.is_holding();
    if (!follows_held && !would_deliver) return false;
    const auto* session = dynamic_cast<const SessionChannel*>(channel_at(link, message.channel));
    // A search takes several steps, and the session would count as away while each waited its turn.
    if (std::is_same_v<Message, wire::Redirect> && session && session->search.current.link != &link) return false;
    return session && (follows_held ? session->listening() : session->listener().listening);
  }
}

void Core::Parts::take_held_frames() {
  // Even during the hold, the first try notes how far a frame has been delivered, and a stopped session's frames can
  // go.
  if (std::exchange(has_tried_held_frames, true) && inbox.is_holding() && dirty_channels.empty()) return;
  for (std::size_t bytes = 0; hold.has_frames() && !pause_wanted && bytes < kHeldBytesInATurn;) {
    confirmations.expect_slow_progress();
    const auto& [connection, frame] = hold.oldest();
    bytes += frame.size();
    Link* const link = links.find(connection);
    const FrameOutcome outcome = link ? take_frame(*link, frame, /*follows_held=*/false) : FrameOutcome::handled;
    if (outcome == FrameOutcome::held) return;
    hold.drop_oldest();
    if (outcome == FrameOutcome::malformed) on_link_failed(*link, {Code::unavailable, "the broker broke the protocol"});
  }
}

bool Core::Parts::handle(Link& link, const wire::Part& part) {
  link.parts += part.bytes;
  if (link.parts.empty() || link.parts.size() > kMaxJoinedFrameBytes) return false;
  if (part.bytes_to_follow > 0) return true;
  const std::string whole = std::exchange(link.parts, {});
  return static_cast<wire::ClientType>(whole.front()) != wire::ClientType::part && on_frame(link, whole);
}

bool Core::Parts::handle(Link& link, const wire::Welcome& welcome) {
  if (!wire::highest_common(wire::kClientVersions, {welcome.version, welcome.version})) {
    on_link_failed(link, {Code::protocol_error, "the broker speaks another version of Weir's client protocol"},
                   Loss::refused);
    return true;
  }
  const bool is_first = !link.welcomed;
  links.on_welcome(link, welcome, now);
  if (is_first) finder.on_welcome(link);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Opened& opened) {
  Channel* channel = channel_at(link, opened.channel);
  if (!channel) return true;
  if (channel->search.current.link == &link) return false;
  if (!channel->listening()) return !channel->search.erasing;
  if (!channel->on_opened(opened)) return false;
  if (auto* session = dynamic_cast<SessionChannel*>(channel)) {
    link.sessions.add({opened.channel, session->listener().column, &session->listener()});
    confirmations.on_opened(*session);
  }
  link.position.on_opened(opened.channel);
  finder.on_opened(*channel, link, opened);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::StandingBy& standing_by) {
  Channel* channel = channel_at(link, standing_by.channel);
  // If it has the name, this answers an earlier Open at a broker that has yet to hear of that.
  if (!channel || !channel->listening() || channel->search.ever_opened) return true;
  auto* publisher = dynamic_cast<PublisherChannel*>(channel);
  if (!publisher || !publisher->may_stand_by()) return false;
  if (!standing_by.receipt.empty()) channel->search.receipt = standing_by.receipt;
  publisher->on_standing_by(standing_by);
  finder.on_standing_by(*channel, link);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Redirect& redirect) {
  if (Channel* channel = channel_at(link, redirect.channel)) finder.on_redirect(*channel, link, redirect);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Answered& answered) {
  links.on_answered(link, answered.channel, answered.through, now);
  Channel* channel = channel_at(link, answered.channel);
  if (!channel || !channel->listening()) return true;
  channel->search.is_awaited |= answered.is_awaited;
  if (answered.is_probe && channel->role() == wire::Role::publisher)
    static_cast<PublisherChannel*>(channel)->keep_alive();
  return channel->search.current.link == &link && channel->complete(answered.through, Code::ok, {});
}

bool Core::Parts::handle(Link& link, const wire::Refused& refused) {
  links.on_answered(link, refused.channel, refused.last, now);
  Channel* channel = channel_at(link, refused.channel);
  if (!channel || !channel->listening()) return true;
  const bool is_valid = channel->search.current.link == &link && refused.code != Code::ok && refused.first > 0 &&
                        refused.first <= refused.last && refused.last <= channel->outbox().ever_sent();
  return is_valid && channel->complete(refused.first - 1, Code::ok, {}) &&
         channel->complete(refused.last, refused.code, refused.message);
}

bool Core::Parts::handle(Link& link, const wire::Checkpoint& checkpoint) {
  confirmations.on_checkpoint(link, checkpoint);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Ended& ended) {
  if (ended.code == Code::ok) return false;
  const Error error{ended.code, std::string(ended.message)};
  if (ended.channel == 0) {
    on_link_failed(link, error, Loss::refused);
  } else if (Channel* channel = channel_at(link, ended.channel)) {
    finder.forget(*channel, link);
    // If we have yet to ask for the session to be deleted, this ends only the earlier channel, and we still have to
    // ask.
    if (channel->intent() == Intent::erase && !channel->search.erasing) return true;
    if (ended.refuses_requests) channel->complete(channel->outbox().ever_sent(), error.code, error.message);
    const bool was_requested =
        channel->search.erasing && (error.code == Code::session_deleted || error.code == Code::no_such_session);
    // If the session was seen, another of our own Opens may be what deleted it.
    channel->search.found_no_session = error.code == Code::no_such_session && !wire::is_held(channel->search.claim);
    end(*channel, was_requested ? Error{Code::closed, "the session is deleted"} : error);
  }
  return true;
}

void Core::Parts::on_link_failed(Link& link, const Error& error, Loss how) {
  const std::unique_ptr<Link> lost = how == Loss::timed_out ? links.give_up(link, now) : links.remove(link);
  hold.forget(link);
  links.note_failure(link, error.message, how == Loss::refused, now);
  admin_requests.on_link_lost(link, error, how);
  const std::map<wire::Channel, Channel*> orphans(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : orphans) {
    // A client that has been served waits for room, since its own lost connections may be what fills the quota.
    const bool awaits_room =
        error.code == Code::quota_exceeded && (channel->search.ever_opened || channel->search.has_stood_by);
    const bool is_open_elsewhere = channel->search.open() && channel->search.current.link != &link;
    if (error.code == Code::unavailable || awaits_room || (is_open_elsewhere && error.code == Code::protocol_error)) {
      finder.on_link_lost(*channel, link, error.message);
    } else {
      finder.forget(*channel, link);
      end(*channel, error);
    }
  }
}

void Core::Parts::switch_to_successful_trials() {
  for (const std::unique_ptr<Link>& replaced : links.review_trials(now)) {
    admin_requests.on_link_lost(*replaced, {Code::unavailable, "no answer"}, Loss::timed_out);
    const std::map<wire::Channel, Channel*> orphans(replaced->channels.begin(), replaced->channels.end());
    for (const auto& [number, channel] : orphans) finder.on_link_replaced(*channel, *replaced);
  }
}

void Core::Parts::end(Channel& channel, Error error) {
  const auto* publisher = dynamic_cast<PublisherChannel*>(&channel);
  if (const Attempt& current = channel.search.current;
      publisher && publisher->announces_closing() && current.link && error.code == Code::closed)
    links.send(*current.link, wire::Close{.channel = current.number, .is_final = true});
  finder.stop(channel);
  channel.end(std::move(error));
}

void Core::Parts::advance_dirty_channels() {
  channels_in_progress.swap(dirty_channels);
  for (Channel* channel : channels_in_progress) {
    if (channel->intent() != Intent::release) channel->complete_local_refusals();
    channel->is_dirty = false;
    advance(*channel);
  }
  channels_in_progress.clear();
  // The callbacks above may have released sessions. Close those now, so that the next Confirm does not apply to them.
  for (Channel* channel : dirty_channels) leave_unless_listening(*channel);
}

void Core::Parts::advance(Channel& channel) {
  if (channel.intent() == Intent::close) finish_closing(channel);
  // A callback has just released it, so it is in the next list.
  if (channel.is_dirty && channel.intent() == Intent::release) return;
  leave_unless_listening(channel);
  if (channel.intent() == Intent::release) return destroy(channel);
  if (channel.ended()) return;
  if (channel.search.has_met_old_broker)
    return end(channel,
               {Code::invalid_request, "this broker knows no sequence epochs or times to live; upgrade the brokers"});
  if (channel.fatal_refusal() && channel.listening()) return end(channel, *channel.fatal_refusal());

  if (const Attempt& current = channel.search.current; current.link) {
    if (channel.has_to_send()) send_requests(channel, *current.link, current.number);
    finder.expect_answers(channel);
  } else if (channel.search.idle()) {
    if (book.given_count() == 0) return end(channel, {Code::invalid_config, "no server was given"});
    if (auto error = channel.check_options()) return end(channel, std::move(*error));
    finder.start(channel);
  }
}

void Core::Parts::send_requests(Channel& channel, Link& link, wire::Channel number) {
  if (channel.intent() != Intent::run) return channel.send(links.output(link), number);
  if (channel.role() == wire::Role::publisher) {
    // An application that waits for each answer before its next event gains nothing from lingering.
    const bool is_alone = std::exchange(link.last_to_publish, number) == number && !channel.outbox().awaits_broker();
    channel.send(is_alone ? links.output(link) : links.output_for_events(link, now), number);
    if (channel.outbox().awaits_broker()) links.on_events_added(link, {number, channel.outbox().ever_sent(), now});
    return;
  }
  // Only changes linger. A bookmark brings no answer of the kind that would release the next one.
  if (channel.unanswered() == 0 || static_cast<SessionChannel&>(channel).has_bookmark_to_send())
    return channel.send(links.output(link), number);
  const bool fills_its_window = channel.unanswered() >= wire::kMaxUnansweredChanges;
  channel.send(fills_its_window ? links.output(link) : links.output_for_changes(link, number, now), number);
  links.on_changes_added(link, {number, channel.outbox().ever_sent(), now});
}

void Core::Parts::finish_closing(Channel& channel) {
  auto* session = dynamic_cast<SessionChannel*>(&channel);
  if (session) {
    if (session->temporary() && session->unanswered() == 0) session->erase();
    if (auto ending = session->ending_without_bookmark()) end(channel, std::move(*ending));
    return;  // Any other sends a graceful Close in send().
  }
  const auto& publisher = static_cast<const PublisherChannel&>(channel);
  if (publisher.unanswered() > 0 || !publisher.is_open_answered()) return;
  if (const Attempt& current = channel.search.current; current.link && publisher.has_unreported_refusal())
    publisher.send_empty_publish(links.output(*current.link), current.number);
  end(channel, {Code::closed, "the publisher is closed"});
}

void Core::Parts::leave_unless_listening(Channel& channel) {
  if (channel.listening()) return;
  if (channel.intent() == Intent::erase) {
    if (channel.search.erasing) return;  // It has left already, and its pending Opens ask for the deletion.
    channel.search.erasing = true;
    // A claim that was heard while opening may have come from a deposed primary.
    if (!channel.search.ever_opened) channel.search.claim = wire::kUnclaimed;
  }
  finder.stop(channel);
}

void Core::Parts::destroy(Channel& channel) {
  if (auto* session = dynamic_cast<SessionChannel*>(&channel)) {
    confirmations.forget(*session);
    inbox.remove(session->listener());
  }
  // The channel's callbacks may own other channels, so it is taken out of the map before it is destroyed.
  channels.extract(channel.serial());
}

Core::Core(ClientOptions options, Network& network) : parts_(std::make_unique<Parts>(std::move(options), network)) {}

Core::~Core() = default;

void Core::prefetch_for_turn(int step) const {
  if (step == 0) return prefetch(parts_.get(), sizeof(Parts));
  for (const auto& link : parts_->links.all()) {
    if (step == 1)
      prefetch(link.get(), sizeof(Link));
    else
      link->sessions.prefetch(/*most_bytes=*/64);
  }
  if (step == 2) parts_->inbox.prefetch_for_turn();
}

void Core::begin_turn(Instant now) {
  parts_->now = now;
  parts_->inbox.set_now(now);
  if (parts_->inbox.is_holding()) parts_->inbox.set_holding(parts_->hold.review());
}

/// A stream's probes go unread during a pause, and can wait behind a session's deliveries. It would then give our
/// publishers' names to their standbys.
void Core::Parts::send_signs_of_life() {
  next_sign_of_life = kNever;
  const bool has_session =
      std::ranges::any_of(channels, [](const auto& entry) { return entry.second->role() == wire::Role::subscriber; });
  std::set<const Link*> served;
  for (const auto& [serial, channel] : channels) {
    const auto* publisher = dynamic_cast<PublisherChannel*>(channel.get());
    if (!publisher || !publisher->is_probed() || channel->ended()) continue;
    next_sign_of_life = now + kBetweenSignsOfLife;
    const Attempt& current = channel->search.current;
    if (!current.link || !channel->listening()) continue;
    // This costs the stream no entry, since no channel has that number.
    if ((links.paused() || has_session) && served.insert(current.link).second)
      links.send(*current.link, wire::Publish{.channel = 0});
  }
}

Instant Core::end_turn() {
  Parts& parts = *parts_;
  const Instant now = parts.now;
  if (parts.hold.has_frames()) parts.take_held_frames();
  // Pause first, so that no broker is taken for silent in a turn in which its socket was not read.
  if (parts.pause_wanted) parts.links.pause(true, now);
  while (Link* link = parts.links.find_dialled(now)) parts.finder.on_dialled(*link);
  while (Link* link = parts.links.find_silent(now)) {
    parts.on_link_failed(*link, {Code::unavailable, link->welcomed ? "the broker went silent" : "no answer"},
                         Loss::timed_out);
  }
  while (Link* link = parts.links.find_stalled(now))
    parts.on_link_failed(*link, {Code::unavailable, "our packets do not reach the broker"}, Loss::timed_out);
  while (Link* link = parts.links.find_overdue(now)) parts.finder.on_overdue(*link);
  parts.confirmations.announce();
  parts.admin_requests.run(now);
  parts.advance_dirty_channels();
  parts.confirmations.send();
  parts.links.pause(parts.pause_wanted, now);
  if (!parts.links.paused()) {
    parts.switch_to_successful_trials();
    parts.finder.run();
  }
  if (parts.round_trip_check.is_running()) parts.round_trip_check.send_pings();

  if (now >= parts.next_sign_of_life) parts.send_signs_of_life();
  const Instant due = std::min({parts.links.end_turn(now), parts.admin_requests.due(now), parts.next_sign_of_life});
  parts.next_timeout = parts.links.paused() ? due : std::min(due, parts.finder.due());
  if (!parts.dirty_channels.empty()) return now;
  Instant held_due = kNever;
  if (parts.hold.has_frames() && !parts.pause_wanted)
    held_due = parts.inbox.is_holding() ? now + DeliveryHold::kPollInterval : now;
  return std::min({parts.next_timeout, parts.links.lingers_until(), parts.confirmations.due(), held_due});
}

void Core::work_during_callback(Instant now) {
  Parts& parts = *parts_;
  // These leave their links only when the turn ends, and no Confirm may apply to them.
  for (const auto& [serial, channel] : parts.channels)
    if (const Attempt& current = channel->search.current; current.link && !channel->listening())
      parts.links.send(*current.link, wire::Close{.channel = current.number});

  const Instant turn_began = std::exchange(parts.now, now);
  parts.confirmations.send_during_callback();
  parts.now = turn_began;
  parts.links.parked().send_signs_of_life(now);

  for (const auto& [serial, channel] : parts.channels) {
    const Attempt& current = channel->search.current;
    if (!current.link || !channel->listening()) continue;
    channel->send(parts.links.output(*current.link), current.number);
    channel->send_ahead(parts.links.output(*current.link), current.number);
  }
}

void Core::call_between_deliveries(std::function<void()> between) {
  parts_->inbox.call_between_deliveries(std::move(between));
}

Instant Core::next_timeout() const { return parts_->next_timeout; }

void Core::on_frame(ConnectionId connection, Bytes frame) {
  Link* link = parts_->links.find(connection);
  if (link && !parts_->on_frame(*link, frame))
    parts_->on_link_failed(*link, {Code::unavailable, "the broker broke the protocol"});
}

void Core::on_closed(ConnectionId connection) {
  parts_->links.parked().on_closed(connection);
  Link* link = parts_->links.find(connection);
  if (link)
    parts_->on_link_failed(*link, {Code::unavailable, link->welcomed ? "the connection closed" : "cannot connect"});
}

void Core::on_failed(ConnectionId connection, const Error& error) {
  parts_->links.parked().on_closed(connection);
  if (Link* link = parts_->links.find(connection)) parts_->on_link_failed(*link, error);
}

PublisherChannel& Core::open_publisher(PublisherOptions options) {
  const bool is_generated = options.name.empty();
  if (is_generated) options.name = parts_->random_name(wire::kUnnamedPublisher);
  PublisherChannel& publisher = parts_->adopt(std::make_unique<PublisherChannel>(
      std::move(options), parts_->new_identity(), parts_->dirty_channels, is_generated));
  if (publisher.is_probed())
    parts_->next_sign_of_life = std::min(parts_->next_sign_of_life, parts_->now + kBetweenSignsOfLife);
  return publisher;
}

SessionChannel& Core::open_session(SessionOptions options) {
  const bool temporary = options.name.empty();
  if (temporary)
    options.name = parts_->random_name(wire::kTemporaryMark + std::string("sub-")) + parts_->session_suffix;
  return parts_->adopt(std::make_unique<SessionChannel>(std::move(options), temporary, parts_->inbox,
                                                        parts_->new_identity(), parts_->dirty_channels));
}

void Core::set_rank(wire::Rank rank) { parts_->rank = rank; }

void Core::release(Channel& channel) { channel.set_intent(Intent::release); }

void Core::ask(std::string json, Duration timeout, std::function<void(Result<std::string>)> on_reply) {
  parts_->admin_requests.add(std::move(json), timeout, std::move(on_reply));
}

void Core::begin_round_trip_check() { parts_->round_trip_check.begin(); }

std::string Core::awaited_broker() {
  for (const auto& [serial, channel] : parts_->channels)
    if (const Bytes address = parts_->round_trip_check.awaited_by(*channel); !address.empty())
      return std::string(address);
  parts_->round_trip_check.finish();
  return {};
}

Checkpoint Core::checkpoint() { return parts_->confirmations.issue(); }

bool Core::confirm(Checkpoint checkpoint) { return parts_->confirmations.confirm(checkpoint); }

void Core::stop(SessionChannel& session) { parts_->confirmations.stop(session); }

void Core::pause_reading(bool paused) { parts_->pause_wanted = paused; }

void Core::hold_deliveries_during(std::weak_ptr<void> overflow) {
  parts_->hold.hold_during(std::move(overflow));
  parts_->inbox.set_holding(true);
}

void Core::note_dropped_by_callback(const Error& why) {
  for (const auto& [serial, channel] : parts_->channels)
    if (channel->is_answering()) return channel->note_dropped(why);
  for (const auto& [serial, channel] : parts_->channels)
    if (channel->role() == wire::Role::subscriber) channel->note_dropped(why);
}

bool Core::has_links() const { return !parts_->links.all().empty(); }

std::size_t Core::split_frame_bytes() const {
  std::size_t bytes = 0;
  for (const auto& link : parts_->links.all()) bytes += link->parts.size();
  return bytes;
}

std::size_t Core::dedup_table_bytes() const { return parts_->inbox.dedup_table_bytes(); }

}  // namespace weir::client
