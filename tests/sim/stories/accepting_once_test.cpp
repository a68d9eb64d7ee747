// Tests that a session accepts one restore once, however many logs have gone back, and that this covers no later loss.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;

class AcceptingOnce : public Restore {};

TEST_F(AcceptingOnce, IsEnoughForASessionWhoseProcessRanThroughTheRestore) {
  begin();
  Subscriber& earlier = absent_reader();
  back_up_all();
  Subscriber& running = successor(earlier);
  until_received(running, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(running), Code::data_lost);
  Subscriber& next = accept_gap(earlier);
  pass(10s);
  EXPECT_FALSE(next.ending());
  until_received(next, publish_once());
}

TEST_F(AcceptingOnce, IsEnoughForWhatAnAbsentSessionsGroupAndAStreamHaveLost) {
  begin();
  Subscriber &running = reader("running"), &absent = absent_reader();
  const Publication& kept = publish_once();
  pass(3s);
  back_up_all();
  const Publication& lost = publish_once();
  until_received(running, lost);
  acknowledged(running.modify(1, topic_is("red")));
  restore_all();
  EXPECT_EQ(ending_of(successor(absent)), Code::data_lost);
  excuse(lost);
  Subscriber& next = accept_gap(absent);
  pass(10s);
  EXPECT_FALSE(next.ending());
  const Publication& later = publish_once();
  until_received(next, later);
  EXPECT_THAT(next.received(), ElementsAre(kept.serial, later.serial));
}

TEST_F(AcceptingOnce, DoesNotCoverWhatAStreamLosesAfterTheSessionWasTold) {
  begin();
  Subscriber& sub = reader("desk");
  back_up_all();
  until_received(sub, publish_once());
  restore_all();
  EXPECT_EQ(ending_of(sub), Code::data_lost);
  const Publication& lost = publish_once();
  pass(6s);
  for (Machine* machine : {&primary(), &backup()}) machine->crash();
  for (Machine* machine : {&primary(), &backup()}) machine->drive().damage(Damage::emptied);
  for (Machine* machine : {&primary(), &backup()}) machine->start();
  pass(10s);
  recover_stuck_logs(/*empty=*/true);
  excuse(lost);
  EXPECT_EQ(ending_of(accept_gap(sub)), Code::data_lost);
  until_received(accept_gap(sub), publish_once());
}

}  // namespace
}  // namespace weir::sim
