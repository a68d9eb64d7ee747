#include "core/log/journal/bad_record.h"

#include <gtest/gtest.h>

#include <random>

#include "core/log/journal/journal.h"
#include "core/log/settings.h"
#include "tests/support/memory_disk.h"

namespace weir {
namespace {

constexpr std::size_t kSector = 512;

/// One segment, whose last record is the entry at offset 2.
struct Segment {
  /// If `first_bytes` is zero, that entry is the only one.
  Segment(std::size_t first_bytes, std::size_t last_bytes, std::uint64_t secret = 42)
      : Segment(first_bytes, std::string(last_bytes, 'b'), secret) {}
  Segment(std::size_t first_bytes, const std::string& last_body, std::uint64_t secret = 42) {
    MemoryDisk disk;
    Context context;
    context.settings[setting::linger] = {};
    Journal journal(context, disk, secret);
    journal.load([](const Record&, Location) {});
    if (first_bytes) journal.write({Record::Kind::entry, LogId{3}, 0, 1, 0, std::string(first_bytes, 'a')});
    last = journal.write({Record::Kind::entry, LogId{3}, 1, 2, 1, last_body});
    journal.work();
    bytes = disk.files.at(1);
  }

  /// Gives each record the nonce of a file that was not erased.
  void rewrite_as_released() {
    for (Location at{1}; at.byte_offset < bytes.size(); at.byte_offset += at.length) {
      Record record = *parse_record(Bytes(bytes).substr(at.byte_offset), at);
      record.nonce |= 1;
      const std::string encoded = proto::encoded(record);
      store(&bytes[at.byte_offset + sizeof(std::uint32_t)], record_checksum(encoded, at));
      bytes.replace(at.byte_offset + kRecordHeaderBytes, encoded.size(), encoded);
    }
  }

  std::string bytes;
  Location last;
};

std::vector<Remains> remains_in(std::string bytes, std::uint64_t segment_bytes) {
  MemoryDisk disk;
  disk.files[1] = std::move(bytes);
  Context context;
  context.settings[setting::segment_bytes] = segment_bytes;
  Journal journal(context, disk);
  journal.load([](const Record&, Location) {});
  return journal.take_remains();
}

/// Whether a start finds that the last entry was written whole, and damaged afterwards.
bool is_found_spoiled(std::string bytes, std::uint64_t segment_bytes = 1 << 20) {
  return std::ranges::any_of(remains_in(std::move(bytes), segment_bytes), [](const Remains& remains) {
    return remains.was_written_whole && remains.log == LogId{3} && remains.previous == 1 && remains.offset == 2;
  });
}

/// The same, or it finds such a record that no longer says whose entry it was.
bool may_be_spoiled(const std::string& bytes, std::uint64_t segment_bytes = 1 << 20) {
  return is_found_spoiled(bytes, segment_bytes) ||
         std::ranges::any_of(remains_in(bytes, segment_bytes),
                             [](const Remains& remains) { return remains.was_written_whole && remains.log == kNoLog; });
}

std::string old_contents(std::size_t bytes, std::mt19937& random) {
  std::string contents(bytes, 0);
  std::ranges::generate(contents, [&] { return static_cast<char>(random()); });
  return contents;
}

TEST(ABadLastEntry, IsKnownToBeDamagedWhicheverBitHasFlipped) {
  for (const std::size_t first_bytes : {0, 400}) {
    const Segment segment(first_bytes, 130);
    for (std::size_t bit = 8 * segment.last.byte_offset; bit < 8 * segment.bytes.size(); ++bit) {
      std::string bytes = segment.bytes + "the old contents of a reused file";
      bytes[bit / 8] ^= static_cast<char>(1 << bit % 8);
      // An interrupted write may leave a zero there.
      EXPECT_EQ(is_found_spoiled(bytes), bytes[segment.bytes.size() - 1] != 0) << bit;
      EXPECT_EQ(may_be_spoiled(bytes), is_found_spoiled(bytes)) << bit;
    }
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedIfItsBodyIsOverwrittenInANewFile) {
  for (const std::size_t first_bytes : {0, 400}) {
    std::string bytes = Segment(first_bytes, 100'000).bytes + std::string(5000, 0);
    bytes.replace(50'000, 3000, 3000, '?');
    EXPECT_TRUE(is_found_spoiled(bytes));
  }
}

TEST(ABadLastEntry, IsToldFromATornOneInANearlyFullSegmentToo) {
  constexpr std::size_t kSegmentBytes = 100'000;
  std::mt19937 random(1);
  for (const auto& [first_bytes, last_bytes] : {std::pair(90'000, 8'000), {30'000, 35'000}, {0, 150'000}}) {
    std::string bytes = Segment(first_bytes, last_bytes).bytes;
    const std::size_t sector = (bytes.size() / kSector - 4) * kSector;
    bytes.append(5000, 0);
    EXPECT_TRUE(is_found_spoiled(bytes.replace(sector, kSector, old_contents(kSector, random)), kSegmentBytes));
    EXPECT_FALSE(may_be_spoiled(bytes.replace(sector, kSector, kSector, 0), kSegmentBytes));
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedIfItsFirstFieldsAreOverwritten) {
  for (const char filler : {'?', '\0'}) {
    Segment segment(400, 2000);
    segment.bytes.replace(segment.last.byte_offset, 20, 20, filler);
    EXPECT_TRUE(may_be_spoiled(segment.bytes));
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedIfEitherEndOrAllOfItIsOverwritten) {
  for (const std::size_t first_bytes : {0, 400}) {
    const Segment segment(first_bytes, 700);
    const std::size_t start = segment.last.byte_offset, end = segment.bytes.size();
    for (std::size_t count = 1; count <= end - start; ++count) {
      for (const std::size_t from : {start, end - count}) {
        std::string bytes = segment.bytes + std::string(5000, 0);
        EXPECT_TRUE(may_be_spoiled(bytes.replace(from, count, count, '?'))) << from << " " << count;
      }
    }
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedIfANumberAmongItsFieldsRunsOn) {
  const Segment segment(400, 700);
  for (std::size_t from = segment.last.byte_offset; from < segment.bytes.size(); ++from) {
    std::string bytes = segment.bytes + std::string(5000, 0);
    const std::size_t count = segment.bytes.size() - from;
    EXPECT_TRUE(may_be_spoiled(bytes.replace(from, count, count, '\xff'))) << from - segment.last.byte_offset;
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedIfItsEndIsOverwrittenThoughItsBodyIsBlank) {
  std::string bytes = Segment(400, std::string(1500, 0)).bytes;
  EXPECT_TRUE(is_found_spoiled(bytes.replace(bytes.size() - 8, 8, 8, '?')));
}

TEST(ABadLastEntry, IsKnownToBeDamagedWithinABodyThatHasABlankSector) {
  for (const std::size_t first_bytes : {0, 400}) {
    std::string bytes = Segment(first_bytes, std::string(1500, 0) + std::string(100, 'b')).bytes;
    bytes.replace(bytes.size() - 50, 8, 8, '?');
    EXPECT_TRUE(is_found_spoiled(bytes));
  }
}

TEST(ABadLastEntry, IsKnownToBeDamagedAnywhereThoughItsBodyIsBlank) {
  const Segment segment(400, std::string(1500, 0));
  for (std::size_t from = segment.last.byte_offset; from + 2 <= segment.bytes.size(); ++from) {
    std::string bytes = segment.bytes + std::string(5000, 0);
    EXPECT_TRUE(may_be_spoiled(bytes.replace(from, 2, 2, '?'))) << from - segment.last.byte_offset;
  }
}

TEST(ABadLastEntry, IsNotTakenForAnotherRecordIfDamageGivesItThatOnesFields) {
  const Segment segment(400, 700);
  // The first field is the log. These make it another log's entry, and a record of another kind.
  for (const Bytes forged : {"\x10\x04", "\x08\x03"}) {
    std::string bytes = segment.bytes;
    bytes.replace(segment.last.byte_offset + kRecordHeaderBytes, forged.size(), forged);
    EXPECT_TRUE(may_be_spoiled(bytes));
  }
}

TEST(ABadLastEntry, IsNeverCalledDamagedIfItIsTornAndHasBlankSectorsOfItsOwn) {
  // The record begins, and ends, near the edge of a sector. In one case a sector has only its length's low byte, a
  // zero.
  bool has_had_blank_start = false;
  for (std::size_t first_bytes = 472; first_bytes < 488; ++first_bytes) {
    for (const std::size_t last_bytes : {476, 484, 490, 491, 492}) {
      const Segment segment(first_bytes, std::string(2 * kSector, 0) + std::string(last_bytes, 'b'));
      const std::size_t start = segment.last.byte_offset, size = segment.bytes.size(), sectors = size / kSector + 1;
      has_had_blank_start |= start == kSector - 1 && segment.bytes[start] == 0;
      for (unsigned written = 0; written < 1u << sectors; ++written) {
        std::string bytes = segment.bytes + std::string(kSector, 0);
        for (std::size_t at = start; at < size; ++at)
          if ((written >> at / kSector & 1) == 0) bytes[at] = 0;
        EXPECT_FALSE(may_be_spoiled(bytes)) << first_bytes << " " << last_bytes << " " << written;
      }
    }
  }
  EXPECT_TRUE(has_had_blank_start);
}

TEST(ABadLastEntry, IsNeverCalledDamagedIfOnlySomeOfItsSectorsWereWritten) {
  std::mt19937 random(1);
  // The record begins, and ends, at every place near the edge of a sector.
  for (std::size_t first_bytes = 440; first_bytes < 500; ++first_bytes) {
    for (const bool is_erased : {true, false}) {
      Segment segment(first_bytes, 2 * kSector - 24);
      if (!is_erased) segment.rewrite_as_released();
      const std::size_t start = segment.last.byte_offset, size = segment.bytes.size(), sectors = size / kSector + 1;
      const std::string old = is_erased ? std::string(5 * kSector, 0) : old_contents(5 * kSector, random);
      for (unsigned written = 0; written < 1u << sectors; ++written) {
        std::string bytes = old;
        for (std::size_t at = 0; at < size; ++at)
          if (at < start || written >> at / kSector & 1) bytes[at] = segment.bytes[at];
        EXPECT_FALSE(may_be_spoiled(bytes)) << first_bytes << " " << written;
      }
    }
  }
}

/// The file's earlier segment was left when a record of this size no longer fitted, so no old bytes follow the new.
TEST(ABadLastEntry, IsNotCalledDamagedIfItIsTornInAFileThatAnEarlierReleaseReused) {
  constexpr std::size_t kSegmentBytes = 100'000;
  std::mt19937 random(1);
  for (const auto& [first_bytes, last_bytes] : {std::pair(90'000, 8'000), {30'000, 35'000}, {0, 150'000}}) {
    Buffer file;
    const auto write_as_released = [&](Offset offset, const std::string& body) {
      const std::string record =
          proto::encoded(Record{Record::Kind::entry, LogId{3}, offset - 1, offset, offset - 1, body, 0x8765'4321});
      const Location at{1, static_cast<std::uint32_t>(file.size())};
      file.append_fixed(static_cast<std::uint32_t>(record.size()));
      file.append_fixed(record_checksum(record, at));
      file.append(record);
    };
    if (first_bytes) write_as_released(1, std::string(first_bytes, 'a'));
    write_as_released(2, std::string(last_bytes, 'b'));
    std::string bytes(file.view());
    bytes.replace((bytes.size() / kSector - 4) * kSector, kSector, old_contents(kSector, random)).append(5000, 0);
    EXPECT_FALSE(may_be_spoiled(bytes, kSegmentBytes)) << first_bytes;
    EXPECT_TRUE(is_found_spoiled(bytes, 10 * kSegmentBytes)) << "old contents would show after " << first_bytes;
  }
}

TEST(ABadLastEntry, IsNotCalledDamagedIfASectorWithASingleSetBitWasNotWritten) {
  std::string body(4 * kSector, 0);
  body[2 * kSector] = 1;
  std::string bytes = Segment(0, body).bytes;
  bytes.replace(2 * kSector, kSector, kSector, 0);
  EXPECT_FALSE(may_be_spoiled(bytes));
}

TEST(ABadLastEntry, IsNeverCalledDamagedIfItsWriteStoppedAtAnyByte) {
  for (std::uint64_t secret = 1; secret < 20; ++secret) {
    const Segment segment(secret % 2 * 50, 50, secret);
    for (std::size_t end = segment.last.byte_offset; end < segment.bytes.size(); ++end) {
      EXPECT_FALSE(may_be_spoiled(segment.bytes.substr(0, end)));
      EXPECT_FALSE(may_be_spoiled(segment.bytes.substr(0, end) + std::string(200, 0)));
    }
  }
}

}  // namespace
}  // namespace weir
