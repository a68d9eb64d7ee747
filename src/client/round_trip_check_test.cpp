#include <set>

#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

class RoundTrips : public CoreFixture {
 protected:
  RoundTrips() : CoreFixture({.servers = {"a"}}) {
    session();
    harness.turn();
    harness.say("a", welcome("a"));
    harness.heard("a");
  }

  void begin() {
    harness.core.begin_round_trip_check();
    harness.turn();
  }
  std::string awaited() { return harness.core.awaited_broker(); }
};

TEST_F(RoundTrips, AreProvedOnlyByTheAnswerToThisChecksPing) {
  harness.say("a", wire::Opened{1, kLog});
  begin();
  begin();
  EXPECT_EQ(harness.heard("a"), (Lines{"ping 1", "ping 2"}));
  harness.say("a", wire::Heartbeat{}, wire::Pong{1});
  EXPECT_EQ(awaited(), "a");
  harness.say("a", wire::Pong{2});
  EXPECT_EQ(awaited(), "");
}

TEST_F(RoundTrips, NameABrokerThatIsNeededAtOnceUntilItHasAnswered) {
  harness.say("a", wire::Redirect{1, kLog, "far"});
  begin();
  harness.say("a", wire::Pong{1});
  EXPECT_EQ(awaited(), "far");
  harness.say("far", welcome("far"));
  EXPECT_EQ(awaited(), "far");
  harness.say("far", wire::Pong{1});
  EXPECT_EQ(awaited(), "");
}

TEST_F(RoundTrips, DoNotExcuseASessionThatHasYetToBeOpenedAgain) {
  harness.say("a", wire::Opened{1, kLog}, wire::Redirect{1, kLog, "far"});
  harness.say("far", welcome("far"));
  begin();
  harness.say("far", wire::Pong{1});
  EXPECT_EQ(awaited(), "far");
  harness.say("far", wire::Opened{1, kLog});
  EXPECT_EQ(awaited(), "");
}

TEST_F(RoundTrips, AreNotAskedOfAClientWhoseApplicationDoesNotRead) {
  harness.say("a", wire::Opened{1, kLog});
  harness.core.pause_reading(true);
  begin();
  EXPECT_EQ(harness.heard("a"), Lines{});
  EXPECT_EQ(awaited(), "");
}

}  // namespace
}  // namespace weir::client
