// Tests when brokers wait to fill their batches. The waits are made so long that they show beside the network's delays.

#include "core/cluster/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class Ticks : public Story {
 protected:
  static constexpr int kEvents = 40;

  /// Publishes several events in the time of each tick. Returns how many were delivered before the next was published.
  int events_delivered_one_by_one() {
    plan.settings[setting::linger] = 10ms;
    begin();
    Subscriber& sub = subscriber();
    acknowledged(sub.subscribe(1, topic_is("red")));
    Publisher& pub = publisher();
    int prompt = 0;
    for (std::size_t published = 1; published <= kEvents; ++published) {
      pub.publish({"red"});
      pass(waits::longest / 3);
      prompt += sub.received().size() == published;
    }
    until([&] { return sub.received().size() == kEvents; }, "every event");
    return prompt;
  }
};

TEST_F(Ticks, AreNotAwaitedByIdleBrokers) { EXPECT_EQ(events_delivered_one_by_one(), kEvents); }

TEST_F(Ticks, GatherTheEventsOfBusyBrokers) {
  plan.settings[setting::idle_work] = 0;
  EXPECT_LT(events_delivered_one_by_one(), kEvents / 3);
}

}  // namespace
}  // namespace weir::sim
