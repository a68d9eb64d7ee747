// Copies are kept in one site, and site a is down with stream-0. Site b, which has stream-1, carries on as far as it
// can.

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SiteOutage : public Story {
 protected:
  void stop_site() {
    for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash();
  }
  void start_site() {
    for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  }
};

TEST_F(SiteOutage, AChangeIsToldOnceWhatItIsWaitingFor) {
  begin();
  Subscriber &changing = subscriber("changing"), &quiet = subscriber("quiet");
  for (Subscriber* sub : {&changing, &quiet}) acknowledged(sub->subscribe(1, topic_is("red")));
  pass(5s);
  EXPECT_THAT(changing.waits, IsEmpty());
  stop_site();
  const Change& change = changing.modify(1, topic_is("blue"));
  pass(3s);
  EXPECT_THAT(changing.waits, ElementsAre("streams that are out of reach: stream-0"));
  pass(10s);
  EXPECT_EQ(changing.waits.size(), 1u);
  EXPECT_THAT(quiet.waits, IsEmpty());
  start_site();
  acknowledged(change);
}

TEST_F(SiteOutage, FrozenHoldersThatWereGivenUpAcknowledgeNothingWhenTheyWake) {
  begin();
  Publisher& pub = publisher("feed", "a1");
  acknowledged(pub.publish({"blue"}));
  pub.app().pause();
  for (Machine* frozen : {&primary(), &backup()}) frozen->process().pause();
  pass(5s);
  command(replacement(), R"({"op":"recover","log":"stream-0","empty":true})");
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  // The holders and their publisher hear each other sooner than anybody else.
  for (Machine* frozen : {&primary(), &backup()}) {
    for (Host* other : cluster->hosts_other_than(pub.app().host()))
      if (other != &primary().host() && other != &backup().host()) hold(*other, frozen->host());
    frozen->process().resume();
  }
  pub.app().resume();
  const Publication& event = pub.publish({"red"});
  pass(200ms);
  EXPECT_EQ(event.answered, kNotYet);
  pub.app().kill();
  release_all();
  until_received(sub, acknowledged(publisher("feed", "a1").publish({"red"})));
}

/// The parameter says whether the edge is new too, and so has never heard from stream-0.
class ResumedInAnOutage : public SiteOutage, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ResumedInAnOutage, testing::Bool());

TEST_P(ResumedInAnOutage, ASessionGetsTheLivingStreamsAtOnceAndTheRestLater) {
  begin();
  Publisher &far = publisher("far", "a3"), &near = publisher("near", "b2");
  Subscriber& first = subscriber();
  acknowledged(first.subscribe(1, topic_is("red")));
  if (!GetParam()) first.app().kill();
  if (GetParam()) first.app().pause();
  const Publication &stranded = acknowledged(far.publish({"red"})), &missed = acknowledged(near.publish({"red"}));
  stop_site();
  Subscriber* sub = &first;
  if (GetParam()) {
    edge().crash();
    edge().start();
    pass(10s);
    first.app().resume();
  } else {
    sub = &successor(first);
  }
  const Duration resumed_at = world.now();
  until_received(*sub, missed);
  until_received(*sub, acknowledged(near.publish({"red"})));
  EXPECT_LT(world.now() - resumed_at, 3s);
  pass(3s);
  EXPECT_THAT(sub->waits, ElementsAre("streams that are out of reach: stream-0"));

  start_site();
  until_received(*sub, stranded);
  until_received(*sub, acknowledged(far.publish({"red"})));
  acknowledged(sub->modify(1, topic_is("blue")));
}

}  // namespace
}  // namespace weir::sim
