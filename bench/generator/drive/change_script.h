#pragma once

#include <deque>
#include <queue>

#include "bench/generator/drive/watcher.h"

namespace weir::bench {

/// The coming changes of one thread's watchers, written and parsed ahead of time, in the order in which they are due.
class ChangeScript {
 public:
  void add(Watcher& watcher) { unwritten_.push({watcher.due(), &watcher}); }

  /// Writes a few more, if any are due before `until`, and says whether it did.
  bool prepare(Micros until);

  /// When the next is due, written or not, or kEndOfTime.
  Micros due() const { return !written_.empty() ? written_.front().change.due : first_unwritten(); }
  /// Sends those that are due by `until`, or at least a great many.
  void send(Micros until, Micros now);

 private:
  struct Appointment {
    Micros due;
    Watcher* watcher;
    bool operator<(const Appointment& other) const { return due > other.due; }
  };
  struct Written {
    Watcher* watcher;
    Watcher::Change change;
    std::size_t selector_bytes;
  };

  Micros first_unwritten() const { return unwritten_.empty() ? kEndOfTime : unwritten_.top().due; }

  std::priority_queue<Appointment> unwritten_;
  std::deque<Written> written_;
  Buffer selectors_;
};

}  // namespace weir::bench
