#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/offset.h"
#include "core/cluster/history.h"
#include "ports/workers.h"

namespace weir {

/// The state that results from applying a log's entries in order. Each ReplicaStorage owns one, and applies each entry
/// as it is appended, before it is committed.
///
/// The state may be too large to write out or read in one turn, so a snapshot of it is a series of small parts. Entries
/// go on being applied between one part and the next, and each of those joins the series too. A new machine that reads
/// the series in order ends up with the state that the writer had at its end.
class StateMachine {
 public:
  /// How far a snapshot has got. It starts empty, and only the machine knows what it means.
  struct Cursor {
    std::uint64_t number = 0;
    std::string name;
    std::optional<std::int64_t> item;
  };

  /// Works out which parts of a state the lost entries cannot have changed.
  class Survivors {
   public:
    virtual ~Survivors() = default;
    /// Takes each later entry in order, with a placeholder() for those that are lost.
    virtual void follow(Offset offset, Bytes entry) = 0;
    /// The snapshot_after_loss() of a machine that has applied the same entries, but with those parts kept.
    virtual std::string snapshot_of(const StateMachine& machine) const = 0;
  };

  virtual ~StateMachine() = default;
  /// Returns a state machine of the same kind, in the state of a new log.
  virtual std::unique_ptr<StateMachine> make_empty() const = 0;
  /// Whether the entry is well formed. One from a peer must pass this before it is stored, because a stored entry that
  /// cannot be read stops the broker (protocol/stored_records.h).
  virtual bool can_read(Bytes entry) const = 0;
  /// Whether applying the entry would add a publisher or a session. The entry may be malformed.
  virtual bool adds_a_name(Bytes /*entry*/) const { return false; }
  virtual void apply(Offset offset, Bytes entry) = 0;
  /// Whether this broker would take the log over much more quickly a little later. A planned handover then waits.
  virtual bool is_warming() const { return false; }
  /// Whether a snapshot would hold up a failover for so long that the backup should keep a ThirdCopy. A large
  /// bulk_bytes() is reason enough.
  virtual bool wants_third_copy() const { return false; }
  /// It is called in every turn, while nobody holds a reference into the state. A worker may then apply entries.
  virtual void work(Workers&) {}
  virtual const LogHistory& history() const { return history_; }
  /// Returns an entry that notes the start in history().
  virtual std::string entry_for_start(const LogStart&) const { return {}; }
  /// The entry that stands in the log's history for one that no copy can supply. It is empty if there can be none.
  virtual Bytes placeholder() const { return {}; }
  /// The snapshot that a log goes on from, although entries that its state needs are lost.
  virtual std::string snapshot_after_loss() const {
    Buffer snapshot;
    for (Cursor cursor; !write_snapshot_part(snapshot, cursor);) continue;
    return std::string(snapshot.view());
  }
  /// Call it while the state is whole, as of `head`. It may return null.
  virtual std::unique_ptr<Survivors> find_survivors(Offset /*head*/) const { return nullptr; }

  /// The most that the bulk of its snapshot would take, if it keeps count of that. Room is reserved for so much.
  virtual std::uint64_t bulk_bytes() const { return 0; }
  /// A smaller bulk is sure to fit in the reserve of a disk.
  static constexpr std::uint64_t kSmallBulkBytes = 1 << 20;
  /// Adds the next part of a snapshot to `out`, and returns true after the last.
  virtual bool write_snapshot_part(Buffer& out, Cursor& cursor) const = 0;
  /// Adds an entry that has been applied since the snapshot's first part was written.
  virtual void write_snapshot_entry(Buffer& out, Offset offset, Bytes entry) const = 0;
  /// Takes the next of those parts and entries: any number of them, but only whole ones.
  /// Throws UnreadableRecord if they are malformed.
  virtual void read_snapshot(Bytes parts) = 0;
  /// Says where a large part may be split. Returns the length of the shortest prefix of `parts` that has at least
  /// `bytes` and that read_snapshot() could take by itself, or the whole length if there is none.
  virtual std::size_t divide_snapshot(Bytes parts, std::size_t /*bytes*/) const { return parts.size(); }

 protected:
  LogHistory history_;
};

}  // namespace weir
