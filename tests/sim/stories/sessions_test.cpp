// The life of a session or a publisher's name: absence, expiry, deletion, fencing, and bad neighbours.

#include "core/broker/clients/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Session = Story;

TEST_F(Story, SessionsThatAllDialOneBrokerAreSpreadOverItsSite) {
  plan.settings[setting::session_imbalance] = 8;
  begin();
  pass(1s);  // The brokers tell each other that they are ready for sessions.
  App& app = app_near(edge().name());
  std::vector<Subscriber*> subs;
  for (int number = 0; number < 200; ++number)
    subs.push_back(&app.subscriber(cluster->new_session(fmt::format("desk{}", number))));
  for (Subscriber* sub : subs) acknowledged(sub->subscribe(1, topic_is("red")));
  const Publication& event = publisher().publish({"red"});
  for (Subscriber* sub : subs) until_received(*sub, event);
  for (const char* name : {"b1", "b2", "b3", "b4", "b5"})
    EXPECT_THAT(cluster->ask(broker(name), R"({"op":"report"})"), testing::ContainsRegex("\"sessions\":[2-6][0-9],"))
        << name;
}

TEST_F(Session, GetsWhatItMissedWithoutSubscribingAgain) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  until_received(sub, pub.publish({"red"}));
  sub.close();
  EXPECT_EQ(ending_of(sub), Code::closed);

  std::vector<std::uint64_t> owed = publish_bulk(pub, "red", 100);
  publish_bulk(pub, "blue", 100);
  Subscriber& again = successor(sub);
  const Publication& live = pub.publish({"red"});
  owed.push_back(live.serial);
  until_received(again, live);
  EXPECT_EQ(again.received(), owed);
}

TEST_F(Session, ThatStopsReadingDelaysNobodyElseAndCatchesUpFromTheLog) {
  plan.settings[setting::client_backlog_bytes] = plan.settings[setting::hold_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber &slow = subscriber("slow"), &quick = subscriber("quick");
  acknowledged(slow.subscribe(1, topic_is("red")));
  acknowledged(quick.subscribe(1, topic_is("red")));

  slow.app().pause_reading(true);
  const std::vector<std::uint64_t> owed = publish_bulk(pub, "red", 500);
  acknowledged(quick.unsubscribe(1));
  EXPECT_EQ(quick.received(), owed);

  slow.app().pause_reading(false);
  acknowledged(slow.unsubscribe(1));
  EXPECT_EQ(slow.received(), owed);
  EXPECT_GT(cluster->report().totals.at("events_replayed"), 0);
}

TEST_F(Session, FarBehindIsReplayedApartFromOneThatMissedLittle) {
  begin();
  Publisher& pub = publisher();
  Subscriber &far = subscriber("far"), &near = subscriber("near");
  acknowledged(far.subscribe(1, topic_is("red")));
  acknowledged(near.subscribe(1, topic_is("blue")));
  far.app().kill();
  std::vector<std::uint64_t> owed;
  for (int i = 0; i < 2500; ++i) {
    owed.push_back(publish_bulk(pub, "red", 1)[0]);
    publish_bulk(pub, "green", 1);
  }
  near.app().kill();
  const Publication& blue = acknowledged(pub.publish({"blue"}));

  App& app = app_near("b5");
  Subscriber &far_again = app.subscriber(far.life()), &near_again = app.subscriber(near.life());
  until_received(near_again, blue);
  EXPECT_LT(far_again.received().size(), owed.size() / 2);
  acknowledged(far_again.unsubscribe(1));
  EXPECT_EQ(far_again.received(), owed);
}

TEST_F(Session, OfAWholeTenantAllFailOverAtOnce) {
  begin();
  Publisher& pub = publisher();
  App& tenant = app_near("b5");
  const Change* last = nullptr;
  for (int sub = 0; sub < 300; ++sub) {
    Subscriber& one = tenant.subscriber(cluster->new_session(fmt::format("desk{}", sub)));
    for (int id = 0; id < 10; ++id) last = &one.subscribe(id, topic_is(fmt::format("topic{}", (sub + id) % 100)));
  }
  acknowledged(*last);
  pass(1s);

  edge().crash(Crash::power_cut);
  for (int topic = 0; topic < 100; ++topic) publish_bulk(pub, fmt::format("topic{}", topic), 3);
  EXPECT_TRUE(world.run_until([&] { return count_owed(cluster->history()) == 300 * 10 * 3; }, 30s, 1s));
}

TEST_F(Session, AbsentBeyondTheLimitIsToldSoAndHoldsNoDisk) {
  plan.settings[setting::session_limit] = 20s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::session_expired;
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().kill();

  publish_bulk(pub, "red", 500);
  pass(10s);
  EXPECT_GT(primary().drive().used_bytes(), 500'000);
  until([&] { return primary().drive().used_bytes() < 100'000; }, "the log to be trimmed");

  Subscriber& again = successor(sub);
  EXPECT_EQ(ending_of(again), Code::session_expired);
  EXPECT_THAT(again.received(), IsEmpty());
}

TEST_F(Session, ThatIsTemporaryIsToldThatItExpiredThoughNoRecordOfItIsLeft) {
  plan.settings[setting::session_limit] = 20s;
  begin();
  Subscriber& sub = subscriber("~desk");
  sub.life().may_end_with = Code::session_expired;
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.app().pause();
  kill_for_good(edge());
  pass(60s);
  sub.app().resume();
  EXPECT_EQ(ending_of(sub), Code::session_expired);
}

TEST_F(Session, IsCreatedOrResumedOnlyAsItsProcessAsks) {
  begin();
  const auto expect_refusal = [&](OpenMode mode, Code code) {
    Subscriber& refused = app_near("b2").subscriber(cluster->new_session("desk"), mode);
    refused.life().may_end_with = code;
    EXPECT_EQ(ending_of(refused), code);
  };
  expect_refusal(OpenMode::resume, Code::no_such_session);
  EXPECT_FALSE(cluster->etcd().keys().contains("sessions/desk"));

  Subscriber& first = app_near("b5").subscriber(cluster->new_session("desk"), OpenMode::create);
  acknowledged(first.subscribe(1, topic_is("red")));
  expect_refusal(OpenMode::create, Code::session_exists);
  kill_for_good(edge());
  acknowledged(first.subscribe(2, topic_is("blue")));
  EXPECT_FALSE(first.resumed());
  first.app().kill();

  Subscriber& second = app_near("b2").subscriber(first.life(), OpenMode::resume);
  until_received(second, acknowledged(publisher().publish({"red"})));
  EXPECT_TRUE(second.resumed());
}

TEST_F(Session, IsNotRefusedToItsCreatorWhoseFirstAnswerWasLost) {
  begin();
  Subscriber& sub = app_near("b5").subscriber(cluster->new_session("desk"), OpenMode::create);
  edge().drive().set_slow(200ms);
  until([&] { return cluster->report().totals["sessions"] == 1; }, "the session's record");
  hold(edge().host(), sub.app().host());
  pass(250ms);
  ASSERT_FALSE(sub.opened());
  kill_for_good(edge());
  acknowledged(sub.subscribe(1, topic_is("red")));
  EXPECT_FALSE(sub.resumed());
}

TEST_F(Session, LaggingBeyondTheLimitIsToldSo) {
  plan.settings[setting::session_limit] = 20s;
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::session_expired;
  acknowledged(sub.subscribe(1, topic_is("red")));

  sub.app().pause_reading(true);
  publish_bulk(pub, "red", 500);
  pass(60s);
  sub.app().pause_reading(false);
  EXPECT_EQ(ending_of(sub), Code::session_expired);
}

TEST_F(Session, IsNotChargedForTimeLostToAFaultAmongTheBrokers) {
  plan.settings[setting::session_limit] = 20s;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));

  std::vector<Host*> sites[2];
  for (Host& host : cluster->network().hosts()) sites[host.site].push_back(&host);
  cluster->cut(sites[0], sites[1]);
  const std::vector<std::uint64_t> owed = publish_bulk(pub, "red", 100);
  pass(2min);

  release_all();
  acknowledged(sub.unsubscribe(1));
  EXPECT_EQ(sub.received(), owed);
}

TEST_F(Session, DeletedLeavesNothingBehindAndItsNameBeginsAfresh) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  sub.erase();
  EXPECT_EQ(ending_of(sub), Code::closed);

  publish_bulk(pub, "red", 300);
  until([&] { return primary().drive().used_bytes() < 100'000; }, "the log to be trimmed");
  EXPECT_TRUE(world.run_until([&] { return cluster->report().totals.at("summary_entries") == 0; }, 60s, 1s));

  kill_for_good(edge());
  Subscriber& fresh = subscriber("desk", "b2");
  EXPECT_EQ(answered(fresh.unsubscribe(1)).code, Code::unknown_subscription);
  EXPECT_THAT(fresh.received(), IsEmpty());
}

TEST_F(Session, DeletedByAnotherProcessIsToldSo) {
  begin();
  Subscriber& sub = subscriber();
  sub.life().may_end_with = Code::session_deleted;
  app_near("a1").subscriber(sub.life()).erase();
  EXPECT_EQ(ending_of(sub), Code::session_deleted);
}

TEST_F(Session, IsFencedOutByASecondProcess) {
  begin();
  Publisher& pub = publisher();
  Subscriber& first = subscriber();
  acknowledged(first.subscribe(1, topic_is("red")));

  Subscriber& second = successor(first);
  EXPECT_EQ(ending_of(first), Code::fenced);
  until_received(second, pub.publish({"red"}));
}

TEST_F(Session, FencedWhilePausedCannotTakeItsNameBackEvenAfterAFailover) {
  begin();
  Subscriber& first = subscriber();
  first.app().pause();
  hold(edge().host(), first.app().host());
  Subscriber& second = successor(first);
  kill_for_good(edge());
  acknowledged(second.subscribe(1, topic_is("red")));

  first.app().resume();
  first.unsubscribe(1);
  EXPECT_EQ(ending_of(first), Code::fenced);
  acknowledged(second.unsubscribe(1));
}

using PublisherName = Story;

TEST_F(PublisherName, IsFencedOutByASecondProcessInAnotherSiteWhichContinuesItsOrder) {
  begin();
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, everything()));
  Publisher& first = publisher();
  const Publication& early = acknowledged(first.publish({"red"}));

  first.app().pause();
  const Publication& late = acknowledged(publisher("feed", "b1").publish({"red"}));
  first.publish({"red"});
  first.app().resume();
  EXPECT_EQ(ending_of(first), Code::fenced);

  acknowledged(sub.unsubscribe(1));
  EXPECT_THAT(sub.received(), ElementsAre(early.serial, late.serial));
}

TEST_F(PublisherName, WithAWiderAdvertisementReachesFiltersThatTheOldOneExcluded) {
  begin();
  Publisher& narrow = publisher("feed", "a3", topic_is("red"));
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("blue")));
  pass(10s);
  narrow.app().kill();

  hold(relay().host(), primary().host());
  const Publication& blue = acknowledged(publisher("feed", "a3", topic_is("blue")).publish({"blue"}));
  release_all();
  until_received(sub, blue);
}

}  // namespace
}  // namespace weir::sim
