#pragma once

#include <map>
#include <vector>

#include "core/log/storage/epoch_ends.h"
#include "core/log/storage/hole_above_head.h"
#include "core/log/storage/log_restorer.h"

namespace weir {

/// The journal's records for one log: a snapshot, and an unbroken run of entries that ends at the head. A
/// ReplicaStorage owns it. Its parts each keep one kind of record, and it keeps them consistent with each other:
///
///     EntryRecords, EntryChain   the entries' bodies, and their order
///     SnapshotRecords            the snapshot, and the draft of the next
///     LogMarks, EpochEnds        how far the log is trimmed and saved, and where its epochs ended
///     HoleAboveHead              what damage has cut off from the head
///     LogRestorer                reading all that back at start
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

  Offset head() const { return chain_.head(); }
  /// The newest entry that this copy is known to have had, or that its partner has but cannot apply. It is beyond the
  /// head only after a restart, and until the log goes on.
  Offset furthest() const { return std::max(hole_.furthest(), head()); }
  /// The newest entry that may have been written whole and damaged since, by what was found at start.
  Offset spoiled() const { return restorer_.findings().spoiled; }
  /// The same, but beyond every offset if the entries end in bytes so ruined that they may have been any number more.
  Offset spoiled_at_most() const { return restorer_.findings().ends_in_ruin ? ~Offset{0} : spoiled(); }
  /// The newest entry of which a bad record was found at start, whether it was damaged or its write was interrupted.
  Offset last_remains() const { return restorer_.findings().last_remains; }
  /// The newest saved entry that a restart could apply. Unlike the head, it cannot be on an abandoned branch.
  Offset saved_and_applied() const { return restorer_.findings().saved_and_applied; }
  /// Every entry after this one is here.
  Offset start() const { return chain_.start(); }
  /// No reader needs the entries up to this one.
  Offset trimmed() const { return marks_.trimmed(); }
  Offset trimmed_on_disk() const { return marks_.trimmed_on_disk(); }
  /// Entries up to this one were at some time on both disks.
  Offset saved() const { return marks_.saved(); }
  /// Whether every entry that has not been trimmed is here.
  bool is_complete() const { return start() <= trimmed(); }
  /// Whether a recovery has started this copy from nothing, and no entry has followed.
  bool is_bare_restart() const { return head() != 0 && count_of(head()) == 0 && trimmed() == furthest(); }
  /// Whether the head may be the mark with which a recovery began. The next epoch's first entry looks the same.
  bool ends_with_recovery() const;
  /// Whether `offset` is that of an entry in the run, or is start().
  bool passes_through(Offset offset) const { return chain_.passes_through(offset); }

  Iterator after(Offset offset) const { return run().after(offset); }
  Iterator end() const { return run().end(); }
  /// Whether body() would not have to wait for the disk. If it would, ask again in a later turn.
  bool fetch(const Entry& entry) { return entries_.fetch(entry); }
  /// The bytes are valid until the next call on this object. If the entry is unreadable, there are none until it has
  /// been repaired.
  std::optional<Bytes> try_body(const Entry& entry) { return entries_.try_body(entry); }
  /// The same for a caller that cannot wait for a repair. Throws DiskError if the entry is unreadable.
  Bytes body(const Entry& entry) { return entries_.body(entry); }
  /// The run, or the branch that has been set aside, which has that entry. Null if there is none.
  const EntryIndex* run_with(Offset offset) const { return chain_.run_with(offset); }
  Offset snapshot_offset() const { return snapshot_.offset(); }
  std::size_t snapshot_bytes() const { return snapshot_.bytes(); }
  /// What the entries that are newer than the snapshot take.
  std::uint64_t bytes_since_snapshot() const {
    return run().bytes_through(head()) - run().bytes_through(snapshot_offset());
  }
  /// What a new copy would take on disk.
  std::uint64_t bytes() const;
  /// The same, without the snapshot.
  std::uint64_t history_bytes() const { return bytes() - snapshot_bytes(); }
  /// How far the log must be trimmed to free as many bytes as it has in that segment and all before it. Zero if it has
  /// been. Those are the very same entries, unless history was fetched.
  Offset trim_to_free(std::uint64_t segment) const;
  /// How far it must be trimmed for its history to take no more than that.
  Offset trim_to_fit(std::uint64_t bytes) const;
  /// Reads the latest snapshot from the disk. It is used when the broker starts. Throws DiskError if it cannot.
  std::string stored_snapshot() const { return snapshot_.read(); }

  /// Takes a record that the journal found at start.
  void restore(const Record& record, Location location) { restorer_.restore(record, location); }
  /// Call it after the last restore(). No branch is released until then, because the head may be that of an obsolete
  /// snapshot, and entries that do not lead to it may be the history of a later one.
  void end_restoring() { restorer_.finish(); }
  /// Call it after that, for each of the log's bad records. Returns whether the record's fields fit the log.
  bool note_remains(const Remains& remains) { return restorer_.note_remains(remains); }
  /// The same, for a damaged record that does not say whose it is. It counts as any entry that it could have been.
  void note_ruin(Location at) { restorer_.note_ruin(at); }
  void append(Offset offset, Bytes body);
  /// Adds the entry at start().
  void prepend(Offset previous, Bytes body);
  /// Stores an entry that leads up to a snapshot which is about to be written. That snapshot joins it to the run.
  void write_aside(Offset previous, Offset offset, Bytes body) {
    chain_.set_aside(write(Record::Kind::older_entry, previous, offset, body));
  }
  /// Records the state as of `offset`, which becomes the head, and lets go of the trimmed entries.
  void write_snapshot(Offset offset, Bytes state);
  /// A large snapshot is drafted in parts, among other records: written at once, it would hold up every event for tens
  /// of milliseconds. The parts mean nothing until end_draft() makes them the snapshot as of `offset`.
  void add_to_draft(Bytes part);
  /// Whether so much of the draft is waiting in memory for the disk that the next part should wait.
  bool is_draft_backed_up() const { return snapshot_.is_draft_backed_up(); }
  void end_draft(Offset offset);
  void abandon_draft() { snapshot_.abandon_draft(); }
  /// Records how far the log is trimmed. Without that, a restart would take what was trimmed since the snapshot, and
  /// never fetched, for a hole.
  void write_trimmed();
  /// Records saved(), unless a record says as much already. Only later records say that an entry was saved, so without
  /// this a restart would take damage to an idle log's last entries for a torn write, and go on without them.
  void write_saved();
  /// See EpochEnds.
  void keep_epoch_ends(Epoch placed) { epoch_ends_.keep(placed); }
  std::vector<Offset> kept_epoch_ends(Epoch placed) const { return epoch_ends_.kept(placed); }
  void note_saved(Offset offset) { marks_.note_saved(offset); }
  /// Only saved entries are ever trimmed, so this also raises saved().
  void trim(Offset offset) { marks_.trim(offset); }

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
  void aim_for(Offset offset) { hole_.aim_for(offset); }
  /// Whether wanted() is a hole above the head.
  bool wants_to_advance() const { return is_complete() && hole_.is_open(); }
  /// Says that nobody has that hole's entry. The entries below it may still be within reach, so the next target is the
  /// newest of them that is here, or `elsewhere`. If there is none, the target is furthest() again.
  void lower_target(Offset elsewhere) { hole_.lower_target(elsewhere); }
  /// Whether that has happened since anything was last gained.
  bool has_tried_every_target() const { return hole_.has_tried_every_target() && wants_to_advance(); }
  /// The newest entry below that offset, on any branch, or zero.
  Offset newest_below(Offset offset) const { return chain_.newest_below(offset); }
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
  void evict(std::size_t keep_bytes, std::size_t keep_unsaved_bytes = 0) {
    entries_.evict(keep_bytes, keep_unsaved_bytes, saved());
  }
  /// Gives up the whole copy.
  void discard();
  /// Undoes a recovery that will never be finished: its snapshot, its mark of what is saved, and its
  /// placeholders. The real entries may be the last, so they are set aside. They are not the whole log, so the copy has
  /// no head until it is given a snapshot. `end` is not zero, and says how far the log is known to have reached.
  void withdraw_recovery(Offset end);
  /// Until then, that end. Otherwise zero.
  Offset withdrawn() const { return marks_.withdrawn(); }
  /// Whether a restart has found placeholders, but not the head that they led to. Damage can leave that, and so can the
  /// discard of an abandoned recovery.
  bool has_stray_placeholders() const { return head() < saved() && !placeholders_.empty(); }

 private:
  friend class LogRestorer;

  const EntryIndex& run() const { return chain_.run(); }
  Entry write(Record::Kind kind, Offset previous, Offset offset, Bytes body);
  void move(const Entry& entry, Bytes body);
  void adopt_snapshot(Offset offset, std::vector<Location> records);
  bool is_snapshot_damaged() const;
  /// Until the copy is complete and has reached furthest(), any branch may be needed. An incomplete copy gives up only
  /// their trimmed entries, which could otherwise take the room that its history needs.
  void drop_other_branches();
  void note_if_placeholder(const Entry& entry, Bytes body);
  void disown_earlier_placeholders();
  void keep_only_real_entries();
  void forget_damage();

  Journal& journal_;
  const LogId log_;
  const Bytes placeholder_;
  EntryRecords entries_{journal_, log_};
  EntryChain chain_{journal_, entries_};
  SnapshotRecords snapshot_{journal_, log_};
  LogMarks marks_{journal_, log_};
  EpochEnds epoch_ends_{journal_, log_, chain_, marks_, snapshot_};
  HoleAboveHead hole_{chain_, marks_};
  LogRestorer restorer_{journal_, *this};
  /// A placeholder has the offset of the newest entry that it stands for. Some of these may have been released.
  std::multimap<Offset, Entry> placeholders_;
  std::optional<Hole> unreadable_;
};

}  // namespace weir
