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
///
/// A burst can also be larger than what a disk that is not yet full has to spare. So at all times, one round may take
/// only a share of that.
class ReserveAllowance {
 public:
  explicit ReserveAllowance(const GroupLog& log) : log_(log) {}

  /// Call it when we begin to lead the group, and at every round of housekeeping.
  void renew(std::uint64_t reserve_bytes) {
    const std::int64_t bytes = std::min(reserve_bytes, kLargestReserve);
    const bool is_full = log_.is_disk_nearly_full(), has_backlog = paced_rounds_ > 0 && for_changes_ <= 0;
    paced_rounds_ = is_full || has_backlog ? kRoundsPacedAfterwards : std::max(paced_rounds_ - 1, 0);
    const std::int64_t step = std::max(bytes / (log_.is_disk_exhausted() ? 256 : is_full ? 64 : 16), kLeastStep);
    for_changes_ = std::min(for_changes_ + step, step);
    if (!log_.is_disk_nearly_full()) taken_by_new_sessions_ = 0;
    new_in_this_round_ = reopened_in_this_round_ = 0;
    progressed_.clear();
    returned_in_this_round_ = 0;
    is_room_awaited_ &= log_.is_disk_nearly_full();
    most_for_new_sessions_ = std::max(bytes / 32, kLeastStep);
    const std::int64_t share_of_spare = is_full ? 0 : std::min(log_.spare_bytes(), kLargestReserve) / 16;
    most_opened_in_a_round_ = std::max(share_of_spare, most_for_new_sessions_);
    most_unsaved_ = std::max({share_of_spare, bytes / 16, kLeastStep});
    for_unpaced_changes_ = std::min<std::int64_t>(for_unpaced_changes_, 0) + most_unsaved_;
    for_logging_ = std::min<std::int64_t>(for_logging_, 0) + 2 * most_unsaved_;
  }

  bool is_pacing() const { return paced_rounds_ > 0 || log_.is_disk_nearly_full(); }
  bool allows_change() const { return (is_pacing() ? for_changes_ : for_unpaced_changes_) > 0; }
  /// Whether a session may have another change admitted, if it has so many bytes admitted and not yet saved. Its client
  /// decides when those are written, and could otherwise save up the allowance of many rounds.
  bool allows_more_than(std::uint64_t unsaved_bytes) const { return std::int64_t(unsaved_bytes) < most_unsaved_; }
  void charge_change(std::size_t bytes) {
    (is_pacing() ? for_changes_ : for_unpaced_changes_) -= std::int64_t(bytes) + kBytesOfNotes;
  }

  /// Returns false if there is no room now for a batch of that size. Changes that were admitted in many rounds can be
  /// confirmed together, or after the disk has filled.
  bool admit_to_log(std::size_t bytes, bool needs_more_room) {
    if (bytes > 0 && (for_logging_ <= 0 || (needs_more_room && log_.is_disk_exhausted()))) return false;
    for_logging_ -= std::int64_t(bytes);
    return true;
  }

  /// Returns false if a session that exists must try again later. Each opening is an entry, and only the next snapshot
  /// frees those, so on an exhausted disk they are paced.
  bool admit_return(std::size_t name_bytes) {
    if (!log_.is_disk_exhausted()) return true;
    if (returned_in_this_round_ > most_for_new_sessions_) return false;
    returned_in_this_round_ += std::int64_t(name_bytes) + kBytesOfNotes;
    return true;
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

  /// Whether no more are let in until the next round.
  bool has_had_its_new_sessions() const { return new_in_this_round_ > most_opened_in_a_round_; }
  /// A burst would be let in whole before the disk showed any of it, so there is a limit even while it has room.
  bool allows_new_session() const {
    return log_.is_disk_exhausted() ? taken_by_new_sessions_ <= most_for_new_sessions_ : !has_had_its_new_sessions();
  }
  /// Returns false if the session must wait for room.
  bool admit_new_session(std::size_t name_bytes) {
    if (!allows_new_session()) return false;
    std::int64_t& taken = log_.is_disk_exhausted() ? taken_by_new_sessions_ : new_in_this_round_;
    taken += std::int64_t(name_bytes) + kBytesOfNotes;
    return true;
  }

  /// Returns false if a session that exists must wait for a later round. After a handover they all come at once, and
  /// each takes a note. They have no total, and do not share with new sessions, since one of them may free the disk.
  bool admit_reopening(std::size_t name_bytes) {
    if (reopened_in_this_round_ > most_opened_in_a_round_) return false;
    reopened_in_this_round_ += std::int64_t(name_bytes) + kBytesOfNotes;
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
  std::int64_t reopened_in_this_round_ = 0;
  // These limit nothing until the first round.
  std::int64_t most_opened_in_a_round_ = kLargestReserve, most_unsaved_ = kLargestReserve;
  std::int64_t for_unpaced_changes_ = kLargestReserve, for_logging_ = kLargestReserve;
  int paced_rounds_ = 0;
  bool is_room_awaited_ = false;
  std::int64_t returned_in_this_round_ = 0;
  std::set<SessionTable::Number> progressed_;
};

}  // namespace weir
