// A power cut keeps some of a disk's unflushed writes and loses others, though they came earlier.

#include "sim/stories/story.h"

namespace weir::sim {
namespace {

using PowerCut = Story;

/// Found by the simulator. A new snapshot survived and an entry below it did not, so the only copy had a hole.
TEST_F(PowerCut, LeavesNoHoleInACopyThatWasBeingCompacted) {
  plan.settings.segment_bytes = 2 << 10;
  plan.settings.slow_disk = 10s;
  begin();
  Publisher& feed = publisher();
  // Which writes survive is a matter of chance.
  for (int round = 0; round < 12; ++round) {
    Machine &leader = holder(kStream, "primary"), &follower = holder(kStream, "backup");
    publish_bulk(feed, "red", 4);
    pass(3 * plan.settings.floor_tick);
    leader.drive().hang_writes(true);
    const Publication* last = nullptr;
    for (int i = 0; i < 30; ++i) {
      last = &feed.publish({.topic = "red", .payload_bytes = 1000});
      pass(plan.settings.heartbeat / 2);
    }
    leader.crash(Crash::power_cut);
    follower.crash(Crash::power_cut);
    leader.drive().hang_writes(false);
    follower.drive().damage(Damage::emptied);
    leader.start();
    follower.start();
    until_whole();
    acknowledged(*last);
  }
}

}  // namespace
}  // namespace weir::sim
