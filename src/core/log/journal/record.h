#pragma once

// The records of the journal, and how they lie in a segment. docs/internals/disk.md describes the format.

#include <limits>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/offset.h"

namespace weir {

struct Record {
  enum class Kind : std::uint8_t { entry, older_entry, snapshot, draft_part, draft_end, test, trimmed };
  static constexpr Kind kLastKind = Kind::trimmed;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 8, 7};
  Kind kind = Kind::entry;
  LogId log = kNoLog;
  /// For a snapshot, a draft's end or `trimmed`: how far the log is trimmed. For a part of a draft: its index.
  Offset previous = 0;
  Offset offset = 0;
  Offset saved = 0;  ///< What was known to be on both disks when this was written.
  Bytes body;
  std::uint64_t check = 0;  ///< The Journal sets it, with check_of(). It is zero up to version 0.2.0.
  /// The Journal sets it. It is the same throughout a segment, and no client can know it. So a search for the next
  /// record after damage cannot be misled by a payload that imitates one. It must stay the last member.
  std::uint32_t nonce = 0;
};

struct Location {
  std::uint64_t segment = 0;  ///< Zero means that there is no such record.
  std::uint32_t byte_offset = 0, length = 0;
};

/// What is left of an entry whose record fails its checksum.
struct Remains {
  LogId log = kNoLog;  ///< If its first fields are ruined, it may have been any log's entry, and this is kNoLog.
  Offset previous = 0, offset = 0;
  /// No interrupted write can have left these bytes, so the entry was damaged later, and may have been acknowledged.
  bool was_written_whole = false;
  bool are_fields_certain = false;  ///< The record passes its checksum once one bit is flipped back.
  Location at = {};
};

/// On disk a record is a 32-bit length, a 64-bit checksum, and that many bytes of Record.
inline constexpr std::size_t kRecordHeaderBytes = 12;
/// No record can end beyond this, since places within a segment are 32 bits.
inline constexpr std::uint64_t kLastByteOffset = std::numeric_limits<std::uint32_t>::max();

/// The checksum is seeded with the record's location, so that the old contents of a reused file never pass for a
/// record.
std::uint64_t record_checksum(Bytes encoded, Location at);

/// How many bytes the record at the start of `bytes` takes, if its header is to be believed.
std::uint64_t claimed_record_bytes(Bytes bytes);

/// Reads the record at the start of `bytes`, and completes `at` with its length. Returns nothing if it is damaged.
/// Throws UnreadableRecord if it is intact but not of a format that this build knows.
std::optional<Record> parse_record(Bytes bytes, Location& at);

}  // namespace weir
