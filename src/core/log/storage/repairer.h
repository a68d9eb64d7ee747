#pragma once

#include "core/log/storage/local_log.h"

namespace weir {

/// Moves one log's entries out of the segments that have been found damaged. It copies those that can still be read,
/// and marks the others as wanted, so that the Backfill fetches them from another copy. Each ReplicaStorage owns one,
/// and itself writes the snapshot that a repair may need.
///
/// A damaged segment stays on disk until all that it held has been written again and flushed. So if the damage was only
/// a passing error, nothing is lost by acting on it.
class Repairer {
 public:
  Repairer(Context& context, Journal& journal, LocalLog& local_log)
      : context_(context), journal_(journal), local_log_(local_log) {}

  /// Whether a restart could find something missing from this copy.
  bool is_repairing() const { return is_under_way_ || local_log_.is_damaged() || written_ > journal_.flushed(); }
  /// Whether this repair has asked for an entry in vain.
  bool is_stuck() const { return is_stuck_; }
  /// Call it in every turn that has time for housekeeping.
  void work();

 private:
  void copy_entries();
  void ask_for(const LocalLog::Entry& first);

  Context& context_;
  Journal& journal_;
  LocalLog& local_log_;
  bool is_under_way_ = false, is_stuck_ = false;
  Journal::Mark written_ = 0;  ///< The end of what has been written for the repair so far.
  Offset passed_ = 0;          ///< The damaged entries up to this one must wait for the next attempt.
  Offset not_found_ = 0;       ///< The latest entry that we asked for in vain.
  Instant give_up_at_, next_attempt_;
};

}  // namespace weir
