#pragma once

#include <map>

#include "gateway/stomp/ack_tracker.h"
#include "gateway/stomp/delivery_queue.h"
#include "gateway/stomp/stomp_client.h"

namespace weir::stomp {

/// A SUBSCRIBE frame, once it has been checked.
struct Subscription {
  std::string id, destination;
  AckMode ack = AckMode::automatic;
  /// Its `message-id` headers are the same as its `ack` headers, since an ACK of version 1.0 has nothing else to tell
  /// subscriptions apart, nor one of version 1.1 if they have the same id.
  bool has_own_message_ids = false;
  /// Follows the message's id in its `ack` headers, and differs from that of any earlier subscription with the same id.
  std::string ack_mark;

  /// Roughly the memory that a connection needs to keep it, under its number and under its id.
  std::size_t bytes() const { return 256 + 2 * id.size() + destination.size(); }
};

/// Adapts one native session to STOMP: subscriptions become changes, and deliveries become MESSAGE frames.
/// The Subscriptions object owns one temporary adapter for all of a connection's plain subscriptions, and one for each
/// durable subscription. Each has its own native client, because checkpoints and pauses apply to a whole client, and
/// one subscription's missing ACKs must not hold up the others.
///
/// Frames are made only as fast as the client reads them. Until then deliveries wait in a queue, the session's other
/// callbacks are deferred so that they keep their order among them, and the session is not read, so that the brokers
/// keep the rest.
class SessionAdapter {
 public:
  /// As in SessionOptions.
  struct Opening {
    OpenMode mode = OpenMode::either;
    bool accept_gap = false;
    std::optional<ReplayStart> from;
  };

  /// With an empty name the session is temporary. Fails if there is no room for another native client.
  static Result<std::unique_ptr<SessionAdapter>> open(StompClient& client, std::string name, AckMode ack,
                                                      Opening opening);

  // ---- Changes. Each needs has_room(). ----

  bool has_room() const { return session_->room() == Queued::yes; }
  SubscriptionId subscribe(Subscription subscription, Bytes filter, Receipt receipt, ChangeOptions options);
  void replace(SubscriptionId number, std::string destination, Bytes filter, Receipt receipt, ChangeOptions options);
  void unsubscribe(SubscriptionId number, Receipt receipt);
  const Subscription& subscription(SubscriptionId number) const { return subscriptions_.at(number).subscription; }

  /// An ACK that wants a receipt counts as unanswered until the brokers have saved it. The caller sends the receipt.
  void acknowledge(const std::string& message_id, const Receipt& receipt);

  // ---- Closing. A temporary session is deleted either way. ----

  /// Closes the session. A client that `is_listening` until the receipt, on a durable subscription with automatic
  /// acknowledgement, first gets every message up to the point from which it will resume. Plain subscriptions go on up
  /// to the last receipt that was asked for.
  void detach(Receipt receipt, bool is_listening);
  void erase(Receipt receipt);

  /// Returns when it is next due.
  Instant advance(Instant now);

  /// Holds back its next receipt or error, and all that follows. The messages before that are sent.
  void hold_answer(bool is_held) { is_answer_held_ = is_held; }

  const std::string& name() const { return name_; }
  bool is_durable() const { return !name_.empty(); }
  bool is_detaching() const { return is_detaching_; }
  bool is_over() const { return is_over_; }
  bool owes_receipts() const { return receipts_due_ > 0; }
  /// Whether a change is in progress that can finish without an ACK from the client.
  bool is_changing() const;
  /// The first frame that it has yet to answer, unless that has to wait for ACKs.
  FrameNumber first_unanswered() const;
  bool expects_acks() const { return !is_detaching_ && acks_.outstanding() > 0; }
  /// Whether it cannot go on until the client sends an ACK.
  bool awaits_acks() const { return acks_.awaits_acks(); }
  /// Whether a checkpoint, or its close, waits for messages to reach the client's machine.
  bool awaits_reader() const;

 private:
  struct Kept {
    Subscription subscription;
    MemoryReservation reservation;
    std::size_t receipts_due = 0;
  };
  /// A callback from the session, which runs once `after_copies` copies have left the queue.
  struct Deferred {
    std::uint64_t after_copies;
    std::function<void()> callback;
    bool is_answer;
  };
  struct UnsavedAck {
    FrameNumber frame;
    std::uint64_t finished;  ///< See AckTracker.
  };

  SessionAdapter(StompClient& client, std::string name, AckMode ack)
      : client_(client), name_(std::move(name)), acks_(ack) {}

  client::SessionChannel& session() {
    native_client_->wake();
    return *session_;
  }
  void change(ChangeOp op, SubscriptionId number, Bytes filter, Receipt receipt, ChangeOptions options = {});
  void keep(SubscriptionId number, Subscription subscription);
  /// Whether something that was delivered is unconfirmed, and will stay so unless the client sends an ACK.
  bool is_stuck() const;
  /// Whether it is to leave a bookmark, once the messages that need no ACK have reached the client's machine.
  bool awaits_reader_for_bookmark() const;
  /// Whether all that is unanswered is a SUBSCRIBE that resumes with the same filter, and wants no receipt.
  bool has_only_a_needless_change() const;
  Instant check_needless_change(Instant now);
  void save_acks();
  void on_acks_saved(std::uint64_t finished, bool is_saved);
  void close_unconfirmed();
  Instant check_skipped_ack(Instant now);
  bool is_large_frame_arriving() const;
  void update_pause();
  void pause(bool is_paused);
  /// The memory that will be free again once the client has caught up and the cluster has answered.
  std::size_t buffered_bytes() const;
  void count_buffers() { buffer_reservation_ = MemoryReservation(client_.session_buffer_bytes, buffered_bytes()); }
  void defer(std::function<void()> callback, bool is_answer = true);
  void drain_queue();
  bool is_client_behind() const;
  void on_checkpoint(Checkpoint checkpoint);
  void on_event(DeliveryQueue::Kind kind, const Delivery& delivery);
  void on_snapshot_end(SubscriptionId number, const Error& incomplete);
  void on_answer(ChangeOp op, SubscriptionId number, const Error& outcome);
  void on_ended(const Ending& ending);
  void send_notice(Bytes type, Bytes text);
  void forward(const DeliveryQueue::Copy& copy);
  bool can_forward() const;

  StompClient& client_;
  const std::string name_;
  std::unique_ptr<NativeClient> native_client_;
  client::SessionChannel* session_ = nullptr;
  std::map<SubscriptionId, Kept> subscriptions_;
  SubscriptionId last_number_ = 0;
  std::uint64_t notices_sent_ = 0, changes_made_ = 0;
  std::deque<PendingReceipt> changes_;   ///< Unanswered, in order.
  MemoryReservation dedup_reservation_;  ///< For what it and its native client remember of each publisher.
  MemoryReservation buffer_reservation_;
  DeliveryQueue queue_;
  std::deque<Deferred> deferred_;
  std::string message_id_, attributes_;  ///< Of the event whose copies are being forwarded.
  bool has_destination_ = false;         ///< Among those attributes.
  AckTracker acks_;
  std::list<UnsavedAck> unsaved_acks_;
  std::uint64_t saved_acks_ = 0;  ///< AckTracker::finished() as of the last bookmark that was saved.
  bool is_saving_acks_ = false;
  std::uint64_t ack_progress_ = 0;
  Instant skipped_ack_deadline_ = kNever;
  Bookmark consumed_earlier_;  ///< By earlier connections. It matters until the session's first change has been made.
  Receipt last_receipt_;
  std::size_t receipts_due_ = 0;  ///< For changes.
  bool has_dropped_ = false;      ///< A message was thrown away, so no receipt may vouch for the messages before it.
  bool is_forwarding_ = true, is_paused_ = false, is_detaching_ = false, is_erasing_ = false, is_over_ = false;
  bool has_left_bookmark_ = false;
  bool is_answer_held_ = false;
  std::optional<bool> is_resumed_;  ///< As of its first opening, since afterwards it has a filter anyway.
  /// The session had its first change's filter when it was resumed, so no SEND need wait for that change.
  bool had_first_filter_ = false;
  Instant abandon_at_ = kNever, needless_change_deadline_ = kNever;
};

}  // namespace weir::stomp
