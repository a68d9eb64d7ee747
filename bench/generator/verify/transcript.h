#pragma once

#include <deque>

#include "bench/generator/verify/session_check.h"

namespace weir::bench {

/// An append-only record of what a few dozen sessions have sent and received, to be checked later. Most events and
/// most deliveries take one word each. A TranscriptChecker owns it, on one thread.
class Transcript {
 public:
  using Word = std::uint32_t;

  /// A record's first word has its kind in the low bits, and its subject above. A 64-bit number takes two words.
  enum class Kind : std::uint8_t {
    short_event,     ///< The subject is the sequence number, and below that the publisher.
    event,           ///< The subject is the publisher. The sequence number follows.
    short_delivery,  ///< Of the last event. The subject is the one subscription named, and below that the session.
    delivery,        ///< The subject is the session. A count follows, and that many 64-bit subscriptions.
    accepted,        ///< The oldest unanswered change of the session that is the subject. The 64-bit time follows.
    refused,         ///< Likewise.
  };
  static constexpr int kKindBits = 3, kSubjectBits = 32 - kKindBits, kPublisherBits = 8, kSessionBits = 14;

  /// A delivery's event is in the same chunk.
  struct Chunk {
    std::unique_ptr<Word[]> words;
    std::size_t capacity = 0, used = 0;
  };

  struct Sent {
    std::uint32_t session;
    SessionCheck::Pending change;
  };

  /// What one thread's transcripts have written, oldest first, and the spare chunks for them to write in.
  struct Backlog {
    /// Allocates and touches memory in advance.
    void reserve(std::size_t bytes);
    Chunk take(std::size_t least_words);
    void give_back(Chunk chunk);

    std::deque<Chunk> closed;
    std::deque<Sent> sent;
    std::vector<Chunk> spare;
    std::size_t bytes_in_use = 0;
  };

  explicit Transcript(Backlog& backlog) : backlog_(backlog) {}

  void event(Word publisher, Word sequence) {
    if (end_ - next_ < 2) start_chunk(2);
    publisher_ = publisher;
    sequence_ = sequence;
    write_event();
    prefetch(next_ + kWordsAhead);
  }
  void delivered(Word session, std::span<const std::int64_t> subscriptions) {
    const bool is_short = subscriptions.size() == 1 && session >> kSessionBits == 0 &&
                          static_cast<std::uint64_t>(subscriptions[0]) >> (kSubjectBits - kSessionBits) == 0;
    if (!is_short || next_ == end_) return write_delivery(session, subscriptions);
    write(Kind::short_delivery, static_cast<Word>(subscriptions[0]) << kSessionBits | session);
  }
  void sent(Word session, SessionCheck::Pending change) { backlog_.sent.push_back({session, std::move(change)}); }
  void answered(Word session, bool accepted, Micros now);

  /// Moves all that has been written to the backlog.
  void close_chunk();

 private:
  static constexpr std::size_t kWordsAhead = 32;

  void write(Kind kind, Word subject) { *next_++ = subject << kKindBits | static_cast<Word>(kind); }
  void write_event() {
    if (publisher_ >> kPublisherBits == 0 && sequence_ >> (kSubjectBits - kPublisherBits) == 0)
      return write(Kind::short_event, sequence_ << kPublisherBits | publisher_);
    write(Kind::event, publisher_);
    *next_++ = sequence_;
  }
  void write_delivery(Word session, std::span<const std::int64_t> subscriptions);
  void write_number(std::int64_t number);
  void start_chunk(std::size_t least_words);

  Word *next_ = nullptr, *end_ = nullptr;
  Word publisher_ = 0, sequence_ = 0;  ///< Of the last event.
  Backlog& backlog_;
  Chunk chunk_;
};

}  // namespace weir::bench
