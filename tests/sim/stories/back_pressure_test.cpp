// Tests the two ways in which a connection is slowed and still read: a stream has no room for a publisher's frames, or
// a client has none for its sessions' deliveries.

#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

class BackPressure : public Story {
 protected:
  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }
};

TEST_F(BackPressure, AnEdgeStopsDeliveringToAClientThatHoldsAndStillAnswersItsPublisher) {
  begin();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().hold_deliveries(true);
  const std::vector<std::uint64_t> owed = publish_bulk(sub.app().publisher("own"), "red", 4000);
  pass(1s);
  EXPECT_THAT(sub.received(), testing::IsEmpty());
  EXPECT_LT(count("deliveries"), owed.size() / 2);
  EXPECT_EQ(sub.broker(), "b5");
  sub.app().hold_deliveries(false);
  until([&] { return sub.received().size() >= owed.size(); }, "the session to catch up");
  EXPECT_EQ(sub.received(), owed);
}

TEST_F(BackPressure, AHoldThatLastsThroughAnOutageOfTheStreamIsNotHeldAgainstTheSession) {
  plan.settings[setting::session_limit] = 5s;
  begin();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().hold_deliveries(true);
  const std::vector<std::uint64_t> owed = publish_bulk(publisher(), "red", 2000);
  for (Machine* holder : {&primary(), &backup()}) holder->crash();
  pass(20s);
  for (Machine* holder : {&primary(), &backup()}) holder->start();
  acknowledged(sub.app().publisher("own").publish({"blue"}));
  sub.app().hold_deliveries(false);
  until([&] { return sub.received().size() >= owed.size(); }, "the session to catch up");
  EXPECT_TRUE(sub.active());
}

TEST_F(BackPressure, ManyPublishersSendEachEventAboutTwiceAtMost) {
  constexpr int kPublishers = 20, kEventsOfEach = 300;
  plan.settings[setting::pending_bytes] = 1 << 20;
  plan.settings[setting::unsaved_bytes] = 16 << 10;
  begin();
  std::vector<Publisher*> feeds{&publisher()};
  while (feeds.size() < kPublishers) feeds.push_back(&feeds.front()->app().publisher(std::to_string(feeds.size())));
  pass(1s);
  primary().drive().set_crawling(1ms);  // Otherwise the stream is as fast as its publishers.
  for (Publisher* feed : feeds)
    for (int event = 0; event < kEventsOfEach; ++event) feed->publish({.topic = "red", .payload_bytes = 1000});
  for (Publisher* feed : feeds) until([&] { return feed->unanswered() == 0; }, "every answer");
  EXPECT_EQ(count("events_published"), kPublishers * kEventsOfEach);
  EXPECT_THAT(count("bytes_to_resend"),
              testing::AllOf(testing::Gt(0), testing::Lt(kPublishers * kEventsOfEach * 1100)));
}

}  // namespace
}  // namespace weir::sim
