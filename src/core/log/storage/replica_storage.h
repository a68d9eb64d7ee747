#pragma once

#include <memory>
#include <optional>

#include "base/shortage.h"
#include "core/cluster/peers.h"
#include "core/cluster/placements.h"
#include "core/log/settings.h"
#include "core/log/storage/local_log.h"
#include "core/log/storage/repairer.h"
#include "core/log/storage/seals.h"
#include "core/log/storage/segment_cleaner.h"
#include "core/log/storage/shrink_detector.h"
#include "core/log/storage/snapshot_order.h"
#include "core/log/storage/snapshot_room.h"
#include "core/log/storage/state_machine.h"

namespace weir {

/// The parts of a broker that all its logs share. The Broker owns them, and they outlive every log.
struct LogServices {
  Context& context;
  Peers& peers;
  Placements& placements;
  Journal& journal;
  Directory& directory;
  Seals seals = {};
  SnapshotOrder snapshot_order = {};
  Instant consulted_by_recovery_at = context.clock.started;  ///< An earlier process may have been until it ended.
};

/// This broker's copy of one log: the entries, and the state machine to which they have been applied. A Replica owns
/// it. The state machine always reflects exactly the entries up to the head. This class also writes the log's
/// snapshots, and tracks how much of the log has been flushed.
class ReplicaStorage {
 public:
  ReplicaStorage(LogServices& services, LogId id, std::unique_ptr<LocalLog> found,
                 std::unique_ptr<StateMachine> state_machine);

  LogServices& services() const { return services_; }
  LogId id() const { return id_; }
  LocalLog& local_log() const { return *local_log_; }
  /// A snapshot from another holder replaces the state machine, so only a primary's roles may keep this reference.
  StateMachine& state_machine() const { return *state_machine_; }

  /// See Seals.
  bool is_sealed() const { return services_.seals.is_intact(id_); }
  void mend_seal() { services_.seals.mend(id_); }
  void break_seal() { services_.seals.break_seal(id_); }

  void append(Offset offset, Bytes body);
  /// Takes the next whole parts of another holder's snapshot. The copy stays as it is until that is installed.
  /// Returns false, and abandons that snapshot, if they are malformed.
  [[nodiscard]] bool receive_snapshot(Bytes parts);
  /// Moves the head to `offset`, and replaces the state with the one that has been received. If nothing has been
  /// received, the state is that of a new log.
  void install_snapshot(Offset offset);
  /// Does both for a whole snapshot that was made here.
  void replace_state(Offset offset, Bytes snapshot);
  void abandon_incoming_snapshot();
  void discard();
  /// Undoes a recovery that will never be finished, and keeps its real entries. See LocalLog.
  void withdraw_recovery(Offset end);
  /// Applies the entries that damage had cut off from the head, once the hole before them has been filled.
  void advance();
  /// Whether damage has been found in this copy since the broker started, and is not yet repaired on disk.
  bool is_repairing() const { return repairer_.is_repairing(); }
  /// Whether that repair needs an entry which no other copy has supplied.
  bool is_repair_stuck() const { return repairer_.is_stuck(); }
  /// How much of the newest entries stays in memory. A session group keeps some for the sake of its third copy.
  std::size_t cache_bytes() const;
  /// The newest entry that is on this disk.
  Offset flushed() const { return flushed_; }
  /// Whether a restart would find no hole below the head.
  bool is_complete_on_disk() const { return complete_at_ && *complete_at_ <= services_.journal.flushed(); }
  /// How far this broker needs the log trimmed. Only a stream has one, since a session group keeps no history.
  const Shortage& shortage() const { return shortage_; }
  void work();

 private:
  void apply_after(Offset offset);
  void clear_state();
  bool wants_snapshot();
  bool is_backing_off();
  void back_off();
  bool has_many_entries_for_its_room() const;
  void begin_draft_if_it_fits();
  bool is_draft_urgent() const;
  bool is_draft_outrun() const;
  void compact();
  void write_out_draft();
  void add_to_draft(Bytes parts);
  void assess_shortage();

  LogServices& services_;
  const LogId id_;
  const std::unique_ptr<LocalLog> local_log_;
  std::unique_ptr<StateMachine> state_machine_;
  /// A snapshot that is being written. A large state takes several turns.
  struct Draft {
    Draft(Journal& journal, std::uint64_t expected_bytes) : claim(journal, expected_bytes) {}

    RoomClaim claim;
    Buffer bytes;  ///< Not yet in the journal.
    StateMachine::Cursor cursor;
    Instant next_part;
    std::uint64_t bytes_written = 0;  ///< Without the headers of its records.
    std::uint64_t bytes_in_journal = 0;
    std::uint64_t entry_bytes = 0;  ///< Of the entries that have joined it.
    std::uint64_t part_bytes = 0;   ///< Of the state's own parts.
    bool is_whole = false;          ///< It lacks only its end.
  };
  /// The LocalLog can hold only one draft, so at most one of these two is set.
  std::optional<Draft> draft_;
  std::unique_ptr<StateMachine> incoming_;     ///< What has been received so far of another holder's snapshot.
  std::uint64_t entry_bytes_in_snapshot_ = 0;  ///< The `entry_bytes` of the last draft that ended.
  Instant snapshot_ended_at_;
  Duration backoff_{};  ///< How long after that a snapshot of much the same state is put off, while the broker is full.
  /// While Journal::entries_written() stays at this, a full broker repeats its snapshot only until `retries_end_`.
  std::optional<std::uint64_t> entries_at_retries_;
  Instant retries_end_;
  Offset flushed_;
  std::optional<Journal::Mark> complete_at_;
  std::deque<std::pair<Offset, Journal::Mark>> unflushed_;
  Offset head_at_housekeeping_ = 0;
  Shortage shortage_;
  std::uint64_t assessed_ = 0;  ///< The number of the assessment that `shortage_` comes from.
  SegmentCleaner cleaner_{services_.context, services_.journal, *local_log_};
  Repairer repairer_{services_.context, services_.journal, *local_log_};
  GrowthReservation growth_{services_.journal};
  bool has_shrunk_ = false;  ///< A snapshot is due for that reason, however long it takes to find room for it.
  SizeMeter size_meter_;
  ShrinkDetector shrink_detector_{services_.context.settings[setting::watermark_interval]};
};

}  // namespace weir
