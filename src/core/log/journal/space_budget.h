#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "core/cluster/settings.h"
#include "core/log/journal/rewrite_credit.h"

namespace weir {

/// Works out how much of its journal a broker can afford to keep, and so which segments have to go. The Journal owns
/// it, and tells it of every record and segment. It does no I/O.
///
/// Two things run out: the disk, or `retention_bytes` of it, and the memory that indexes the records. The budget stops
/// short of either by a margin, so that there is time to warn, and to trim, before publishes are refused.
///
/// A disk with no free byte cannot save the progress that would let it be trimmed. So everything that can grow without
/// end has a limit: events and long histories stop at the reserve, and refusals and short histories within it. What is
/// left is for sessions' progress, snapshots and changes of holder.
class SpaceBudget {
 public:
  /// The memory that a live record takes in the index of its log: eight bytes, and their share of the containers'.
  static constexpr std::uint64_t kIndexBytesPerRecord = 9;

  /// Copies take room until their segment is empty, so all logs work on this many sparse segments, and finish those
  /// first.
  static constexpr std::size_t kSegmentsCleanedAtOnce = 2;

  /// What is spare by each of the two limits on the journal's bytes.
  struct Spare {
    std::uint64_t on_disk = 0, in_retention = 0;
  };

  /// How much of a log's new snapshot has been written.
  struct Rewritten {
    std::uint64_t bytes = 0, in_latest_part = 0;
    std::uint64_t old_bytes = 0;  ///< The size of the snapshot that it replaces.
  };

  /// Segments are named rather than amounts, so that asking again before a trim has taken effect asks for no more.
  struct Assessment {
    std::uint64_t remove_soon = 0;  ///< The newest segment that lies beyond half of the budget, or zero.
    std::uint64_t remove_now = 0;   ///< The newest that lies beyond all of it, or zero.
    std::uint32_t used_percent = 0;
    /// The segments, in rising order, whose live records are to be written again elsewhere, since that frees enough.
    /// The two segments above are chosen as if that had been done. There are none below half of the budget.
    std::vector<std::uint64_t> sparse = {};

    bool is_up_to_a_sparse_one(std::uint64_t segment) const { return !sparse.empty() && segment <= sparse.back(); }

    friend bool operator==(const Assessment&, const Assessment&) = default;
  };

  explicit SpaceBudget(const Settings& settings);

  /// `is_growth` is false for history that is only being read at start, or copied from another broker.
  void add_record(std::uint64_t segment, std::uint64_t bytes, bool is_growth);
  /// Says which log a record that is growth belongs to.
  void charge_growth(LogId log, std::uint64_t bytes);
  void release_records(std::uint64_t count) { records_ -= count; }
  /// So many bytes of that segment were released out of order: it will not be the next to go, if left to itself.
  void add_gap(std::uint64_t segment, std::uint64_t bytes);
  /// So many bytes of that segment have been replaced by later records. They count as gaps while the broker is full.
  void add_replaced(std::uint64_t segment, std::uint64_t bytes);
  void remove_segment(std::uint64_t segment);
  /// Call it after each part of a snapshot that a log writes of its own state, with what was spare before that part.
  void note_rewrite(LogId log, Rewritten rewritten, Spare before);

  /// How large the journal may become, if the disk has that much free.
  std::uint64_t room(std::uint64_t free_bytes) const;
  /// The same without `retention_bytes`.
  std::uint64_t room_on_disk(std::uint64_t free_bytes) const;
  /// How much more may be written before publishes are refused, if the disk has that much free.
  std::uint64_t spare_bytes(std::uint64_t free_bytes) const;
  Spare spare_by_limit(std::uint64_t free_bytes) const;

  /// A copy of a log that lacks no more history than this may fetch it. Only the disk itself limits that, since a
  /// second copy matters more than `retention_bytes`.
  std::uint64_t room_for_history(std::uint64_t free_bytes) const;
  /// Whether nothing more may be written for publishers, not even their refusals.
  bool is_exhausted(std::uint64_t free_bytes) const;
  /// Call it in every turn, so that it is known how much has been written since the broker became full.
  void note_free_bytes(std::uint64_t free_bytes);
  /// Says by how much the disk falls short of the room to write every snapshot again, as it may while one is written.
  /// No bytes are said to be free then, however large that amount is.
  void note_shortfall(std::uint64_t bytes) { shortfall_ = bytes; }
  bool was_written_while_full(std::uint64_t segment) const { return bytes_when_full_ && segment > segment_when_full_; }

  /// What the journal has grown by in the last sixty ticks, which is a minute by default.
  std::uint64_t recent_growth() const { return readings_.empty() ? 0 : grown_ - readings_.back().grown; }
  /// One log's share of that.
  std::uint64_t recent_growth_of(LogId log) const;

  std::uint64_t index_bytes() const { return records_ * kIndexBytesPerRecord; }
  /// How much of the budget for the index is in use. The assessment has the larger of this and the disk's share.
  std::uint64_t index_percent() const { return 100 * records_ / most_records(); }

  /// Call it once in each `watermark_interval`. `live_records` has the count for each segment.
  void assess(std::uint64_t free_bytes, const std::map<std::uint64_t, std::uint64_t>& live_records,
              std::uint64_t unclaimed_bytes = 0);
  const Assessment& assessment() const { return assessment_; }
  /// The newest segment that lies beyond what may be kept for replays that nobody has begun, or zero.
  std::uint64_t remove_unowed() const { return remove_unowed_; }
  std::uint64_t assessments() const { return assessments_; }

 private:
  struct Segment {
    std::uint64_t bytes = 0, gap_bytes = 0, replaced_bytes = 0;
  };
  struct Reading {
    std::uint64_t room;     ///< How large the journal could become.
    std::uint64_t grown;    ///< What `grown_` was.
    std::uint64_t removed;  ///< What `removed_` was.
    std::map<LogId, std::uint64_t> growth_until_next = {};
  };

  std::uint64_t most_index_bytes() const;
  std::uint64_t most_records() const;
  /// The end of the reserve, which only what frees space may use.
  std::uint64_t last_of_reserve() const;
  /// The latest reading of room, or more if that may be too low, or may soon cease to matter.
  std::uint64_t room_to_plan_for() const;

  const Settings& settings_;
  std::map<std::uint64_t, Segment> segments_;
  std::uint64_t bytes_ = 0, records_ = 0, grown_ = 0, removed_ = 0, assessments_ = 0, shortfall_ = 0;
  std::optional<std::uint64_t> bytes_when_full_;  ///< The least that the journal has had since it became full.
  std::uint64_t segment_when_full_ = 0;           ///< Zero if it was full already when the broker started.
  bool has_room_ = false;
  RewriteCredit disk_credit_, retention_credit_;
  std::deque<Reading> readings_;  ///< Newest first.
  Assessment assessment_;
  std::uint64_t remove_unowed_ = 0;
};

}  // namespace weir
