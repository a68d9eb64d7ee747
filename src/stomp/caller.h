#pragma once

#include <memory>

#include "client/core.h"
#include "stomp/frame.h"
#include "stomp/line.h"

namespace weir::stomp {

/// One native client of the cluster. Destroying it drops its connections, as a crash would.
class Native {
 public:
  virtual ~Native() = default;
  /// Must go with any work queued on a channel, so that a turn follows.
  virtual void wake() = 0;
  /// Wakes it too.
  virtual client::Core& core() = 0;
};

/// What is counted for operators.
enum class Happening : std::uint8_t { event_taken, message_sent, error_sent };

/// What a conversation needs of the world.
class Host {
 public:
  virtual ~Host() = default;

  /// Fills in where the cluster is. Null if there is no room for another client.
  virtual std::unique_ptr<Native> dial(ClientOptions options) = 0;
  /// Asks for Conversation::advance() to be called soon.
  virtual void wake() = 0;

  virtual void count(Happening) {}

  /// The cluster remembers every publisher's name for ever, so a firm's callers without names of their own take turns.
  virtual std::string borrow_name() = 0;
  virtual void return_name(std::string name) = 0;
};

/// A frame's `receipt` header.
using Receipt = std::optional<std::string>;

/// The STOMP client, as the parts of a conversation see it.
class Caller {
 public:
  explicit Caller(Host& host) : host(host) {}

  std::unique_ptr<Native> dial(std::function<void(Checkpoint)> on_checkpoint = {});

  void send(Bytes frame);
  /// A RECEIPT if the code is `ok` and one was asked for. Any other code fails the conversation.
  void answer(const Receipt& receipt, Code code = Code::ok, Bytes message = {});
  /// The conversation winds up, and its last frame is the ERROR for the first failure.
  void fail(const Error& error, const Receipt& receipt = {});
  const std::optional<Frame>& failure() const { return failure_; }

  Host& host;
  Line line;
  Version version = Version::v1_0;
  std::string client_id, credential;

 private:
  std::optional<Frame> failure_;
};

}  // namespace weir::stomp
