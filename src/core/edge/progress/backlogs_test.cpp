#include "core/edge/progress/backlogs.h"

#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

struct BacklogsTest : DeliveryFixture {
  BacklogsTest() {
    context.settings[setting::client_backlog_bytes] = 800;
    context.settings[setting::edge_backlog_bytes] = 1000;
  }
  ClientConnection& first = *add_session("first", {kClient, 1})->connection;
  ClientConnection& second = *add_session("second", {kOtherClient, 1})->connection;
};

TEST_F(BacklogsTest, AConnectionHasNoRoomForAReplayLongBeforeItIsFull) {
  clients.unread[kClient] = 100;
  EXPECT_TRUE(backlogs.has_room_for_replay(first));
  clients.unread[kClient] = 101;
  EXPECT_FALSE(backlogs.has_room_for_replay(first));
  EXPECT_FALSE(backlogs.measure(first));
  EXPECT_EQ(first.backlog().backed_up_at, context.clock.now);
  clients.unread[kClient] = 801;
  EXPECT_TRUE(backlogs.measure(first));
}

TEST_F(BacklogsTest, EachConnectionHasOnlyAnEqualShareWhileTheTotalIsTooLarge) {
  clients.unread = {{kClient, 700}, {kOtherClient, 400}};
  EXPECT_FALSE(backlogs.measure(first));
  EXPECT_FALSE(backlogs.measure(second));
  EXPECT_TRUE(backlogs.is_full(first));
  backlogs.forget(second);
  EXPECT_EQ(backlogs.total_bytes(), 700u);
  EXPECT_FALSE(backlogs.is_full(first));
}

}  // namespace
}  // namespace weir
