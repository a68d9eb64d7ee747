#include <gmock/gmock.h>

#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

/// The broker "a" has a session on channel 1 and a publisher on channel 2, and has gone silent.
class ASilentBroker : public CoreFixture {
 protected:
  ASilentBroker() {
    open_at_a(2);
    harness.pass(750ms);
  }
  bool is_kept() const { return !harness.dialled.begin()->second.closed; }

  SessionChannel& desk = session();
  PublisherChannel& feed = publisher();
};

TEST_F(ASilentBroker, KeepsItsConnectionForThePublisherUntilThatIsOpenElsewhere) {
  EXPECT_EQ(harness.heard("a"), Lines{"close 1"});
  EXPECT_TRUE(is_kept());
  harness.say("b", welcome("b"), wire::Opened{1, kLog}, wire::Opened{2, kLog});
  EXPECT_EQ(harness.heard("a"), Lines{"close 2"});
  EXPECT_FALSE(is_kept());
}

TEST_F(ASilentBroker, IsLeftWhenThePublisherIsReleased) {
  harness.core.release(feed);
  harness.turn();
  EXPECT_FALSE(is_kept());
}

TEST_F(ASilentBroker, IsLeftIfItsConnectionMayFillTheTenantsQuota) {
  harness.say("b", wire::Ended{0, Code::quota_exceeded});
  EXPECT_FALSE(is_kept());
}

TEST_F(ASilentBroker, IsLeftIfNoOtherCanBeReachedForLong) {
  harness.pass(14s);
  EXPECT_TRUE(is_kept());
  harness.pass(2s);
  EXPECT_FALSE(is_kept());
}

TEST_F(CoreFixture, APublisherThatIsReleasedAsItIsRedirectedLetsItsNameGo) {
  PublisherChannel& feed = publisher();
  open_at_a();
  harness.core.release(feed);
  harness.say("a", wire::Redirect{1, kLog});
  EXPECT_EQ(harness.heard("a"), Lines{"close 1"});
}

}  // namespace
}  // namespace weir::client
