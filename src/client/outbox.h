#pragma once

#include <list>
#include <optional>

#include "base/buffer.h"
#include "client/small_queue.h"
#include "weir/client_options.h"

namespace weir::client {

/// What is kept of a request besides its bytes.
struct Request {
  Tag tag = 0;
  std::int64_t id = 0;  ///< A change's subscription, or an event's sequence number.
  std::uint32_t bytes = 0;
  ChangeOp op = ChangeOp::subscribe;
  ChangeOptions options;
  bool is_own = false;  ///< The library made it, so the application is owed no answer.
};

/// One channel's unanswered requests, numbered from 1, and how many of them have been sent. The Channel owns it. A
/// request that the library refused itself has no number, but keeps its place in the order.
class Outbox {
 public:
  /// While it is empty, it keeps only a small part of the memory that a full window takes.
  explicit Outbox(std::size_t window_bytes) : kept_bytes_(std::min<std::size_t>(window_bytes / 128, 256 << 10)) {}

  struct Refusal {
    std::uint64_t after = 0;  ///< How many requests had been pushed before it.
    Request request;
    Error error;
  };

  /// The bytes of consecutive requests, starting with number `first`.
  struct Run {
    std::uint64_t first = 0;
    Bytes bytes;
  };

  /// The request's bytes are `body`, after its length as a varint if `sized`.
  void push(Request request, Bytes body, bool sized);
  void push_refused(Request request, Error error);

  std::size_t size() const { return requests_.size() + refusals_.size(); }
  Bytes all_bytes() const { return bodies_.view(); }
  std::size_t bytes() const { return bodies_.size(); }
  /// The size of the unanswered requests that have been sent on the current channel, or that its broker already has.
  std::size_t sent_bytes() const { return sent_bytes_; }
  std::uint64_t answered() const { return answered_; }
  /// The highest number that the current channel's broker has, or has been sent.
  std::uint64_t sent() const { return sent_; }
  /// The highest number that any broker may have seen.
  std::uint64_t ever_sent() const { return ever_sent_; }
  bool has_requests() const { return !requests_.empty(); }
  bool has_request_for(std::int64_t id) const {
    for (std::size_t index = 0; index < requests_.size(); ++index)
      if (requests_[index].id == id) return true;
    return false;
  }
  /// The oldest request that the library has refused and not yet answered, or null.
  const Refusal* first_refusal() const { return refusals_.empty() ? nullptr : &refusals_.front(); }
  /// The bytes of request answered() + 1.
  Bytes first_bytes() const { return bodies_.view().substr(0, requests_.front().bytes); }
  bool awaits_broker() const { return ever_sent_ > answered_; }
  const Request& request(std::uint64_t number) const { return requests_[number - answered_ - 1]; }

  /// Whether there is a request to send that keeps within `window` unanswered ones.
  bool can_send(std::uint64_t window) const {
    return sent_ - answered_ < std::min<std::uint64_t>(window, requests_.size());
  }
  /// Marks as sent, and returns, at least one request, and then more while they fit in `max_bytes`.
  Run take(std::uint64_t window, std::size_t max_bytes);
  Run take_one() { return take(0, 0); }
  /// Makes sending resume after `number`, which is at most ever_sent().
  void rewind(std::uint64_t number);

  /// Removes request answered() + 1.
  Request pop();
  /// The same for an outbox that has never sent anything. The request gives up its number to the next.
  Request withdraw();
  /// Removes the first request if the library refused it.
  std::optional<Refusal> pop_refused();
  void clear();

 private:
  SmallQueue<Request, 3> requests_;
  std::list<Refusal> refusals_;
  Buffer bodies_;
  std::size_t kept_bytes_;
  std::uint64_t answered_ = 0, sent_ = 0, ever_sent_ = 0, withdrawn_ = 0;
  std::size_t sent_bytes_ = 0;
};

}  // namespace weir::client
