// A log whose holders have all stopped goes on from what is on their disks, and those may be old ones. Epochs and
// offsets are then used again, so an offset alone does not name an entry. Each such *start* therefore has an id that is
// never used again, and whatever a client keeps names the start as well as the offset. tests/model/history.pml models
// this.

#pragma once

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
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  std::uint64_t id = 0, last_seen = 0;  ///< As in LogStart.
  LogPosition after = {};               ///< The entry from which it went on.
};

/// A point at which a log went on from disks alone. It is a *break* if saved entries are missing before it.
struct LogStart {
  enum class Loss : std::uint8_t {
    none,          ///< None is known.
    since_backup,  ///< The cluster was restored, and some broker's backup is later than this log's.
    last_entries,  ///< Somebody has had entries beyond `previous`.
    holes,         ///< A session group has gone on without some entries before `previous`.
  };

  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  /// About the time of day, which no restore takes back. It rises from one start to the next. It is zero for a break at
  /// a start that an earlier release made. Its lowest byte is Membership::relocations.
  std::uint64_t id = 0;
  Loss loss = Loss::none;
  bool is_afresh = false;          ///< An operator has given up the log's state here, with its list of starts.
  Offset previous = 0, first = 0;  ///< The entries just before and after it.
  Offset found_at = 0;             ///< The entry that recorded the loss, if that is not `first`.
  bool is_inferred = false;        ///< Only a WholeRestore says that there may be a loss.
  /// One more than that of the latest start of any stream. These numbers order starts without a clock.
  std::uint64_t number = 0;
  /// The highest number of a stream's start after which the log is known to have run, before this start. Everything may
  /// have been restored in between only if all streams have started since.
  std::uint64_t last_seen = 0;
  bool is_lone = false;       ///< Some stream had run from then until this start, and was running still.
  std::uint64_t follows = 0;  ///< The WholeRestore::start that it has been taken to follow, if that is recorded.
  LostStart lost = {};        ///< The latest that the disks lacked, unless that was lone or afresh.

  /// Returns an id that is a little above `least`.
  static std::uint64_t id_above(std::uint64_t least, std::uint32_t relocations);
  bool is_break() const { return loss != Loss::none; }
  /// Whether etcd may have gone back with this break. An operator gives up holes in a log that etcd has outlived.
  bool must_be_reported() const { return loss != Loss::holes && !is_inferred; }
};

/// A break at which every stream started from disks too. All disks may then have gone back, though only one log shows
/// it.
struct WholeRestore {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  /// The ids of that log's broken start and of the one before it. Zero means that there is none.
  std::uint64_t start = 0, start_before = 0;
  std::uint64_t last_seen = 0;  ///< That of the broken start.

  /// Tells it from the same start with another `last_seen`, which needs a verdict of its own.
  std::uint64_t key() const { return start + last_seen; }
  /// Whether the broken log may have been down ever since another log made that start.
  bool may_precede(const LogStart& other) const { return start != 0 && other.number > last_seen; }
  /// Whether a start with that id is near the broken one in time, or later.
  bool is_near(std::uint64_t id) const;
};

/// A break that may show a WholeRestore. Brokers pass it to each other until etcd has the verdict, since etcd may be
/// down.
struct UnjudgedBreak {
  static constexpr int kFieldNumbers[] = {1, 2};
  LogId log{};
  WholeRestore restore = {};
};

/// The starts that lead to a log's present state. Its state machine owns it, so it goes back with the disks. Whoever
/// learns of a loss adds that here, and everybody who must be told is found from here.
class LogHistory {
 public:
  /// Oldest first.
  const std::vector<LogStart>& starts() const { return starts_; }
  /// Adds the start, or replaces what was known of it.
  void note(const LogStart& start);

  std::uint64_t latest_id() const;
  /// The start whose first entry that is, or null.
  const LogStart* at(Offset first) const;
  /// The break that was recorded by that later entry, or null.
  const LogStart* found_at(Offset entry) const;
  /// Whether the position is of a copy of the cluster, which was started at other addresses after this log's latest
  /// start. That shows no loss here.
  bool is_of_a_copy(LogPosition position) const;
  /// Returns null if the position is in this history, or of a copy. Otherwise it returns the start before which it was
  /// lost.
  const LogStart* start_that_lacks(LogPosition position) const;
  /// If the position shows that a LostStart was a break too, this returns the break that lost it, changed so that it is
  /// judged in its place.
  std::optional<LogStart> break_widened_by(LogPosition position) const;
  bool has_break_after(Offset offset) const;
  /// The restore that the latest break shows, unless some stream kept running. It is empty if there is none to report.
  WholeRestore possible_restore() const;
  /// The start that followed it, however early or late, or null. If none is near it, that is the latest, until
  /// LogStart::follows says which.
  const LogStart* after(const WholeRestore& restore) const;
  /// The last one that has an id, or null.
  const LogStart* latest_break() const;
  std::uint64_t id_of_latest_break() const { return latest_break() ? latest_break()->id : 0; }
  /// The worst loss before any start that is later than the one with that id.
  LogStart::Loss loss_since(std::uint64_t id) const;

 private:
  std::vector<LogStart> starts_;
};

}  // namespace weir
