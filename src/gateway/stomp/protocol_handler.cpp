#include "gateway/stomp/protocol_handler.h"

#include "base/text.h"
#include "gateway/stomp/attributes.h"
#include "gateway/stomp/dialects.h"
#include "gateway/stomp/options.h"

namespace weir::stomp {
namespace {

constexpr Bytes kVersionNames[] = {"1.0", "1.1", "1.2"};
constexpr const char* kConnectComesFirst = "the first frame, and only the first, must be CONNECT or STOMP";

std::optional<Version> newest_of(Bytes accepted) {
  std::string list = fmt::format(",{},", accepted);
  std::erase(list, ' ');
  for (const Version version : {Version::v1_2, Version::v1_1, Version::v1_0})
    if (list.find(fmt::format(",{},", kVersionNames[raw(version)])) != std::string::npos) return version;
  return std::nullopt;
}

Receipt receipt_of(const Frame& frame, FrameNumber number) {
  return {std::optional<std::string>(frame.find("receipt")), number};
}

Error check_kept_headers(const Frame& frame) {
  for (const Bytes name : {Bytes("receipt"), kDestination, Bytes(frame.command == "SUBSCRIBE" ? "id" : "client-id")})
    if (frame.find(name).value_or("").size() > kMostKeptHeaderBytes)
      return {Code::invalid_request,
              fmt::format("the {} header may have at most {} bytes", name, kMostKeptHeaderBytes)};
  return {};
}

/// Finds what is wrong with a frame after CONNECT, whatever the connection's state.
Error check_frame(const Frame& frame) {
  if (Error error = check_kept_headers(frame); error.code != Code::ok) return error;
  const Bytes command = frame.command;
  if (command == "BEGIN" || command == "COMMIT" || command == "ABORT" || frame.find("transaction"))
    return {Code::invalid_request, "transactions are not supported"};
  if (command == "SEND") {
    const Error error = check_destination(frame.find(kDestination).value_or(""));
    return error.code == Code::ok ? check_send_headers(frame) : error;
  }
  if (command == "SUBSCRIBE") return check_subscribe_headers(frame);
  if (command == "UNSUBSCRIBE") return check_unsubscribe_headers(frame);
  if (command == "ACK" || command == "DISCONNECT") return {};
  if (command == "NACK")
    return {Code::invalid_request, "NACK is not supported: resume a durable subscription to get a message again"};
  return {Code::protocol_error, frame.is_connect() ? kConnectComesFirst : "that is not a STOMP command"};
}

}  // namespace

ProtocolHandler::ProtocolHandler(Environment& environment, Instant now)
    : client_(environment), now_(now), connect_deadline_(now + kConnectTimeout) {}

void ProtocolHandler::on_received(Bytes bytes, Instant now) {
  heartbeats_.on_received(now);
  if (stage_ == Stage::connected) received_since_connected_ += bytes.size();
  if (is_ending()) received_while_ending_ += bytes.size();
  if (stage_ < Stage::closing) transport().on_received(bytes);
}

void ProtocolHandler::refuse(const Error& why) {
  is_refused_ = true;
  client_.fail(why);
}

Instant ProtocolHandler::advance(Instant now) {
  now_ = now;
  if (stage_ == Stage::saving) go_on_saving();
  if (has_said_all()) return kNever;
  subscriptions_.advance(now);  // A frame may be waiting for a session to close.
  read_frames();
  look_ahead();
  has_room_for_large_frame_ |= (!waiting_ || is_looking_ahead()) && partial_frame_bytes() > kSmallFrameBytes &&
                               !client_.environment.are_buffers_full();
  const Instant due = std::min({announce_held_send(), keep_place(), check_timers(), check_unread_acks()});
  if (stage_ < Stage::closing && is_superseded_ && !has_backlog())
    client_.fail({Code::fenced, "a later connection is sending under this client-id"});
  if (stage_ < Stage::closing && (client_.failure() || transport().has_hung_up()) && !has_backlog()) begin_close({});
  const Instant adapters_due = subscriptions_.advance(now);
  if (!ack_receipts_.empty()) answer_acks_before(std::min(first_unanswered_send(), subscriptions_.first_unanswered()));
  const bool is_settled = subscriptions_.are_over() && (!publisher_ || publisher_->ended());
  const Instant deadline = check_progress();
  is_disconnect_overdue_ |= now >= deadline && is_disconnect_waiting();
  if (stage_ == Stage::closing && (is_settled || now >= deadline || is_disconnect_overdue_)) {
    send_last_frame();
    if (unanswered_.empty() || !may_still_publish() || pass_sends_on()) finish();
    return kNever;
  }
  if (now >= deadline) client_.fail({Code::unavailable, "the cluster did not answer in time"});
  return std::min({due, adapters_due, deadline});
}

bool ProtocolHandler::wants_input() const {
  const bool has_room =
      has_room_for_large_frame_ || partial_frame_bytes() <= kSmallFrameBytes || stage_ >= Stage::closing;
  if (received_while_ending_ >= kMostQueuedInput && stage_ < Stage::closing) return false;
  // Heartbeats and WebSocket pings must not wait behind a frame.
  const bool has_keep_alives = heartbeats_.receive_deadline() != kNever || client_.transport.is_websocket();
  if (waiting_ && !is_looking_ahead() && !(has_keep_alives && partial_frame_bytes() < kSpareBytes)) return false;
  return has_room && !client_.transport.has_hung_up() && client_.transport.backlog() <= kMostBacklog;
}

std::size_t ProtocolHandler::buffered_bytes() const {
  std::size_t bytes = client_.transport.buffered_bytes() + client_.receipt_bytes + client_.session_buffer_bytes;
  bytes += decoder_.partial_bytes() + (waiting_ ? waiting_->bytes() : 0) + read_ahead_.bytes();
  if (has_room_for_large_frame_) bytes += kLargeFrameBytes - std::min(kLargeFrameBytes, partial_frame_bytes());
  if (native_client_) bytes += native_client_->buffered_bytes();
  if (publisher_) bytes += publisher_->outbox().bytes();
  return bytes;
}

void ProtocolHandler::shed(const Error& why) {
  refuse(why);
  transport().shed();
  waiting_.reset();
  read_ahead_ = {};
  decoder_ = Decoder(client_.version, kFrameLimits);
  has_room_for_large_frame_ = false;
  subscriptions_.advance(now_);  // After a failure the adapters discard their queues.
}

void ProtocolHandler::read_frames() {
  while (stage_ < Stage::closing && (!client_.failure() || goes_on_sending())) {
    if (!waiting_) {
      auto next = read_ahead_.empty() ? decoder_.next(transport().input()) : read_ahead_.pop();
      if (!next) return client_.fail(next.error(), receipt_of(decoder_.partial(), next_frame_));
      waiting_ = std::move(*next);
      if (!waiting_) return;
      has_room_for_large_frame_ = false;
    }
    // A connection that has failed gives no receipts, since it skips every frame but SEND.
    const Receipt receipt = client_.failure() ? Receipt{.frame = next_frame_} : receipt_of(*waiting_, next_frame_);
    const Result<Step> step = handle(*waiting_, receipt);
    if (step && *step == Step::wait) return;
    if (!step) client_.fail(step.error(), receipt);
    waiting_.reset();
    ++next_frame_;
    unread_ack_deadline_ = kNever;
  }
}

/// Behind a frame that waits it looks for ACKs, and for a SEND that later connections of the client-id must wait for.
/// It stops at a frame that will be refused, such as a NACK, whose message a later cumulative ACK would cover.
bool ProtocolHandler::is_looking_ahead() const {
  if (!waiting_ || stage_ != Stage::connected || client_.failure() || is_refusal_ahead_) return false;
  if (read_ahead_.has_room(kSmallFrameBytes)) return subscriptions_.expect_acks() || (place_ && !holds_back_a_send());
  return read_ahead_.has_room(kMostQueuedInput) && client_.environment.has_ample_buffers() &&
         subscriptions_.expect_acks();
}

/// The frame that waits may depend on the ACKs behind it, as when it follows a SEND for which a disk has no room. So
/// they take effect at once. One that needs an answer is handled again in its turn, which changes nothing more.
void ProtocolHandler::look_ahead() {
  while (is_looking_ahead()) {
    auto next = decoder_.next(transport().input());
    if (next && !*next) return;
    has_room_for_large_frame_ = false;
    is_refusal_ahead_ = !next || check_frame(**next).code != Code::ok;
    const bool is_ack = !is_refusal_ahead_ && (*next)->command == "ACK";
    if (is_ack) is_refusal_ahead_ = !subscriptions_.acknowledge(**next);
    if (!is_ack || is_refusal_ahead_ || (*next)->find("receipt")) read_ahead_.push(std::move(next));
  }
}

/// If looking ahead has had to stop, the frame may wait for room that only an unread ACK can free. It is refused in the
/// end, so that the client can connect again and acknowledge. No ACK would help while the publisher is looking for its
/// stream, so that time does not count. Returns when it is next due.
Instant ProtocolHandler::check_unread_acks() {
  const bool may_hide_acks = waiting_ && !client_.failure() && !is_looking_ahead() && subscriptions_.expect_acks();
  if (!may_hide_acks || (!unanswered_.empty() && !publisher_->search.open())) {
    unread_ack_deadline_ = kNever;
    return kNever;
  }
  unread_ack_deadline_ = std::min(unread_ack_deadline_, now_ + kUnreadAckTimeout);
  if (now_ < unread_ack_deadline_) return unread_ack_deadline_;
  const std::string why =
      fmt::format("this frame has waited {} s, and ACKs behind it cannot be read: acknowledge on another connection",
                  kUnreadAckTimeout.count());
  client_.fail({Code::quota_exceeded, why}, receipt_of(*waiting_, next_frame_));
  return kNever;
}

Result<Step> ProtocolHandler::handle(const Frame& frame, const Receipt& receipt) {
  if (stage_ != Stage::connected) return connect(frame);
  if (Error error = check_frame(frame); error.code != Code::ok) {
    is_refusal_ahead_ = true;
    // Earlier changes get their receipts first, since a failure cuts them short.
    const bool is_early = subscriptions_.is_any_early() || (receipt && subscriptions_.first_unanswered() != kNoFrame);
    if (is_early && !client_.failure()) return Step::wait;
    return error;
  }
  const Bytes command = frame.command;
  const bool is_change = command == "SUBSCRIBE" || command == "UNSUBSCRIBE";
  if (client_.failure() && (is_change || command == "ACK")) return Step::done;
  if (receipt && (is_change || command == "SEND") && !is_in_turn(frame)) {
    const bool may_overlap = command == "SUBSCRIBE" && unanswered_.empty() && ack_receipts_.empty();
    return may_overlap && subscriptions_.open_early(frame, receipt) ? Step::done : Step::wait;
  }
  if (subscriptions_.is_any_early() && !client_.failure()) return Step::wait;
  if (command == "SEND") return send(frame, receipt);
  if (command == "SUBSCRIBE") return subscriptions_.subscribe(frame, receipt);
  if (command == "UNSUBSCRIBE") return subscriptions_.unsubscribe(frame, receipt);
  if (command == "ACK") return acknowledge(frame, receipt);
  begin_close(receipt);
  return Step::done;
}

/// Whether the earlier frames have been answered, or are sure to be answered before this one.
bool ProtocolHandler::is_in_turn(const Frame& frame) const {
  if (frame.command == "SEND") return subscriptions_.first_unanswered() == kNoFrame;
  return unanswered_.empty() && ack_receipts_.empty() && subscriptions_.first_unanswered(&frame) == kNoFrame;
}

FrameNumber ProtocolHandler::first_unanswered_send() const {
  return unanswered_.empty() ? kNoFrame : unanswered_.front().receipt.frame;
}

Result<Step> ProtocolHandler::acknowledge(const Frame& frame, const Receipt& receipt) {
  if (receipt && ack_receipts_.size() == kMostUnanswered) return Step::wait;
  Result<Step> step = subscriptions_.acknowledge(frame, receipt);
  if (step && receipt) ack_receipts_.push_back(client_.reserve_receipt(receipt));
  return step;
}

void ProtocolHandler::answer_acks_before(FrameNumber frame) {
  for (; !ack_receipts_.empty() && ack_receipts_.front().receipt.frame < frame; ack_receipts_.pop_front())
    client_.answer(ack_receipts_.front().receipt);
}

Result<Step> ProtocolHandler::connect(const Frame& frame) {
  if (Error error = check_kept_headers(frame); error.code != Code::ok) return error;
  if (!frame.is_connect()) return Error{Code::protocol_error, kConnectComesFirst};
  const auto version = newest_of(frame.find("accept-version").value_or("1.0"));
  if (!version) return Error{Code::protocol_error, "the supported versions of STOMP are 1.0, 1.1 and 1.2"};
  // Version 1.0 has no heartbeats, though a client that speaks several versions may offer them all the same.
  const bool is_v1_0 = version == Version::v1_0;
  const std::optional<Heartbeats::Form> form = Heartbeats::form_for(frame, transport().is_websocket());
  if (!form) return Error{Code::invalid_request, "heart-beat-as must be eol, or over plain TCP nul"};
  const auto heartbeats =
      Heartbeats::negotiate(is_v1_0 ? "0,0" : frame.find("heart-beat").value_or("0,0"), *form, now_);
  if (!heartbeats)
    return Error{Code::protocol_error, "heart-beat must be two numbers of milliseconds, such as 1000,1000"};
  if (is_admitted_ && (!place_ || client_.rank != wire::kNoRank)) {
    // This holds back a client that connects anew faster than its SENDs are saved.
    if (place_ && !place_->is_first() && now_ < handover_deadline()) return Step::wait;
    send_connected(*version, *heartbeats);
    return Step::done;
  }
  if (stage_ == Stage::awaiting_connect) {
    stage_ = Stage::authenticating;
    const Bytes passcode = frame.find("passcode").value_or(""), client_id = frame.find("client-id").value_or("");
    client_.credential = first_word(passcode);
    client_.client_id = is_v1_0 ? without_padding(client_id) : client_id;
    if (Error error = check_connect_headers(frame); error.code != Code::ok) return error;
    if (Error error = read_connect_options(frame, is_v1_0, client_); error.code != Code::ok) return error;
    client_.environment.authenticate(client_.credential, [this](const Error& error) {
      is_authenticated_ = error.code == Code::ok;
      if (!is_authenticated_) client_.fail(error);
      client_.environment.wake();
    });
  }
  if (!is_authenticated_ || native_client_) return Step::wait;

  auto native = client_.dial();
  if (!native) return native.error();
  native_client_ = std::move(*native);
  if (!client_.client_id.empty()) take_place();
  // A broker answers no request, even an invalid one, until it is ready and has room for the tenant. So any reply shows
  // that the client can be admitted.
  native_client_->core().ask("{}", kConnectTimeout, [this](Result<std::string> reply) {
    is_admitted_ = static_cast<bool>(reply);
    if (reply) {
      client_.environment.wake();
    } else {
      client_.fail(reply.error());
    }
  });
  return Step::wait;
}

/// The place orders the connections of a client-id at this gateway, and the rank orders them across the cluster.
void ProtocolHandler::take_place() {
  place_.emplace(client_.environment.send_order(), client_.client_id, [this] { client_.environment.wake(); });
  client_.environment.issue_rank([this](Result<wire::Rank> rank) {
    if (stage_ != Stage::authenticating) return;
    if (!rank) return client_.fail(rank.error());
    client_.rank = *rank;
    native_client_->core().set_rank(*rank);
    client_.environment.wake();
  });
}

void ProtocolHandler::send_connected(Version version, const Heartbeats& heartbeats) {
  stage_ = Stage::connected;
  client_.version = version;
  heartbeats_ = heartbeats;
  if (heartbeats_.send_due() != kNever) transport().expect_heartbeats(heartbeats_.bytes());
  decoder_ = Decoder(client_.version, kFrameLimits);
  const std::string name(kVersionNames[raw(version)]);
  const Frame connected{"CONNECTED",
                        {{"version", name},
                         {"session", client_.environment.make_connection_id()},
                         {"heart-beat", heartbeats_.header_value()},
                         {"server", "Weir"}}};
  client_.send(encode(connected, Version::v1_0));
}

Result<Step> ProtocolHandler::send(const Frame& frame, const Receipt& receipt) {
  // Programs written for a single broker subscribe, send at once, and count on the subscription having come first.
  if (subscriptions_.are_changing() && !client_.failure()) return Step::wait;
  if (is_send_waiting_for_place()) return Step::wait;
  if (!publisher_) open_publisher();
  if (publisher_->ended()) return publisher_->ending();
  if (publisher_->room() != Queued::yes) return Step::wait;
  if (client_.environment.are_buffers_full() && !unanswered_.empty()) return Step::wait;
  make_event(frame, event_, client_.strings);
  const Error unreadable = client_.has_json_bodies ? add_json_fields(frame, event_) : Error{};
  native_client_->wake();
  if (unreadable.code == Code::ok)
    publisher_->publish(event_.bytes());
  else
    publisher_->refuse(unreadable, 0);
  if (event_.bytes().size() > kSpareBytes) std::exchange(event_, Event());  // Assigning would keep the memory.
  unanswered_.push_back(client_.reserve_receipt(receipt));
  client_.environment.count(Counter::event_taken);
  return Step::done;
}

void ProtocolHandler::open_publisher() {
  const bool is_borrowed = client_.client_id.empty();
  const auto on_answer = [this](const PublishAnswer& answer) {
    if (unanswered_.front().receipt) answer_acks_before(first_unanswered_send());
    client_.answer(unanswered_.front().receipt, answer.is_duplicate ? Code::duplicate : answer.code, answer.message);
    unanswered_.pop_front();
    ++answered_;
  };
  const auto on_ended = [this](const Ending& ending) {
    // If the name was opened for a SEND that is still held back, that SEND is refused in its turn.
    const bool is_unused = answered_ == 0 && unanswered_.empty();
    if (ending.error.code == Code::closed || is_unused) {
      client_.environment.wake();
    } else {
      client_.fail(ending.error, unanswered_.empty() ? Receipt() : unanswered_.front().receipt);
    }
  };
  publisher_ = &native_client_->core().open_publisher(
      {.name = is_borrowed ? client_.environment.borrow_name() : "stomp:" + name_part(client_.client_id),
       .window_events = kMostUnanswered,
       .window_bytes = kMostUnansweredBytes,
       .on_answer = on_answer,
       .on_status = [this](const ConnectionStatus&) { client_.environment.wake(); },
       .on_ended = on_ended,
       .sequence = client_.sequence,
       .key = client_.key,
       .sequence_epoch = client_.sequence_epoch,
       .key_ttl = client_.key_ttl});
}

/// A borrowed name is lent again, unless somebody else has it or the cluster had no room to make it.
void ProtocolHandler::return_name() {
  if (publisher_ && client_.client_id.empty()) {
    const Code ending = publisher_->ending().code;
    const bool was_never_made = ending == Code::quota_exceeded && !publisher_->search.ever_opened;
    if (ending != Code::fenced && !was_never_made) client_.environment.return_name(publisher_->name());
  }
}

bool ProtocolHandler::is_disconnect_waiting() const {
  return waiting_ && (waiting_->command == "DISCONNECT" || read_ahead_.ends_with_disconnect());
}

/// Whether the frame that waits is a SEND, or is known to have one behind it.
bool ProtocolHandler::holds_back_a_send() const {
  if (!waiting_ || stage_ != Stage::connected) return false;
  return waiting_->command == "SEND" || read_ahead_.has_a_send() || decoder_.partial().command == "SEND";
}

/// Opening the name fences whoever has it, which would drop the SENDs that an earlier connection still holds.
bool ProtocolHandler::is_send_waiting_for_place() const {
  return !publisher_ && place_ && !place_->is_first() && holds_back_a_send();
}

/// A later connection at another broker waits only for a publisher that the stream has heard from lately. So while a
/// SEND is held back here, the name is opened and kept in use. Returns when it is next due.
Instant ProtocolHandler::announce_held_send() {
  if (!place_ || !goes_on_sending() || !unanswered_.empty()) return kNever;
  if (!holds_back_a_send() || is_send_waiting_for_place()) return kNever;
  if (!publisher_) open_publisher();
  if (now_ >= keep_alive_at_) {
    keep_alive_at_ = now_ + kKeepAliveInterval;
    native_client_->wake();
    publisher_->keep_alive();
  }
  return keep_alive_at_;
}

/// Whether it has read a SEND, or a part of one, that is still to be published. Before CONNECTED it cannot tell.
bool ProtocolHandler::may_hold_sends() const {
  if (!unanswered_.empty() && !publisher_->ended()) return true;
  if (stage_ != Stage::connected) return stage_ == Stage::authenticating;
  // What came while CONNECT waited is looked at first. But a consumer's endless ACKs must not count as SENDs.
  const bool is_starting = received_since_connected_ < kSmallFrameBytes && wants_input();
  if ((publisher_ || is_starting) && client_.environment.has_unread_input()) return true;
  if (read_ahead_.has_a_send() || decoder_.partial().command == "SEND") return true;
  if (!waiting_) return false;
  return waiting_->command == "SEND" || client_.transport.input().view().find("SEND") != Bytes::npos;
}

bool ProtocolHandler::may_still_publish() const { return !is_refused_ && !(publisher_ && publisher_->ended()); }

/// A failure that is no frame's fault, such as the loss of a subscription, is no reason to drop SENDs.
bool ProtocolHandler::goes_on_sending() const {
  return stage_ == Stage::connected && !client_.has_refused_a_frame() && may_still_publish();
}

/// Whether frames have queued up that are to be handled before the connection ends.
bool ProtocolHandler::has_backlog() const {
  if (client_.failure() && !goes_on_sending()) return false;
  return waiting_ || (wants_input() && client_.environment.has_unread_input());
}

/// Tells the other connections of the client-id what this one is doing. If it keeps a later one's SEND waiting for too
/// long, here or at another broker, it finishes its backlog and ends. Returns when it is next due.
Instant ProtocolHandler::keep_place() {
  if (!place_) return kNever;
  const bool is_send_waiting = is_send_waiting_for_place();
  place_->set_busy(may_hold_sends());
  place_->set_waiting(is_send_waiting || stage_ == Stage::authenticating, /*is_urgent=*/is_send_waiting);
  const bool is_awaited = place_->is_awaited() || (publisher_ && publisher_->search.is_awaited);
  supersede_at_ = is_awaited ? std::min(supersede_at_, now_ + kHandoverTimeout) : kNever;
  is_superseded_ |= now_ >= supersede_at_;
  if (stage_ == Stage::authenticating && now_ < handover_deadline()) return handover_deadline();
  return is_superseded_ ? kNever : supersede_at_;
}

/// Returns when a connection that is ending stops waiting for all but its SENDs, which it does only after a time
/// without progress.
Instant ProtocolHandler::check_progress() {
  const bool is_leaving = transport().has_hung_up() || is_superseded_ || is_disconnect_waiting();
  if (stage_ < Stage::closing && (client_.failure() || !is_leaving)) return kNever;
  // A client that has been refused cannot prolong the connection by reading slowly.
  const bool is_served = !client_.failure();
  const std::uint64_t progress = answered_ + (is_served ? std::min(transport().delivered(), client_.end_of_frames) : 0);
  if (progress_at_ == kNever || progress != progress_ || is_send_waiting_for_place()) progress_at_ = now_;
  progress_ = progress;
  return progress_at_ + (is_served && !is_superseded_ && awaits_reader() ? kSlowReaderTimeout : kCloseTimeout);
}

Instant ProtocolHandler::check_timers() {
  if (stage_ < Stage::connected && now_ >= connect_deadline_) {
    client_.fail(stage_ == Stage::awaiting_connect ? Error{Code::protocol_error, "no CONNECT frame came in time"}
                                                   : Error{Code::unavailable, "the cluster did not answer in time"});
  }
  if (stage_ != Stage::connected || transport().has_hung_up()) heartbeats_.on_received(now_);
  if (now_ >= heartbeats_.receive_deadline() && client_.environment.has_unread_input())
    heartbeats_.on_received(now_);  // We are not reading, or are late, as after a pause.
  if (now_ >= heartbeats_.receive_deadline())
    client_.fail({Code::unavailable, "the client's heart-beats have stopped"});

  const bool is_heartbeat_due = now_ >= heartbeats_.send_due();
  if (is_heartbeat_due && transport().written() == written_before_ && transport().backlog() == 0) {
    transport().send_heartbeat();
  }
  if (transport().written() != written_before_ || is_heartbeat_due) heartbeats_.on_sent(now_);
  written_before_ = transport().written();
  return std::min(
      {heartbeats_.send_due(), heartbeats_.receive_deadline(), stage_ < Stage::connected ? connect_deadline_ : kNever});
}

void ProtocolHandler::begin_close(Receipt receipt) {
  stage_ = Stage::closing;
  progress_at_ = now_;
  subscriptions_.detach_all(/*is_listening=*/static_cast<bool>(receipt));
  disconnect_receipt_ = std::move(receipt);
  waiting_.reset();
  read_ahead_ = {};
  if (!publisher_) return;
  native_client_->wake();
  publisher_->close_after_events();
}

void ProtocolHandler::send_last_frame() {
  if (!unanswered_.empty()) {
    const std::string why = fmt::format("the last {} messages may or may not have been saved", unanswered_.size());
    client_.fail({Code::unavailable, why}, disconnect_receipt_);
  }
  if (subscriptions_.are_unfinished())
    client_.fail({Code::unavailable, "the subscriptions did not close in time"}, disconnect_receipt_);
  if (client_.failure()) {
    transport().send(encode(*client_.failure(), client_.version));
    client_.environment.count(Counter::error_sent);
  } else {
    client_.answer(disconnect_receipt_);
  }
  transport().close();
  // The socket may linger for long, and no subscription must be changed in the client's name meanwhile.
  subscriptions_.abandon_all();
  ack_receipts_.clear();
  stage_ = Stage::saving;
}

/// Returns true if another connection has taken over its SENDs. Otherwise it offers to take those of later ones, if it
/// holds little. SENDs can move to another publisher only if they need no name of their own, and no broker has seen
/// them or any that they must follow.
bool ProtocolHandler::pass_sends_on() {
  if (!client_.client_id.empty()) return false;
  AdoptedSends::Table& adopters = client_.environment.adopters();
  const client::Outbox& outbox = publisher_->outbox();
  const auto adopter = adopters.find(client_.credential);
  if (adopter != adopters.end() && outbox.ever_sent() == 0 && adopter->second->add(outbox.all_bytes(), outbox.size())) {
    unanswered_.clear();
    return true;
  }
  if (buffered_bytes() <= kSmallFrameBytes)
    adopted_.emplace(adopters, client_.credential, [this] { client_.environment.wake(); });
  return false;
}

/// The adopted SENDs are given only to a publisher that has opened, so that a name which is refused costs none.
void ProtocolHandler::go_on_saving() {
  if (!may_still_publish()) {
    if (is_refused_ || !adopted_ || !adopted_->take_try()) return finish();
    if (!unanswered_.empty()) client_.environment.on_sends_given_up(std::exchange(unanswered_, {}).size());
    return_name();
    native_client_->core().release(*publisher_);
    return open_publisher();
  }
  if (!adopted_ || publisher_->intent() != client::Channel::Intent::run || !publisher_->search.ever_opened) return;
  native_client_->wake();
  const std::string events = adopted_->take();
  for (Reader in(events); !in.empty();) {
    WEIR_CHECK(publisher_->room() == Queued::yes);
    publisher_->publish(in.sized_bytes());
    unanswered_.push_back(client_.reserve_receipt({}));
  }
  publisher_->close_after_events();
}

void ProtocolHandler::finish() {
  const std::size_t unsaved = unanswered_.size() + (adopted_ ? adopted_->count() : 0);
  if (unsaved > 0) client_.environment.on_sends_given_up(unsaved);
  return_name();
  publisher_ = nullptr;
  native_client_.reset();
  adopted_.reset();
  place_.reset();
  stage_ = Stage::over;
}

}  // namespace weir::stomp
