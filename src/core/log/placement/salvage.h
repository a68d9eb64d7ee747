#pragma once

#include <map>
#include <set>

#include "core/log/replication/backfill.h"

namespace weir {

/// The head of a copy, after the last entries of the earlier epochs that have not been trimmed. Where the copy lacks
/// the history, those are taken from `listed`, which are the ends in the present placement.
std::vector<Offset> epoch_ends_of(const LocalLog& local_log, const std::vector<Offset>& listed);

/// For a session group. Applies the entries that damage has cut off from the head, and returns a snapshot of the
/// result, which must replace the copy at once.
std::string snapshot_across_holes(ReplicaStorage& storage);

/// Keeps the events that are left of a stream when an operator orders its recovery. If no copy has all the entries
/// that its state needs, what is left of the state goes on at a new head. The history is then fetched from any broker
/// that has some of it, and a placeholder stands for each range that nobody has. A Replica owns one from the order
/// until that is done. If the history does not fit on the disk, it waits for room.
///
/// A copy may have entries of a branch that was abandoned, which must not be delivered. In the log, only an epoch's
/// first entry says where the one before ended, and that may be the entry which is lost. So the placement says it too,
/// and each copy does for epochs that are too old for the placement. Below a gap the history goes on only from an entry
/// that is known to belong to it.
class Salvage {
 public:
  /// `copies` are those of all brokers in reach, ours among them.
  Salvage(ReplicaStorage& storage, Placement placement, const std::map<BrokerId, replication::CopyState>& copies);

  /// Whether the log is a stream, and some copy has any of its entries.
  bool is_possible() const { return is_possible_; }
  /// Whether our own state may have entries of a branch that was abandoned, so that it cannot be kept.
  bool may_have_abandoned_entries() const;
  /// Takes an entry of some copy. If the log is known to have gone on without it, this returns the newest entry below
  /// it that the log kept. An entry of which nothing is known is returned as it is.
  Offset unless_known_abandoned(Offset entry) const;
  /// The broker with the largest copy, if what ours lacks of that would not fit on our disk. Otherwise kNoBroker.
  BrokerId holder_of_more_than_fits() const;
  /// Takes the operator's word that the log ended with that entry, which the placement may not show.
  void set_end(Offset entry) { known_.insert(entry); }
  /// Moves the head to a new entry of that epoch. If `is_end_lost`, that entry tells every reader that events are gone.
  void begin(Epoch epoch, bool is_end_lost);
  /// The range that must be given up, once everyone has been asked for the entry that the copy lacks next.
  LocalLog::Hole next_gap(const Backfill& backfill) const;
  /// Once the history is complete, applies some more of it to the state. Returns true when that is done.
  bool rebuild_state();

  /// The newest entry that is known to belong to the history.
  Offset newest() const { return *known_.rbegin(); }

 private:
  void note_what_two_copies_have(const std::map<BrokerId, replication::CopyState>& copies);
  /// Takes an entry that `holder` has. Returns it if it is known not to have been abandoned, and otherwise the newest
  /// such entry below it, or zero.
  Offset without_abandoned(Offset entry, BrokerId holder) const;
  Offset newest_within_ends(Offset entry) const;
  bool is_last_epoch_or_led_into_it(Epoch epoch, BrokerId holder) const;

  ReplicaStorage& storage_;
  Placement placement_;
  std::set<Offset> ends_;     ///< The last entries of epochs.
  std::set<Offset> known_;    ///< Entries that belong to the history, whether or not anybody has them.
  Offset on_two_copies_ = 0;  ///< The newest entry that was saved, though neither copy may have noted that yet.
  BrokerId largest_holder_ = kNoBroker;
  std::uint64_t largest_bytes_ = 0;
  bool is_possible_ = false;
  std::optional<Offset> applied_;  ///< How far the state has been rebuilt, if it has to be.
  std::unique_ptr<StateMachine::Survivors> survivors_;
  bool is_placement_last_ = false;  ///< No copy shows that the log has had a later one.
};

}  // namespace weir
