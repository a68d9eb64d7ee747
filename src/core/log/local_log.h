#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/log/entry_index.h"
#include "core/log/journal.h"

namespace weir {

/// A recovery that an operator forces skips this many epochs. The directory may have forgotten the log's last ones, and
/// a holder that was given up may return with entries of those.
inline constexpr Epoch kEpochsSkippedByForce = 1000;

/// A placement lists the ends of so many epochs at most, which keeps it small however often the log moves.
inline constexpr std::size_t kMostEpochEnds = 64;

/// The journal's records for one log: a snapshot, and an unbroken run of entries that ends at the head. A
/// ReplicaStorage owns it. It releases each record to the journal once that is no longer needed.
///
/// An entry never changes, and gives the offset of its predecessor. So if the head is part of the log's history, so is
/// every entry that can be reached backward from it. The log is never truncated. When the head moves to another branch,
/// the old run is set aside, and any part of it that turns out to precede the new run is joined on again.
///
/// Damage can leave a *hole* in three places. Below start(), the copy is not complete. Above the head, the entries that
/// follow the hole are set aside until it is filled, since they cannot be applied before then. Within the run, an entry
/// has become unreadable while the broker runs. wanted() says what to fetch from another copy in each case.
class LocalLog {
 public:
  using Entry = EntryIndex::Entry;
  using Iterator = EntryIndex::Iterator;

  /// `placeholder` is the body of an entry that stands for lost ones, if the log can have any. It must outlive this.
  LocalLog(Journal& journal, LogId log, Bytes placeholder = {})
      : journal_(journal), log_(log), placeholder_(placeholder) {}
  LocalLog(const LocalLog&) = delete;

  Offset head() const { return head_; }
  /// The newest entry that this copy is known to have had, or that its partner has but cannot apply. It is beyond the
  /// head only after a restart, and until the log goes on.
  Offset furthest() const { return std::max(furthest_, head_); }
  /// The newest entry that was found at start to have been written whole, and damaged since.
  Offset spoiled() const { return spoiled_; }
  /// The newest entry of which a bad record was found at start, whether it was damaged or its write was interrupted.
  Offset last_remains() const { return last_remains_; }
  /// The newest saved entry that a restart could apply. Unlike the head, it cannot be on an abandoned branch.
  Offset saved_and_applied() const { return saved_and_applied_; }
  /// Every entry after this one is here.
  Offset start() const { return run_.empty() ? head_ : run_.start(); }
  /// No reader needs the entries up to this one.
  Offset trimmed() const { return trimmed_; }
  Offset trimmed_on_disk() const { return trimmed_on_disk_; }
  /// Entries up to this one were at some time on both disks.
  Offset saved() const { return saved_; }
  /// Whether every entry that has not been trimmed is here.
  bool is_complete() const { return start() <= trimmed_; }
  /// Whether a recovery has started this copy from nothing, and no entry has followed.
  bool is_bare_restart() const { return head_ != 0 && count_of(head_) == 0 && trimmed_ == furthest(); }
  /// Whether the head may be the mark with which a recovery began. The next epoch's first entry looks the same.
  bool ends_with_recovery() const;
  /// Whether `offset` is that of an entry in the run, or is start().
  bool passes_through(Offset offset) const;

  Iterator after(Offset offset) const { return run_.after(offset); }
  Iterator end() const { return run_.end(); }
  /// Whether body() would not have to wait for the disk. If it would, ask again in a later turn.
  bool fetch(const Entry& entry) { return find_cached(entry.location) || journal_.fetch(entry.location); }
  /// The bytes are valid until the next call on this object. If the entry is unreadable, there are none until it has
  /// been repaired.
  std::optional<Bytes> try_body(const Entry& entry);
  /// The same for a caller that cannot wait for a repair. Throws DiskError if the entry is unreadable.
  Bytes body(const Entry& entry);
  /// The run, or the branch that has been set aside, which has that entry. Null if there is none.
  const EntryIndex* run_with(Offset offset) const;
  Offset snapshot_offset() const { return snapshot_offset_; }
  std::size_t snapshot_bytes() const { return snapshot_bytes_; }
  /// What the entries that are newer than the snapshot take.
  std::uint64_t bytes_since_snapshot() const {
    return run_.bytes_through(head_) - run_.bytes_through(snapshot_offset_);
  }
  /// What a new copy would take on disk.
  std::uint64_t bytes() const;
  /// The same, without the snapshot.
  std::uint64_t history_bytes() const { return bytes() - snapshot_bytes_; }
  /// How far the log must be trimmed to free as many bytes as it has in that segment and all before it. Zero if it has
  /// been. Those are the very same entries, unless history was fetched.
  Offset trim_to_free(std::uint64_t segment) const;
  /// Reads the latest snapshot from the disk. It is used when the broker starts. Throws DiskError if it cannot.
  std::string stored_snapshot();

  /// Takes a record that the journal found at start.
  void restore(const Record& record, Location location);
  /// Call it after the last restore(). No branch is released until then, because the head may be that of an obsolete
  /// snapshot, and entries that do not lead to it may be the history of a later one.
  void end_restoring();
  /// Call it after that, for each of the log's bad records.
  void note_remains(const Remains& remains);
  void append(Offset offset, Bytes body);
  /// Adds the entry at start().
  void prepend(Offset previous, Bytes body);
  /// Stores an entry that leads up to a snapshot which is about to be written. That snapshot joins it to the run.
  void write_aside(Offset previous, Offset offset, Bytes body) {
    set_aside(write(Record::Kind::older_entry, previous, offset, body));
  }
  /// Records the state as of `offset`, which becomes the head, and lets go of the trimmed entries.
  void write_snapshot(Offset offset, Bytes state);
  /// A large snapshot is drafted in parts, among other records: written at once, it would hold up every event for tens
  /// of milliseconds. The parts mean nothing until end_draft() makes them the snapshot as of `offset`.
  void add_to_draft(Bytes part);
  /// Whether so much of the draft is waiting in memory for the disk that the next part should wait.
  bool is_draft_backed_up() const;
  void end_draft(Offset offset);
  void abandon_draft();
  /// Records how far the log is trimmed. Without that, a restart would take what was trimmed since the snapshot, and
  /// never fetched, for a hole.
  void write_trimmed();
  /// Records saved(), unless a record says as much already. Only later records say that an entry was saved, so without
  /// this a restart would take damage to an idle log's last entries for a torn write, and go on without them.
  void write_saved();
  /// Records where the saved epochs ended, if there are so many that the placement will soon not list them all. Only
  /// the next epoch's first entry says so otherwise, and damage may take that. `placed` is the placement's epoch.
  void keep_epoch_ends(Epoch placed);
  /// Those ends, oldest first. There are none if a forced recovery may since have taken the log along another branch.
  std::vector<Offset> kept_epoch_ends(Epoch placed) const;
  void note_saved(Offset offset) { saved_ = std::max(saved_, offset); }
  /// Only saved entries are ever trimmed, so this also raises saved().
  void trim(Offset offset) {
    trimmed_ = std::max(trimmed_, offset);
    note_saved(offset);
  }

  /// The first entry beyond `offset` that lies in one of those sorted segments, and can be written again now.
  std::optional<Entry> next_to_rewrite(Offset offset, std::span<const std::uint64_t> segments) const;
  /// Moves such an entry to the end of the journal. Call fetch() first. Returns false if the entry is unreadable.
  bool rewrite(const Entry& entry);

  // ---- Holes ----

  /// The entry at `newest` and those before it, back to but not including `after`.
  struct Hole {
    Offset after = 0, newest = 0;
  };
  /// What should be fetched next from another copy, if anything.
  std::optional<Hole> wanted() const;
  /// Takes an entry from another copy, if it is the next that a hole below start() or above the head lacks.
  void fill(Offset previous, Offset offset, Bytes body);
  /// Raises furthest().
  void aim_for(Offset offset);
  /// Whether wanted() is a hole above the head.
  bool wants_to_advance() const { return is_complete() && furthest_ > head_ && reached_ > head_; }
  /// Says that nobody has that hole's entry. The entries below it may still be within reach, so the next target is the
  /// newest of them that is here, or `elsewhere`. If there is none, the target is furthest() again.
  void lower_target(Offset elsewhere);
  /// Whether that has happened since anything was last gained.
  bool has_tried_every_target() const { return has_tried_every_target_ && wants_to_advance(); }
  /// The newest entry below that offset, on any branch, or zero.
  Offset newest_below(Offset offset) const;
  /// Moves the head to the target if no entry up to there is missing. Returns whether it moved.
  bool advance();

  /// Whether the entry at start() is missing from among entries of its own epoch, so that its predecessor is known.
  bool can_skip_start() const;
  /// Puts `placeholder` in the place of the newest entry that is wanted(), and returns true, if that can be done.
  bool skip_wanted(Bytes placeholder);

  /// Whether a record that this copy needs lies in a damaged segment.
  bool is_damaged() const;
  /// Whether some of those records can be let go of, or moved, only after a new snapshot.
  bool needs_snapshot_for_repair() const;
  /// The first entry beyond `offset` that lies in a damaged segment, and can be written again now.
  std::optional<Entry> next_to_repair(Offset offset) const;
  /// Entries of the run that cannot be read, and so are wanted(). It is cleared when any of them is replaced.
  const std::optional<Hole>& unreadable() const { return unreadable_; }
  void set_unreadable(std::optional<Hole> hole) { unreadable_ = hole; }
  /// Takes an entry from another copy, if ours lies in a damaged segment.
  void replace(Offset previous, Offset offset, Bytes body);

  /// Whether a new snapshot would free enough of the disk to pay for itself.
  bool wants_snapshot(std::uint64_t segment_bytes) const;
  /// Drops the oldest bodies from memory, once they are on disk, until `keep_bytes` are left. Up to
  /// `keep_unsaved_bytes` of those that are not yet saved stay in any case.
  void evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes = 0);
  /// Gives up the whole copy.
  void discard();
  /// Undoes a recovery that will never be finished: its snapshot, its mark of what is saved, and its
  /// placeholders. The real entries may be the last, so they are set aside. They are not the whole log, so the copy has
  /// no head until it is given a snapshot. `end` is not zero, and says how far the log is known to have reached.
  void withdraw_recovery(Offset end);
  /// Until then, that end. Otherwise zero.
  Offset withdrawn() const { return withdrawn_; }
  /// Whether a restart has found placeholders, but not the head that they led to. Damage can leave that, and so can the
  /// discard of an abandoned recovery.
  bool has_stray_placeholders() const { return head_ < saved_ && !placeholders_.empty(); }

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
  void forget_abandoned_recovery(const Record& next);
  void restore_epoch_ends(const Record& record, Location location);
  void adopt_withdrawal_record(Offset trimmed, Location location);
  void disown_earlier_placeholders();
  void keep_only_real_entries();
  void note_if_placeholder(const Entry& entry, Bytes body);
  void supersede_placeholders(const Record& next);
  /// Releases that very record, if some run still has it, and sets aside the entries below it.
  void cut_out(const Entry& entry);
  void clear_marks();
  void restore_draft(const Record& record, Location location);
  std::string draft_identity() const;
  void adopt_snapshot(Offset offset, std::vector<Location> records);
  void adopt_trimmed_record(Location location);
  void set_aside(const Entry& entry);
  void rejoin() { rejoin(trimmed_); }
  void rejoin(Offset down_to);
  bool has_overtaken_an_entry(const Record& end, Location location) const;
  /// Whether the branches that have been set aside have every entry after `oldest`, up to `newest`.
  bool has_set_aside(Offset oldest, Offset newest) const;
  void settle_doubt();
  void drop_doubtful_snapshot();
  void set_target(Offset offset);
  void find_hole_above_head();
  void move(const Entry& entry, Bytes body);
  bool is_snapshot_damaged() const;
  Bytes read_or_throw(Location location);
  /// Until the copy is complete and has reached furthest(), any branch may be needed. An incomplete copy gives up only
  /// their trimmed entries, which could otherwise take the room that its history needs.
  void drop_other_branches();
  void trim_other_branches();
  void release_trimmed();
  void release(const Entry& entry);
  void release(Run& run);
  void release(std::vector<Location>& records);

  Journal& journal_;
  const LogId log_;
  const Bytes placeholder_;
  /// A placeholder has the offset of the newest entry that it stands for. Some of these may have been released.
  std::multimap<Offset, Entry> placeholders_;
  Offset head_ = 0, trimmed_ = 0, trimmed_on_disk_ = 0, saved_ = 0, snapshot_offset_ = 0;
  Offset furthest_ = 0, spoiled_ = 0, last_remains_ = 0, saved_and_applied_ = 0;
  Offset withdrawn_ = 0;
  Offset saved_in_journal_ = 0;  ///< Some record says that so much is saved.
  /// While furthest() is beyond the head: the entry that we are trying to bring the head to, and how far back the
  /// entries that have been set aside lead from there. If that is below the head, they belong to another branch.
  Offset target_ = 0, reached_ = 0;
  bool has_tried_every_target_ = false;
  Offset head_of_draft_ = 0;  ///< While restoring: what the head was when the draft's latest part was written.
  bool does_draft_follow_recovery_ = false;  ///< While restoring: it began on a copy that had just been given up.
  /// While restoring: a snapshot from another holder that lacks some of the unsaved entries which came with it.
  struct DoubtfulSnapshot {
    Offset offset = 0, saved = 0, head_before = 0;
    std::vector<Location> records;
  } doubtful_;
  std::optional<Hole> unreadable_;
  Offset out_of_order_to_ = 0;              ///< Entries after this one lie in the journal in their own order.
  std::vector<Location> snapshot_, draft_;  ///< A snapshot is one record, or a draft's parts and then its end.
  Location trimmed_record_;                 ///< Needed until the next snapshot, which says the same.
  /// Needed until the next copy is complete. A restart would otherwise fill its hole with a withdrawn placeholder.
  Location withdrawal_record_;
  struct EpochEnds {
    std::vector<Offset> offsets;
    Offset as_of = 0;  ///< The saved entry to which they lead.
    Location record;
  } epoch_ends_;
  std::size_t snapshot_bytes_ = 0;
  std::uint64_t entry_bytes_ = 0;  ///< Of all entries that have not been released.
  Run run_;
  std::vector<Run> other_branches_;
  std::deque<Cached> cache_;  ///< In the order of the journal.
  std::size_t cached_bytes_ = 0;
  std::string scratch_;
};

}  // namespace weir
