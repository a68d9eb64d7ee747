#pragma once

#include <deque>
#include <list>
#include <string>
#include <unordered_map>

#include "base/buffer.h"
#include "base/keyed_hash.h"
#include "client/bookmark.h"
#include "weir/client_options.h"

namespace weir::stomp {

using client::Bookmark;

/// A SUBSCRIBE frame's `ack` header.
enum class AckMode : std::uint8_t { automatic, cumulative, individual };

/// Works out which checkpoints of a durable subscription may be confirmed. With automatic acknowledgement, every
/// message before the checkpoint must have reached the client's machine. Otherwise every one must have been
/// acknowledged. A SessionAdapter owns it.
class AckTracker {
 public:
  explicit AckTracker(AckMode mode) : mode_(mode) {}

  void on_forwarded(const std::string& message_id, std::uint64_t bytes_written);
  /// Conflation has replaced that event. It is consumed once all the messages before it are.
  void on_spared(std::string message_id);
  /// An event was not passed on, so no checkpoint from now on may be confirmed.
  void on_dropped() { has_dropped_ = true; }
  /// No more ACKs will come, so the outstanding messages are forgotten as if they had been dropped.
  void give_up();
  void on_checkpoint(Checkpoint checkpoint, std::uint64_t bytes_written);
  /// An id that is unknown, or was acknowledged before, changes nothing.
  void on_acknowledged(const std::string& message_id);

  /// Returns the latest checkpoint that has become safe to confirm since the last call.
  std::optional<Checkpoint> take_safe(std::uint64_t bytes_delivered);

  /// Whether every message that needs no ACK has reached the client's machine.
  bool has_all_arrived(std::uint64_t bytes_delivered) const { return last_automatic_end_ <= bytes_delivered; }
  /// How far the messages of this connection have been acknowledged without a gap. Those that need no ACK count as soon
  /// as they are forwarded, so for them it is true only if has_all_arrived().
  const Bookmark& consumed() const { return consumed_; }

  /// How many messages with ACKs that covers.
  std::uint64_t finished() const { return finished_; }

  AckMode mode() const { return mode_; }
  /// The number of unacknowledged messages.
  std::size_t outstanding() const { return unacknowledged_.size(); }
  /// The id of the oldest of them, of which there must be one.
  Bytes oldest() const { return window_.front().id; }
  /// The same, if the client has acknowledged a later message.
  std::optional<Bytes> skipped() const {
    return window_.size() > outstanding() ? std::optional(oldest()) : std::nullopt;
  }
  /// Whether an ACK of this message consumes nothing yet, because an earlier message has none.
  bool is_beyond_a_gap(Bytes message_id) const;
  /// Rises with each message that needs an ACK, and again when it gets it.
  std::uint64_t progress() const { return 2 * forwarded_ - outstanding(); }
  /// Roughly the memory that it takes.
  std::size_t bytes() const { return window_.size() * (96 + (window_.empty() ? 0 : window_.back().id.size())); }
  /// Whether something delivered will never be confirmed, unless the client acknowledges it.
  bool is_incomplete() const { return has_dropped_ || !window_.empty(); }
  bool is_holding_back() const { return !checkpoints_.empty(); }
  /// Whether a checkpoint cannot be confirmed until the client sends an ACK.
  bool awaits_acks() const { return is_holding_back() && checkpoints_.back().messages > finished_; }

 private:
  struct PendingCheckpoint {
    Checkpoint checkpoint;
    std::uint64_t messages, bytes;
  };

  struct Message {
    std::string id;
    std::uint64_t place;  ///< How many were forwarded before it.
  };

  void compact();
  void consume_spared();

  AckMode mode_;
  bool has_dropped_ = false;
  std::uint64_t finished_ = 0;  ///< How many messages come before the window.
  std::uint64_t forwarded_ = 0;
  std::list<Message> window_;  ///< From the oldest unacknowledged message onward, less what compact() has removed.
  std::size_t compacted_size_ = 0;
  std::unordered_map<Bytes, std::uint64_t, KeyedHash>
      unacknowledged_;  ///< Ids in the window, and their places in the order.
  std::list<Message> spared_;
  std::deque<PendingCheckpoint> checkpoints_;
  std::uint64_t last_automatic_end_ = 0;  ///< Where in the output the last message that needs no ACK ends.
  Bookmark consumed_;
};

}  // namespace weir::stomp
