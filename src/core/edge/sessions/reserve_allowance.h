#pragma once

#include <algorithm>
#include <cstdint>
#include <set>

#include "core/edge/sessions/group_log.h"

namespace weir {

/// Limits what clients can make a session group write into the reserve of a full disk. The SessionGroup owns it.
///
/// A change is written long after it is admitted, and a record that has been replaced takes room until the next
/// snapshot. So a burst could use the whole reserve before the disk showed any of it, and a disk with no free byte
/// cannot save the progress that would let it be trimmed. Changes are therefore paced. New sessions stay for good, so
/// they have a total too, once the disk is exhausted.
///
/// The changes that have waited may be larger than the first room that is freed. So a faster pace goes on until they
/// have all been admitted.
class ReserveAllowance {
 public:
  explicit ReserveAllowance(const GroupLog& log) : log_(log) {}

  /// Call it at every round of housekeeping.
  void renew(std::uint64_t reserve_bytes) {
    const std::int64_t bytes = std::min(reserve_bytes, kLargestReserve);
    const bool is_full = log_.is_disk_nearly_full(), has_backlog = paced_rounds_ > 0 && for_changes_ <= 0;
    paced_rounds_ = is_full || has_backlog ? kRoundsPacedAfterwards : std::max(paced_rounds_ - 1, 0);
    const std::int64_t step = std::max(bytes / (log_.is_disk_exhausted() ? 256 : is_full ? 64 : 16), kLeastStep);
    for_changes_ = std::min(for_changes_ + step, step);
    if (!log_.is_disk_nearly_full()) taken_by_new_sessions_ = 0;
    new_in_this_round_ = 0;
    progressed_.clear();
    is_room_awaited_ &= log_.is_disk_nearly_full();
    most_for_new_sessions_ = std::max(bytes / 32, kLeastStep);
  }

  bool is_pacing() const { return paced_rounds_ > 0 || log_.is_disk_nearly_full(); }
  bool allows_change() const { return for_changes_ > 0 || !is_pacing(); }
  void charge_change(std::size_t bytes) {
    if (is_pacing()) for_changes_ -= std::int64_t(bytes) + kBytesOfNotes;
  }

  /// Whether a change that needs more room must wait. A full disk gains and loses a little as its segments are cleaned.
  /// Once one change waits, later ones may not take that, but wait with it until the reserve is whole.
  bool lacks_room() const { return log_.is_disk_exhausted() || (is_room_awaited_ && log_.is_disk_nearly_full()); }
  void note_room_awaited() { is_room_awaited_ = true; }

  /// Whether to write a session's routine progress. On a full disk that is done once in each round of housekeeping, or
  /// a fast replay would write an entry for every few events. A later checkpoint covers whatever is left out.
  bool admit_progress(SessionTable::Number session) {
    return !log_.is_disk_nearly_full() || progressed_.insert(session).second;
  }

  /// Returns false if the session must wait for room.
  bool admit_new_session(std::size_t name_bytes) {
    if (!log_.is_disk_nearly_full()) return true;
    if (!log_.is_disk_exhausted()) {
      // A burst would otherwise be let in whole before the disk showed any of it.
      if (new_in_this_round_ > most_for_new_sessions_) return false;
      new_in_this_round_ += std::int64_t(name_bytes) + kBytesOfNotes;
      return true;
    }
    if (taken_by_new_sessions_ > most_for_new_sessions_) return false;
    taken_by_new_sessions_ += std::int64_t(name_bytes) + kBytesOfNotes;
    return true;
  }

 private:
  /// About what is written for a change or a session, besides its text.
  static constexpr std::int64_t kBytesOfNotes = 64;
  static constexpr std::int64_t kLeastStep = 512;
  static constexpr int kRoundsPacedAfterwards = 8;
  static constexpr std::uint64_t kLargestReserve = std::uint64_t{1} << 56;

  const GroupLog& log_;
  std::int64_t for_changes_ = 0, taken_by_new_sessions_ = 0, new_in_this_round_ = 0, most_for_new_sessions_ = 0;
  int paced_rounds_ = 0;
  bool is_room_awaited_ = false;
  std::set<SessionTable::Number> progressed_;
};

}  // namespace weir
