#pragma once

#include "core/log/journal/record.h"
#include "tests/sim/world/drive.h"

namespace weir::sim {

/// An intact record on a drive, so that a test can aim its damage.
struct StoredRecord {
  Record::Kind kind;
  LogId log;
  Offset offset;
  Location location;

  bool is_entry() const { return kind == Record::Kind::entry || kind == Record::Kind::older_entry; }
};

/// The records that would survive a power cut, oldest first.
std::vector<StoredRecord> records_on(const Drive& drive);

/// Flips one bit anywhere in the record, its header included.
void spoil(Drive& drive, const StoredRecord& record, Random& random);

}  // namespace weir::sim
