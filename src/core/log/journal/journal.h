#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>

#include "core/cluster/context.h"
#include "core/cluster/settings.h"
#include "core/log/journal/disk_monitor.h"
#include "core/log/journal/record.h"
#include "core/log/journal/space_budget.h"
#include "core/log/settings.h"
#include "ports/disk.h"

namespace weir {

/// The broker's write-ahead log: one sequence of checksummed records to which all its logs are written, so that they
/// share each flush (fsync). The Broker owns it. It is divided into segments. A segment is removed once every record in
/// it has been released, and whatever replaces those records is on disk.
class Journal {
 public:
  /// A point in the journal. All before it is on disk once flushed() has reached it.
  using Mark = std::uint64_t;

  /// The records' nonces are derived from `secret`. If it is zero they have none.
  Journal(Context& context, Disk& disk, std::uint64_t secret = 0)
      : context_(context),
        disk_(disk),
        secret_(secret),
        monitor_(context.settings[setting::slow_disk], context.settings[setting::failback_delay]) {}

  /// Call once, first. Passes every intact record, oldest first, including those that follow damage.
  /// Throws UnreadableRecord at a record that is intact but not of a format that this build knows, and
  /// DiskError if a read fails.
  void load(const std::function<void(const Record&, Location)>& found);

  /// What load() found of entries that fail their checksums. Each log's come oldest first.
  std::vector<Remains> take_remains() { return std::exchange(remains_, {}); }
  /// Whether load() found something missing before that record in its segment.
  bool follows_damage(Location location) const;

  Location write(Record record);
  /// Writes a record that belongs to no log and is never read, to see whether the disk works. Returns where it ends.
  Mark write_test_record();
  /// The body of a record that has been flushed. It points into `scratch`. If the record cannot be read, this returns
  /// nothing and notes that its segment is damaged.
  std::optional<Bytes> read(Location location, std::string& scratch);
  /// Whether read() can return without waiting for the disk. If not, this starts to prefetch the record and asks for
  /// another turn.
  bool fetch(Location location);
  /// Says that the record will no longer be needed once all that has been written so far is on disk.
  void release(Location location);
  /// Does the same for `count` records of one segment.
  void release(std::uint64_t segment, std::uint64_t count);
  /// Releases records that nothing replaces. Their space is freed without a flush, and so even on a full disk.
  void discard(std::uint64_t segment, std::uint64_t count);
  /// Says that `bytes` of that segment are being released while their log still needs an earlier segment.
  void note_gap(std::uint64_t segment, std::uint64_t bytes) { budget_.add_gap(segment, bytes); }
  /// Call it before a session group's record is released. Those can take much of a disk, in segments that events keep.
  void note_replaced(Location location) { budget_.add_replaced(location.segment, location.length); }

  /// Says that a record of that log stands for lost entries. A restart may read it even after its copy was discarded.
  void note_placeholder(LogId log) { logs_with_placeholders_.insert(log); }
  bool may_have_placeholder(LogId log) const { return logs_with_placeholders_.contains(log); }

  /// Says that the segment no longer holds all that was written to it. Nothing more is written to it, and the owners of
  /// its records write them again elsewhere, after which it is removed like any other.
  void note_damage(std::uint64_t segment, std::string_view how);
  /// The damaged segments that are still in use, in rising order.
  std::span<const std::uint64_t> damaged_segments() const { return damaged_; }
  bool is_damaged(Location location) const { return std::ranges::binary_search(damaged_, location.segment); }
  /// The next unbroken run of records between those two points, in a segment that is in use and not known to be
  /// damaged.
  std::optional<Location> next_extent(Mark from, Mark to) const;
  static Mark end_of(Location location) { return location.segment << 32 | (location.byte_offset + location.length); }

  Mark written() const { return written_; }
  Mark flushed() const { return flushed_; }
  /// Whether this process has.
  bool has_flushed_anything() const { return bytes_flushed_ > 0; }
  bool is_flushed(Location location) const { return end_of(location) <= flushed_; }
  /// Whether a power cut could keep a small record that is written now, and yet lose the one that ends at `mark`.
  /// Within a segment that does no harm, because a restart knows which records follow a missing one.
  bool could_overtake(Mark mark) const;
  std::uint64_t unflushed_bytes() const { return bytes_written_ - bytes_flushed_; }
  /// How many new entries of any log this process has written.
  std::uint64_t entries_written() const { return entries_written_; }
  std::uint64_t segments_since(Location location) const { return segment_ - location.segment; }
  bool is_in_use(std::uint64_t segment) const { return live_records_.contains(segment); }
  std::size_t segment_count() const { return live_records_.size(); }
  /// How much more may be written before publishes are refused.
  std::uint64_t spare_bytes() const { return budget_.spare_bytes(free_bytes()); }
  /// How large the disk lets the journal become, including the room that it keeps for snapshots.
  std::uint64_t capacity() const {
    return budget_.room_on_disk(disk_.free_bytes() - std::min(disk_.free_bytes(), unflushed_bytes()));
  }
  /// How much history a copy of a log may lack, for this broker to fetch it.
  std::uint64_t room_for_history() const { return budget_.room_for_history(free_bytes()); }
  /// Whether the broker is full, and refusals have had their share of the reserve too.
  bool is_exhausted() const { return budget_.is_exhausted(free_bytes()); }
  std::string file_system() const { return disk_.file_system(); }
  /// Says that a log's snapshot has changed in size.
  void note_snapshot(std::uint64_t bytes_before, std::uint64_t bytes) { snapshot_bytes_ += bytes - bytes_before; }
  /// Says by how much a log's next snapshot may be larger than that. Events may use such room, but other brokers not.
  void note_possible_growth(std::uint64_t bytes_before, std::uint64_t bytes) {
    possible_growth_ += bytes - bytes_before;
  }
  /// What will be free once all that has been written is on disk, and the snapshots that have been begun are too.
  std::uint64_t unclaimed_bytes() const;
  /// Says how much a snapshot that has been begun is still expected to write.
  void note_claim(std::uint64_t bytes_before, std::uint64_t bytes) { claimed_bytes_ += bytes - bytes_before; }
  // These two are as in SpaceBudget.
  SpaceBudget::Spare spare_by_limit() const { return budget_.spare_by_limit(free_bytes()); }
  void note_rewrite(LogId log, SpaceBudget::Rewritten rewritten, SpaceBudget::Spare before) {
    budget_.note_rewrite(log, rewritten, before);
  }
  bool is_session_group(LogId log) const {
    return !context_.cluster.membership.is_stream(log) && raw(log) < context_.cluster.membership.log_count();
  }
  /// Which segments must be removed to stay well below that limit.
  const SpaceBudget::Assessment& space() const { return budget_.assessment(); }
  /// It rises each time that space() has been worked out afresh.
  std::uint64_t assessments() const { return budget_.assessments(); }
  std::uint64_t remove_unowed() const { return budget_.remove_unowed(); }
  std::uint64_t recent_growth() const { return budget_.recent_growth(); }
  std::uint64_t recent_growth_of(LogId log) const { return budget_.recent_growth_of(log); }
  std::uint64_t index_bytes() const { return budget_.index_bytes(); }
  std::uint64_t index_percent() const { return budget_.index_percent(); }
  bool is_nearly_full() const { return spare_bytes() == 0; }
  DiskHealth disk_health() const { return monitor_.health(); }
  /// Writes a test record if nothing has been written for a while. That way a disk that hangs is noticed before a log
  /// needs it, and a disk whose logs have moved away can show that it has recovered.
  void test_idle_disk();

  void on_flushed(Mark mark);
  void work();

 private:
  /// What will be free once all that has been written is on disk, less the room to write each snapshot again. No log
  /// could be trimmed without that.
  std::uint64_t free_bytes() const;
  void load_segment(const std::function<void(const Record&, Location)>& found);
  void add_to_extents(Location location);
  void begin_flush();
  void watch_disk();
  void pass_to_disk();
  void start_segment();
  void retire_if_unused(std::uint64_t segment);

  Context& context_;
  Disk& disk_;
  const std::uint64_t secret_;
  DiskMonitor monitor_;
  std::uint64_t segment_ = 0, byte_offset_ = 0;
  Buffer unsent_;
  Mark written_ = 0, requested_ = 0, flushed_ = 0;
  std::uint64_t bytes_written_ = 0, bytes_requested_ = 0, bytes_flushed_ = 0, entries_written_ = 0;
  std::uint64_t snapshot_bytes_ = 0;  ///< Of all logs together.
  std::uint64_t claimed_bytes_ = 0;   ///< Likewise.
  std::uint64_t possible_growth_ = 0;
  Instant flush_began_;
  Mark events_written_ = 0;  ///< Where the last entry of a stream ends.
  /// Events wait less for a flush than anything else does.
  std::map<std::uint64_t, std::uint64_t> live_records_;  ///< By segment.
  std::map<std::uint64_t, Mark> replaced_at_;            ///< By segment: where what replaces its released records ends.
  std::deque<std::pair<std::uint64_t, Mark>> awaiting_removal_;  ///< Segments, each with the flush that it waits for.
  std::map<Mark, Mark> extents_;  ///< Where each unbroken run of records in those segments begins and ends.
  std::vector<std::uint64_t> damaged_;
  std::vector<Remains> remains_;
  std::set<LogId> logs_with_placeholders_;
  SpaceBudget budget_{context_.settings};
  Instant next_assessment_;
};

}  // namespace weir
