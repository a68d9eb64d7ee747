#include "core/log/journal/segment_scanner.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace weir {
namespace {

constexpr std::uint64_t kPieceBytes = 4 << 20;
/// These bound the work on bytes that only look like records.
constexpr std::uint64_t kLargestRecordToExamine = 32 << 20;
constexpr int kMostBadRecordsInARow = 8;

/// A segment's file may end with a gigabyte of zeros, so this compares many bytes at a time.
std::size_t count_leading_zeros(Bytes bytes) {
  static constexpr std::array<char, 1024> kZeros{};
  std::size_t count = 0;
  while (bytes.substr(count).starts_with(Bytes(kZeros.data(), kZeros.size()))) count += kZeros.size();
  return std::min(bytes.find_first_not_of('\0', count), bytes.size());
}

}  // namespace

std::optional<Record> SegmentScanner::next() {
  const std::uint64_t expected = std::uint64_t{at_.byte_offset} + at_.length;
  std::optional<Record> record = record_at(expected);
  if (!record) {
    record = search_from(expected);
    if (record) nonce_ = record->nonce;
    const std::uint64_t end_of_bad = examine(expected, record ? at_.byte_offset : kLastByteOffset);
    if (record)
      record = record_at(at_.byte_offset);  // Its body must lie in the piece that is kept.
    else if (!was_file_erased(nonce_) && std::ranges::any_of(bad_entries_, &BadRecord::has_every_sector))
      may_have_old_contents_ |= !is_blank_from(end_of_bad);
  }
  if (!record) return std::nullopt;
  nonce_ = record->nonce;
  note_extent(at_.byte_offset, at_.length);
  return record;
}

void SegmentScanner::note_extent(std::uint64_t byte_offset, std::uint64_t length) {
  end_ = std::max(end_, byte_offset + length);
  largest_ = std::max(largest_, length);
}

std::optional<BadRecord> SegmentScanner::bad_record_at(Location at, std::uint64_t end) {
  std::optional<BadRecord> likeliest;
  for (const std::uint64_t length : likely_record_lengths(view(at.byte_offset, kRecordPrefixBytes))) {
    if (length > std::min(kLargestRecordToExamine, end - at.byte_offset)) continue;
    const Bytes bytes = view(at.byte_offset, length).substr(0, length);
    if (bytes.size() < length) continue;
    const std::optional<BadRecord> bad = examine_bad_record(bytes, at, nonce_);
    if (bad && bad->remains.are_fields_certain) return bad;
    if (!likeliest) likeliest = bad;
  }
  return likeliest;
}

std::uint64_t SegmentScanner::examine(std::uint64_t byte_offset, std::uint64_t end) {
  const bool is_erased = was_file_erased(nonce_);
  for (int count = 0; byte_offset < end; ++count) {
    const Location at{at_.segment, static_cast<std::uint32_t>(byte_offset)};
    const std::optional<BadRecord> bad = count < kMostBadRecordsInARow ? bad_record_at(at, end) : std::nullopt;
    const bool is_explained =
        bad && (bad->remains.are_fields_certain || bad->remains.was_written_whole || bad->has_every_sector);
    if (!is_explained && is_ruined(at, end)) ruins_.push_back(at);
    if (!bad) break;
    (bad->is_entry ? bad_entries_ : other_bad_records_).push_back(*bad);
    note_extent(byte_offset, bad->remains.at.length);
    byte_offset += bad->remains.at.length;
    if (is_erased && !is_explained) break;  // Its flush never ended, so nothing after it was acknowledged.
    // Without the segment's nonce at its end, this may be one of a reused file's old records.
    const bool is_ours = bad->remains.was_written_whole || (nonce_ != 0 ? ends_with_nonce(byte_offset) : count == 0);
    may_have_old_contents_ |= !is_erased && !is_ours;
  }
  return byte_offset;
}

bool SegmentScanner::is_ruined(Location at, std::uint64_t end) {
  const Bytes prefix = view(at.byte_offset, kRecordPrefixBytes).substr(0, end - at.byte_offset);
  // Even a file that was not erased begins with the start of some record, or is blank there.
  if (!was_file_erased(nonce_)) return end == kLastByteOffset && at.byte_offset == 0 && is_start_ruined(prefix, at);
  if (is_start_ruined(prefix, at)) return true;
  const std::uint64_t length = std::min(kPieceBytes, end - at.byte_offset);
  return reaches_an_end(view(at.byte_offset, length).substr(0, length), at, nonce_);
}

bool SegmentScanner::is_blank_from(std::uint64_t byte_offset) {
  for (;; byte_offset += kPieceBytes) {
    const std::string piece = read(byte_offset, kPieceBytes);
    if (count_leading_zeros(piece) < piece.size()) return false;
    if (piece.size() < kPieceBytes) return true;
  }
}

std::vector<Remains> SegmentScanner::remains(std::uint64_t segment_bytes) const {
  // A segment is left when its next record does not fit. So the old contents of a file that was not erased end near
  // that size, and records that reach so far may have covered the last of them.
  const bool would_show_old_contents = end_ + largest_ + segment_bytes / 8 <= segment_bytes;
  std::vector<Remains> all;
  for (const BadRecord& entry : bad_entries_)
    all.emplace_back(entry.remains).was_written_whole |=
        entry.has_every_sector && !may_have_old_contents_ && (entry.was_file_erased || would_show_old_contents);
  for (const Location& at : ruins_) all.push_back({.was_written_whole = true, .at = at});
  return all;
}

bool SegmentScanner::has_found_damage() const {
  const auto is_damaged = [this](const BadRecord& bad) {
    return bad.remains.was_written_whole || (bad.has_every_sector && bad.was_file_erased && !may_have_old_contents_);
  };
  return !ruins_.empty() || std::ranges::any_of(bad_entries_, is_damaged) ||
         std::ranges::any_of(other_bad_records_, is_damaged);
}

std::optional<Record> SegmentScanner::record_at(std::uint64_t byte_offset) {
  const std::uint64_t claimed = claimed_record_bytes(view(byte_offset, kRecordHeaderBytes));
  at_.byte_offset = static_cast<std::uint32_t>(byte_offset);
  return parse_record(view(byte_offset, claimed), at_);
}

/// The damage may be in a length, or may cover many records, so every place is tried.
std::optional<Record> SegmentScanner::search_from(std::uint64_t byte_offset) {
  for (;; ++byte_offset) {
    const Bytes bytes = view(byte_offset, kRecordPrefixBytes);
    if (bytes.size() <= kRecordHeaderBytes) return std::nullopt;
    // Most of what follows the last record is zeros, and no record's first field begins with one.
    if (bytes[kRecordHeaderBytes] == 0) {
      byte_offset += count_leading_zeros(bytes.substr(kRecordHeaderBytes)) - 1;
      continue;
    }
    const std::optional<std::uint64_t> end_of_body = end_of_likely_body(bytes);
    if (!end_of_body || (nonce_ != 0 && !ends_with_nonce(byte_offset + claimed_record_bytes(bytes)))) continue;
    if (const auto record = record_at(byte_offset); record && (nonce_ == 0 || record->nonce == nonce_)) return record;
    // Without a nonce to go by, stay out of the body, which a client may have written.
    if (nonce_ == 0) byte_offset += *end_of_body - 1;
  }
}

bool SegmentScanner::ends_with_nonce(std::uint64_t end) {
  const std::string field = nonce_field(nonce_);
  const std::uint64_t from = end - field.size();
  if (from >= piece_offset_ && end <= piece_offset_ + piece_.size())
    return Bytes(piece_).substr(from - piece_offset_).starts_with(field);
  return !is_last_piece_ && read(from, field.size()) == field;
}

Bytes SegmentScanner::view(std::uint64_t byte_offset, std::uint64_t length) {
  if (byte_offset < piece_offset_ || (!is_last_piece_ && byte_offset + length > piece_offset_ + piece_.size())) {
    const std::uint64_t wanted = std::max(length, kPieceBytes);
    piece_ = read(byte_offset, wanted);
    piece_offset_ = byte_offset;
    is_last_piece_ = piece_.size() < wanted;
  }
  return Bytes(piece_).substr(std::min<std::uint64_t>(byte_offset - piece_offset_, piece_.size()));
}

std::string SegmentScanner::read(std::uint64_t byte_offset, std::uint64_t length) {
  if (byte_offset >= kLastByteOffset) return {};
  auto bytes = read_(at_.segment, byte_offset, std::min(length, kLastByteOffset - byte_offset));
  if (!bytes) throw DiskError(fmt::format("journal segment {} cannot be read", at_.segment));
  return std::move(*bytes);
}

}  // namespace weir
