// A broker whose links lose large packets, as with a wrong MTU, must lose its logs as a dead one does.

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

enum class Lost { inward, outward, both };
enum class Victim { primary, backup };

class WrongMtu : public Story, public testing::WithParamInterface<std::tuple<Victim, Lost>> {
 protected:
  /// A link that times out and is back at once then leaves a learner no time to flush.
  void SetUp() override { plan.flush_time = 120ms; }

  Machine& victim() { return std::get<Victim>(GetParam()) == Victim::primary ? primary() : backup(); }

  void lose_large_packets(Host& host, Host& other) {
    const Lost lost = std::get<Lost>(GetParam());
    if (lost != Lost::outward) cluster->network().lose_large_packets(other, host);
    if (lost != Lost::inward) cluster->network().lose_large_packets(host, other);
  }

  void lose_large_packets_between_brokers(Machine& machine) {
    for (Machine* other : cluster->machines())
      if (other != &machine) lose_large_packets(machine.host(), other->host());
  }

  void expect_an_answer_and_then_no_more_delays(Publisher& pub) {
    const Publication& event = pub.publish({.topic = "red", .payload_bytes = 3000});
    for (const Duration end = world.now() + 15s; world.now() < end && event.answered == kNotYet; pass(100ms))
      pub.publish({"red"});
    ASSERT_NE(event.answered, kNotYet);
    pass(10s);
    for (int second = 0; second < 15; ++second) {
      const Publication& later = pub.publish({.topic = "red", .payload_bytes = 3000});
      pass(1s);
      ASSERT_NE(later.answered, kNotYet);
    }
  }
};

TEST_P(WrongMtu, BetweenAHolderAndAllOtherBrokersMovesTheLog) {
  begin();
  Publisher& pub = publisher();
  lose_large_packets_between_brokers(victim());
  expect_an_answer_and_then_no_more_delays(pub);
  release_all();
  until_replicated();
}

/// No large event reaches such a primary, so none is lost between it and its backup.
TEST_P(WrongMtu, BetweenAHolderAndItsPublisherTooMovesTheLog) {
  begin();
  Publisher& pub = publisher();
  acknowledged(pub.publish({"red"}));
  lose_large_packets_between_brokers(victim());
  lose_large_packets(victim().host(), pub.app().host());
  expect_an_answer_and_then_no_more_delays(pub);
  release_all();
  until_replicated();
}

/// Only the padding is lost here, and it breaks links that were of use.
TEST_P(WrongMtu, DelaysNoChangeForLongThoughAllEventsAreSmall) {
  plan.flush_time = 1ms;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber("desk", "a3");
  acknowledged(sub.subscribe(0, topic_is("red")));
  lose_large_packets_between_brokers(victim());
  for (int round = 0; round < 20; ++round) {
    const Duration began = world.now();
    until_received(sub, pub.publish({"red"}));
    acknowledged(sub.subscribe(round + 1, topic_is(fmt::format("topic-{}", round))));
    ASSERT_LT(world.now() - began, 12s);
    pass(1s);
  }
  release_all();
  until_replicated();
}

INSTANTIATE_TEST_SUITE_P(LargePackets, WrongMtu,
                         testing::Combine(testing::Values(Victim::primary, Victim::backup),
                                          testing::Values(Lost::inward, Lost::outward, Lost::both)));

}  // namespace
}  // namespace weir::sim
