#pragma once

#include <deque>
#include <vector>

#include "core/log/entry_index.h"
#include "core/log/journal.h"

namespace weir {

/// The journal's records for one log: a snapshot, and an unbroken run of entries that ends at the head. A
/// ReplicaStorage owns it. It releases each record to the journal once that is no longer needed.
///
/// An entry never changes, and gives the offset of its predecessor. So if the head is part of the log's history, so is
/// every entry that can be reached backward from it. The log is never truncated. When the head moves to another branch,
/// the old run is set aside, and any part of it that turns out to precede the new run is joined on again.
class LocalLog {
 public:
  using Entry = EntryIndex::Entry;
  using Iterator = EntryIndex::Iterator;

  LocalLog(Journal& journal, LogId log) : journal_(journal), log_(log) {}
  LocalLog(const LocalLog&) = delete;

  Offset head() const { return head_; }
  /// Every entry after this one is here.
  Offset start() const { return run_.empty() ? head_ : run_.start(); }
  /// No reader needs the entries up to this one.
  Offset trimmed() const { return trimmed_; }
  Offset trimmed_on_disk() const { return trimmed_on_disk_; }
  /// Entries up to this one were at some time on both disks.
  Offset saved() const { return saved_; }
  /// Whether every entry that has not been trimmed is here.
  bool is_complete() const { return start() <= trimmed_; }
  /// Whether `offset` is that of an entry in the run, or is start().
  bool passes_through(Offset offset) const;

  Iterator after(Offset offset) const { return run_.after(offset); }
  Iterator end() const { return run_.end(); }
  /// Whether body() would not have to wait for the disk. If it would, ask again in a later turn.
  bool fetch(const Entry& entry) { return find_cached(entry.location) || journal_.fetch(entry.location); }
  /// The bytes are valid until the next call on this object.
  Bytes body(const Entry& entry);
  Offset snapshot_offset() const { return snapshot_offset_; }
  std::size_t snapshot_bytes() const { return snapshot_bytes_; }
  /// What a new copy would take on disk.
  std::uint64_t bytes() const;
  /// The same, without the snapshot.
  std::uint64_t history_bytes() const { return bytes() - snapshot_bytes_; }
  /// What the entries that have not been trimmed take, up to that one.
  SpaceBudget::Amount kept_through(Offset offset) const;
  /// The newest entry that may have been fetched as history.
  Offset fetched_to() const { return out_of_order_to_; }
  /// How far the log must be trimmed to free as many bytes as it has in that segment and all before it. Zero if it has
  /// been. Those are the very same entries, unless history was fetched.
  Offset trim_to_free(std::uint64_t segment) const;
  /// Reads the latest snapshot from the disk. It is used when the broker starts.
  std::string stored_snapshot();

  /// Takes a record that the journal found at start.
  void restore(const Record& record, Location location);
  /// Call it after the last restore(). No branch is released until then, because the head may be that of an obsolete
  /// snapshot, and entries that do not lead to it may be the history of a later one.
  void end_restoring() {
    abandon_draft();
    drop_other_branches();
  }
  void append(Offset offset, Bytes body);
  /// Adds the entry at start().
  void prepend(Offset previous, Bytes body);
  /// Records the state as of `offset`, which becomes the head, and lets go of the trimmed entries.
  void write_snapshot(Offset offset, Bytes state);
  /// A large snapshot is drafted in parts, among other records: written at once, it would hold up every event for tens
  /// of milliseconds. The parts mean nothing until end_draft() makes them the snapshot as of `offset`.
  void add_to_draft(Bytes part);
  void end_draft(Offset offset);
  void abandon_draft();
  /// Records how far the log is trimmed. Without that, a restart would take what was trimmed since the snapshot, and
  /// never fetched, for a hole.
  void write_trimmed();
  void note_saved(Offset offset) { saved_ = std::max(saved_, offset); }
  /// Only saved entries are ever trimmed, so this also raises saved().
  void trim(Offset offset) {
    trimmed_ = std::max(trimmed_, offset);
    note_saved(offset);
  }

  /// The first entry beyond `offset` that lies in one of those sorted segments, and can be written again now.
  std::optional<Entry> next_to_rewrite(Offset offset, std::span<const std::uint64_t> segments) const;
  /// Moves such an entry to the end of the journal. Call fetch() first.
  void rewrite(const Entry& entry);

  /// Whether a new snapshot would free enough of the disk to pay for itself.
  bool wants_snapshot(std::uint64_t segment_bytes) const;
  /// Drops the oldest bodies from memory, once they are on disk, until `keep_bytes` are left. Up to
  /// `keep_unsaved_bytes` of those that are not yet saved stay in any case.
  void evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes = 0);
  /// Gives up the whole copy.
  void discard();

 private:
  using Run = EntryIndex;
  /// The body of an entry, while that is recent or not yet on disk.
  struct Cached {
    Offset offset;
    Location location;
    std::string body;  ///< Emptied when the entry is released.
  };

  /// Null if that record's body has been evicted.
  Cached* find_cached(Location location);
  Entry write(Record::Kind kind, Offset previous, Offset offset, Bytes body);
  void restore_draft(const Record& record, Location location);
  std::string draft_identity() const;
  void adopt_snapshot(Offset offset, std::vector<Location> records);
  void adopt_trimmed_record(Location location);
  void set_aside(const Entry& entry);
  void rejoin();
  /// Until the copy is complete any branch may be needed, so only their trimmed entries go. Those of an old copy could
  /// otherwise take the room that the new one needs.
  void drop_other_branches();
  void trim_other_branches();
  void release_trimmed();
  void release(const Entry& entry);
  void release(Run& run);
  void release(std::vector<Location>& records);

  Journal& journal_;
  const LogId log_;
  Offset head_ = 0, trimmed_ = 0, trimmed_on_disk_ = 0, saved_ = 0, snapshot_offset_ = 0;
  Offset out_of_order_to_ = 0;              ///< Entries after this one lie in the journal in their own order.
  std::vector<Location> snapshot_, draft_;  ///< A snapshot is one record, or a draft's parts and then its end.
  Location trimmed_record_;                 ///< Needed until the next snapshot, which says the same.
  std::size_t snapshot_bytes_ = 0;
  std::uint64_t entry_bytes_ = 0;  ///< Of all entries that have not been released.
  Run run_;
  std::vector<Run> other_branches_;
  std::deque<Cached> cache_;  ///< In the order of the journal.
  std::size_t cached_bytes_ = 0;
  std::string scratch_;
};

}  // namespace weir
