#pragma once

#include <limits>
#include <memory>
#include <set>

#include "client/core.h"
#include "core/tenant/memory_reservation.h"
#include "gateway/stomp/adopted_sends.h"
#include "gateway/stomp/frame.h"
#include "gateway/stomp/send_order.h"
#include "gateway/stomp/transport.h"

namespace weir::stomp {

/// One native client of the cluster. Destroying it drops its connections, as a crash would.
class NativeClient {
 public:
  virtual ~NativeClient() = default;
  /// This must be called whenever work is queued on a channel, so that a turn follows.
  virtual void wake() = 0;
  /// This also wakes the client.
  virtual client::Core& core() = 0;
  // These are as in client::Driver.
  virtual std::size_t buffered_bytes() const { return 0; }
  virtual std::size_t arriving_bytes() const { return 0; }
  virtual std::size_t dedup_table_bytes() const { return 0; }
  virtual void ask_before_reading(std::function<bool()> /*may_read*/) {}
  virtual void after_each_turn(std::function<void()> /*callback*/) {}
};

/// The metrics that a ProtocolHandler increments.
enum class Counter : std::uint8_t { event_taken, message_sent, error_sent };

/// What a ProtocolHandler needs from outside itself. gateway::Connection implements it.
class Environment {
 public:
  using OnRank = std::function<void(Result<wire::Rank>)>;

  virtual ~Environment() = default;

  /// Identifies the tenant, before any resources are spent on it. `done` may be called at once, or between turns.
  virtual void authenticate(const std::string& /*credential*/, std::function<void(const Error&)> done) { done({}); }
  /// Gets a rank that is higher than that of every connection, at any broker, that has been sent CONNECTED. `done` may
  /// be called at once, or between turns.
  virtual void issue_rank(OnRank done) { done(wire::Rank{1}); }
  /// Creates a native client, adding the cluster's address to `options`. Fails if there is no room for another.
  virtual Result<std::unique_ptr<NativeClient>> dial(ClientOptions options) = 0;
  /// For the `session` header of CONNECTED, without which some clients do not go on.
  virtual std::string make_connection_id() = 0;
  /// The default of CONNECT's header `json-bodies`.
  virtual bool reads_json_bodies() const { return false; }
  /// Asks for ProtocolHandler::advance() to be called soon.
  virtual void wake() = 0;
  /// Whether the client has sent bytes that have yet to be passed to ProtocolHandler::on_received().
  virtual bool has_unread_input() const { return false; }

  /// Returns an error if the connection may not keep this many more bytes for its subscriptions.
  virtual Error check_room_to_keep(std::size_t /*bytes*/) { return {}; }
  /// While the tenant's buffers are full, its connections finish what they have begun, and take in little else.
  virtual bool are_buffers_full() const { return false; }
  /// Whether they could hold twice as much without being full.
  virtual bool has_ample_buffers() const { return true; }

  virtual void count(Counter) {}
  /// The connection has ended with this many SENDs unanswered. Its client may have gone, and so never hear of that.
  virtual void on_sends_given_up(std::size_t /*count*/) {}

  /// Lends a publisher's name to a client that has no `client-id`. Names are reused because the cluster remembers each.
  virtual std::string borrow_name() = 0;
  virtual void return_name(std::string name) = 0;
  /// The order among the tenant's connections. It may be used once the client has authenticated.
  virtual SendOrder& send_order() = 0;
  virtual AdoptedSends::Table& adopters() = 0;
};

/// A client's frames are numbered in the order in which it sent them.
using FrameNumber = std::uint64_t;
inline constexpr FrameNumber kNoFrame = std::numeric_limits<FrameNumber>::max();

/// What it takes to answer a frame. It is true if the frame asked for a RECEIPT.
struct Receipt {
  std::optional<std::string> id;  ///< The frame's `receipt` header.
  FrameNumber frame = kNoFrame;
  std::optional<bool> resumed = {};  ///< For the SUBSCRIBE of a durable subscription: whether it existed already.

  explicit operator bool() const { return id.has_value(); }
};

Frame error_frame(const Error& error, Version version, const Receipt& receipt = {});

/// A receipt that waits for the cluster's answer.
struct PendingReceipt {
  Receipt receipt;
  MemoryReservation reservation;
};

/// What is known about one STOMP client, and the means of replying to it. ProtocolHandler owns it and shares it with
/// its Subscriptions and SessionAdapters.
class StompClient {
 public:
  explicit StompClient(Environment& environment) : environment(environment) {}

  Result<std::unique_ptr<NativeClient>> dial(std::function<void(Checkpoint)> on_checkpoint = {});

  void send(Bytes frame);
  PendingReceipt reserve_receipt(Receipt receipt);
  /// Sends a RECEIPT if the code is `ok` or `duplicate`, one was asked for, and no earlier frame has been refused. Any
  /// other code fails the connection.
  void answer(const Receipt& receipt, Code code = Code::ok, Bytes message = {});
  /// Makes the connection close. Its last frame is the ERROR for the first failure, or if that was a frame's, for the
  /// earliest frame that is refused.
  void fail(const Error& error, const Receipt& receipt = {});
  /// As fail(), but the frame was not at fault. It only goes unanswered, and so no later one gets a RECEIPT.
  void interrupt(const Error& error, const Receipt& receipt);
  void stop_receipts_at(FrameNumber frame) { first_refused_ = std::min(first_refused_, frame); }
  const std::optional<Frame>& failure() const { return failure_; }
  bool has_refused_a_frame() const { return has_refused_a_frame_; }

  Environment& environment;
  Transport transport;
  Version version = Version::v1_0;
  std::string client_id, credential;
  std::string sequence;  ///< The header of a SEND that holds its sequence number, if CONNECT named one.
  std::uint64_t sequence_epoch = 0;
  std::string key;               ///< The headers of its key, likewise.
  HeaderNames strings;           ///< The headers of a SEND that are never read as a number or a boolean.
  bool has_json_bodies = false;  ///< The fields of its SENDs' bodies are attributes too.
  std::chrono::milliseconds key_ttl{}, conflate{};
  bool wants_notices = false;  ///< It is told when a subscription is waiting, and when a durable one has caught up.
  wire::Rank rank = wire::kNoRank;  ///< Its place among the connections of its client-id, if it has one.
  /// The memory reserved for subscriptions, and for pending receipts.
  std::uint64_t kept_bytes = 0, receipt_bytes = 0;
  std::uint64_t session_buffer_bytes = 0;  ///< What its SessionAdapters have buffered.
  /// Where in the transport's output the last frame ends. Only heartbeats follow it.
  std::uint64_t end_of_frames = 0;
  std::set<FrameNumber> unsaved_acks;  ///< Those whose receipts are to say that they could not be saved.

 private:
  std::optional<Frame> failure_;
  bool is_failure_of_a_frame_ = false, has_refused_a_frame_ = false;
  FrameNumber first_refused_ = kNoFrame;
};

}  // namespace weir::stomp
