// A session group's primary is deposed without knowing it, and stays connected to its relay and to a subscriber.

#include <boost/json.hpp>

#include "core/cluster/settings.h"
#include "tests/sim/nodes/stranding.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

/// The parameter says whether the two holders' link is reset, which makes for a quick takeover, or only falls silent.
class DeposedEdge : public Story, public testing::WithParamInterface<bool> {
 protected:
  std::int64_t takeovers_at(Machine& machine) {
    const auto counters = boost::json::parse(cluster->ask(machine, R"({"op":"report"})")).at("counters").as_object();
    return counters.contains("took_over") ? counters.at("took_over").as_int64() : 0;
  }

  /// The edge can then reach only its relay and the subscriber, which can reach only the edge.
  void cut_off_with(Subscriber& sub) {
    std::vector<Host*> rest = cluster->hosts_other_than(edge().host());
    std::erase(rest, &sub.app().host());
    cluster->cut({&sub.app().host()}, rest);
    std::erase(rest, &relay().host());
    if (GetParam()) {
      Host& backup = broker("b1").host();
      std::erase(rest, &backup);
      cluster->network().refuse(backup, edge().host());
      cluster->network().refuse(edge().host(), backup);
    }
    cluster->cut({&edge().host()}, rest);
    cluster->cut({&relay().host()}, {&cluster->etcd().host()});  // Or it would pass the news on.
  }
};

INSTANTIATE_TEST_SUITE_P(SilentOrReset, DeposedEdge, testing::Bool());

TEST_P(DeposedEdge, DeliversNothingThatWasPublishedAfterAnotherProcessTookTheSession) {
  begin();
  Publisher& pub = publisher();
  Subscriber& old = subscriber();
  acknowledged(old.subscribe(1, topic_is("red")));
  ASSERT_EQ(old.broker(), edge().name());
  pass(1s);
  App& other = app_near("b1");
  cluster->cut({&other.host()}, {&relay().host()});  // Or that would be its proxy to the edge.
  const std::int64_t before = takeovers_at(broker("b1"));
  cut_off_with(old);

  until([&] { return takeovers_at(broker("b1")) > before; }, "the takeover");
  Subscriber& next = other.subscriber(old.life());
  acknowledged(next.modify(1, topic_is("blue")));
  const Publication& earlier = pub.publish({"blue"});
  acknowledged(pub.publish({"red"}));
  until_received(next, earlier);
  pass(100ms);
  EXPECT_THAT(old.received(), testing::IsEmpty());

  cluster->network().stop_refusing();
  release_all();
  EXPECT_EQ(ending_of(old), Code::fenced);
}

TEST_P(DeposedEdge, DeliversNothingThatWasPublishedAfterTheSessionWasDeleted) {
  begin();
  Publisher& pub = publisher();
  Subscriber& old = subscriber();
  acknowledged(old.subscribe(1, topic_is("red")));
  ASSERT_EQ(old.broker(), edge().name());
  old.life().may_end_with = Code::session_deleted;
  pass(1s);
  App& other = app_near("b1");
  cluster->cut({&other.host()}, {&relay().host()});
  const std::int64_t before = takeovers_at(broker("b1"));
  edge().process().set_clock_rate(35);
  cut_off_with(old);

  until([&] { return takeovers_at(broker("b1")) > before; }, "the takeover");
  Subscriber& deletion = other.subscriber(old.life());
  deletion.erase();
  ASSERT_EQ(ending_of(deletion), Code::closed);
  acknowledged(pub.publish({"red"}));
  pass(2s);
  EXPECT_THAT(old.received(), testing::IsEmpty());

  edge().process().set_clock_rate(100);
  cluster->network().stop_refusing();
  release_all();
  EXPECT_EQ(ending_of(old), Code::session_deleted);
  EXPECT_THAT(old.received(), testing::IsEmpty());
}

class EdgeWithASlowClock : public DeposedEdge {};
INSTANTIATE_TEST_SUITE_P(Reset, EdgeWithASlowClock, testing::Values(true));

TEST_P(EdgeWithASlowClock, DeliversNothingAfterItIsDeposed) {
  begin();
  Publisher& pub = publisher();
  Subscriber& old = subscriber();
  acknowledged(old.subscribe(1, topic_is("red")));
  pass(1s);
  App& other = app_near("b1");
  cluster->cut({&other.host()}, {&relay().host()});
  const std::int64_t before = takeovers_at(broker("b1"));
  edge().process().set_clock_rate(35);
  pass(500ms);
  cut_off_with(old);

  until([&] { return takeovers_at(broker("b1")) > before; }, "the takeover");
  Subscriber& next = other.subscriber(old.life());
  until([&] { return next.opened(); }, "the next process to open the session");
  until_received(next, acknowledged(pub.publish({"red"})));
  pass(100ms);
  EXPECT_THAT(old.received(), testing::IsEmpty());

  edge().process().set_clock_rate(100);
  cluster->network().stop_refusing();
  release_all();
  EXPECT_EQ(ending_of(old), Code::fenced);
}

using EdgesInvitation = Story;

/// The edge erases the session and invites a client to make a new one. Its backup hears of neither, and takes over.
TEST_F(EdgesInvitation, DoesNotTakeTheNameOfASessionThatItsSuccessorHas) {
  plan.settings[setting::heartbeat_timeout] = 2s;
  begin();
  Subscriber& first = subscriber();
  acknowledged(first.subscribe(1, topic_is("red")));
  first.close();
  ending_of(first);

  App &command = app_near("b5"), &dying = app_near("b5");
  Subscriber& deletion = command.subscriber(cluster->new_session("desk"));
  deletion.erase();
  cluster->network().strands = [&, opens = std::map<Host*, int>()](Socket& socket, Bytes bytes) mutable {
    if (socket.peer->host != &edge().host() || !first_open_in(bytes) || ++opens[socket.host] < 2) return false;
    if (socket.host == &command.host()) hold(edge().host(), broker("b1").host());
    return socket.host == &dying.host();
  };
  pass(200ms);
  deletion.drop();
  const Store::Revision bound = cluster->etcd().keys().at("sessions/desk").revision;
  Subscriber& invited = dying.subscriber(cluster->new_session("desk"));
  pass(500ms);
  ASSERT_GT(cluster->etcd().keys().at("sessions/desk").revision, bound);
  invited.drop();
  edge().process().pause();
  pass(5s);
  release_all();
  edge().process().resume();
  pass(15s);

  EXPECT_TRUE(cluster->etcd().keys().contains("sessions/desk"));
  const Publication& event = acknowledged(publisher().publish({"red"}));
  until_received(app_near("a4").subscriber(first.life()), event);
}

using EdgesDeliveries = Story;

TEST_F(EdgesDeliveries, GoOnWhileItsBackupsDiskHangsAndEtcdIsDown) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  cluster->etcd().set_down(true);
  broker("b1").drive().hang_writes(true);
  for (int round = 0; round < 10; ++round) {
    pass(2s);
    until_received(sub, acknowledged(pub.publish({"red"})));
  }
  broker("b1").drive().hang_writes(false);
  cluster->etcd().set_down(false);
}

/// The edge's two groups have different backups. The parameter says whether the one that fails is started again.
class EdgeWithTwoGroups : public Story, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(DeadOrRestarted, EdgeWithTwoGroups, testing::Bool());

TEST_P(EdgeWithTwoGroups, ServesOneWhileTheOtherWaitsForEtcd) {
  plan.shape.groups_per_broker = 2;
  begin();
  Publisher& pub = publisher();
  Subscriber &one = subscriber("one"), &other = subscriber("other");
  for (Subscriber* sub : {&one, &other}) acknowledged(sub->subscribe(1, topic_is("red")));
  Machine& failing = holder("sessions-b5-0", "backup");
  cluster->etcd().set_down(true);
  failing.crash(Crash::power_cut);
  if (GetParam()) failing.start();
  for (std::size_t published = 1; published <= 10; ++published) {
    acknowledged(pub.publish({"red"}));
    pass(4s);
    EXPECT_EQ(std::max(one.received().size(), other.received().size()), published);
  }
  EXPECT_LT(std::min(one.received().size(), other.received().size()), 10u);
  if (!GetParam()) failing.start();
  cluster->etcd().set_down(false);
}

}  // namespace
}  // namespace weir::sim
