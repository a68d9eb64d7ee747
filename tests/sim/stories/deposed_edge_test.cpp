// A session group's primary is deposed without knowing it, and stays connected to its relay and to a subscriber.

#include <boost/json.hpp>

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

}  // namespace
}  // namespace weir::sim
