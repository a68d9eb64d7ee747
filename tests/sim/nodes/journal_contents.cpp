#include "tests/sim/nodes/journal_contents.h"

#include "core/log/journal/segment_scanner.h"
#include "tests/support/memory_disk.h"

namespace weir::sim {

std::vector<StoredRecord> records_on(const Drive& drive) {
  MemoryDisk copy;
  copy.files = drive.files();
  std::vector<StoredRecord> records;
  for (const std::uint64_t segment : copy.segments())
    for (SegmentScanner scanner(copy, segment); const std::optional<Record> record = scanner.next();)
      records.push_back({record->kind, record->log, record->offset, scanner.location()});
  return records;
}

void spoil(Drive& drive, const StoredRecord& record, Random& random) {
  drive.flip_bit(record.location.segment, record.location.byte_offset + random.below(record.location.length));
}

}  // namespace weir::sim
