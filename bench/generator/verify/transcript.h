#pragma once

#include <deque>

#include "base/same_bytes.h"
#include "bench/generator/verify/session_check.h"

namespace weir::bench {

/// An append-only record of what a few dozen sessions have sent and received, to be checked later. It is written and
/// read sequentially, which is cheap even when the caches are cold. A TranscriptChecker owns it, on one thread.
class Transcript {
 public:
  using Word = std::int64_t;

  /// One word. Its operands follow it.
  struct Record {
    enum class Kind : std::uint8_t {
      shape,      ///< The shape of the events that follow. The operands hold it, and the subject is its size.
      rest,       ///< The subject is how many bytes of payload come after the stamp in the events that follow.
      event,      ///< The operands hold its values, up to the end of the stamp, and the subject is their size.
      delivered,  ///< The last event, to the session that is the subject. The operands are the subscriptions named.
      accepted,   ///< The subject's oldest unanswered change. The operand is the time, as for the next.
      refused,
    };
    std::uint32_t subject;
    std::uint32_t operands : 29, kind : 3;
  };

  struct Chunk {
    std::unique_ptr<Word[]> words;
    std::size_t capacity = 0, used = 0;
  };

  /// Recycles the chunks of one thread's transcripts.
  class ChunkPool {
   public:
    void reserve(std::size_t bytes);
    Chunk take(std::size_t least_words);
    void give_back(Chunk chunk);
    std::size_t bytes_in_use() const { return words_in_use_ * sizeof(Word); }

   private:
    std::vector<Chunk> spare_;
    std::size_t words_in_use_ = 0;
  };

  struct Sent {
    std::uint32_t session;
    SessionCheck::Pending change;
  };

  explicit Transcript(ChunkPool& pool) : pool_(pool) {}

  /// `values` is what follows the shape, up to the end of the stamp. Of the rest of the payload only the size is kept.
  void event(Bytes shape, Bytes values, std::size_t rest) {
    if (!same_bytes(shape, shape_)) {
      shape_ = shape;
      write(Record::Kind::shape, shape_);
    }
    if (rest != rest_) {
      rest_ = rest;
      write(Record::Kind::rest, rest, 0);
    }
    write(Record::Kind::event, values);
  }
  void delivered(std::uint32_t session, std::span<const std::int64_t> subscriptions) {
    Word* const to = write(Record::Kind::delivered, session, subscriptions.size());
    if (subscriptions.size() == 1)
      *to = subscriptions[0];
    else
      std::ranges::copy(subscriptions, to);
  }
  void sent(std::uint32_t session, SessionCheck::Pending change) { sent_.push_back({session, std::move(change)}); }
  void answered(std::uint32_t session, bool accepted, Micros now) {
    *write(accepted ? Record::Kind::accepted : Record::Kind::refused, session, 1) = now;
  }

  /// Moves out all that has been written. It must not come between an event and its deliveries.
  void hand_over(std::deque<Chunk>& chunks, std::vector<Sent>& sent);

 private:
  static constexpr std::size_t kWordsAhead = 48, kUnset = ~std::size_t{0};

  Word* write(Record::Kind kind, std::size_t subject, std::size_t operands) {
    if (static_cast<std::size_t>(end_ - next_) <= operands) start_chunk(1 + operands);
    Word* const record = std::exchange(next_, next_ + 1 + operands);
    *record = std::bit_cast<Word>(Record{static_cast<std::uint32_t>(subject), static_cast<std::uint32_t>(operands),
                                         static_cast<std::uint32_t>(kind)});
    return record + 1;
  }
  void write(Record::Kind kind, Bytes bytes) {
    Word* const to = write(kind, bytes.size(), (bytes.size() + sizeof(Word) - 1) / sizeof(Word));
    store_bytes(reinterpret_cast<char*>(to), bytes);
    prefetch(to + kWordsAhead);
  }
  void start_chunk(std::size_t least_words);
  void close_chunk();

  Word *next_ = nullptr, *end_ = nullptr;
  std::string shape_;
  std::size_t rest_ = kUnset;
  std::vector<Sent> sent_;
  ChunkPool& pool_;
  std::vector<Chunk> chunks_;
};

}  // namespace weir::bench
