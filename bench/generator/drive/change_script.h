#pragma once

#include <deque>
#include <queue>

#include "bench/generator/drive/load_subscriber.h"
#include "bench/generator/drive/script.h"

namespace weir::bench {

/// The coming changes of one thread's subscribers, in the order in which they are due. They are generated and parsed
/// ahead of time, so that sending them is quick. A Worker owns it.
class ChangeScript {
 public:
  void add(LoadSubscriber& subscriber) { unwritten_.push({subscriber.due(), &subscriber}); }

  /// Writes a few more, if any are due before `until`, and says whether it did.
  bool prepare(Micros until);
  /// A parsed filter takes about twice as much as its text.
  std::size_t bytes_prepared() const { return written_.size() * sizeof(Written) + 3 * selectors_.bytes(); }

  /// When the next is due, written or not, or kEndOfTime.
  Micros due() const { return !written_.empty() ? written_.front().change.due : first_unwritten(); }
  /// Sends those that are due by `until`, up to a limit for each call.
  void send(Micros until, Micros now);

 private:
  struct NextChange {
    Micros due;
    LoadSubscriber* subscriber;
    bool operator<(const NextChange& other) const { return due > other.due; }
  };
  struct Written {
    LoadSubscriber* subscriber;
    LoadSubscriber::Change change;
    std::size_t selector_bytes;
  };

  Micros first_unwritten() const { return unwritten_.empty() ? kEndOfTime : unwritten_.top().due; }

  std::priority_queue<NextChange> unwritten_;
  std::deque<Written> written_;
  Script selectors_;
  Buffer selector_;
};

}  // namespace weir::bench
