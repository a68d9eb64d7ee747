#pragma once

#include "core/log/storage/entry_chain.h"
#include "core/log/storage/log_marks.h"
#include "core/log/storage/snapshot_records.h"

namespace weir {

/// A recovery that an operator forces skips this many epochs. The directory may have forgotten the log's last ones, and
/// a holder that was given up may return with entries of those.
inline constexpr Epoch kEpochsSkippedByForce = 1000;

/// Whether `mark` is so far beyond `other` that a forced recovery must lie between them.
inline bool is_a_recovery_beyond(Offset mark, Offset other) {
  return epoch_of(mark) > epoch_of(other) + kEpochsSkippedByForce / 2;
}

/// A placement lists the ends of so many epochs at most, which keeps it small however often the log moves.
inline constexpr std::size_t kMostEpochEnds = 64;

/// The record of where a log's saved epochs ended, for an operator's recovery. It is written if there are so many that
/// the placement will soon not list them all. Only the next epoch's first entry says so otherwise, and damage may take
/// that. A LocalLog owns it.
class EpochEnds {
 public:
  EpochEnds(Journal& journal, LogId log, const EntryChain& chain, const LogMarks& marks,
            const SnapshotRecords& snapshot)
      : journal_(journal), log_(log), chain_(chain), marks_(marks), snapshot_(snapshot) {}

  /// Writes the record if that is due. `placed` is the placement's epoch.
  void keep(Epoch placed);
  /// The ends, oldest first. There are none if a forced recovery may since have taken the log along another branch.
  std::vector<Offset> kept(Epoch placed) const;
  Location record() const { return record_; }
  void restore(const Record& record, Location location);
  void discard();

 private:
  Journal& journal_;
  const LogId log_;
  const EntryChain& chain_;
  const LogMarks& marks_;
  const SnapshotRecords& snapshot_;
  std::vector<Offset> offsets_;
  Offset as_of_ = 0;  ///< The saved entry to which they lead.
  Location record_;
};

}  // namespace weir
