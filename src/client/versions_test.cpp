#include "tests/support/client_fixture.h"

namespace weir::client {
namespace {

using Versions = CoreFixture;

TEST_F(Versions, AWelcomeInAVersionThatWasNotOfferedEndsTheChannels) {
  publisher();
  harness.turn();
  harness.say("a", wire::Welcome{.broker = "a", .silence_ms = 700, .version = wire::kClientVersions.oldest - 1});
  EXPECT_EQ(told(), Lines{"ended protocol_error with 0 unanswered"});
}

TEST_F(Versions, NoOpenWaitsForTheWelcome) {
  publisher({.name = "p", .sequence = "n"});
  publisher({.name = "q"});
  EXPECT_EQ(harness.heard("a"), (Lines{"open 1 p", "open 2 q"}));
}

}  // namespace
}  // namespace weir::client
