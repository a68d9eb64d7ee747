// A log whose holders have all stopped goes on from what is on their disks, and those may be old ones. Epochs and
// offsets are then used again, so an offset alone does not name an entry. Each such *start* therefore has an id that is
// never used again, and whatever a client keeps names the start as well as the offset. tests/model/history.pml models
// this.

#pragma once

#include <algorithm>
#include <compare>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/offset.h"

namespace weir {

/// A saved entry of a log, in whichever history.
struct LogPosition {
  static constexpr int kFieldNumbers[] = {1, 2};
  std::uint64_t start = 0;  ///< The id of the latest start before it. That of the log's founding is zero.
  Offset offset = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

/// A start that a log has made, and has lost again. It may have followed a restore that nobody had revealed yet.
struct LostStart {
  static constexpr int kFieldNumbers[] = {1, 3};
  std::uint64_t id = 0;
  LogPosition after = {};  ///< The entry from which it went on.
};

/// A point at which a log went on from disks alone. It is a *break* if saved entries are missing before it.
struct LogStart {
  enum class Loss : std::uint8_t {
    none,          ///< None is known.
    since_backup,  ///< The cluster was restored, and some broker's backup is later than this log's.
    last_entries,  ///< Somebody has had entries beyond `previous`.
    holes,         ///< A session group has gone on without some entries before `previous`.
  };

  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 60, 13, 14};
  /// About the time of day, which no restore takes back. It rises from one start to the next. It is zero for a break at
  /// a start that an earlier release made.
  std::uint64_t id = 0;
  Loss loss = Loss::none;
  bool is_afresh = false;          ///< An operator has given up the log's state here, with its list of starts.
  Offset previous = 0, first = 0;  ///< The entries just before and after it.
  Offset found_at = 0;             ///< The entry that recorded the loss, if that is not `first`.
  bool is_inferred = false;        ///< It is a break by hearsay: only a new timeline says that there may be a loss.
  /// One more than that of the latest start of any stream. These numbers order starts without a clock.
  std::uint64_t number = 0;
  /// The highest number of a stream's start after which the log is known to have run, before this start. Everything may
  /// have been restored in between only if all streams have started since.
  std::uint64_t last_seen = 0;
  bool is_lone = false;       ///< Some stream had run from then until this start, and was running still.
  std::uint64_t follows = 0;  ///< The last timeline of which the log heard while this was its latest start.
  LostStart lost = {};        ///< The latest that the disks lacked, unless that was lone or afresh.
  /// The operator has kept a session group's older copy, but does not trust its filters. A process that accepts this
  /// gap must give them again.
  bool voids_filters = false;
  /// The directory had all the log's names when this start was made, so they are lost only if it loses writes in this
  /// generation or a later one. See Restores::names_kept_from().
  std::uint64_t names_kept_from = 0;
  Offset proved_at = 0;  ///< The entry that recorded that the break is not by hearsay, or not lone, after all.

  bool is_break() const { return loss != Loss::none; }
  /// Whether the entries up to `saved` prove a break with which etcd may have gone back. An operator gives up holes in
  /// a log that etcd has outlived.
  bool is_proved_by(Offset saved) const {
    return is_break() && loss != Loss::holes && !is_inferred && std::max({first, found_at, proved_at}) <= saved;
  }
};

/// The starts that lead to a log's present state. Its state machine owns it, so it goes back with the disks. Whoever
/// learns of a loss adds that here, and everybody who must be told is found from here.
class LogHistory {
 public:
  /// Oldest first.
  const std::vector<LogStart>& starts() const { return starts_; }
  /// Adds the start, or replaces what was known of it.
  void note(const LogStart& start);
  /// The latest timeline that the log has heard of, and has marked a start for if it had one. See Restores.
  std::uint64_t timeline() const { return timeline_; }
  void enter(std::uint64_t timeline) { timeline_ = std::max(timeline_, timeline); }

  std::uint64_t latest_id() const;
  /// The start whose first entry that is, or null.
  const LogStart* at(Offset first) const;
  /// The break that was recorded by that later entry, or null.
  const LogStart* found_at(Offset entry) const;
  /// Returns null if the position is in this history. Otherwise it returns the start before which it was lost.
  const LogStart* start_that_lacks(LogPosition position) const;
  /// The start of which the position proves more than is recorded, as it must be recorded now, but for the offset of
  /// that record.
  std::optional<LogStart> proved_by(LogPosition position) const;
  /// Returns the start, with the offset of the entry that is about to record it.
  LogStart recorded_at(Offset entry, LogStart proved) const;
  bool has_break_after(Offset offset) const;
  /// The last one that has an id, or null.
  const LogStart* latest_break() const;
  std::uint64_t id_of_latest_break() const { return latest_break() ? latest_break()->id : 0; }
  /// The worst loss before any start that is later than the one with that id.
  LogStart::Loss loss_since(std::uint64_t id) const;
  /// Whether any of those losses has voided the stored filters.
  bool voids_filters_since(std::uint64_t id) const;

 private:
  std::vector<LogStart> starts_;
  std::uint64_t timeline_ = 0;
};

}  // namespace weir
