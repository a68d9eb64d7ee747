#pragma once

#include "core/log/storage/entry_chain.h"
#include "core/log/storage/log_marks.h"
#include "core/log/storage/snapshot_records.h"

namespace weir {

/// What the run's entries up to `trimmed` take, which the next snapshot would free.
std::uint64_t bytes_of_trimmed(const EntryIndex& run, Offset trimmed);

/// Whether a new snapshot of a log would free enough of the disk to pay for itself.
bool is_snapshot_worthwhile(const Journal& journal, const EntryChain& chain, const SnapshotRecords& snapshot,
                            const LogMarks& marks, std::uint64_t segment_bytes);

}  // namespace weir
