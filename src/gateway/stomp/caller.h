#pragma once

#include <memory>

#include "client/core.h"
#include "core/tenant/memory_reservation.h"
#include "gateway/stomp/frame.h"
#include "gateway/stomp/line.h"

namespace weir::stomp {

/// One native client of the cluster. Destroying it drops its connections, as a crash would.
class Native {
 public:
  virtual ~Native() = default;
  /// Must go with any work queued on a channel, so that a turn follows.
  virtual void wake() = 0;
  /// Wakes it too.
  virtual client::Core& core() = 0;
  // These are as in client::Driver.
  virtual std::size_t buffered_bytes() const { return 0; }
  virtual std::size_t arriving_bytes() const { return 0; }
  virtual std::size_t dedup_table_bytes() const { return 0; }
  virtual void ask_before_reading(std::function<bool()> /*may_read*/) {}
};

/// What is counted for operators.
enum class Happening : std::uint8_t { event_taken, message_sent, error_sent };

/// What a conversation needs of the world.
class Host {
 public:
  virtual ~Host() = default;

  /// Finds out which tenant is calling, before anything is spent on it. The verdict may come at once, or between turns.
  virtual void authenticate(const std::string& /*credential*/, std::function<void(const Error&)> verdict) {
    verdict({});
  }
  /// Fills in where the cluster is. Fails if there is no room for another client.
  virtual Result<std::unique_ptr<Native>> dial(ClientOptions options) = 0;
  /// Asks for Conversation::advance() to be called soon.
  virtual void wake() = 0;

  /// Says why not, if the connection may not keep so many bytes more for its subscriptions.
  virtual Error check_room_to_keep(std::size_t /*bytes*/) { return {}; }
  /// While the tenant's buffers are full, its connections finish what they have begun, and take in little else.
  virtual bool are_buffers_full() const { return false; }

  virtual void count(Happening) {}

  /// The cluster remembers every publisher's name for ever, so a tenant's callers without names of their own take
  /// turns.
  virtual std::string borrow_name() = 0;
  virtual void return_name(std::string name) = 0;
};

/// A frame's `receipt` header.
using Receipt = std::optional<std::string>;

Frame error_frame(const Error& error, Version version, const Receipt& receipt = {});

/// A receipt that waits for the cluster's answer.
struct OwedReceipt {
  Receipt receipt;
  MemoryReservation reservation;
};

/// The STOMP client, as the parts of a conversation see it.
class Caller {
 public:
  explicit Caller(Host& host) : host(host) {}

  Result<std::unique_ptr<Native>> dial(std::function<void(Checkpoint)> on_checkpoint = {});

  void send(Bytes frame);
  OwedReceipt owe(Receipt receipt);
  /// A RECEIPT if the code is `ok` and one was asked for. Any other code fails the conversation.
  void answer(const Receipt& receipt, Code code = Code::ok, Bytes message = {});
  /// The conversation winds up, and its last frame is the ERROR for the first failure.
  void fail(const Error& error, const Receipt& receipt = {});
  const std::optional<Frame>& failure() const { return failure_; }

  Host& host;
  Line line;
  Version version = Version::v1_0;
  std::string client_id, credential;
  /// Totals of loans: for subscriptions, and for receipts that are owed.
  std::uint64_t kept_bytes = 0, receipt_bytes = 0;

 private:
  std::optional<Frame> failure_;
};

}  // namespace weir::stomp
