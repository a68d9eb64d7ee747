#pragma once

// Looks into bytes that fail their checksum. A write that is interrupted leaves each sector old or new, so some bad
// records can be told from torn writes.

#include <vector>

#include "core/log/journal/record.h"

namespace weir {

/// Enough for a record's header and the fields before its body.
inline constexpr std::uint64_t kRecordPrefixBytes = 96;

/// Returns where the body ends, if the fields at the start of `bytes` agree with the length in the header. This rules
/// out nearly every place without the cost of a checksum.
std::optional<std::uint64_t> end_of_likely_body(Bytes bytes);

/// Versions up to 0.2.0 reused files without erasing them, and their nonces are odd.
constexpr std::uint32_t nonce_of_erased_file(std::uint64_t random) {
  return static_cast<std::uint32_t>(random & ~3u) | 2;
}

constexpr bool was_file_erased(std::uint32_t nonce) { return nonce == nonce_of_erased_file(nonce); }

/// The bytes with which every record that has this nonce ends.
std::string nonce_field(std::uint32_t nonce);

/// The `check` of a record that is to begin at that byte. It says how many sectors the body fills with zeros, so that
/// those are not taken for unwritten ones. It also has a short hash of the first fields, so that they can be trusted
/// when the rest is damaged.
std::uint64_t check_of(const Record& record, std::uint64_t byte_offset);

/// How many bytes the bad record that begins with `prefix` may take, if at most one bit of that has flipped. The
/// likeliest comes first. There are none if `prefix` does not look like the start of a record.
std::vector<std::uint64_t> likely_record_lengths(Bytes prefix);

struct BadRecord {
  Remains remains;
  bool is_entry = false;
  /// Its first and last sectors are new, and no more are blank than its `check` says. So it was written whole, unless
  /// its file had old contents.
  bool has_every_sector = false;
  bool was_file_erased = false;  ///< Its nonce shows that.
};

/// Takes the bytes of a bad record, and the nonce of its segment, or zero if that is not known. Returns
/// nothing unless its first fields agree with its length.
std::optional<BadRecord> examine_bad_record(Bytes bytes, Location at, std::uint32_t nonce);

/// Takes the bytes from the start of a bad record in a file that was erased. Returns whether that start is neither a
/// record's nor what an interrupted write can leave of one.
bool is_start_ruined(Bytes bytes, Location at);
/// Takes the same. Returns whether a record ends in them, with no sector missing before that end.
bool reaches_an_end(Bytes bytes, Location at, std::uint32_t nonce);

}  // namespace weir
