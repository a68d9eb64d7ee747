// Both holders of a stream lose their disks, and etcd loses its names. A publisher's next process is then bound to
// another stream, where its events must not overtake the notice of those that were lost.

#include "tests/sim/stories/restore_story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AReboundPublisher : public Restore {
 protected:
  void lose_its_stream_and_etcd() {
    excuse(publish_once());
    pass(6s);
    for (Machine* machine : {&primary(), &backup()}) machine->crash();
    for (Machine* machine : {&primary(), &backup()}) machine->drive().damage(Damage::emptied);
    cluster->etcd().lose_data();
    for (Machine* machine : {&primary(), &backup()}) machine->start();
    pass(15s);
    recover_stuck_logs(/*empty=*/true);
    until_replicated();
  }
  const Publication& publish_in_the_other_site(std::string name) {
    Publisher& pub = publisher(std::move(name), "b3");
    const Publication& event = acknowledged(pub.publish({"red"}));
    pub.app().kill();
    return event;
  }
};

TEST_F(AReboundPublisher, IsNotHeardBeforeItsGapIsAccepted) {
  begin();
  Subscriber& absent = absent_reader();
  const Publication& earlier = publish_in_the_other_site("other");
  lose_its_stream_and_etcd();
  const Publication& beyond = publish_in_the_other_site("feed");
  Subscriber& told = successor(absent);
  EXPECT_EQ(ending_of(told), Code::data_lost);
  EXPECT_THAT(told.received(), ElementsAre(earlier.serial));
  Subscriber& next = accept_gap(absent);
  until_received(next, beyond);
  pass(1s);
  EXPECT_FALSE(next.ending());
  EXPECT_THAT(next.received(), ElementsAre(beyond.serial));
}

TEST_F(AReboundPublisher, IsNotHeardWhileTheGapIsOutOfReach) {
  begin();
  Subscriber& absent = absent_reader();
  lose_its_stream_and_etcd();
  const Publication& beyond = publish_in_the_other_site("feed");
  for (const char* name : {"a1", "a2", "a3", "a4"}) isolate(broker(name));
  Subscriber& told = successor(absent);
  pass(10s);
  EXPECT_THAT(told.received(), IsEmpty());
  release_all();
  EXPECT_EQ(ending_of(told), Code::data_lost);
  EXPECT_THAT(told.received(), IsEmpty());
  until_received(accept_gap(absent), beyond);
}

TEST_F(AReboundPublisher, StopsNoSessionThatHasLostNothing) {
  begin();
  lose_its_stream_and_etcd();
  Subscriber& fresh = app_near("b5").subscriber(cluster->new_session("fresh"), OpenMode::create);
  acknowledged(fresh.subscribe(1, everything()));
  until_received(fresh, publish_in_the_other_site("feed"));
  until_received(fresh, publish_in_the_other_site("other"));
  EXPECT_FALSE(fresh.ending());
}

}  // namespace
}  // namespace weir::sim
