#pragma once

#include "stomp/pulse.h"
#include "stomp/subscriptions.h"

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

  /// False while a frame waits for the cluster, which is how a fast publisher is held back.
  bool wants_input() const { return !waiting_ && !caller_.line.has_hung_up(); }
  /// Nothing remains but to send the output.
  bool is_over() const { return stage_ == Stage::over; }

 private:
  enum class Stage : std::uint8_t { greeting, admitting, talking, parting, over };

  void read_frames();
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
  bool is_admitted_ = false;
  Instant now_, deadline_;
  Decoder decoder_{Version::v1_0, kStrangerLimits};
  std::optional<Frame> waiting_;
  Pulse pulse_;
  std::uint64_t written_before_ = 0;
  Receipt farewell_;

  Subscriptions subscriptions_{caller_};
  std::unique_ptr<Native> native_;  ///< Checks the credential, and publishes.
  client::PublisherChannel* publisher_ = nullptr;
  std::deque<Receipt> unanswered_;
  Event event_;
};

}  // namespace weir::stomp
