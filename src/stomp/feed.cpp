#include "stomp/feed.h"

#include <fmt/format.h>

#include "base/check.h"
#include "stomp/attributes.h"
#include "stomp/limits.h"

namespace weir::stomp {
namespace {
/// Lets the last confirmations go out before a session is dropped. If they do not, there are only more repeats.
constexpr Duration kLastWords = 20ms;
}  // namespace

std::unique_ptr<Feed> Feed::open(Caller& caller, std::string name, AckMode ack) {
  std::unique_ptr<Feed> feed(new Feed(caller, std::move(name), ack));
  Feed* const self = feed.get();
  // Nobody can resume a temporary session, so there is no reason to hold its checkpoints back.
  feed->native_ = feed->is_durable() ? caller.dial(std::bind_front(&Feed::on_checkpoint, self)) : caller.dial();
  if (!feed->native_) return nullptr;
  feed->session_ = &feed->native_->core().open_session({.name = feed->name_,
                                                        .window_changes = kMostUnanswered,
                                                        .window_bytes = kMostUnansweredBytes,
                                                        .on_event = std::bind_front(&Feed::on_event, self),
                                                        .on_answer = std::bind_front(&Feed::on_answer, self),
                                                        .on_ended = std::bind_front(&Feed::on_ended, self)});
  return feed;
}

SubscriptionId Feed::subscribe(Subscription subscription, Bytes filter, Receipt receipt) {
  const SubscriptionId number = ++last_number_;
  subscriptions_.emplace(number, std::move(subscription));
  // A durable subscription may or may not exist. After both requests it does, with this filter, and there was no gap.
  if (is_durable()) change(ChangeOp::subscribe, number, filter, {.may_exist = true});
  change(is_durable() ? ChangeOp::modify : ChangeOp::subscribe, number, filter, {std::move(receipt)});
  return number;
}

void Feed::replace(SubscriptionId number, std::string destination, Bytes filter, Receipt receipt) {
  subscriptions_.at(number).destination = std::move(destination);
  change(ChangeOp::modify, number, filter, {std::move(receipt)});
}

void Feed::unsubscribe(SubscriptionId number, Receipt receipt) {
  if (!receipt) subscriptions_.erase(number);  // Otherwise messages go on up to the receipt.
  change(ChangeOp::unsubscribe, number, {}, {std::move(receipt)});
}

void Feed::change(ChangeOp op, SubscriptionId number, Bytes filter, Change change) {
  const Queued queued = session().change(op, number, filter);
  WEIR_CHECK(queued == Queued::yes);
  changes_.push_back(std::move(change));
}

void Feed::leave(Receipt receipt, bool is_listening) {
  if (std::exchange(is_leaving_, true)) return;
  last_receipt_ = std::move(receipt);
  is_forwarding_ = is_listening && is_durable() && progress_.mode() == AckMode::automatic;
  session().close();
}

void Feed::erase(Receipt receipt) {
  leave(std::move(receipt), /*is_listening=*/false);
  is_erasing_ = true;
  session().erase();
}

Instant Feed::advance(Instant now) {
  if (const auto safe = progress_.take_safe(caller_.line.sent())) native_->core().confirm(*safe);

  const bool is_behind = caller_.line.backlog() > kPauseAtBacklog || progress_.outstanding() > kPauseAtUnacknowledged;
  const bool should_pause = is_behind && can_forward();
  if (std::exchange(is_paused_, should_pause) != should_pause) native_->core().pause_reading(should_pause);

  // A clean close needs everything confirmed. Failing that the session is dropped, and the rest comes again next time.
  const bool is_stuck = progress_.is_incomplete() || (caller_.line.is_closed() && progress_.is_holding_back());
  if (is_durable() && is_leaving_ && !is_erasing_ && is_stuck) abandon_at_ = std::min(abandon_at_, now + kLastWords);
  if (now >= abandon_at_) on_ended({{Code::closed}});
  return abandon_at_;
}

void Feed::on_checkpoint(Checkpoint checkpoint) {
  progress_.on_checkpoint(checkpoint, caller_.line.written());
  caller_.host.wake();
}

void Feed::on_event(const Delivery& delivery) {
  const std::string message_id = fmt::format("{}:{}", delivery.publisher, delivery.number);
  std::string attributes;
  write_attributes(attributes, caller_.version, delivery.event);
  for (const SubscriptionId number : delivery.subscriptions) {
    const auto found = subscriptions_.find(number);
    if (!can_forward()) {
      progress_.on_dropped();
      caller_.host.wake();
    } else if (found != subscriptions_.end()) {
      forward(found->second, message_id, attributes, delivery.event);
    }
  }
}

void Feed::forward(const Subscription& subscription, const std::string& message_id, Bytes attributes, EventView event) {
  const Bytes payload = event.payload();
  std::string frame = "MESSAGE\n";
  frame.reserve(256 + attributes.size() + payload.size());
  const auto header = [&](Bytes name, Bytes value) { write_header(frame, caller_.version, name, value); };
  header("subscription", subscription.id);
  header("message-id", message_id);
  if (subscription.ack != AckMode::automatic) header("ack", message_id + ' ' + subscription.id);
  if (!event.find(kDestination)) header(kDestination, subscription.destination);
  header("content-length", std::to_string(payload.size()));
  frame.append(attributes).append(1, '\n').append(payload).append(1, '\0');
  caller_.send(frame);
  caller_.host.count(Happening::message_sent);
  progress_.on_forwarded(message_id);
}

void Feed::on_answer(const ChangeAnswer& answer) {
  const Change change = std::move(changes_.front());
  changes_.pop_front();
  if (answer.op == ChangeOp::unsubscribe) subscriptions_.erase(answer.id);
  if (!change.may_exist) return caller_.answer(change.receipt, answer.code, answer.message);
  if (answer.code != Code::duplicate_subscription && answer.code != Code::ok)
    caller_.fail({answer.code, std::string(answer.message)}, changes_.front().receipt);
}

void Feed::on_ended(const Ending& ending) {
  if (std::exchange(is_over_, true)) return;
  const bool is_as_asked = is_leaving_ && ending.error.code == Code::closed;
  is_as_asked ? caller_.answer(last_receipt_) : caller_.fail(ending.error);
}

}  // namespace weir::stomp
