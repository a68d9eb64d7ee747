#pragma once

#include "gateway/stomp/heartbeats.h"
#include "gateway/stomp/subscriptions.h"

namespace weir::stomp {

/// The STOMP protocol for one connection (docs/stomp.md). It turns frames into requests of native clients, and their
/// results into frames. It has no sockets or clock, so its owner, a gateway::Connection, drives it:
///
///     on_received() with whatever has come;  advance();  send transport().output();  transport().on_sent()
///
/// It keeps running for a while after the client disconnects, so that what the client had sent is still saved.
class ProtocolHandler {
 public:
  ProtocolHandler(Environment& environment, Instant now);

  Transport& transport() { return client_.transport; }
  void on_received(Bytes bytes, Instant now);
  /// Ends the connection with an ERROR frame.
  void refuse(const Error& why) { client_.fail(why); }
  /// Returns when it is next due. Never call it from a native client's callback.
  Instant advance(Instant now);

  /// Ends the connection as refuse() does, and frees its buffers at once.
  void shed(const Error& why);

  /// False while a frame waits for the cluster or for memory, which is how a fast publisher is held back.
  bool wants_input() const;
  /// The memory that its subscriptions take.
  std::size_t kept_bytes() const { return client_.kept_bytes; }
  /// The memory that will be free again once the client has caught up and the cluster has answered.
  std::size_t buffered_bytes() const;
  /// Nothing remains but to send the output.
  bool is_over() const { return stage_ == Stage::over; }

 private:
  enum class Stage : std::uint8_t { awaiting_connect, authenticating, connected, closing, over };

  void read_frames();
  std::size_t partial_frame_bytes() const { return decoder_.partial_bytes() + client_.transport.input().size(); }
  Result<Step> handle(const Frame& frame, const Receipt& receipt);
  Result<Step> connect(const Frame& frame);
  void send_connected(Version version, const Heartbeats& heartbeats);
  Result<Step> send(const Frame& frame, const Receipt& receipt);
  void open_publisher();
  Instant check_timers();
  void begin_close(Receipt receipt);
  void finish();

  StompClient client_;
  Stage stage_ = Stage::awaiting_connect;
  bool is_authenticated_ = false, is_admitted_ = false;
  bool has_room_for_large_frame_ = false;  ///< Memory is reserved for the frame that is arriving.
  Instant now_, deadline_;
  Decoder decoder_{Version::v1_0, kUnauthenticatedLimits};
  std::optional<Frame> waiting_;
  Heartbeats heartbeats_;
  std::uint64_t written_before_ = 0;
  Receipt disconnect_receipt_;

  Subscriptions subscriptions_{client_};
  std::unique_ptr<NativeClient> native_client_;  ///< Checks the credential, and publishes.
  client::PublisherChannel* publisher_ = nullptr;
  std::deque<PendingReceipt> unanswered_;
  Event event_;
};

}  // namespace weir::stomp
