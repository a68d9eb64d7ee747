#include "core/log/segment_scanner.h"

#include <fmt/format.h>

#include <array>

namespace weir {
namespace {

constexpr std::uint64_t kPieceBytes = 4 << 20;
/// Enough for a record's header and the fields before its body.
constexpr std::uint64_t kPrefixBytes = 96;
/// The Protobuf keys of the fields of a Record. The numbers come first, in steps of eight.
constexpr char kFirstNumberKey = 1 << 3, kLastNumberKey = 5 << 3, kBodyKey = 6 << 3 | 2, kNonceKey = 7 << 3;
/// The nonce, and room for fields that a later version may add.
constexpr std::uint64_t kMostBytesAfterBody = 64;

/// Returns where the body ends, if the fields at the start of `bytes` agree with the length in the header. This rules
/// out nearly every place without the cost of a checksum.
std::optional<std::uint64_t> end_of_likely_body(Bytes bytes) {
  Bytes rest = bytes.substr(kRecordHeaderBytes);
  const auto take_field = [&rest](char key) -> std::uint64_t {
    if (!rest.starts_with(key)) return 0;
    Reader in(rest.substr(1));
    const std::uint64_t number = in.varint();
    rest = in.rest();
    return number;
  };
  for (char key = kFirstNumberKey; key <= kLastNumberKey; key += 8) take_field(key);
  const std::uint64_t body_bytes = std::min(take_field(kBodyKey), kLastByteOffset);
  const std::uint64_t prefix_bytes = bytes.size() - rest.size(), claimed = claimed_record_bytes(bytes);
  const std::uint64_t end = prefix_bytes + body_bytes;
  if (prefix_bytes == kRecordHeaderBytes || claimed < end || claimed > end + kMostBytesAfterBody) return std::nullopt;
  return end;
}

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
  if (!record) record = search_from(expected);
  if (record) nonce_ = record->nonce;
  return record;
}

std::optional<Record> SegmentScanner::record_at(std::uint64_t byte_offset) {
  const std::uint64_t claimed = claimed_record_bytes(view(byte_offset, kRecordHeaderBytes));
  at_.byte_offset = static_cast<std::uint32_t>(byte_offset);
  return parse_record(view(byte_offset, claimed), at_);
}

/// The damage may be in a length, or may cover many records, so every place is tried.
std::optional<Record> SegmentScanner::search_from(std::uint64_t byte_offset) {
  for (;; ++byte_offset) {
    const Bytes bytes = view(byte_offset, kPrefixBytes);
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
  Buffer field;
  field.append_varint(kNonceKey);
  field.append_varint(nonce_);
  const std::uint64_t from = end - field.size();
  if (from >= piece_offset_ && end <= piece_offset_ + piece_.size())
    return Bytes(piece_).substr(from - piece_offset_).starts_with(field.view());
  return !is_last_piece_ && read(from, field.size()) == field.view();
}

Bytes SegmentScanner::view(std::uint64_t byte_offset, std::uint64_t length) {
  if (!is_last_piece_ && byte_offset + length > piece_offset_ + piece_.size()) {
    const std::uint64_t wanted = std::max(length, kPieceBytes);
    piece_ = read(byte_offset, wanted);
    piece_offset_ = byte_offset;
    is_last_piece_ = piece_.size() < wanted;
  }
  return Bytes(piece_).substr(std::min<std::uint64_t>(byte_offset - piece_offset_, piece_.size()));
}

std::string SegmentScanner::read(std::uint64_t byte_offset, std::uint64_t length) {
  if (byte_offset >= kLastByteOffset) return {};
  auto bytes = disk_.read(at_.segment, byte_offset, std::min(length, kLastByteOffset - byte_offset));
  if (!bytes) throw DiskError(fmt::format("journal segment {} cannot be read", at_.segment));
  return std::move(*bytes);
}

}  // namespace weir
