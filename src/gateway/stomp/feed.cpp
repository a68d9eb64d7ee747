#include "gateway/stomp/feed.h"

#include <fmt/format.h>

#include "base/check.h"
#include "gateway/stomp/attributes.h"
#include "gateway/stomp/limits.h"

namespace weir::stomp {
namespace {
/// Lets the last confirmations go out before a session is dropped. If they do not, there are only more repeats.
constexpr Duration kLastWords = 20ms;
}  // namespace

Result<std::unique_ptr<Feed>> Feed::open(Caller& caller, std::string name, AckMode ack) {
  std::unique_ptr<Feed> feed(new Feed(caller, std::move(name), ack));
  Feed* const self = feed.get();
  const auto on_checkpoint = [self](Checkpoint checkpoint) { self->in_turn([=] { self->on_checkpoint(checkpoint); }); };
  const auto on_answer = [self](const ChangeAnswer& answer) {
    self->in_turn(
        [self, op = answer.op, number = answer.id, outcome = Error{answer.code, std::string(answer.message)}] {
          self->on_answer(op, number, outcome);
        });
  };
  const auto on_ended = [self](const Ending& ending) { self->in_turn([=] { self->on_ended(ending); }); };
  // Nobody can resume a temporary session, so there is no reason to hold its checkpoints back.
  auto native = feed->is_durable() ? caller.dial(on_checkpoint) : caller.dial();
  if (!native) return native.error();
  feed->native_ = std::move(*native);
  // In a burst all of a tenant's native clients may have their turns before any of their conversations has.
  feed->native_->ask_before_reading([self] {
    self->pause_if_need_be();
    return !self->is_paused_;
  });
  feed->session_ = &feed->native_->core().open_session({.name = feed->name_,
                                                        .window_changes = kMostUnanswered,
                                                        .window_bytes = kMostUnansweredBytes,
                                                        .on_event = std::bind_front(&Feed::on_event, self),
                                                        .on_answer = on_answer,
                                                        .on_ended = on_ended});
  return feed;
}

void Feed::keep(SubscriptionId number, Subscription subscription) {
  MemoryReservation reservation(caller_.kept_bytes, subscription.bytes());
  subscriptions_.insert_or_assign(number, Kept{std::move(subscription), std::move(reservation)});
}

SubscriptionId Feed::subscribe(Subscription subscription, Bytes filter, Receipt receipt) {
  const SubscriptionId number = ++last_number_;
  keep(number, std::move(subscription));
  // A durable subscription may or may not exist. After both requests it does, with this filter, and there was no gap.
  if (is_durable()) change(ChangeOp::subscribe, number, filter, {.may_exist = true});
  change(is_durable() ? ChangeOp::modify : ChangeOp::subscribe, number, filter, {caller_.owe(std::move(receipt))});
  return number;
}

void Feed::replace(SubscriptionId number, std::string destination, Bytes filter, Receipt receipt) {
  keep(number, {subscription(number).id, std::move(destination), subscription(number).ack});
  change(ChangeOp::modify, number, filter, {caller_.owe(std::move(receipt))});
}

void Feed::unsubscribe(SubscriptionId number, Receipt receipt) {
  if (!receipt) subscriptions_.erase(number);  // Otherwise messages go on up to the receipt.
  change(ChangeOp::unsubscribe, number, {}, {caller_.owe(std::move(receipt))});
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

std::size_t Feed::buffered_bytes() const {
  constexpr std::size_t kBytesOfNews = 256;
  const std::size_t queued = queue_.empty() ? 0 : queue_.bytes() + attributes_.size() + news_.size() * kBytesOfNews;
  // A large frame counts from its start for the copies that will be made of it: in the queue, as an event and as
  // output.
  // A connection that has been cut must not go on counting for memory that it will never use.
  const std::size_t reserved = !caller_.failure() && is_large_frame_arriving() ? 3 * native_->arriving_bytes() : 0;
  return queued + reserved + progress_.bytes() + session_->outbox().bytes() + native_->buffered_bytes();
}

bool Feed::is_large_frame_arriving() const { return native_->arriving_bytes() > kSmallFrameBytes; }

Instant Feed::advance(Instant now) {
  work_through_queue();
  if (const auto safe = progress_.take_safe(caller_.line.sent())) native_->core().confirm(*safe);
  pause_if_need_be();
  repeats_reservation_ = MemoryReservation(caller_.kept_bytes, native_->dedup_table_bytes());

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
  queue_.push(delivery);
  // The conversation's turn may be some way off.
  if (queue_.bytes() > kPauseAtBacklog) pause(true);
  caller_.host.wake();
}

void Feed::pause_if_need_be() {
  // A large frame that has begun to arrive is finished, since nothing else would free its memory.
  const bool must_save_memory = caller_.host.are_buffers_full() && !is_large_frame_arriving();
  // A feed that only reads on in order to close waits for memory too, since many connections may end at once.
  pause(must_save_memory || (!queue_.empty() && can_forward()));
}

void Feed::pause(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) != is_paused) native_->core().pause_reading(is_paused);
}

void Feed::in_turn(std::function<void()> act) {
  news_.push_back({queue_.pushed(), std::move(act)});
  caller_.host.wake();
}

bool Feed::is_client_behind() const {
  return caller_.line.backlog() >= kPauseAtBacklog || progress_.outstanding() >= kPauseAtUnacknowledged;
}

void Feed::work_through_queue() {
  // Copies for subscriptions that have gone make no frames, so the backlog alone would not end a long turn.
  constexpr int kMostCopiesInATurn = 4096;
  for (int copies = 0;; ++copies) {
    for (; !news_.empty() && news_.front().after_copies <= queue_.popped(); news_.pop_front()) news_.front().act();
    if (queue_.empty()) break;
    if (!can_forward()) {
      progress_.on_dropped();
      queue_.clear();
    } else if (is_client_behind()) {
      return;
    } else if (copies >= kMostCopiesInATurn) {
      return caller_.host.wake();
    } else {
      forward(queue_.pop());
    }
  }
  queue_.trim();
  if (attributes_.capacity() > kSpareBytes) std::string().swap(attributes_);
}

void Feed::forward(const DeliveryQueue::Copy& copy) {
  const EventView event = copy.event;
  if (copy.is_first) {
    message_id_ = fmt::format("{}:{}", copy.publisher, copy.number);
    attributes_.clear();
    write_attributes(attributes_, caller_.version, event);
  }
  const auto found = subscriptions_.find(copy.subscription);
  if (found == subscriptions_.end()) return;
  const Subscription& subscription = found->second.subscription;
  const Bytes payload = event.payload();
  std::string frame = "MESSAGE\n";
  frame.reserve(256 + attributes_.size() + payload.size());
  const auto header = [&](Bytes name, Bytes value) { write_header(frame, caller_.version, name, value); };
  header("subscription", subscription.id);
  header("message-id", message_id_);
  if (subscription.ack != AckMode::automatic) header("ack", message_id_ + ' ' + subscription.id);
  if (!event.find(kDestination)) header(kDestination, subscription.destination);
  header("content-length", std::to_string(payload.size()));
  frame.append(attributes_).append(1, '\n').append(payload).append(1, '\0');
  caller_.send(frame);
  caller_.host.count(Happening::message_sent);
  progress_.on_forwarded(message_id_);
}

void Feed::on_answer(ChangeOp op, SubscriptionId number, const Error& outcome) {
  const Change change = std::move(changes_.front());
  changes_.pop_front();
  if (op == ChangeOp::unsubscribe) subscriptions_.erase(number);
  if (!change.may_exist) return caller_.answer(change.owed.receipt, outcome.code, outcome.message);
  if (outcome.code != Code::duplicate_subscription && outcome.code != Code::ok)
    caller_.fail(outcome, changes_.front().owed.receipt);
}

void Feed::on_ended(const Ending& ending) {
  if (std::exchange(is_over_, true)) return;
  const bool is_as_asked = is_leaving_ && ending.error.code == Code::closed;
  is_as_asked ? caller_.answer(last_receipt_) : caller_.fail(ending.error);
}

}  // namespace weir::stomp
