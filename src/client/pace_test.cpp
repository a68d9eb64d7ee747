#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

class Pacing : public CoreFixture {
 protected:
  /// Makes a change, and says whether it was written at once.
  bool change() {
    desk.change(ChangeOp::unsubscribe, ++changes, {});
    return !harness.heard("a").empty();
  }
  void make_busy() {
    open_at_a();
    while (change()) ASSERT_LT(changes, 20);
  }

  SessionChannel& desk = session();
  std::uint32_t changes = 0;
};

TEST_F(Pacing, ChangesOnABusyLinkWaitAMomentAndGoTogether) {
  make_busy();
  harness.pass(1ms);
  EXPECT_FALSE(change());
  harness.pass(5ms);
  EXPECT_EQ(harness.heard("a").size(), 2);
}

TEST_F(Pacing, AConfirmDoesNotWaitAndTakesThemAlong) {
  make_busy();
  harness.say("a", wire::Checkpoint{7});
  EXPECT_EQ(harness.heard("a"), (Lines{fmt::format("change 1 #{0} {0} []", changes), "confirm 7"}));
}

TEST_F(Pacing, NothingWaitsOnceTheLinkIsQuietAgain) {
  make_busy();
  pass(100ms, {"a"});
  harness.heard("a");
  EXPECT_TRUE(change());
}

TEST_F(Pacing, AnApplicationThatAwaitsEachAnswerNeverWaits) {
  open_at_a();
  for (int count = 0; count < 50; ++count) {
    EXPECT_TRUE(change());
    harness.say("a", wire::Answered{1, changes});
  }
}

}  // namespace
}  // namespace weir::client
