#include "client/core.h"

#include <fmt/format.h>

#include "client/finder.h"
#include "client/inbox.h"
#include "client/questions.h"

namespace weir::client {

using Wish = Channel::Wish;

/// Beyond this many, a link's unconfirmed checkpoints are folded together.
constexpr std::size_t kMaxUnconfirmed = 1024;

struct Core::Parts {
  Parts(ClientOptions options, Network& network)
      : book(options.servers, options.is_inside_first_server),
        links(network, book, std::move(options.credential), std::move(options.on_unreachable)),
        random(options.seed),
        on_checkpoint(std::move(options.on_checkpoint)) {
    for (const std::string& address : options.forwarders) book.learn(address);
  }

  Channel::Identity new_identity() { return {++last_serial, random.next() | 1}; }
  std::string made_up_name(Bytes prefix) { return fmt::format("{}-{:012x}", prefix, random.next() >> 16); }

  template <class Kind>
  Kind& adopt(std::unique_ptr<Kind> channel) {
    Kind& adopted = *channel;
    channels.emplace(adopted.serial(), std::move(channel));
    adopted.touch();
    return adopted;
  }

  // ---- What brokers say. Each returns false if the broker has broken the protocol. ----

  bool on_frame(Link& link, Bytes frame);
  bool handle(Link& link, const wire::Welcome& welcome);
  bool handle(Link& link, const wire::Opened& opened);
  bool handle(Link& link, const wire::Redirect& redirect);
  bool handle(Link& link, const wire::Answered& answered);
  bool handle(Link& link, const wire::Refused& refused);
  bool handle(Link& link, const wire::Checkpoint& checkpoint);
  bool handle(Link& link, const wire::Ended& ended);
  bool handle(Link& link, const wire::Reply& reply) { return questions.on_reply(link, reply), true; }
  bool handle(Link&, const wire::Heartbeat&) { return true; }

  /// Null if the number means nothing to us any more, which is normal after a Close.
  Channel* channel_at(const Link& link, wire::Channel number) const {
    const auto found = link.channels.find(number);
    if (found == link.channels.end()) return nullptr;
    prefetch(found->second, sizeof(SessionChannel));  // An answer needs most of it, one line after another.
    return found->second;
  }

  enum class Loss { failed, timed_out, refused };
  /// Channels that used the link look for another, unless the `verdict` is something other than `unavailable`.
  void lose(Link& link, const Error& verdict, Loss how = Loss::failed);
  void change_paths();
  void end(Channel& channel, Error error);

  // ---- The end of a turn ----

  void work_through_agenda();
  void advance(Channel& channel);
  Buffer& output_for(Channel& channel);
  void finish_closing(Channel& channel);
  void leave_if_deaf(Channel& channel);
  void destroy(Channel& channel);
  void send_confirmations();

  Instant now;
  AddressBook book;
  Links links;
  SplitMix random;
  Inbox inbox;
  Finder finder{links, book, random, now};
  Questions questions{links, book};
  Agenda agenda, agenda_in_hand;
  std::map<std::uint64_t, std::unique_ptr<Channel>> channels;
  std::uint64_t last_serial = 0;
  bool pause_wanted = false;

  std::function<void(Checkpoint)> on_checkpoint;
  Checkpoint received{}, announced{}, confirmed{};
};

bool Core::Parts::on_frame(Link& link, Bytes frame) {
  if (frame.empty()) return false;
  link.liveness_timer.heard(now);
  const auto type = static_cast<wire::ClientType>(frame.front());
  if (!link.welcomed && type != wire::ClientType::welcome && type != wire::ClientType::ended) return false;
  if (type == wire::ClientType::deliveries) return inbox.deliver(link, frame.substr(1));
  bool sound = false;
  wire::dispatch<wire::Answered, wire::Checkpoint, wire::Heartbeat, wire::Refused, wire::Welcome, wire::Opened,
                 wire::Redirect, wire::Ended, wire::Reply>(frame,
                                                           [&](const auto& message) { sound = handle(link, message); });
  return sound;
}

bool Core::Parts::handle(Link& link, const wire::Welcome& welcome) {
  if (!wire::highest_common(wire::kClientVersions, {welcome.version, welcome.version})) return false;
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
  if (auto* session = dynamic_cast<SessionChannel*>(channel))
    link.sessions.add({opened.channel, session->listener().column, &session->listener()});
  finder.on_opened(*channel, link, opened);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Redirect& redirect) {
  if (Channel* channel = channel_at(link, redirect.channel)) finder.on_redirect(*channel, link, redirect);
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Answered& answered) {
  Channel* channel = channel_at(link, answered.channel);
  if (!channel || !channel->listening()) return true;
  return channel->search.current.link == &link && channel->settle(answered.through, Code::ok, {});
}

bool Core::Parts::handle(Link& link, const wire::Refused& refused) {
  Channel* channel = channel_at(link, refused.channel);
  if (!channel || !channel->listening()) return true;
  const bool sound = channel->search.current.link == &link && refused.code != Code::ok && refused.first > 0 &&
                     refused.first <= refused.last && refused.last <= channel->outbox().ever_sent();
  return sound && channel->settle(refused.first - 1, Code::ok, {}) &&
         channel->settle(refused.last, refused.code, refused.message);
}

bool Core::Parts::handle(Link& link, const wire::Checkpoint& checkpoint) {
  received = Checkpoint{raw(received) + 1};
  if (link.unconfirmed.size() == kMaxUnconfirmed) link.unconfirmed.pop_back();
  link.unconfirmed.push_back({received, checkpoint.number});
  return true;
}

bool Core::Parts::handle(Link& link, const wire::Ended& ended) {
  if (ended.code == Code::ok) return false;
  const Error error{ended.code, std::string(ended.message)};
  if (ended.channel == 0) {
    lose(link, error, Loss::refused);
  } else if (Channel* channel = channel_at(link, ended.channel)) {
    finder.forget(*channel, link);
    // An ending of the channel that was is not the answer to a deletion still to be asked for.
    if (channel->wish() == Wish::erase && !channel->search.erasing) return true;
    const bool as_wished = channel->search.erasing && error.code == Code::session_deleted;
    end(*channel, as_wished ? Error{Code::closed, "the session is deleted"} : error);
  }
  return true;
}

void Core::Parts::lose(Link& link, const Error& verdict, Loss how) {
  const std::unique_ptr<Link> lost = links.remove(link);
  links.note_failure(link, verdict.message, how == Loss::refused, now);
  questions.on_link_lost(link, verdict, how == Loss::timed_out);
  const std::map<wire::Channel, Channel*> orphans(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : orphans) {
    if (verdict.code == Code::unavailable) {
      finder.on_link_lost(*channel, link, verdict.message);
    } else {
      finder.forget(*channel, link);
      end(*channel, verdict);
    }
  }
}

void Core::Parts::change_paths() {
  for (const std::unique_ptr<Link>& replaced : links.review_trials(now)) {
    questions.on_link_lost(*replaced, {Code::unavailable, "no answer"}, /*timed_out=*/true);
    const std::map<wire::Channel, Channel*> orphans(replaced->channels.begin(), replaced->channels.end());
    for (const auto& [number, channel] : orphans) finder.on_link_replaced(*channel, *replaced);
  }
}

void Core::Parts::end(Channel& channel, Error error) {
  finder.stop(channel);
  channel.end(std::move(error));
}

void Core::Parts::work_through_agenda() {
  agenda_in_hand.swap(agenda);
  for (Channel* channel : agenda_in_hand) {
    if (channel->wish() != Wish::release) channel->settle_refused();
    channel->on_agenda = false;
    advance(*channel);
  }
  agenda_in_hand.clear();
  // Callbacks just made may have dropped sessions, and the next Confirm must not speak for those.
  for (Channel* channel : agenda) leave_if_deaf(*channel);
}

void Core::Parts::advance(Channel& channel) {
  if (channel.wish() == Wish::close && channel.unanswered() == 0) finish_closing(channel);
  if (channel.on_agenda && channel.wish() == Wish::release) return;  // By a callback just now: it comes up again.
  leave_if_deaf(channel);
  if (channel.wish() == Wish::release) return destroy(channel);
  if (channel.ended()) return;

  if (const Attempt& current = channel.search.current; current.link) {
    if (channel.has_to_send()) channel.send(output_for(channel), current.number);
    finder.expect_answers(channel);
  } else if (channel.search.idle()) {
    if (book.given_count() == 0) return end(channel, {Code::invalid_config, "no server was given"});
    if (auto defect = channel.defect()) return end(channel, std::move(*defect));
    finder.start(channel);
  }
}

/// An application that waits for each answer before its next request has no company to wait for.
Buffer& Core::Parts::output_for(Channel& channel) {
  Link& link = *channel.search.current.link;
  const wire::Channel number = channel.search.current.number;
  const bool alone = std::exchange(link.last_to_request, number) == number && !channel.outbox().awaits_broker();
  if (alone || channel.wish() != Wish::run) return links.output(link);
  return links.paced_output(link, channel.role() == wire::Role::publisher ? link.events : link.changes, now);
}

void Core::Parts::finish_closing(Channel& channel) {
  auto* session = dynamic_cast<SessionChannel*>(&channel);
  if (session) {
    if (session->temporary()) session->erase();  // Any other says goodbye in send().
    return;
  }
  const auto& publisher = static_cast<const PublisherChannel&>(channel);
  if (const Attempt& current = channel.search.current; current.link && publisher.has_unreported_refusal())
    publisher.report_refusals(links.output(*current.link), current.number);
  end(channel, {Code::closed, "the publisher is closed"});
}

void Core::Parts::leave_if_deaf(Channel& channel) {
  if (channel.listening() || (channel.wish() == Wish::erase && std::exchange(channel.search.erasing, true))) return;
  finder.stop(channel);
}

void Core::Parts::destroy(Channel& channel) {
  if (auto* session = dynamic_cast<SessionChannel*>(&channel)) inbox.remove(session->listener());
  channels.extract(channel.serial());  // Its callbacks may own other channels, so it dies outside the map.
}

void Core::Parts::send_confirmations() {
  for (const auto& link : links.all()) {
    auto& waiting = link->unconfirmed;
    const auto end = std::ranges::upper_bound(waiting, confirmed, {}, &Link::Unconfirmed::checkpoint);
    if (end == waiting.begin()) continue;
    links.send(*link, wire::Confirm{std::prev(end)->number});
    waiting.erase(waiting.begin(), end);
  }
}

Core::Core(ClientOptions options, Network& network) : parts_(std::make_unique<Parts>(std::move(options), network)) {}

Core::~Core() = default;

void Core::warm_up(int step) const {
  if (step == 0) return prefetch(parts_.get(), sizeof(Parts));
  for (const auto& link : parts_->links.all())
    step == 1 ? prefetch(link.get(), sizeof(Link)) : link->sessions.prefetch(0);
  if (step == 2) parts_->inbox.warm_up();
}

void Core::begin_turn(Instant now) { parts_->now = now; }

Instant Core::end_turn() {
  Parts& parts = *parts_;
  const Instant now = parts.now;
  // A broker must not be judged silent in a turn in which it was not listened to.
  if (parts.pause_wanted) parts.links.pause(true, now);
  while (Link* link = parts.links.find_silent(now)) {
    parts.lose(*link, {Code::unavailable, link->welcomed ? "the broker went silent" : "no answer"},
               Parts::Loss::timed_out);
  }
  while (Link* link = parts.links.find_overdue(now)) parts.finder.on_overdue(*link);
  if (std::exchange(parts.announced, parts.received) != parts.received) {
    parts.on_checkpoint ? parts.on_checkpoint(parts.received) : confirm(parts.received);
  }
  parts.questions.run(now);
  parts.work_through_agenda();
  parts.send_confirmations();
  parts.links.pause(parts.pause_wanted, now);
  if (!parts.links.paused()) {
    parts.change_paths();
    parts.finder.run();
  }

  const Instant due = std::min(parts.links.tidy(now), parts.questions.due(now));
  if (!parts.agenda.empty()) return now;
  return parts.links.paused() ? due : std::min(due, parts.finder.due());
}

void Core::on_frame(ConnectionId connection, Bytes frame) {
  Link* link = parts_->links.find(connection);
  if (link && !parts_->on_frame(*link, frame)) parts_->lose(*link, {Code::unavailable, "the broker talks nonsense"});
}

void Core::on_closed(ConnectionId connection) {
  Link* link = parts_->links.find(connection);
  if (link) parts_->lose(*link, {Code::unavailable, link->welcomed ? "the connection closed" : "cannot connect"});
}

void Core::on_failed(ConnectionId connection, const Error& verdict) {
  if (Link* link = parts_->links.find(connection)) parts_->lose(*link, verdict);
}

PublisherChannel& Core::open_publisher(PublisherOptions options) {
  if (options.name.empty()) options.name = parts_->made_up_name("pub");
  return parts_->adopt(std::make_unique<PublisherChannel>(std::move(options), parts_->new_identity(), parts_->agenda));
}

SessionChannel& Core::open_session(SessionOptions options) {
  const bool temporary = options.name.empty();
  if (temporary) options.name = parts_->made_up_name(wire::kTemporaryMark + std::string("sub"));
  return parts_->adopt(std::make_unique<SessionChannel>(std::move(options), temporary, parts_->inbox,
                                                        parts_->new_identity(), parts_->agenda));
}

void Core::release(Channel& channel) { channel.wish_for(Wish::release); }

void Core::ask(std::string json, Duration timeout, std::function<void(Result<std::string>)> on_reply) {
  parts_->questions.add(std::move(json), timeout, std::move(on_reply));
}

void Core::confirm(Checkpoint checkpoint) {
  parts_->confirmed = std::clamp(checkpoint, parts_->confirmed, parts_->received);
}

void Core::pause_reading(bool paused) { parts_->pause_wanted = paused; }

std::size_t Core::repeats_bytes() const { return parts_->inbox.repeats_bytes(); }

}  // namespace weir::client
