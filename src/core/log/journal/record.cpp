#include "core/log/journal/record.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "protocol/stored_records.h"

namespace weir {

std::uint64_t record_checksum(Bytes encoded, Location at) {
  return XXH3_64bits_withSeed(encoded.data(), encoded.size(), at.segment << 32 ^ at.byte_offset);
}

std::uint64_t claimed_record_bytes(Bytes bytes) { return kRecordHeaderBytes + Reader(bytes).fixed<std::uint32_t>(); }

std::optional<Record> parse_record(Bytes bytes, Location& at) {
  Reader in(bytes);
  const auto length = in.fixed<std::uint32_t>();
  const auto expected = in.fixed<std::uint64_t>();
  const Bytes record = in.bytes(length);
  if (record.empty() || record_checksum(record, at) != expected) return std::nullopt;
  at.length = kRecordHeaderBytes + length;
  const std::optional<Record> parsed = proto::decoded<Record>(record);
  if (!parsed || parsed->kind > Record::kLastKind)
    throw UnreadableRecord(fmt::format("the record at byte {} of journal segment {}", at.byte_offset, at.segment));
  return parsed;
}

}  // namespace weir
