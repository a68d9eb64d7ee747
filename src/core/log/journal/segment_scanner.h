#pragma once

#include <functional>

#include "core/log/journal/bad_record.h"
#include "ports/disk.h"

namespace weir {

/// Finds every intact record of one segment, in order, and reads on past whatever is damaged. Journal::load() uses one
/// for each segment. It reads a piece at a time, since a segment may be far larger than the memory that a broker
/// should use.
class SegmentScanner {
 public:
  /// As Disk::read().
  using Read =
      std::function<std::optional<std::string>(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length)>;

  SegmentScanner(Read read, std::uint64_t segment) : read_(std::move(read)), at_{segment} {}
  SegmentScanner(Disk& disk, std::uint64_t segment) : SegmentScanner(std::bind_front(&Disk::read, &disk), segment) {}

  /// Returns nothing at the segment's end. The record's body is valid until the next call.
  /// Throws DiskError if a read fails, and UnreadableRecord as parse_record() does.
  std::optional<Record> next();
  /// Where the record that next() has just returned lies.
  Location location() const { return at_; }
  /// What is left of the segment's bad entries. Call it once next() has returned nothing.
  std::vector<Remains> remains(std::uint64_t segment_bytes) const;
  /// Whether some record of any kind is bad in a way that no interrupted write explains. Likewise.
  bool has_found_damage() const;

 private:
  std::optional<Record> record_at(std::uint64_t byte_offset);
  std::optional<Record> search_from(std::uint64_t byte_offset);
  // In these three, `end` is where the next intact record begins, or else kLastByteOffset.
  std::optional<BadRecord> bad_record_at(Location at, std::uint64_t end);
  /// Notes the bad records that follow one another from there, and returns where they end.
  std::uint64_t examine(std::uint64_t byte_offset, std::uint64_t end);
  /// Whether a record was written there, and then so damaged that its first fields say nothing.
  bool is_ruined(Location at, std::uint64_t end);
  void note_extent(std::uint64_t byte_offset, std::uint64_t length);
  bool is_blank_from(std::uint64_t byte_offset);
  bool ends_with_nonce(std::uint64_t end);
  /// Returns the bytes from there on. There are at least `length`, unless the segment ends sooner.
  Bytes view(std::uint64_t byte_offset, std::uint64_t length);
  std::string read(std::uint64_t byte_offset, std::uint64_t length);

  const Read read_;
  Location at_;
  std::uint32_t nonce_ = 0;  ///< That of the records so far. It is zero if there were none, or they have none.
  std::string piece_;
  std::uint64_t piece_offset_ = 0;
  bool is_last_piece_ = false;
  std::vector<BadRecord> bad_entries_, other_bad_records_;
  std::vector<Location> ruins_;
  std::uint64_t end_ = 0, largest_ = 0;  ///< Of the records so far, whether intact or bad.
  bool may_have_old_contents_ = false;   ///< In a file that is not reused, only zeros follow the last record.
};

}  // namespace weir
