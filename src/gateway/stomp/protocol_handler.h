#pragma once

#include "gateway/stomp/heartbeats.h"
#include "gateway/stomp/read_ahead.h"
#include "gateway/stomp/subscriptions.h"

namespace weir::stomp {

/// The STOMP protocol for one connection (docs/stomp.md). It turns frames into requests of native clients, and their
/// results into frames. It has no sockets or clock, so its owner, a gateway::Connection, drives it:
///
///     on_received() with whatever has come;  advance();  send transport().output();  transport().on_in_flight()
///
/// Frames are answered in the order in which they came. The publisher and each session answer their own in order, so a
/// frame that wants a RECEIPT is not begun while an earlier one is under way elsewhere. ACKs pass the frames that
/// wait, which may be waiting for them, so only their receipts wait.
///
/// It keeps running after the client disconnects, until the SENDs that it has read are saved, refused or passed on.
class ProtocolHandler {
 public:
  ProtocolHandler(Environment& environment, Instant now);

  Transport& transport() { return client_.transport; }
  void on_received(Bytes bytes, Instant now);
  /// Ends the connection with an ERROR frame, and within kCloseTimeout even if its SENDs are not saved by then.
  void refuse(const Error& why);
  /// Returns when it is next due. Never call it from a native client's callback.
  Instant advance(Instant now);

  /// Ends the connection as refuse() does, and frees its buffers at once.
  void shed(const Error& why);

  /// False while a frame waits for the cluster or for memory, which is how a fast publisher is held back. But
  /// more is read if ACKs are expected, or to find out whether a SEND follows.
  bool wants_input() const;
  /// The memory that its subscriptions take, and the SENDs that it keeps for other connections.
  std::size_t kept_bytes() const { return client_.kept_bytes + (adopted_ ? adopted_->bytes() : 0); }
  /// Whether it may hold other connections' SENDs, and so must not be shed.
  bool keeps_sends() const { return adopted_.has_value(); }
  /// Whether the client is admitted, but has no native connection that a broker could count.
  bool is_idle() const {
    return is_admitted_ && subscriptions_.are_over() && native_client_ && !native_client_->core().has_links();
  }
  /// The memory that will be free again once the client has caught up and the cluster has answered.
  std::size_t buffered_bytes() const;
  /// Whether it waits for output to reach the client's machine, so that the owner must keep finding out how much has.
  bool awaits_reader() const { return subscriptions_.await_reader(); }
  bool has_failed() const { return client_.failure().has_value(); }
  /// How long the client may be silent although it means to send more heartbeats.
  Duration allowed_silence() const { return heartbeats_.allowed_silence(); }
  /// Whether its last frame is in the output.
  bool has_said_all() const { return stage_ >= Stage::saving; }
  /// Nothing remains but to send the output.
  bool is_over() const { return stage_ == Stage::over; }

 private:
  /// While `saving`, it has told its client that it could not close in time, and goes on with the SENDs.
  enum class Stage : std::uint8_t { awaiting_connect, authenticating, connected, closing, saving, over };

  void read_frames();
  bool is_looking_ahead() const;
  void look_ahead();
  Instant check_unread_acks();
  std::size_t partial_frame_bytes() const { return decoder_.partial_bytes() + client_.transport.input().size(); }
  Result<Step> handle(const Frame& frame, const Receipt& receipt);
  bool is_in_turn(const Frame& frame) const;
  FrameNumber first_unanswered_send() const;
  Result<Step> acknowledge(const Frame& frame, const Receipt& receipt);
  void answer_acks_before(FrameNumber frame);
  Result<Step> connect(const Frame& frame);
  void take_place();
  void send_connected(Version version, const Heartbeats& heartbeats);
  Result<Step> send(const Frame& frame, const Receipt& receipt);
  void open_publisher();
  void return_name();
  Instant check_timers();
  Instant check_progress();
  bool is_disconnect_waiting() const;
  bool holds_back_a_send() const;
  bool is_send_waiting_for_place() const;
  Instant announce_held_send();
  bool may_hold_sends() const;
  bool may_still_publish() const;
  bool is_ending() const { return is_superseded_ || client_.failure(); }
  bool goes_on_sending() const;
  bool has_backlog() const;
  Instant keep_place();
  Instant handover_deadline() const { return connect_deadline_ - kConnectTimeout + kHandoverTimeout; }
  void begin_close(Receipt receipt);
  void send_last_frame();
  void go_on_saving();
  bool pass_sends_on();
  void finish();

  StompClient client_;
  Stage stage_ = Stage::awaiting_connect;
  bool is_authenticated_ = false, is_admitted_ = false;
  bool is_refused_ = false;  ///< By its owner.
  std::size_t received_since_connected_ = 0, received_while_ending_ = 0;
  bool has_room_for_large_frame_ = false;  ///< Memory is reserved for the frame that is arriving.
  Instant now_;
  const Instant connect_deadline_;
  /// While the connection is ending: a count of the work that it has finished, and when that last rose.
  std::uint64_t progress_ = 0;
  Instant progress_at_ = kNever;
  bool is_disconnect_overdue_ = false;  ///< It ran out of time while it waited for its turn.
  Decoder decoder_{Version::v1_0, kUnauthenticatedLimits};
  std::optional<Frame> waiting_;
  ReadAhead read_ahead_;
  bool is_refusal_ahead_ = false;  ///< One of the frames that wait will be refused in its turn.
  FrameNumber next_frame_ = 0;     ///< The number of the frame that is waiting, or else of the one that is arriving.
  Instant unread_ack_deadline_ = kNever;
  std::deque<PendingReceipt> ack_receipts_;
  Heartbeats heartbeats_;
  std::uint64_t written_before_ = 0;
  Receipt disconnect_receipt_;

  Subscriptions subscriptions_{client_};
  std::unique_ptr<NativeClient> native_client_;  ///< Checks the credential, and publishes.
  client::PublisherChannel* publisher_ = nullptr;
  std::deque<PendingReceipt> unanswered_;
  std::uint64_t answered_ = 0;
  std::optional<SendOrder::Place> place_;  ///< Among the connections of its client-id, if it has one.
  std::optional<AdoptedSends> adopted_;
  bool is_superseded_ = false;
  Instant supersede_at_ = kNever, keep_alive_at_;
  Event event_;
};

}  // namespace weir::stomp
