// Tests what a conflating session is counted for, and how long an interval it may have.

#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/keyed_story.h"

namespace weir::sim {
namespace {

TEST_F(Keyed, OnlyWhatAConflatingSessionIsSentCountsAsDelivered) {
  begin();
  Publisher& feed = keyed();
  Subscriber& subscriber = screen(1s);
  acknowledged(subscriber.subscribe(1, everything()));
  for (int tick = 0; tick < 100; ++tick) feed.publish({"oak", 1.0 * tick});
  until_received(subscriber, feed.publish({"oak"}));
  EXPECT_EQ(cluster->report().totals["deliveries"], subscriber.received().size());
}

TEST_F(Keyed, AnIntervalBeyondTheTimeLimitIsRefused) {
  plan.settings[setting::session_limit] = 5s;
  begin();
  Subscriber& subscriber = screen(1h);
  subscriber.life().may_end_with = Code::invalid_request;
  EXPECT_EQ(ending_of(subscriber), Code::invalid_request);
}

TEST_F(Keyed, AnIntervalCountsAgainstATimeLimitThatIsLoweredBelowIt) {
  begin();
  Publisher& feed = keyed();
  Subscriber &slow = screen(1h), &quick = screen(4s);
  for (Subscriber* each : {&slow, &quick}) acknowledged(each->subscribe(1, everything()));
  for (Machine* machine : cluster->machines()) {
    machine->crash();
    machine->settings()[setting::session_limit] = 5s;
    machine->start();
  }
  until_replicated();
  slow.life().may_end_with = Code::session_expired;
  for (int second = 0; second < 30; ++second, pass(1s)) acknowledged(feed.publish({"oak"}));
  EXPECT_EQ(ending_of(slow), Code::session_expired);
  until_received(quick, feed.publish({"oak"}));
}

}  // namespace
}  // namespace weir::sim
