#include "gateway/stomp/conversation.h"

#include "gateway/stomp/attributes.h"
#include "gateway/stomp/selector.h"

namespace weir::stomp {
namespace {

constexpr Bytes kVersionNames[] = {"1.0", "1.1", "1.2"};

std::optional<Version> newest_of(Bytes accepted) {
  std::string list = fmt::format(",{},", accepted);
  std::erase(list, ' ');
  for (const Version version : {Version::v1_2, Version::v1_1, Version::v1_0})
    if (list.find(fmt::format(",{},", kVersionNames[raw(version)])) != std::string::npos) return version;
  return std::nullopt;
}

Receipt receipt_of(const Frame& frame) { return Receipt(frame.find("receipt")); }

Error check_labels(const Frame& frame) {
  for (const Bytes name : {Bytes("receipt"), kDestination, Bytes(frame.command == "SUBSCRIBE" ? "id" : "client-id")})
    if (frame.find(name).value_or("").size() > kMostLabelBytes)
      return {Code::invalid_request, fmt::format("the {} header may have at most {} bytes", name, kMostLabelBytes)};
  return {};
}

}  // namespace

Conversation::Conversation(Host& host, Instant now) : caller_(host), now_(now), deadline_(now + kConnectPatience) {}

void Conversation::on_received(Bytes bytes, Instant now) {
  pulse_.on_heard(now);
  if (stage_ < Stage::parting) line().on_received(bytes);
}

Instant Conversation::advance(Instant now) {
  now_ = now;
  if (stage_ == Stage::over) return kNever;
  subscriptions_.advance(now);  // A frame may be waiting for a feed to go.
  read_frames();
  has_room_for_large_frame_ |=
      !waiting_ && partial_frame_bytes() > kSmallFrameBytes && !caller_.host.are_buffers_full();
  const Instant due = keep_time();
  if (stage_ < Stage::parting && (caller_.failure() || (line().has_hung_up() && !waiting_))) part({});
  const Instant feeds_due = subscriptions_.advance(now);
  const bool is_settled = subscriptions_.are_over() && (!publisher_ || publisher_->ended());
  if (stage_ == Stage::parting && (is_settled || now >= deadline_)) finish();
  return stage_ == Stage::over ? kNever : std::min({due, feeds_due, deadline_});
}

bool Conversation::wants_input() const {
  const bool has_room =
      has_room_for_large_frame_ || partial_frame_bytes() <= kSmallFrameBytes || stage_ >= Stage::parting;
  return !waiting_ && has_room && !caller_.line.has_hung_up() && caller_.line.backlog() <= kMostBacklog;
}

std::size_t Conversation::buffered_bytes() const {
  std::size_t bytes = caller_.line.buffered_bytes() + caller_.receipt_bytes + subscriptions_.buffered_bytes();
  bytes += decoder_.partial_bytes() + (waiting_ ? waiting_->bytes() : 0);
  if (has_room_for_large_frame_) bytes += kLargeFrameBytes - std::min(kLargeFrameBytes, partial_frame_bytes());
  if (native_) bytes += native_->buffered_bytes();
  if (publisher_) bytes += publisher_->outbox().bytes();
  return bytes;
}

void Conversation::shed(const Error& why) {
  refuse(why);
  line().shed();
  waiting_.reset();
  decoder_ = Decoder(caller_.version, kFrameLimits);
  has_room_for_large_frame_ = false;
  subscriptions_.advance(now_);  // After a failure the feeds throw away what they had queued.
}

void Conversation::read_frames() {
  while (stage_ < Stage::parting && !caller_.failure()) {
    if (!waiting_) {
      auto next = decoder_.next(line().input());
      if (!next) return caller_.fail(next.error(), receipt_of(decoder_.partial()));
      waiting_ = std::move(*next);
      if (!waiting_) return;
      has_room_for_large_frame_ = false;
    }
    const Receipt receipt = receipt_of(*waiting_);
    const Result<Step> step = handle(*waiting_, receipt);
    if (step && *step == Step::wait) return;
    if (!step) caller_.fail(step.error(), receipt);
    waiting_.reset();
  }
}

Result<Step> Conversation::handle(const Frame& frame, const Receipt& receipt) {
  if (Error error = check_labels(frame); error.code != Code::ok) return error;
  const Bytes command = frame.command;
  const bool is_greeting = command == "CONNECT" || command == "STOMP";
  if (is_greeting != (stage_ != Stage::talking))
    return Error{Code::protocol_error, "the first frame, and only the first, must be CONNECT or STOMP"};
  if (is_greeting) return connect(frame);
  if (command == "BEGIN" || command == "COMMIT" || command == "ABORT" || frame.find("transaction"))
    return Error{Code::invalid_request, "transactions are not supported"};
  if (command == "SEND") return send(frame, receipt);
  if (command == "SUBSCRIBE") return subscriptions_.subscribe(frame, receipt);
  if (command == "UNSUBSCRIBE") return subscriptions_.unsubscribe(frame, receipt);
  if (command == "ACK") return subscriptions_.acknowledge(frame, receipt);
  if (command == "NACK")
    return Error{Code::invalid_request, "NACK is not supported: resume a durable subscription to get a message again"};
  if (command != "DISCONNECT") return Error{Code::protocol_error, "that is not a STOMP command"};
  part(receipt);
  return Step::done;
}

Result<Step> Conversation::connect(const Frame& frame) {
  const auto version = newest_of(frame.find("accept-version").value_or("1.0"));
  if (!version) return Error{Code::protocol_error, "the supported versions of STOMP are 1.0, 1.1 and 1.2"};
  const auto pulse = Pulse::agree(frame.find("heart-beat").value_or("0,0"), now_);
  if (!pulse) return Error{Code::protocol_error, "heart-beat must be two numbers of milliseconds, such as 1000,1000"};
  if (is_admitted_) {
    welcome(*version, *pulse);
    return Step::done;
  }
  if (stage_ == Stage::greeting) {
    stage_ = Stage::admitting;
    caller_.credential = frame.find("passcode").value_or("");
    caller_.client_id = frame.find("client-id").value_or("");
    caller_.host.authenticate(caller_.credential, [this](const Error& error) {
      is_authenticated_ = error.code == Code::ok;
      if (!is_authenticated_) caller_.fail(error);
      caller_.host.wake();
    });
  }
  if (!is_authenticated_ || native_) return Step::wait;

  auto native = caller_.dial();
  if (!native) return native.error();
  native_ = std::move(*native);
  // A broker replies to no question, even to refuse it, until it is ready and has room for the tenant.
  native_->core().ask("{}", kConnectPatience, [this](Result<std::string> reply) {
    is_admitted_ = static_cast<bool>(reply);
    if (reply) {
      caller_.host.wake();
    } else {
      caller_.fail(reply.error());
    }
  });
  return Step::wait;
}

void Conversation::welcome(Version version, const Pulse& pulse) {
  stage_ = Stage::talking;
  caller_.version = version;
  pulse_ = pulse;
  deadline_ = kNever;
  decoder_ = Decoder(caller_.version, kFrameLimits);
  const std::string name(kVersionNames[raw(version)]);
  const Frame connected{"CONNECTED", {{"version", name}, {"heart-beat", pulse_.terms()}, {"server", "Weir"}}};
  caller_.send(encode(connected, Version::v1_0));
}

Result<Step> Conversation::send(const Frame& frame, const Receipt& receipt) {
  if (Error error = check_destination(frame.find(kDestination).value_or("")); error.code != Code::ok) return error;
  for (const Bytes option : {"AMQ_SCHEDULED_DELAY", "AMQ_SCHEDULED_PERIOD", "AMQ_SCHEDULED_CRON"})
    if (frame.find(option)) return Error{Code::invalid_request, "scheduled delivery is not supported"};
  // Programs written for a single broker subscribe, send at once, and count on the subscription having come first.
  if (subscriptions_.are_changing()) return Step::wait;
  if (!publisher_) open_publisher();
  if (publisher_->room() != Queued::yes) return Step::wait;
  if (caller_.host.are_buffers_full() && !unanswered_.empty()) return Step::wait;
  make_event(frame, event_);
  native_->wake();
  publisher_->publish(event_.bytes());
  if (event_.bytes().size() > kSpareBytes) std::exchange(event_, Event());  // Assigning would keep the memory.
  unanswered_.push_back(caller_.owe(receipt));
  caller_.host.count(Happening::event_taken);
  return Step::done;
}

void Conversation::open_publisher() {
  const bool is_borrowed = caller_.client_id.empty();
  const auto on_answer = [this](const PublishAnswer& answer) {
    caller_.answer(unanswered_.front().receipt, answer.code, answer.message);
    unanswered_.pop_front();
  };
  const auto on_ended = [this, is_borrowed](const Ending& ending) {
    if (is_borrowed && ending.error.code != Code::fenced) caller_.host.return_name(publisher_->name());
    if (ending.error.code == Code::closed) {
      caller_.host.wake();
    } else {
      caller_.fail(ending.error);
    }
  };
  publisher_ = &native_->core().open_publisher(
      {.name = is_borrowed ? caller_.host.borrow_name() : "stomp:" + name_part(caller_.client_id),
       .window_events = kMostUnanswered,
       .window_bytes = kMostUnansweredBytes,
       .on_answer = on_answer,
       .on_ended = on_ended});
}

Instant Conversation::keep_time() {
  if (stage_ < Stage::parting && now_ >= deadline_) {
    caller_.fail(stage_ == Stage::greeting ? Error{Code::protocol_error, "no CONNECT frame came in time"}
                                           : Error{Code::unavailable, "the cluster did not answer in time"});
  }
  if (line().has_hung_up()) deadline_ = std::min(deadline_, now_ + kFarewellPatience);
  if (stage_ != Stage::talking || !wants_input()) pulse_.on_heard(now_);  // We cannot tell while we do not listen.
  if (now_ >= pulse_.silent_at()) caller_.fail({Code::unavailable, "the client's heart-beats have stopped"});

  const bool is_beat_due = now_ >= pulse_.beat_due();
  if (is_beat_due && line().written() == written_before_ && line().backlog() == 0) line().send("\n");
  if (line().written() != written_before_ || is_beat_due) pulse_.on_spoke(now_);
  written_before_ = line().written();
  return std::min(pulse_.beat_due(), pulse_.silent_at());
}

void Conversation::part(Receipt receipt) {
  stage_ = Stage::parting;
  deadline_ = now_ + kFarewellPatience;
  subscriptions_.leave_all(/*is_listening=*/receipt.has_value());
  farewell_ = std::move(receipt);
  waiting_.reset();
  if (!publisher_) return;
  native_->wake();
  publisher_->close();
}

void Conversation::finish() {
  if (!unanswered_.empty()) {
    const std::string why = fmt::format("the last {} messages may or may not have been saved", unanswered_.size());
    caller_.fail({Code::unavailable, why}, farewell_);
  }
  if (caller_.failure()) {
    line().send(encode(*caller_.failure(), caller_.version));
    caller_.host.count(Happening::error_sent);
  } else {
    caller_.answer(farewell_);
  }
  line().close();
  stage_ = Stage::over;
}

}  // namespace weir::stomp
