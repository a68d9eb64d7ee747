// A sequenced name's number only rises, so a `resume_after` that is behind it cannot be honoured.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

class ResumeAfter : public Restore {
 protected:
  Publisher& resume_after(std::int64_t number, Sequencing sequencing = Sequencing::sequenced) {
    return feed(sequencing, {.resume_after = number});
  }
  void publish(Publisher& pub, std::int64_t number) { acknowledged(pub.publish({.topic = "red", .sequence = number})); }
  void expect_refusal(Publisher& pub) {
    EXPECT_EQ(ending_of(pub), Code::invalid_request);
    cluster->history().publishers.at("feed").back().ending.reset();  // The checkers expect no bad request.
  }
};

TEST_F(ResumeAfter, ANumberBehindTheNamesIsRefusedAndTheHolderGoesOn) {
  begin();
  Publisher& holder = feed(Sequencing::sequenced);
  publish(holder, 7);
  expect_refusal(resume_after(0));
  publish(holder, 8);
  holder.app().kill();
  pass(3s);
  expect_refusal(resume_after(7, Sequencing::standby));
  publish(resume_after(8), 9);
}

TEST_F(ResumeAfter, OnlyTheNumberThatWasLastGivenMayBeGivenAgain) {
  begin();
  publish(resume_after(41), 42);
  restart_all();
  Publisher& again = resume_after(41);
  EXPECT_EQ(answered(again.publish({.topic = "red", .sequence = 42})).number, 0u);
  publish(again, 43);
  publish(resume_after(50), 51);
  expect_refusal(resume_after(41));
}

TEST_F(ResumeAfter, AStandbyThatTheHolderHasOvertakenStillTakesOver) {
  begin();
  Publisher& holder = feed(Sequencing::sequenced);
  publish(holder, 1);
  Publisher& standby = resume_after(2, Sequencing::standby);
  pass(1s);
  standby.app().pause_reading(true);  // So it does not hear how far the holder gets.
  pass(300ms);
  publish(holder, 3);
  holder.close();
  pass(100ms);
  standby.app().pause_reading(false);
  publish(standby, 4);
}

TEST_F(ResumeAfter, AfterARestoreAnyNumberEndsTheDoubt) {
  begin();
  Publisher& first = feed(Sequencing::sequenced);
  publish(first, 7);
  back_up_all();
  excuse(acknowledged(first.publish({.topic = "red", .sequence = 8})));
  restore_all();
  EXPECT_EQ(ending_of(first), Code::data_lost);
  Publisher& second = resume_after(5);
  publish(second, 9);
}

}  // namespace
}  // namespace weir::sim
