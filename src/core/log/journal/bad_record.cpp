#include "core/log/journal/bad_record.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

namespace weir {
namespace {

/// The Protobuf keys of the fields of a Record. The numbers come first, in steps of eight.
constexpr char kFirstNumberKey = 1 << 3, kBodyKey = 6 << 3 | 2, kNonceKey = 7 << 3, kCheckKey = 8 << 3;
/// The nonce, and room for fields that a later version may add.
constexpr std::uint64_t kMostBytesAfterBody = 64;
/// The fields of the check and the nonce.
constexpr std::size_t kLongestTail = 7 + 6;
/// A check has the hash in so many bits, the highest of which is always set, and the count of blank sectors above them.
constexpr int kHashBits = 21;
/// No device writes less than this at once.
constexpr std::uint64_t kSectorBytes = 512;
/// With fewer of a record's bytes in a sector, the old ones could differ from the new in a single bit by chance.
constexpr std::uint64_t kTellingBytes = 6;
/// Trying every bit takes time in proportion to the square of a record's size.
constexpr std::size_t kLargestRecordToSearch = 4096;

struct Prefix {
  std::array<std::uint64_t, 5> numbers;  ///< The kind, the log, `previous`, `offset` and `saved`.
  std::uint64_t bytes, body_bytes;
};

Prefix read_prefix(Bytes bytes) {
  Bytes rest = bytes.substr(kRecordHeaderBytes);
  const auto take_field = [&rest](char key) -> std::uint64_t {
    if (!rest.starts_with(key)) return 0;
    Reader in(rest.substr(1));
    const std::uint64_t number = in.varint();
    // A number that runs on ends the fields here. One that is cut short takes all that is left.
    if (in.ok() || rest.size() <= kMaxVarintBytes) rest = in.rest();
    return number;
  };
  Prefix prefix{};
  char key = kFirstNumberKey;
  for (std::uint64_t& number : prefix.numbers) number = take_field(std::exchange(key, key + 8));
  prefix.body_bytes = std::min(take_field(kBodyKey), kLastByteOffset);
  prefix.bytes = bytes.size() - rest.size();
  return prefix;
}

void flip(std::string& bytes, std::size_t bit) { bytes[bit / 8] ^= static_cast<char>(1 << bit % 8); }

/// Flips the one bit that keeps the record from passing its checksum, if there is one, and returns its byte's index.
std::optional<std::size_t> mend(std::string& record, Location at) {
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    if (record.size() > kLargestRecordToSearch && bit == 8 * kRecordPrefixBytes)
      bit = 8 * (record.size() - kLongestTail);
    flip(record, bit);
    Reader in(record);
    const auto length = in.fixed<std::uint32_t>();
    const auto checksum = in.fixed<std::uint64_t>();
    if (length == in.rest().size() && record_checksum(in.rest(), at) == checksum) return bit / 8;
    flip(record, bit);
  }
  return std::nullopt;
}

/// Returns zero unless the bytes are a nonce's field.
std::uint32_t nonce_in(Bytes bytes) {
  if (!bytes.starts_with(kNonceKey)) return 0;
  const auto nonce = static_cast<std::uint32_t>(Reader(bytes.substr(1)).varint());
  return nonce % 4 != 0 && bytes == nonce_field(nonce) ? nonce : 0;
}

/// The part of the record that shares a sector with the byte at `index`.
Bytes sector_around(Bytes record, Location at, std::size_t index) {
  const std::uint64_t into_sector = (at.byte_offset + index) % kSectorBytes;
  const std::size_t first = index - std::min<std::uint64_t>(index, into_sector);
  return record.substr(first, index + kSectorBytes - into_sector - first);
}

bool is_blank(Bytes bytes) { return bytes.find_first_not_of('\0') == Bytes::npos; }

std::uint64_t count_blank_sectors(Bytes record, Location at, std::size_t before = Bytes::npos) {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < std::min(before, record.size());) {
    const Bytes sector = sector_around(record, at, index);
    count += is_blank(sector);
    index += sector.size();
  }
  return count;
}

std::uint64_t check_of(const Prefix& prefix, std::uint64_t blank_sectors) {
  constexpr std::uint64_t kTopBit = 1 << (kHashBits - 1);
  const std::uint64_t hash = XXH3_64bits_withSeed(prefix.numbers.data(), sizeof prefix.numbers, blank_sectors);
  return blank_sectors << kHashBits | kTopBit | hash % kTopBit;
}

/// Takes a check's field off the start of `tail`. Returns zero if there is none.
std::uint64_t take_check(Bytes& tail) {
  if (!tail.starts_with(kCheckKey)) return 0;
  Reader in(tail.substr(1));
  const std::uint64_t check = in.varint();
  if (!in.ok()) return 0;
  tail = in.rest();
  return check;
}

/// The check with whose field the bytes end, or zero. A varint's top bit is clear only in its last byte.
std::uint64_t check_at_end(Bytes bytes) {
  if (bytes.size() < 2) return 0;
  std::size_t key = bytes.size() - 2;
  while (key > 0 && (bytes[key] & 0x80) != 0) --key;
  bytes.remove_prefix(key);
  return take_check(bytes);
}

}  // namespace

std::optional<std::uint64_t> end_of_likely_body(Bytes bytes) {
  const Prefix prefix = read_prefix(bytes);
  const std::uint64_t end = prefix.bytes + prefix.body_bytes, claimed = claimed_record_bytes(bytes);
  if (prefix.bytes == kRecordHeaderBytes || claimed < end || claimed > end + kMostBytesAfterBody) return std::nullopt;
  return end;
}

std::string nonce_field(std::uint32_t nonce) {
  Buffer field;
  field.append_varint(kNonceKey);
  field.append_varint(nonce);
  return std::string(field.view());
}

std::uint64_t check_of(const Record& record, std::uint64_t byte_offset) {
  const Prefix prefix{
      {static_cast<std::uint64_t>(record.kind), raw(record.log), record.previous, record.offset, record.saved}, 0, 0};
  const auto field_bytes = [](std::uint64_t number) { return number == 0 ? 0 : 1 + (std::bit_width(number) + 6) / 7; };
  std::uint64_t start = byte_offset + kRecordHeaderBytes + field_bytes(record.body.size()), blank_sectors = 0;
  for (const std::uint64_t number : prefix.numbers) start += field_bytes(number);
  for (std::size_t index = -start % kSectorBytes; index + kSectorBytes <= record.body.size(); index += kSectorBytes)
    blank_sectors += is_blank(record.body.substr(index, kSectorBytes));
  return check_of(prefix, blank_sectors);
}

std::vector<std::uint64_t> likely_record_lengths(Bytes prefix) {
  if (prefix.size() <= kRecordHeaderBytes) return {};
  std::string tried(prefix.substr(0, kRecordPrefixBytes));
  std::vector<std::uint64_t> lengths;
  const auto add_if_it_fits = [&] {
    const std::optional<std::uint64_t> end_of_body = end_of_likely_body(tried);
    const std::uint64_t claimed = claimed_record_bytes(tried);
    // Nearly every nonce takes at least four bytes.
    const bool fits = end_of_body && claimed - *end_of_body <= kLongestTail && claimed - *end_of_body >= 4;
    if (fits && std::ranges::count(lengths, claimed) == 0) lengths.push_back(claimed);
  };
  add_if_it_fits();
  for (std::size_t bit = 0; bit < 8 * tried.size(); ++bit) {
    flip(tried, bit);
    add_if_it_fits();
    flip(tried, bit);
  }
  return lengths;
}

std::optional<BadRecord> examine_bad_record(Bytes bytes, Location at, std::uint32_t nonce) {
  std::string record(bytes);
  const std::optional<std::size_t> flipped = record.back() == 0 ? std::nullopt : mend(record, at);
  const std::optional<std::uint64_t> end_of_body = end_of_likely_body(record);
  if (!end_of_body || claimed_record_bytes(record) != record.size()) return std::nullopt;
  const Prefix prefix = read_prefix(record);
  const auto [kind, log, previous, offset, saved] = prefix.numbers;
  at.length = static_cast<std::uint32_t>(record.size());
  BadRecord bad{.remains = {LogId{static_cast<std::uint32_t>(log)}, previous, offset, false, flipped.has_value(), at},
                .is_entry = kind == 0};
  Bytes tail = Bytes(record).substr(*end_of_body);
  const std::uint64_t check = take_check(tail);
  bad.was_file_erased = was_file_erased(nonce != 0 ? nonce : nonce_in(tail));
  // Where the old bytes are known to be zeros, a single new one shows that its sector was written.
  const std::uint64_t telling_bytes = bad.was_file_erased ? 1 : kTellingBytes;
  if (flipped) {
    const Bytes sector = sector_around(bytes, at, *flipped);
    bad.remains.was_written_whole = sector.size() >= telling_bytes && !is_blank(sector);
    return bad;
  }
  std::uint64_t meant_blank = 0;
  if (bad.was_file_erased && check != 0 && nonce_in(tail) != 0 && (nonce == 0 || nonce_in(tail) == nonce)) {
    // All of these fields were written, so if they disagree, the record may have been any log's entry.
    if (check != check_of(prefix, check >> kHashBits))
      return BadRecord{.remains = {.was_written_whole = true, .at = at}, .is_entry = true, .was_file_erased = true};
    const Bytes first = sector_around(record, at, 0);
    meant_blank = (check >> kHashBits) + (first.size() < sizeof(std::uint32_t) && is_blank(first));  // The length.
  }
  // A body may have blank sectors of its own, but a last sector that was written ends with the nonce.
  if (nonce != 0 && bad.was_file_erased && record.back() != 0 && !is_blank(sector_around(record, at, 0))) {
    const std::string field = nonce_field(nonce);
    const Bytes last = sector_around(record, at, record.size() - 1);
    // No byte after the body is written as zero.
    const bool is_tail_ruined = record.find('\0', *end_of_body) == Bytes::npos && tail != field;
    bad.remains.was_written_whole = is_tail_ruined || (!last.ends_with(field) && !field.ends_with(last));
  }
  if (nonce != 0 && !bad.was_file_erased && !record.ends_with(nonce_field(nonce))) return bad;
  bad.has_every_sector = record.back() != 0 && sector_around(record, at, 0).size() >= telling_bytes &&
                         count_blank_sectors(record, at) <= meant_blank;
  return bad;
}

bool is_start_ruined(Bytes bytes, Location at) {
  if (bytes.size() <= kRecordHeaderBytes || end_of_likely_body(bytes)) return false;
  // A write that stopped among the fields has left a zero where they no longer make sense.
  const std::uint64_t end_of_fields = read_prefix(bytes).bytes;
  return end_of_fields < bytes.size() && bytes[end_of_fields] != 0 &&
         count_blank_sectors(bytes, at, /*before=*/end_of_fields) == 0;
}

bool reaches_an_end(Bytes bytes, Location at, std::uint32_t nonce) {
  const std::size_t end = bytes.find(nonce_field(nonce));
  return end != Bytes::npos &&
         count_blank_sectors(bytes, at, /*before=*/end) <= check_at_end(bytes.substr(0, end)) >> kHashBits;
}

}  // namespace weir
