#pragma once

#include <deque>

#include "base/same_bytes.h"
#include "bench/generator/verify/session_check.h"

namespace weir::bench {

/// What a few dozen sessions have sent and heard, written down in haste to be checked later. It is written and read
/// straight through, which is the one way of using memory that costs little when the caches are cold.
class Transcript {
 public:
  using Word = std::int64_t;

  /// One word. Its operands follow it.
  struct Line {
    enum class Kind : std::uint8_t {
      shape,      ///< Of the events that follow. The operands hold it, and the subject is its size.
      rest,       ///< The subject is how many bytes of payload come after the stamp in the events that follow.
      event,      ///< The operands hold its values, up to the end of the stamp, and the subject is their size.
      delivered,  ///< The last event, to the session that is the subject. The operands are the subscriptions named.
      accepted,   ///< The subject's oldest unanswered change. The operand is the time, as for the next.
      refused,
    };
    std::uint32_t subject;
    std::uint32_t operands : 29, kind : 3;
  };

  struct Sheet {
    std::unique_ptr<Word[]> words;
    std::size_t capacity = 0, used = 0;
  };

  /// The sheets of one thread's transcripts.
  class Ream {
   public:
    void reserve(std::size_t bytes);
    Sheet take(std::size_t least_words);
    void give_back(Sheet sheet);
    std::size_t bytes_in_use() const { return words_in_use_ * sizeof(Word); }

   private:
    std::vector<Sheet> spare_;
    std::size_t words_in_use_ = 0;
  };

  struct Sent {
    std::uint32_t session;
    SessionCheck::Pending change;
  };

  explicit Transcript(Ream& ream) : ream_(ream) {}

  /// `values` is what follows the shape, up to the end of the stamp. Of the rest of the payload only the size is kept.
  void event(Bytes shape, Bytes values, std::size_t rest) {
    if (!same_bytes(shape, shape_)) {
      shape_ = shape;
      write(Line::Kind::shape, shape_);
    }
    if (rest != rest_) {
      rest_ = rest;
      write(Line::Kind::rest, rest, 0);
    }
    write(Line::Kind::event, values);
  }
  void delivered(std::uint32_t session, std::span<const std::int64_t> subscriptions) {
    Word* const to = write(Line::Kind::delivered, session, subscriptions.size());
    if (subscriptions.size() == 1)
      *to = subscriptions[0];
    else
      std::ranges::copy(subscriptions, to);
  }
  void sent(std::uint32_t session, SessionCheck::Pending change) { sent_.push_back({session, std::move(change)}); }
  void answered(std::uint32_t session, bool accepted, Micros now) {
    *write(accepted ? Line::Kind::accepted : Line::Kind::refused, session, 1) = now;
  }

  /// Moves out all that has been written. It must not come between an event and its deliveries.
  void hand_over(std::deque<Sheet>& sheets, std::vector<Sent>& sent);

 private:
  static constexpr std::size_t kWordsAhead = 48, kUnsaid = ~std::size_t{0};

  Word* write(Line::Kind kind, std::size_t subject, std::size_t operands) {
    if (static_cast<std::size_t>(end_ - next_) <= operands) turn_over(1 + operands);
    Word* const line = std::exchange(next_, next_ + 1 + operands);
    *line = std::bit_cast<Word>(Line{static_cast<std::uint32_t>(subject), static_cast<std::uint32_t>(operands),
                                     static_cast<std::uint32_t>(kind)});
    return line + 1;
  }
  void write(Line::Kind kind, Bytes bytes) {
    Word* const to = write(kind, bytes.size(), (bytes.size() + sizeof(Word) - 1) / sizeof(Word));
    store_bytes(reinterpret_cast<char*>(to), bytes);
    prefetch(to + kWordsAhead);
  }
  void turn_over(std::size_t least_words);
  void close_sheet();

  Word *next_ = nullptr, *end_ = nullptr;
  std::string shape_;
  std::size_t rest_ = kUnsaid;
  std::vector<Sent> sent_;
  Ream& ream_;
  std::vector<Sheet> sheets_;
};

}  // namespace weir::bench
