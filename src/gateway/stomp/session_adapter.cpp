#include "gateway/stomp/session_adapter.h"

#include <fmt/format.h>

#include "base/check.h"
#include "gateway/stomp/attributes.h"
#include "gateway/stomp/limits.h"
#include "gateway/stomp/selector.h"

namespace weir::stomp {
namespace {
/// Lets the last confirmations go out before a session is dropped. If they do not, there are only more repeats.
constexpr Duration kConfirmationGrace = 20ms;
/// How long a subscription that is being left, and has nothing to send, waits for a change that changes nothing.
constexpr Duration kNeedlessChangeGrace = 1s;
/// The gateway holds a snapshot until it is whole.
constexpr std::size_t kMostSnapshotBytes = 8 << 20;

using Kind = DeliveryQueue::Kind;
constexpr Bytes kNamesOfKinds[] = {"", "snapshot", "snapshot-end", "left"};
}  // namespace

Result<std::unique_ptr<SessionAdapter>> SessionAdapter::open(StompClient& client, std::string name, AckMode ack,
                                                             Opening opening) {
  std::unique_ptr<SessionAdapter> adapter(new SessionAdapter(client, std::move(name), ack));
  SessionAdapter* const self = adapter.get();
  const auto on_checkpoint = [self](Checkpoint checkpoint) {
    self->defer([=] { self->on_checkpoint(checkpoint); }, /*is_answer=*/false);
  };
  const auto on_answer = [self](const ChangeAnswer& answer) {
    self->defer([self, op = static_cast<ChangeOp>(answer.tag), number = answer.id,
                 outcome = Error{answer.code, std::string(answer.message)}] { self->on_answer(op, number, outcome); });
  };
  const auto on_ended = [self](const Ending& ending) { self->defer([=] { self->on_ended(ending); }); };
  const auto on_status = [self](const ConnectionStatus& status) {
    if (status.connected && !self->is_resumed_) self->is_resumed_ = status.resumed;
  };
  // Nobody can resume a temporary session, so there is no reason to hold its checkpoints back.
  auto native = adapter->is_durable() ? client.dial(on_checkpoint) : client.dial();
  if (!native) return native.error();
  adapter->native_client_ = std::move(*native);
  // No other connection can want a temporary session, and with a rank it could not be deleted without etcd.
  if (adapter->is_durable()) adapter->native_client_->core().set_rank(client.rank);
  // In a burst, all of a tenant's native clients may run before any protocol handler does, so check before each read.
  adapter->native_client_->ask_before_reading([self] {
    self->update_pause();
    return !self->is_paused_;
  });
  adapter->native_client_->after_each_turn([self] { self->count_buffers(); });
  std::function<void(const Delivery&)> on_left;
  if (!adapter->is_durable()) on_left = std::bind_front(&SessionAdapter::on_event, self, Kind::left);
  std::function<void(Bytes)> on_waiting;
  std::function<void()> on_caught_up;
  if (client.wants_notices)
    on_waiting = [self](Bytes reason) {
      // A client that has messages to read needs no reason, and must not make notices pile up.
      if (self->client_.transport.backlog() < kPauseAtBacklog) self->send_notice("waiting", reason);
    };
  if (client.wants_notices && adapter->is_durable())
    on_caught_up = [self] { self->defer([self] { self->send_notice("caught-up", ""); }, /*is_answer=*/false); };
  adapter->session_ = &adapter->native_client_->core().open_session(
      {.name = adapter->name_,
       .window_changes = kMostUnanswered,
       .window_bytes = kMostUnansweredBytes,
       .on_event = std::bind_front(&SessionAdapter::on_event, self, Kind::event),
       .on_answer = on_answer,
       .on_status = on_status,
       .on_ended = on_ended,
       .mode = opening.mode,
       .accept_gap = opening.accept_gap,
       .on_waiting = on_waiting,
       .on_snapshot = std::bind_front(&SessionAdapter::on_event, self, Kind::snapshot),
       .on_snapshot_end = std::bind_front(&SessionAdapter::on_snapshot_end, self),
       .on_left = on_left,
       .conflate = client.conflate,
       .from = std::move(opening.from),
       .snapshot_bytes = kMostSnapshotBytes,
       .on_caught_up = on_caught_up,
       // Its SUBSCRIBE always gives the one filter that a durable subscription has.
       .gap_filters = opening.accept_gap && adapter->is_durable() ? 1u : 0u});
  if (adapter->is_durable())
    adapter->session_->call_when_spared([self](const Delivery& spared) {
      self->defer([self, id = fmt::format("{}:{}", spared.publisher, spared.number)] { self->acks_.on_spared(id); },
                  /*is_answer=*/false);
    });
  return adapter;
}

void SessionAdapter::keep(SubscriptionId number, Subscription subscription) {
  Kept& kept = subscriptions_[number];
  kept.reservation = MemoryReservation(client_.kept_bytes, subscription.bytes());
  kept.subscription = std::move(subscription);
}

SubscriptionId SessionAdapter::subscribe(Subscription subscription, Bytes filter, Receipt receipt,
                                         ChangeOptions options) {
  const SubscriptionId number = ++last_number_;
  keep(number, std::move(subscription));
  if (is_durable())
    session().list([this, wanted = HeldFilters{{number, std::string(filter)}}](const Result<HeldFilters>& held) {
      had_first_filter_ = held && *held == wanted;
      client_.environment.wake();
    });
  // A durable subscription may or may not exist. Afterwards it does, with this filter, and there was no gap.
  change(is_durable() ? ChangeOp::ensure : ChangeOp::subscribe, number, filter, std::move(receipt), options);
  return number;
}

void SessionAdapter::replace(SubscriptionId number, std::string destination, Bytes filter, Receipt receipt,
                             ChangeOptions options) {
  Subscription replaced = subscription(number);
  replaced.destination = std::move(destination);
  keep(number, std::move(replaced));
  change(ChangeOp::modify, number, filter, std::move(receipt), options);
}

void SessionAdapter::unsubscribe(SubscriptionId number, Receipt receipt) {
  // Messages go on for as long as a receipt is due, which will say that the client has had them.
  if (!receipt && subscriptions_.at(number).receipts_due == 0) subscriptions_.erase(number);
  change(ChangeOp::unsubscribe, number, {}, std::move(receipt));
}

void SessionAdapter::change(ChangeOp op, SubscriptionId number, Bytes filter, Receipt receipt, ChangeOptions options) {
  // The op is also the tag, since the answer to an `ensure` has the op that it became.
  const Queued queued = session().change(op, number, filter, raw(op), options);
  WEIR_CHECK(queued == Queued::yes);
  ++changes_made_;
  if (receipt) {
    ++receipts_due_;
    ++subscriptions_.at(number).receipts_due;
  }
  changes_.push_back(client_.reserve_receipt(std::move(receipt)));
}

void SessionAdapter::acknowledge(const std::string& message_id, const Receipt& receipt) {
  acks_.on_acknowledged(message_id);
  if (!receipt) return;
  if (acks_.is_beyond_a_gap(message_id)) client_.unsaved_acks.insert(receipt.frame);
  if (acks_.finished() > saved_acks_) unsaved_acks_.push_back({receipt.frame, acks_.finished()});
}

/// One bookmark is under way at a time, and covers all the ACKs that came before it.
void SessionAdapter::save_acks() {
  if (unsaved_acks_.empty()) return;
  const std::uint64_t finished = acks_.finished();
  // The broker's answer would be behind messages that wait for more ACKs, while the client waits for this receipt.
  if (is_paused_ && acks_.outstanding() >= kPauseAtUnacknowledged) return on_acks_saved(finished, /*is_saved=*/false);
  if (is_saving_acks_) return;
  if (session_->ended()) return on_acks_saved(finished, session_->ending().code == Code::closed);
  if (!session_->search.ever_opened) return on_acks_saved(finished, /*is_saved=*/false);
  is_saving_acks_ = true;
  Bookmark::Encoded bookmark = acks_.consumed().encode_with(consumed_earlier_);
  session().save_bookmark(
      std::move(bookmark.text), [this, finished, is_whole = bookmark.is_whole](const Error& outcome) {
        is_saving_acks_ = false;
        on_acks_saved(finished, is_whole && (outcome.code == Code::ok || outcome.code == Code::closed));
      });
}

/// A refusal does not end the connection. A client that waits for each receipt could then never free a full disk.
void SessionAdapter::on_acks_saved(std::uint64_t finished, bool is_saved) {
  if (is_saved) saved_acks_ = finished;
  for (; !unsaved_acks_.empty() && unsaved_acks_.front().finished <= finished; unsaved_acks_.pop_front())
    if (!is_saved) client_.unsaved_acks.insert(unsaved_acks_.front().frame);
  client_.environment.wake();
}

void SessionAdapter::detach(Receipt receipt, bool is_listening) {
  if (is_detaching_) return;
  is_detaching_ = true;
  last_receipt_ = std::move(receipt);
  is_forwarding_ = is_listening && is_durable() && acks_.mode() == AckMode::automatic;
  session().close();
}

void SessionAdapter::erase(Receipt receipt) {
  detach(std::move(receipt), /*is_listening=*/false);
  is_erasing_ = true;
  session().erase();
}

std::size_t SessionAdapter::buffered_bytes() const {
  constexpr std::size_t kBytesOfDeferred = 256;
  const std::size_t queued =
      queue_.empty() ? 0 : queue_.bytes() + attributes_.size() + deferred_.size() * kBytesOfDeferred;
  // From its first byte, a large frame is charged for the three copies that will be made of it: in the queue, as an
  // event and as output. A failed connection will never make them, so it is not charged.
  const std::size_t copies = !client_.failure() && is_large_frame_arriving() ? 3 * native_client_->arriving_bytes() : 0;
  // The frame is read only once the queue has drained, so its copies take the place of those that are there now.
  const std::size_t replaced = queue_.empty() ? 0 : queued + client_.transport.output_bytes();
  const std::size_t reserved = copies - std::min(copies, replaced);
  return queued + reserved + acks_.bytes() + session_->outbox().bytes() + native_client_->buffered_bytes();
}

bool SessionAdapter::awaits_reader() const {
  if (client_.transport.is_closed()) return false;
  if (acks_.mode() == AckMode::automatic && acks_.is_holding_back()) return true;
  return (is_detaching_ && !queue_.empty()) || awaits_reader_for_bookmark();
}

bool SessionAdapter::awaits_reader_for_bookmark() const {
  return is_detaching_ && !is_erasing_ && !has_left_bookmark_ && is_stuck() && !client_.failure() &&
         !client_.transport.is_closed() && !acks_.has_all_arrived(client_.transport.delivered());
}

bool SessionAdapter::is_stuck() const {
  return is_durable() && (acks_.is_incomplete() || (client_.transport.is_closed() && acks_.is_holding_back()));
}

bool SessionAdapter::is_changing() const {
  if (had_first_filter_ && changes_made_ == 1) return false;
  // One that is stuck will make no more changes. If it is detaching it normally ends at once, but not while it waits
  // for a reader, who may never read again.
  return !changes_.empty() && (is_detaching_ ? !awaits_reader_for_bookmark() : !is_stuck());
}

bool SessionAdapter::has_only_a_needless_change() const {
  return had_first_filter_ && changes_made_ == 1 && !changes_.empty() && receipts_due_ == 0;
}

/// A change needs every stream, so it may never be answered. The session then closes with a bookmark, as one with
/// unacknowledged messages does, unless its receipt is to follow the whole backlog. Returns when it is next due.
Instant SessionAdapter::check_needless_change(Instant now) {
  if (!is_detaching_ || is_erasing_ || is_forwarding_ || !has_only_a_needless_change() || is_stuck()) return kNever;
  if (needless_change_deadline_ == kNever || !queue_.empty()) needless_change_deadline_ = now + kNeedlessChangeGrace;
  if (now < needless_change_deadline_) return needless_change_deadline_;
  acks_.on_dropped();
  return kNever;
}

FrameNumber SessionAdapter::first_unanswered() const {
  // One that is detaching waits for no ACKs.
  const bool is_change_due = !changes_.empty() && !has_only_a_needless_change() && (is_detaching_ || !is_stuck());
  return std::min(is_change_due ? changes_.front().receipt.frame : last_receipt_.frame,
                  unsaved_acks_.empty() ? kNoFrame : unsaved_acks_.front().frame);
}

bool SessionAdapter::can_forward() const {
  const bool is_wanted = is_forwarding_ || (!is_durable() && receipts_due_ > 0);
  return is_wanted && !has_dropped_ && !client_.failure() && !client_.transport.is_closed();
}

bool SessionAdapter::is_large_frame_arriving() const { return native_client_->arriving_bytes() > kSmallFrameBytes; }

Instant SessionAdapter::advance(Instant now) {
  const Instant change_due = check_needless_change(now);
  drain_queue();
  if (const auto safe = acks_.take_safe(client_.transport.delivered())) native_client_->core().confirm(*safe);
  save_acks();
  update_pause();
  dedup_reservation_ =
      MemoryReservation(client_.kept_bytes, native_client_->dedup_table_bytes() + acks_.consumed().bytes() +
                                                consumed_earlier_.bytes() + session_->snapshot_bytes());
  if (session_->snapshot_bytes() > 0 && can_forward())
    if (const Error error = client_.environment.check_room_to_keep(1); error.code != Code::ok)
      client_.interrupt(error, {});

  // A clean close needs everything confirmed. Failing that, the rest comes again next time.
  if (is_durable() && is_detaching_ && !is_erasing_ && !has_left_bookmark_ && is_stuck() &&
      !awaits_reader_for_bookmark())
    abandon_at_ = std::min(abandon_at_, now + kConfirmationGrace);
  if (now >= abandon_at_) close_unconfirmed();
  count_buffers();
  return std::min({change_due, abandon_at_, check_skipped_ack(now)});
}

/// A client that skips a message may never mean to acknowledge it. Delivery goes on past it, but a change cannot, nor
/// can a full window. The client is then told why nothing comes. If the message was the last before a change, it may
/// only be a slow job, and gets far longer. Returns when it is next due.
Instant SessionAdapter::check_skipped_ack(Instant now) {
  const bool is_waiting =
      (!changes_.empty() && awaits_acks()) || (acks_.skipped() && acks_.outstanding() >= kPauseAtUnacknowledged);
  const Duration patience = acks_.skipped() ? kSkippedAckTimeout : kSlowReaderTimeout;
  if (acks_.mode() != AckMode::individual || !is_waiting || !can_forward()) {
    skipped_ack_deadline_ = kNever;
  } else if (skipped_ack_deadline_ == kNever || ack_progress_ != acks_.progress()) {
    skipped_ack_deadline_ = now + patience;
  } else if (now >= skipped_ack_deadline_) {
    const std::string why =
        fmt::format("a subscription has waited {} s for the ACK of {}", patience / 1s, acks_.oldest());
    client_.interrupt({Code::quota_exceeded, why}, changes_.empty() ? Receipt() : changes_.front().receipt);
  }
  ack_progress_ = acks_.progress();
  return skipped_ack_deadline_;
}

/// Checkpoints are far apart, so the client may have acknowledged many messages since the last that was confirmed. A
/// bookmark lets the next connection skip those. If there is nothing new to say, the session is simply dropped.
void SessionAdapter::close_unconfirmed() {
  abandon_at_ = kNever;
  // A client whose connection has failed may have thrown away the messages that need no ACK.
  const bool may_be_unread = acks_.mode() == AckMode::automatic && (client_.failure() || client_.transport.is_closed());
  if (may_be_unread || acks_.consumed().empty() || !session_->search.ever_opened) return on_ended({{Code::closed}});
  has_left_bookmark_ = true;
  acks_.give_up();  // The broker's answer is not read for as long as such memory fills the tenant's buffers.
  session().close_at(acks_.consumed().encode_with(consumed_earlier_));
}

void SessionAdapter::on_checkpoint(Checkpoint checkpoint) {
  acks_.on_checkpoint(checkpoint, client_.transport.written());
  client_.environment.wake();
}

void SessionAdapter::on_snapshot_end(SubscriptionId number, const Error& incomplete) {
  Event end;
  if (incomplete.code != Code::ok) end.set("incomplete", name_of(incomplete.code)).set_payload(incomplete.message);
  on_event(Kind::snapshot_end, {"snapshot-end", queue_.pushed(), end.view(), {&number, 1}});
}

void SessionAdapter::on_event(Kind kind, const Delivery& delivery) {
  if (const std::string earlier = session_->take_earlier_bookmark(); !earlier.empty())
    consumed_earlier_ = Bookmark::decode(earlier);
  if (consumed_earlier_.covers(delivery.publisher, delivery.number)) return;
  queue_.push(delivery, kind);
  // Pause now, since the protocol handler may not run for a while.
  if (queue_.bytes() > kPauseAtBacklog) pause(true);
  client_.environment.wake();
}

void SessionAdapter::update_pause() {
  // A large frame that has begun to arrive is finished, since nothing else would free its memory.
  const bool must_save_memory = client_.environment.are_buffers_full() && !is_large_frame_arriving();
  // A session that is read only in order to close also waits for memory, since many connections may end at once.
  pause(must_save_memory || (!queue_.empty() && can_forward()));
}

void SessionAdapter::pause(bool is_paused) {
  if (is_paused_ == is_paused) return;
  is_paused_ = is_paused;
  native_client_->core().pause_reading(is_paused);
}

void SessionAdapter::defer(std::function<void()> callback, bool is_answer) {
  deferred_.push_back({queue_.pushed(), std::move(callback), is_answer});
  client_.environment.wake();
}

bool SessionAdapter::is_client_behind() const {
  return client_.transport.backlog() >= kPauseAtBacklog || acks_.outstanding() >= kPauseAtUnacknowledged;
}

void SessionAdapter::drain_queue() {
  // Copies for subscriptions that have gone make no frames, so the backlog alone would not end a long turn.
  constexpr int kMostCopiesInATurn = 4096;
  for (int copies = 0;; ++copies) {
    bool is_at_held_answer = false;
    for (; !deferred_.empty() && deferred_.front().after_copies <= queue_.popped(); deferred_.pop_front()) {
      is_at_held_answer = is_answer_held_ && deferred_.front().is_answer;
      if (is_at_held_answer) break;
      deferred_.front().callback();
    }
    if (queue_.empty()) break;
    if (!can_forward()) {
      has_dropped_ = true;
      acks_.on_dropped();
      client_.environment.wake();  // A frame may be waiting for a change, which now cannot finish.
      queue_.clear();
    } else if (is_at_held_answer || is_client_behind()) {
      return;
    } else if (copies >= kMostCopiesInATurn) {
      return client_.environment.wake();
    } else {
      forward(queue_.pop());
    }
  }
  queue_.trim();
  if (attributes_.capacity() > kSpareBytes) std::string().swap(attributes_);
}

void SessionAdapter::forward(const DeliveryQueue::Copy& copy) {
  const EventView event = copy.event;
  if (copy.is_first) {
    message_id_ = fmt::format("{}:{}", copy.publisher, copy.number);
    attributes_.clear();
    has_destination_ = write_attributes(attributes_, client_.version, event);
  }
  const auto found = subscriptions_.find(copy.subscription);
  if (found == subscriptions_.end()) return;
  const Subscription& subscription = found->second.subscription;
  const Bytes payload = event.payload();
  std::string frame = "MESSAGE\n";
  frame.reserve(256 + attributes_.size() + payload.size());
  const auto header = [&](Bytes name, Bytes value) { write_header(frame, client_.version, name, value); };
  // It is first because Ruby's client takes the first text that looks like it, even inside another header.
  header("content-length", std::to_string(payload.size()));
  header("subscription", subscription.id);
  if (copy.kind != Kind::event) header(kTypeHeader, kNamesOfKinds[raw(copy.kind)]);
  const auto ack = [&] { return message_id_ + subscription.ack_mark + ' ' + subscription.id; };
  header("message-id", subscription.has_own_message_ids ? ack() : message_id_);
  if (subscription.ack != AckMode::automatic) header("ack", ack());
  // Such an event may be owed under an earlier destination, and does not match the one that is about to replace it.
  if (!has_destination_)
    header(kDestination, matches_every_event(subscription.destination) ? subscription.destination : kEveryTopic);
  frame.append(attributes_).append(1, '\n').append(payload).append(1, '\0');
  client_.send(frame);
  client_.environment.count(Counter::message_sent);
  if (is_durable()) acks_.on_forwarded(message_id_, client_.transport.written());
}

/// It goes to the subscription of the oldest unanswered change, or else to the first. Its ACK is ignored.
void SessionAdapter::send_notice(Bytes type, Bytes text) {
  const client::Outbox& outbox = session_->outbox();
  const auto found =
      outbox.awaits_broker() ? subscriptions_.find(outbox.request(outbox.answered() + 1).id) : subscriptions_.begin();
  if (found == subscriptions_.end() || !can_forward()) return;
  const Subscription& subscription = found->second.subscription;
  const std::string id = fmt::format("weir/{}:{}", session_->name(), ++notices_sent_);
  const std::string ack = id + subscription.ack_mark + ' ' + subscription.id;
  std::string frame = "MESSAGE\n";
  const auto header = [&](Bytes name, Bytes value) { write_header(frame, client_.version, name, value); };
  header("content-length", std::to_string(text.size()));
  header("subscription", subscription.id);
  header(kTypeHeader, type);
  header("message-id", subscription.has_own_message_ids ? ack : id);
  if (subscription.ack != AckMode::automatic) header("ack", ack);
  header(kDestination, subscription.destination);
  client_.send(frame.append(1, '\n').append(text).append(1, '\0'));
  client_.environment.wake();
}

void SessionAdapter::on_answer(ChangeOp op, SubscriptionId number, const Error& outcome) {
  PendingReceipt change = std::move(changes_.front());
  if (op == ChangeOp::ensure) change.receipt.resumed = is_resumed_;
  changes_.pop_front();
  // A SUBSCRIBE that is refused leaves no session behind.
  if (op == ChangeOp::ensure && outcome.code != Code::ok && is_resumed_ == false && changes_.empty() && !is_detaching_)
    erase({});
  if (change.receipt) {
    --receipts_due_;
    --subscriptions_.at(number).receipts_due;
  }
  if (op == ChangeOp::unsubscribe) subscriptions_.erase(number);
  if (outcome.code == Code::ok) {
    session_->take_earlier_bookmark();
    consumed_earlier_ = {};
  }
  if (!has_dropped_ || outcome.code != Code::ok) return client_.answer(change.receipt, outcome.code, outcome.message);
  if (change.receipt && client_.failure()) client_.stop_receipts_at(change.receipt.frame);
  client_.environment.wake();
}

void SessionAdapter::on_ended(const Ending& ending) {
  if (is_over_) return;
  is_over_ = true;
  const bool is_as_asked = is_detaching_ && ending.error.code == Code::closed;
  if (is_as_asked) {
    // A client that was listening takes the receipt to mean that it has had every message, and will get no repeats.
    const bool is_cut_short = is_forwarding_ && has_dropped_;
    return client_.answer(is_cut_short ? Receipt() : last_receipt_);
  }
  const Receipt& receipt = changes_.empty() ? last_receipt_ : changes_.front().receipt;
  // A session that is lost, or that a later connection has taken, is no fault of the frame that was under way.
  if (session_->search.ever_opened || ending.error.code == Code::fenced) {
    client_.interrupt(ending.error, receipt);
  } else {
    client_.fail(ending.error, receipt);
  }
}

}  // namespace weir::stomp
