#pragma once

#include "core/log/storage/entry_chain.h"
#include "core/log/storage/log_marks.h"

namespace weir {

/// Finds the entries that damage has taken from between a log's head and the furthest entry that it is known to have
/// had. A LocalLog owns it, and documents the methods that it passes on.
class HoleAboveHead {
 public:
  HoleAboveHead(const EntryChain& chain, const LogMarks& marks) : chain_(chain), marks_(marks) {}

  /// It may be below the head.
  Offset furthest() const { return furthest_; }
  void set_furthest(Offset offset) { furthest_ = offset; }
  /// The newest entry that is missing, if is_open().
  Offset newest_missing() const { return reached_; }
  bool is_open() const { return furthest_ > chain_.head() && reached_ > chain_.head(); }
  /// The entry to which the head could move without missing any, or zero.
  Offset reachable_target() const { return target_ > chain_.head() && reached_ == chain_.head() ? target_ : 0; }
  bool has_tried_every_target() const { return has_tried_every_target_; }

  void set_target(Offset offset) {
    target_ = reached_ = marks_.withdrawn() ? 0 : offset;
    follow_back();
  }
  /// The same, once something has been gained, so that every lower target is worth trying again.
  void start_over(Offset target) {
    has_tried_every_target_ = false;
    set_target(target);
  }
  void aim_for(Offset offset) {
    if (offset <= std::max(furthest_, chain_.head())) return;
    furthest_ = offset;
    start_over(offset);
  }
  void lower_target(Offset elsewhere) {
    const Offset next = std::max(chain_.newest_below(reached_), elsewhere < reached_ ? elsewhere : 0);
    has_tried_every_target_ |= next <= chain_.head();
    set_target(next > chain_.head() ? next : furthest_);
  }
  /// Call it when the newest missing entry has been set aside.
  void on_filled() {
    has_tried_every_target_ = false;
    follow_back();
  }

 private:
  void follow_back() {
    while (reached_ > chain_.head()) {
      const EntryIndex* run = chain_.run_with(reached_);
      if (!run) return;
      reached_ = run->contains(chain_.head()) ? chain_.head() : run->start();
    }
  }

  const EntryChain& chain_;
  const LogMarks& marks_;
  Offset furthest_ = 0;
  /// The entry that we are trying to bring the head to, and how far back the entries that have been set aside lead from
  /// there. If that is below the head, they belong to another branch.
  Offset target_ = 0, reached_ = 0;
  bool has_tried_every_target_ = false;
};

}  // namespace weir
