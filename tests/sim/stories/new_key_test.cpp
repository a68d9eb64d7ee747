// Tests a name that takes another key.

#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

TEST_F(Keyed, ANameWhoseValuesWereAllDeletedTakesAnotherKey) {
  begin();
  Publisher& feed = keyed();
  feed.publish({"oak"});
  acknowledged(feed.publish({.topic = "oak", .deletes = true}));
  feed.close();
  ending_of(feed);
  Publisher& next = app_near("a3").publisher("feed", {}, Sequencing::none, {.key = "level,topic"});
  until([&] { return next.opened() || next.left(); });
  EXPECT_TRUE(next.opened());
}

}  // namespace
}  // namespace weir::sim
