#pragma once

#include "gateway/stomp/pulse.h"
#include "gateway/stomp/subscriptions.h"

namespace weir::stomp {

/// All that passes between one STOMP client and the cluster (docs/stomp.md). It has no sockets or clock:
///
///     on_received() with whatever has come;  advance();  send line().output();  line().on_sent()
///
/// It outlasts the connection for a while, so that what the client had sent is still saved.
class Conversation {
 public:
  Conversation(Host& host, Instant now);

  Line& line() { return caller_.line; }
  void on_received(Bytes bytes, Instant now);
  /// Ends it with an ERROR frame.
  void refuse(const Error& why) { caller_.fail(why); }
  /// Returns when it is next due. Never call it from a native client's callback.
  Instant advance(Instant now);

  /// Ends it as refuse() does, and frees at once what it was holding for the client.
  void shed(const Error& why);

  /// False while a frame waits for the cluster or for memory, which is how a fast publisher is held back.
  bool wants_input() const;
  /// The memory that its subscriptions take.
  std::size_t kept_bytes() const { return caller_.kept_bytes; }
  /// The memory that will be free again once the client has caught up and the cluster has answered.
  std::size_t buffered_bytes() const;
  /// Nothing remains but to send the output.
  bool is_over() const { return stage_ == Stage::over; }

 private:
  enum class Stage : std::uint8_t { greeting, admitting, talking, parting, over };

  void read_frames();
  std::size_t partial_frame_bytes() const { return decoder_.partial_bytes() + caller_.line.input().size(); }
  Result<Step> handle(const Frame& frame, const Receipt& receipt);
  Result<Step> connect(const Frame& frame);
  void welcome(Version version, const Pulse& pulse);
  Result<Step> send(const Frame& frame, const Receipt& receipt);
  void open_publisher();
  Instant keep_time();
  void part(Receipt receipt);
  void finish();

  Caller caller_;
  Stage stage_ = Stage::greeting;
  bool is_authenticated_ = false, is_admitted_ = false;
  bool has_room_for_large_frame_ = false;  ///< For the one that is arriving.
  Instant now_, deadline_;
  Decoder decoder_{Version::v1_0, kStrangerLimits};
  std::optional<Frame> waiting_;
  Pulse pulse_;
  std::uint64_t written_before_ = 0;
  Receipt farewell_;

  Subscriptions subscriptions_{caller_};
  std::unique_ptr<Native> native_;  ///< Checks the credential, and publishes.
  client::PublisherChannel* publisher_ = nullptr;
  std::deque<OwedReceipt> unanswered_;
  Event event_;
};

}  // namespace weir::stomp
