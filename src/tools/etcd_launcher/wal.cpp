// etcd's log files are sequences of records. Each is a Protocol Buffers message, after eight bytes that give its length
// and the padding that follows it.

#include "tools/etcd_launcher/wal.h"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <fstream>
#include <vector>

#include "base/buffer.h"

namespace weir::launcher {
namespace {

namespace fs = std::filesystem;

enum RecordType { kMetadata = 1, kEntry = 2, kHardState = 3, kSnapshot = 5 };
constexpr std::uint64_t kLongestRecord = 64 << 20;

/// All that these messages have: numbers in fields 1 to 3, and at most one field of bytes.
struct Message {
  std::array<std::uint64_t, 4> numbers{};
  Bytes bytes;
};

std::optional<Message> parse_message(Bytes encoded) {
  constexpr std::uint64_t kVarint = 0, kLengthDelimited = 2;
  Message message;
  Reader in(encoded);
  while (in.ok() && !in.empty()) {
    const std::uint64_t tag = in.varint(), field = tag >> 3, wire_type = tag & 7;
    if (wire_type == kLengthDelimited) {
      message.bytes = in.sized_bytes();
    } else if (wire_type == kVarint && field > 0 && field < message.numbers.size()) {
      message.numbers[field] = in.varint();
    } else {
      return std::nullopt;
    }
  }
  if (!in.ok()) return std::nullopt;
  return message;
}

/// The entry's term is in the upper half, and a checksum of its data in the lower.
std::uint64_t fingerprint_of(std::uint64_t term, Bytes data) {
  boost::crc_32_type checksum;
  checksum.process_bytes(data.data(), data.size());
  return term << 32 | checksum.checksum();
}

void apply(std::uint64_t type, const Message& body, LogEnd& end) {
  const auto& field = body.numbers;
  if (type == kMetadata) {
    end.member = field[1];
  } else if (type == kEntry) {  // An entry replaces any that were written before it at its index or beyond.
    end.term = field[2];
    end.index = field[3];
    end.fingerprints.erase(end.fingerprints.lower_bound(end.index), end.fingerprints.end());
    // Each founder writes the entries of the first term for itself, and names the members in its own way.
    if (end.term > 1) end.fingerprints[end.index] = fingerprint_of(end.term, body.bytes);
  } else if (type == kHardState) {
    end.latest_term = field[1];
    end.commit = field[3];
  } else if (type == kSnapshot) {
    // A leader's snapshot replaces entries that may never have been committed.
    if (end.fingerprint_at(field[1]) >> 32 != field[2]) end.fingerprints.clear();
    if (field[1] <= end.index) return;
    end.index = field[1];
    end.term = field[2];
  }
}

void read_records(const fs::path& file, LogEnd& end) {
  std::ifstream in(file, std::ios::binary);
  std::string record;
  for (std::uint64_t frame = 0; in.read(reinterpret_cast<char*>(&frame), sizeof frame);) {
    const std::uint64_t length = frame & ~(std::uint64_t{0xff} << 56), padding = frame >> 56 & 7;
    if (length == 0 || length > kLongestRecord) return;
    record.resize(length + padding);
    if (!in.read(record.data(), record.size())) return;
    const auto outer = parse_message(Bytes(record).substr(0, length));
    const auto body = outer ? parse_message(outer->bytes) : std::nullopt;
    if (!body) return;
    apply(outer->numbers[1], *body, end);
  }
}

}  // namespace

std::optional<LogEnd> read_log_end(const fs::path& data) {
  std::vector<fs::path> files;
  std::error_code failure;
  for (const auto& entry : fs::directory_iterator(data / "member" / "wal", failure))
    if (entry.path().extension() == ".wal") files.push_back(entry.path());
  // A folder that we may not read is not an empty one.
  if (failure && failure != std::errc::no_such_file_or_directory) return LogEnd{};
  if (files.empty()) return std::nullopt;

  // Each file repeats the member's ID and the commit index, but the newest may have no entry yet.
  std::ranges::sort(files);
  LogEnd end;
  if (files.size() > 1) read_records(files[files.size() - 2], end);
  read_records(files.back(), end);
  if (files.size() == 1 && end.member != 0 && end.index == 0) return std::nullopt;
  return end;
}

}  // namespace weir::launcher
