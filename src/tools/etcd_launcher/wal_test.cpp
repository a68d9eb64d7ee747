// tests/end_to_end/etcd_rejoin_test.py has etcd write the logs. These are the cases that it cannot be made to write at
// will.

#include "tools/etcd_launcher/wal.h"

#include <gtest/gtest.h>

#include "base/buffer.h"
#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"

namespace weir::launcher {
namespace {

std::string record(char type, const std::vector<std::uint64_t>& fields) {
  Buffer body;
  for (std::size_t n = 0; n < fields.size(); ++n) {
    body.append_varint((n + 1) << 3);
    body.append_varint(fields[n]);
  }
  const std::string message = std::string{0x08, type, 0x1a, char(body.size())} + std::string(body.view());
  const std::uint64_t padding = -message.size() % 8;
  Buffer framed;
  framed.append_fixed<std::uint64_t>(message.size() | (padding ? (0x80 | padding) << 56 : 0));
  return std::string(framed.view()) + message + std::string(padding, '\0');
}

const std::string kMember = record(1, {77, 1});
std::string entry(std::uint64_t term, std::uint64_t index) { return record(2, {0, term, index}); }
std::string commit(std::uint64_t index) { return record(3, {1, 0, index}); }
std::string snapshot(std::uint64_t term, std::uint64_t index) { return record(5, {index, term}); }

std::optional<LogEnd> end_of(const std::vector<std::string>& files) {
  const os::ScratchFolder folder;
  for (std::size_t n = 0; n < files.size(); ++n) {
    EXPECT_FALSE(os::make_folder(folder / "member/wal"));
    EXPECT_FALSE(os::replace_file(folder / ("member/wal/" + std::to_string(n) + ".wal"), files[n]));
  }
  return read_log_end(folder.path());
}

TEST(Wal, WithNoEntriesIsNoData) {
  EXPECT_FALSE(end_of({}));
  EXPECT_FALSE(end_of({kMember + snapshot(0, 0)}));
}

TEST(Wal, ThatCannotBeReadIsNobodys) { EXPECT_EQ(end_of({"not a log at all"}).value().member, 0u); }

TEST(Wal, EndsAtTheLastEntryWrittenEvenIfThatReplacedOthers) {
  const LogEnd end = end_of({kMember + entry(1, 300) + commit(299) + entry(1, 301) + entry(2, 300)}).value();
  EXPECT_EQ(std::tuple(end.member, end.index, end.term, end.commit), std::tuple(77u, 300u, 2u, 299u));
}

TEST(Wal, EndsAtASnapshotOnlyIfThatIsBeyondItsEntries) {
  EXPECT_EQ(end_of({kMember + entry(1, 9) + snapshot(1, 5)}).value().index, 9u);
  EXPECT_EQ(end_of({kMember + entry(1, 9) + snapshot(3, 50)}).value().index, 50u);
}

TEST(Wal, EndsInTheFileBeforeIfTheNewestHasNoEntry) {
  EXPECT_EQ(end_of({kMember + entry(1, 9), kMember + commit(8)}).value().index, 9u);
}

TEST(Wal, HasFingerprintsOnlyOfEntriesThatALeaderWroteAndThatStillStand) {
  const std::string log = kMember + entry(1, 3) + entry(2, 4) + entry(2, 5) + entry(2, 6);
  const LogEnd before = end_of({log + snapshot(2, 5)}).value(), after = end_of({log + entry(3, 5)}).value();
  EXPECT_EQ(before.fingerprints.size(), 3u);
  EXPECT_EQ(after.fingerprint_at(3), 0u);
  EXPECT_EQ(after.fingerprint_at(4), before.fingerprint_at(4));
  EXPECT_NE(after.fingerprint_at(5), before.fingerprint_at(5));
  EXPECT_EQ(after.fingerprint_at(6), 0u);
  EXPECT_TRUE(end_of({log + snapshot(3, 5)}).value().fingerprints.empty());
  EXPECT_TRUE(end_of({log + snapshot(3, 50)}).value().fingerprints.empty());
}

TEST(Wal, LeavesOutATornRecord) {
  const std::string torn = entry(1, 10).substr(0, 10);
  EXPECT_EQ(end_of({kMember + entry(1, 9) + torn}).value().index, 9u);
  EXPECT_EQ(end_of({kMember + entry(1, 9) + torn + std::string(512, '\0')}).value().index, 9u);
}

}  // namespace
}  // namespace weir::launcher
