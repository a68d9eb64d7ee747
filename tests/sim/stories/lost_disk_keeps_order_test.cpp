// A stream never forgets an event that it has sent on, even if one holder loses its disk as the other crashes. If it
// did, the publisher would send the event again, and it would get a new place in the log.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "core/transit/relay/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class ADiskIsLostAsItsPartnerCrashes : public Story {
 protected:
  void lose_what_only_the_backup_has_flushed() {
    backup().crash(Crash::power_cut);
    backup().drive().damage(Damage::emptied);
    lose_unflushed(primary());
    for (Machine* machine : {&primary(), &backup()}) machine->start();
  }
};

TEST_F(ADiskIsLostAsItsPartnerCrashes, AndAPublishersEventsStayInOrder) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  primary().drive().set_slow(1h);
  const Publication &blue = pub.publish({"blue"}), &red = pub.publish({"red"});
  pass(100ms);  // The red event would be delivered by now, if deliveries did not wait for both disks.

  cluster->cut({&pub.app().host()}, cluster->hosts_other_than(pub.app().host()));
  sub.app().kill();
  lose_what_only_the_backup_has_flushed();
  Subscriber& next = successor(sub);
  acknowledged(next.subscribe(2, topic_is("blue")));
  release_all();
  acknowledged(blue);
  acknowledged(red);
  pass(1s);
}

TEST_F(ADiskIsLostAsItsPartnerCrashes, AndNoEventComesAgainAfterACleanClose) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  primary().drive().set_slow(1h);
  const Publication& red = pub.publish({"red"});
  pass(100ms);

  cluster->cut({&pub.app().host()}, cluster->hosts_other_than(pub.app().host()));
  lose_what_only_the_backup_has_flushed();
  until_replicated();
  sub.close();
  EXPECT_EQ(ending_of(sub), Code::closed);
  release_all();
  acknowledged(red);
  successor(sub);
  pass(1s);
}

TEST_F(ADiskIsLostAsItsPartnerCrashes, AndASubscriberThatIsCatchingUpMissesNothing) {
  plan.settings[setting::client_backlog_bytes] = plan.settings[setting::link_backlog_bytes] =
      plan.settings[setting::replay_cache_bytes] = 8 << 10;
  plan.settings[setting::slow_disk] = 1min;
  plan.network.window_bytes = 4 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  sub.app().kill();
  acknowledged(subscriber("watcher").subscribe(1, everything()));
  std::vector<std::uint64_t> owed = publish_bulk(pub, "red", 500);

  // One unsaved event is in the range that is still to be replayed, and the next would go to the edge's buffer.
  primary().drive().set_slow(1h);
  owed.push_back(pub.publish({"red"}).serial);
  pass(100ms);
  Subscriber& next = successor(sub);
  until([&] { return !next.received().empty(); }, "the replay to begin");
  next.app().pause_reading(true);
  const Publication& last = pub.publish({"red"});
  owed.push_back(last.serial);
  pass(100ms);
  lose_what_only_the_backup_has_flushed();
  acknowledged(last);
  next.app().pause_reading(false);

  until_received(next, last);
  pass(1s);
  EXPECT_EQ(next.received(), owed);
}

}  // namespace
}  // namespace weir::sim
