#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "base/time.h"

namespace weir::directory {

/// Answers from etcd that may not be acted on yet, oldest first. Each is delivered exactly once, as valid or not.
class HeldAnswers {
 public:
  using Deliver = std::function<void(bool is_valid)>;

  bool empty() const { return answers_.empty(); }
  void add(Instant now, Deliver deliver) { answers_.push_back({now, std::move(deliver)}); }

  void release(bool is_valid) {
    for (const Answer& answer : std::exchange(answers_, {})) answer.deliver(is_valid);
  }

  /// Gives up those that have waited as long as a request waits for an etcd that does not answer.
  void expire(Instant now) {
    while (!answers_.empty() && now - answers_.front().since > kLongestHold) {
      const Deliver deliver = std::move(answers_.front().deliver);
      answers_.pop_front();
      deliver(false);
    }
  }

 private:
  static constexpr Duration kLongestHold = 5s;

  struct Answer {
    Instant since;
    Deliver deliver;
  };
  std::deque<Answer> answers_;
};

}  // namespace weir::directory
