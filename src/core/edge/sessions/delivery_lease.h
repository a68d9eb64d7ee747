#pragma once

#include <deque>

#include "base/time.h"

namespace weir {

/// Keeps a session group's deposed primary from delivering what was published after another process had taken a session
/// over. A primary that is cut off does not know that it was deposed, and its clients may still be connected.
///
/// The primary asks its backup whether it still leads. If the backup confirms that, the edge may take the events that
/// arrived before the question. The lease thus never reaches into the future, and the clock serves only to put arrivals
/// and questions in order: its rate does not matter. A slow backup only delays events.
class DeliveryLease {
 public:
  /// The edge may take the events that arrived before this.
  Instant ends_at() const { return ends_at_; }
  /// When the oldest unanswered question was asked, or kNever.
  Instant unanswered_since() const { return asked_.empty() ? kNever : asked_.front().at; }
  /// Whether to ask now for the sake of an event that arrived then. Events that arrive while a question is under way
  /// share the next one.
  bool needs_question_for(Instant arrived_at) const { return asked_.empty() && arrived_at >= ends_at_; }

  void on_asked(std::uint64_t round, Instant now) {
    if (asked_.size() == kMostUnanswered) asked_.pop_back();
    asked_.push_back({round, now});
  }
  void on_confirmed(std::uint64_t round) {
    for (; !asked_.empty() && asked_.front().round <= round; asked_.pop_front()) ends_at_ = asked_.front().at;
  }

 private:
  static constexpr std::size_t kMostUnanswered = 256;
  struct Question {
    std::uint64_t round;
    Instant at;
  };

  Instant ends_at_ = Instant::min();
  std::deque<Question> asked_;
};

}  // namespace weir
