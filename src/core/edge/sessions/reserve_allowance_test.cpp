#include "core/edge/sessions/reserve_allowance.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

class FillingLog : public GroupLog {
 public:
  LogId id() const override { return LogId{0}; }
  const SessionTable& session_table() const override { return table_; }
  const Placement& placement() const override { return placement_; }
  Offset head() const override { return 0; }
  Offset saved() const override { return 0; }
  bool can_append() const override { return true; }
  bool is_stuck_without_backup() const override { return false; }
  bool is_congested() const override { return false; }
  bool is_disk_nearly_full() const override { return is_full; }
  bool is_disk_exhausted() const override { return is_exhausted; }
  void append(Bytes, std::function<void()>) override {}
  void work() override {}

  bool is_full = false, is_exhausted = false;

 private:
  SessionTable table_;
  Placement placement_;
};

class ReserveAllowanceTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kReserve = 1 << 20;

  /// Offers changes as large as the whole reserve in one round, and returns how many bytes were admitted.
  std::uint64_t offer_a_burst() {
    constexpr std::size_t kChangeBytes = 1024;
    allowance.renew(kReserve);
    std::uint64_t bytes = 0;
    for (; bytes < kReserve && allowance.allows_change(); bytes += kChangeBytes) allowance.charge_change(kChangeBytes);
    return bytes;
  }

  FillingLog log;
  ReserveAllowance allowance{log};
};

TEST_F(ReserveAllowanceTest, PacesNothingOnADiskThatHasNotBeenFull) { EXPECT_EQ(offer_a_burst(), kReserve); }

TEST_F(ReserveAllowanceTest, PacesNewSessionsOnADiskThatIsNearlyFull) {
  constexpr std::size_t kNameBytes = 100;
  log.is_full = true;
  for (int round = 0; round < 3; ++round) {
    allowance.renew(kReserve);
    std::uint64_t bytes = 0;
    while (bytes < kReserve && allowance.admit_new_session(kNameBytes)) bytes += kNameBytes;
    EXPECT_GT(bytes, 0);
    EXPECT_LT(bytes, kReserve / 16);
  }
}

TEST_F(ReserveAllowanceTest, PacesSessionsThatReturnToAnExhaustedDisk) {
  constexpr std::size_t kNameBytes = 100;
  log.is_full = log.is_exhausted = true;
  for (int round = 0; round < 3; ++round) {
    allowance.renew(kReserve);
    std::uint64_t bytes = 0;
    while (bytes < kReserve && allowance.admit_return(kNameBytes)) bytes += kNameBytes;
    EXPECT_GT(bytes, 0);
    EXPECT_LT(bytes, kReserve / 16);
  }
}

TEST_F(ReserveAllowanceTest, PacesTheChangesThatHaveWaitedUntilNoneIsLeft) {
  log.is_full = true;
  allowance.renew(kReserve);
  log.is_full = false;
  for (int round = 0; round < 50; ++round) {
    const std::uint64_t admitted = offer_a_burst();
    EXPECT_GT(admitted, kReserve / 32);
    EXPECT_LT(admitted, kReserve / 8);
  }
  for (int round = 0; round < 10; ++round) allowance.renew(kReserve);
  EXPECT_EQ(offer_a_burst(), kReserve);
}

}  // namespace
}  // namespace weir
