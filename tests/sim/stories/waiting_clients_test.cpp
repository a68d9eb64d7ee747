// Tests what clients cost the cluster while their answers are late.

#include <boost/json.hpp>

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class WaitingClients : public Story {
 protected:
  std::int64_t most_connections_during(Duration time) {
    std::int64_t most = 0;
    for (const auto end = world.now() + time; world.now() < end; pass(100ms)) {
      std::int64_t connections = 0;
      for (Machine* machine : cluster->machines())
        connections += boost::json::parse(cluster->ask(*machine, R"({"op":"report"})"))
                           .at_pointer("/gauges/client_connections")
                           .to_number<std::int64_t>();
      most = std::max(most, connections);
    }
    return most;
  }
};

TEST_F(WaitingClients, MakeNoFurtherConnectionsWhileTheirBrokerIsInTouch) {
  begin();
  Subscriber &slow = subscriber("slow"), &other = subscriber("other");
  Publisher& feed = publisher();
  for (Subscriber* sub : {&slow, &other}) acknowledged(sub->subscribe(1, topic_is("red")));
  slow.app().set_confirming(false);
  publish_bulk(feed, "red", 1);
  keep_busy(feed, other);
  pass(3s);

  const Change& change = slow.modify(1, topic_is("blue"));
  pass(5s);  // It may ask once before its broker has first explained the wait.
  EXPECT_EQ(most_connections_during(10s), 3);
  EXPECT_EQ(change.answered, kNotYet);
  slow.app().set_confirming(true);
  acknowledged(change);
}

}  // namespace
}  // namespace weir::sim
