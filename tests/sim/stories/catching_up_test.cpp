// Tests which broker serves sessions that are behind, and how much work that takes. journal/catching-up.md says why
// each case matters.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/log/settings.h"
#include "core/transit/relay/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using Serials = std::vector<std::uint64_t>;

class CatchingUp : public Story {
 protected:
  /// The brokers of the second site, but for the stream's relay.
  static constexpr std::array kEdges{"b1", "b2", "b4", "b5"};
  /// Enough to make a summary that is too large to send with a replay.
  static constexpr int kManyFilters = 300;

  std::uint64_t count(const std::string& name) { return cluster->report().totals[name]; }

  /// A session that wants `topic`, among other things that never come.
  Subscriber& subscriber_at(const std::string& near, const std::string& topic, int filters = 1) {
    Subscriber& sub = subscriber("desk-" + near, near);
    for (int id = 1; id < filters; ++id) sub.subscribe(id, topic_is(fmt::format("{}-{}", near, id)));
    acknowledged(sub.subscribe(0, topic_is(topic)));
    return sub;
  }

  std::vector<Subscriber*> subs(const std::string& topic, int filters = 1) {
    std::vector<Subscriber*> all;
    for (const char* near : kEdges) all.push_back(&subscriber_at(near, topic, filters));
    return all;
  }

  Subscriber& return_of(Subscriber& away) { return app_near("b2").subscriber(away.life()); }

  void until_it_has(Subscriber& sub, const Serials& owed) {
    until([&] { return sub.received().size() >= owed.size(); }, sub.name() + " to catch up");
    EXPECT_EQ(sub.received(), owed);
  }

  void stop_reading_for(int events) {
    plan.settings[setting::client_backlog_bytes] = 16 << 10;
    begin();
    Publisher& pub = publisher();
    Subscriber& slow = subscriber_at("b5", "red");
    slow.app().pause_reading(true);
    const Serials owed = publish_bulk(pub, "red", events);
    slow.app().pause_reading(false);
    until_it_has(slow, owed);
  }

  /// Lets `slow` read a little at a time while more than that is published, until `is_done`. `between` is called after
  /// each step.
  void outpace(
      Subscriber& slow, Publisher& pub, const std::function<bool()>& is_done, const Then& between = [] {}) {
    for (int round = 0; round < 40 && !is_done(); ++round) {
      const std::size_t had = slow.received().size();
      slow.app().pause_reading(false);
      world.run_until([&] { return slow.received().size() > had + 50; }, 100ms, 10us);
      slow.app().pause_reading(true);
      publish_bulk(pub, "red", 100 + slow.received().size() - had);
      between();
      pass(100ms);
    }
    EXPECT_TRUE(is_done());
    slow.app().pause_reading(false);
  }

  void cut_between_sites() {
    std::vector<Host*> sites[2];
    for (Host& host : cluster->network().hosts()) sites[host.site].push_back(&host);
    cluster->cut(sites[0], sites[1]);
  }

  /// Events pile up behind a cut between the sites, and then come faster than the links to those edges can carry.
  void flood(const std::vector<const char*>& slow_edges) {
    plan.settings[setting::link_backlog_bytes] = 512 << 10;
    begin();
    Publisher& pub = publisher();
    const std::vector<Subscriber*> all = subs("red");
    cut_between_sites();
    const Serials owed = publish_bulk(pub, "red", 3000);
    for (const char* name : slow_edges) broker(name).host().lag = 40ms;
    // The direct link comes back first. If they were proxied through a slow edge, events would come no faster than they
    // leave.
    const std::uint64_t links_back = count("peer_up");
    cluster->heal({&primary().host()}, {&relay().host()});
    until([&] { return count("peer_up") > links_back; }, "the relay's link to the primary");
    release_all();
    for (Subscriber* sub : all) until_it_has(*sub, owed);
  }
};

TEST_F(CatchingUp, AReaderThatCanNeverCatchUpCanStillChangeItsFilters) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& slow = subscriber_at("b5", "red");
  slow.app().pause_reading(true);
  publish_bulk(pub, "red", 1000);
  const auto& change = slow.modify(0, topic_is("blue"));
  outpace(
      slow, pub, [&] { return change.answered != kNotYet; }, [&] { pub.publish({"blue"}); });
  EXPECT_EQ(count("change_applied_in_catch_up"), 1);
  until_received(slow, pub.publish({"blue"}));
}

/// Found by the audit. The first stream alone brings more than it reads, so the second must be given its turn.
TEST_F(CatchingUp, AReaderThatOneStreamKeepsFullCanStillChangeItsFilters) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  begin();
  Publisher &first = publisher(), &second = publisher("other-feed", "b1");
  Subscriber& slow = subscriber_at("b5", "red");
  slow.app().pause_reading(true);
  publish_bulk(first, "red", 500);
  publish_bulk(second, "red", 500);
  const auto& change = slow.modify(0, topic_is("blue"));
  outpace(slow, first, [&] { return change.answered != kNotYet; });
  until_received(slow, second.publish({"blue"}));
}

TEST_F(CatchingUp, AResumedReaderThatCanNeverCatchUpCanStillCloseCleanly) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  begin();
  Publisher &first = publisher(), &second = publisher("other-feed", "b1");
  Subscriber& slow = subscriber_at("b5", "red");
  slow.app().set_confirm_delay(1h);  // Its stored offsets then lag far behind what it has had.
  until_it_has(slow, publish_bulk(second, "red", 300));
  slow.app().pause_reading(true);
  publish_bulk(first, "red", 500);
  kill_for_good(edge());
  slow.app().set_confirm_delay({});
  slow.close();
  outpace(slow, first, [&] { return slow.left(); });
  EXPECT_EQ(ending_of(slow), Code::closed);

  Subscriber& next = successor(slow);
  until_received(next, first.publish({"red"}));
  EXPECT_THAT(next.received(), testing::Each(testing::Not(testing::AnyOfArray(slow.received()))));
}

TEST_F(CatchingUp, TheChangesOfManySessionsThatAreBehindAreAppliedOverSeveralTurns) {
  constexpr int kSubscribers = 12, kChangesEach = 256;
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& slow = subscriber_at("b5", "red");
  std::vector<Subscriber*> subs{&slow};
  while (subs.size() < kSubscribers) {
    subs.push_back(&slow.app().subscriber(cluster->new_session(fmt::format("desk{}", subs.size()))));
    acknowledged(subs.back()->subscribe(0, topic_is("red")));
  }
  slow.app().pause_reading(true);
  publish_bulk(pub, "red", 500);
  for (Subscriber* sub : subs)
    for (int id = 1; id <= kChangesEach; ++id) sub->subscribe(id, topic_is("blue"));
  pass(2s);

  std::map<std::uint64_t, int> opened_in_turn;
  cluster->on_notice = [&](Machine& machine, std::string_view what) {
    if (what == "change_applied_in_catch_up") ++opened_in_turn[machine.process().turns()];
  };
  outpace(slow, pub, [&] { return std::ranges::none_of(subs, &Subscriber::unanswered); });
  cluster->on_notice = nullptr;
  EXPECT_THAT(opened_in_turn, testing::AllOf(testing::SizeIs(testing::Gt(1)),
                                             testing::Each(testing::Pair(testing::_, testing::Le(kSubscribers / 2)))));
}

TEST_F(CatchingUp, AStreamThatIsOutOfReachDoesNotHoldUpTheOthersAtAChange) {
  plan.settings[setting::client_backlog_bytes] = 16 << 10;
  plan.settings[setting::catch_up_buffer_bytes] = 64 << 10;
  begin();
  Publisher &far = publisher(), &near = publisher("other-feed", "b1");
  Subscriber& slow = subscriber_at("b5", "red");
  slow.app().pause_reading(true);
  publish_bulk(far, "red", 1000);
  const auto& change = slow.subscribe(1, topic_is("blue"));
  pass(2s);
  publish_bulk(near, "red", 500);
  cut_between_sites();
  slow.app().pause_reading(false);
  until_received(slow, near.publish({"red"}));
  EXPECT_EQ(change.answered, kNotYet);
  release_all();
  acknowledged(change);
}

TEST_F(CatchingUp, ASlowReaderIsServedByItsEdgeAlone) {
  stop_reading_for(500);
  EXPECT_GT(count("events_replayed"), 300);
  EXPECT_EQ(count("replay_events_scanned"), 0);
}

TEST_F(CatchingUp, WhatTheCatchUpBufferHadToDropComesFromTheLog) {
  plan.settings[setting::catch_up_buffer_bytes] = 64 << 10;
  stop_reading_for(500);
  EXPECT_GT(count("replay_events_sent"), 200);
}

TEST_F(CatchingUp, ASessionThatIsSentMoreMeanwhileThanMayBeHeldStartsOnlyOneReplay) {
  plan.settings[setting::hold_bytes] = 2 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", "red");
  sub.app().kill();
  Serials owed = publish_bulk(pub, "red", 1000);
  Subscriber& again = return_of(sub);
  for (const std::uint64_t serial : publish_bulk(pub, "red", 300)) owed.push_back(serial);
  until_it_has(again, owed);
  EXPECT_EQ(count("catch_up_started"), 1);
}

TEST_F(CatchingUp, ASummaryOfAFewHugeEntriesIsNotSentWithAReplay) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", "red");
  for (int id = 2; id < 30; ++id) {
    Clause huge;
    for (int topic = 0; topic < 1000; ++topic) huge.topics.push_back(fmt::format("{}-{}", id, topic));
    acknowledged(sub.subscribe(id, {{huge}}));
  }
  sub.app().kill();
  const Serials owed = publish_bulk(pub, "red", 500);
  until_it_has(return_of(sub), owed);
  EXPECT_EQ(count("replay_entries_sent"), 0);
}

TEST_F(CatchingUp, EdgesWithLargeSummariesShareOneFetchByTheirRelay) {
  begin();
  Publisher& pub = publisher();
  const std::vector<Subscriber*> away = subs("red", kManyFilters);
  for (Subscriber* sub : away) sub->app().kill();
  const Serials owed = publish_bulk(pub, "red", 500);
  pass(1s);

  const std::uint64_t crossed = count("bytes_between_sites");
  std::vector<Subscriber*> back;
  for (Subscriber* sub : away) back.push_back(&return_of(*sub));
  for (Subscriber* sub : back) until_it_has(*sub, owed);
  EXPECT_EQ(count("replay_entries_sent"), 0);
  EXPECT_LT(count("bytes_between_sites") - crossed, 2 * 500 * 1000);
  EXPECT_LT(count("replay_events_scanned"), 3 * 500) << "the primary and the relay should each read it about once";
}

TEST_F(CatchingUp, ASmallSummaryGoesToThePrimarySoThatLittleCrossesBetweenSites) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", "red");
  sub.app().kill();
  publish_bulk(pub, "blue", 500);
  const Serials owed = publish_bulk(pub, "red", 5);
  until_it_has(return_of(sub), owed);
  EXPECT_LT(count("replay_events_sent"), 50);
}

TEST_F(CatchingUp, ATenantThatFailsOverCatchesUpAsOneReplayGroup) {
  begin();
  Publisher& pub = publisher();
  App& tenant = app_near("b5");
  const Change* last = nullptr;
  for (int sub = 0; sub < 100; ++sub) {
    Subscriber& one = tenant.subscriber(cluster->new_session(fmt::format("desk{}", sub)));
    for (int id = 0; id < 100; ++id) last = &one.subscribe(id, topic_is(fmt::format("topic{}-{}", sub, id)));
  }
  acknowledged(*last);
  pass(1s);

  kill_for_good(edge());
  publish_bulk(pub, "topic0-0", 10);
  pass(2s);
  EXPECT_EQ(count("catch_up_started"), 1);
}

/// A session fails over from a silent broker, and has missed many entries.
struct CatchingUpAfterAFailover : CatchingUp {
  void fail_over() {
    begin();
    Publisher& pub = publisher();
    Subscriber& sub = subscriber_at("b5", "red", kManyFilters);
    sub.app().kill();
    Serials owed;
    for (int entry = 0; entry < 300; ++entry) owed.push_back(acknowledged(pub.publish({"red"})).serial);
    isolate(edge());
    pass(3s);
    until_it_has(return_of(sub), owed);
    release_all();
  }
};

TEST_F(CatchingUpAfterAFailover, ASessionSendsItsOwnSummaryToThePrimaries) {
  fail_over();
  EXPECT_EQ(count("replay_bytes_fetched"), 0);
}

TEST_F(CatchingUpAfterAFailover, ASessionWhoseSummaryWouldTakeLongToMakeUsesTheRelay) {
  plan.settings[setting::heavy_session_bytes] = 64 << 10;
  fail_over();
  EXPECT_GT(count("replay_bytes_fetched"), 0);
}

TEST_F(CatchingUp, AJoinBatchIsWaitedForHoweverSlowlyItsSessionsArrive) {
  plan.shape.streams = plan.shape.lanes = 1;  // Or they would be replayed the stream of their own site meanwhile.
  begin();
  Publisher& pub = publisher();
  Subscriber &first = subscriber_at("b5", "red"), &last = subscriber("last", "b5");
  acknowledged(last.subscribe(0, topic_is("red")));
  first.app().kill();
  last.app().kill();
  const Serials owed = publish_bulk(pub, "red", 10);

  // When the sites are cut apart, the first session's fence has nearly passed, and the last one's has only just been
  // sent.
  hold(relay().host(), edge().host());
  Subscriber& first_again = successor(first);
  pass(50ms);
  hold(edge().host(), relay().host());
  Subscriber& last_again = successor(last);
  release_all();
  cut_between_sites();
  pass(3 * plan.settings[setting::heartbeat_timeout]);
  EXPECT_EQ(count("catch_up_started"), 0);

  release_all();
  until_it_has(first_again, owed);
  until_it_has(last_again, owed);
  EXPECT_EQ(count("catch_up_started"), 1);
}

/// Replays share their reading only while the primary's processor is the bottleneck. So these sessions are near the
/// primary, and want little of a range that it has in memory.
TEST_F(CatchingUp, ReplaysFromAPrimaryConvergeAndShareTheReading) {
  constexpr int kUnwanted = 10'000;
  plan.settings[setting::cache_bytes] = 16 << 20;
  begin();
  Publisher& pub = publisher();
  std::vector<Subscriber*> away, back;
  constexpr std::array kHomes{"a2", "a3", "a4"};
  for (const char* home : kHomes) away.push_back(&subscriber_at(home, "red"));
  // Each session starts from a different offset.
  for (Subscriber* sub : away) {
    publish_bulk(pub, "blue", 20);
    pass(2 * plan.settings[setting::checkpoint]);
    sub->app().kill();
  }
  Serials owed;
  for (int part = 0; part < 100; ++part) {
    publish_bulk(pub, "blue", kUnwanted / 100);
    owed.push_back(publish_bulk(pub, "red", 1)[0]);
  }

  // Each goes straight to its own broker. One that was redirected would pause for a random part of the replay's length.
  for (std::size_t i = 0; i < away.size(); ++i) back.push_back(&app_near(kHomes[i]).subscriber(away[i]->life()));
  for (Subscriber* sub : back) until_it_has(*sub, owed);
  EXPECT_EQ(count("replay_bytes_fetched"), 0) << "no relay should have had a part in it";
  EXPECT_GT(count("replay_events_scanned"), kUnwanted);
  EXPECT_LT(count("replay_events_scanned"), 3 * kUnwanted / 2);
}

TEST_F(CatchingUp, ARelaySendsOnlyWhatIsWantedAndMatchesAgainForALatecomer) {
  begin();
  Publisher& pub = publisher();
  Subscriber &early = subscriber_at("b4", "red", kManyFilters), &late = subscriber_at("b5", "blue", kManyFilters);
  early.app().kill();
  late.app().kill();
  pass(10s);  // Let the summaries drain.
  Serials red, blue;
  for (int i = 0; i < 100; ++i) {
    red.push_back(publish_bulk(pub, "red", 1)[0]);
    blue.push_back(publish_bulk(pub, "blue", 1)[0]);
  }

  until_it_has(return_of(early), red);
  const std::uint64_t crossed = count("bytes_between_sites");
  until_it_has(return_of(late), blue);
  EXPECT_EQ(count("events_replayed"), 200);
  EXPECT_LT(count("bytes_between_sites") - crossed, 100 * 1000) << "the relay should still have had the range";
}

TEST_F(CatchingUp, AReplayOutlivesItsRelayAndThenItsPrimary) {
  plan.settings[setting::replay_cache_bytes] = 16 << 10;
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", "red", kManyFilters);
  sub.app().kill();
  const Serials owed = publish_bulk(pub, "red", 1500);

  Subscriber& again = return_of(sub);
  for (Machine* victim : {&relay(), &primary()}) {
    const std::size_t had = again.received().size();
    until([&] { return again.received().size() > had + 200; });
    kill_for_good(*victim);
    EXPECT_LT(again.received().size(), owed.size() / 2);
  }
  until_it_has(again, owed);
}

TEST_F(CatchingUp, AChangeDoesNotWaitForANewPrimaryToBeSentTheSummaries) {
  begin();
  Publisher& pub = publisher();
  Subscriber& sub = subscriber_at("b5", "red", 10 * kManyFilters);
  kill_for_good(primary());
  acknowledged(sub.subscribe(-1, topic_is("blue")));

  const std::uint64_t withheld = count("events_withheld");
  until_it_has(sub, publish_bulk(pub, "blue", 1));
  publish_bulk(pub, "green", 1);
  pass(20ms);
  const std::uint64_t crossed = count("bytes_between_sites");
  pass(2s);
  EXPECT_GT(count("bytes_between_sites") - crossed, 20'000) << "most of the summary should have been yet to go";

  publish_bulk(pub, "green", 100);
  EXPECT_GE(count("events_withheld") - withheld, 100) << "and then it should be used";
  EXPECT_LT(count("bytes_between_sites") - crossed, 200'000);
}

TEST_F(CatchingUp, FencesThatPileUpBehindOneStreamMakeNoGapsInAnother) {
  plan.shape.lanes = 1;
  begin();
  Publisher& pub = publisher("feed", "b2");
  Subscriber& sub = subscriber_at("b5", "red");
  cut_between_sites();
  Serials owed;
  for (int id = 1; id < 2000; ++id, pass(1ms)) {
    owed.push_back(pub.publish({"red"}).serial);
    sub.subscribe(id, topic_is("blue"));
  }
  until_it_has(sub, owed);
  EXPECT_EQ(count("gap_repaired"), 0);
  release_all();
}

TEST_F(CatchingUp, ALaneRunsBehindRatherThanSkipMostOfItsEdges) {
  flood({"b1", "b2", "b4", "b5"});
  EXPECT_GT(count("lane_paused"), 0);
  EXPECT_EQ(count("child_skipped"), 0);
}

TEST_F(CatchingUp, OneSlowEdgeIsSkippedAndHoldsUpNoOther) {
  flood({"b5"});
  EXPECT_EQ(count("lane_paused"), 0);
  EXPECT_GT(count("child_skipped"), 0);
}

}  // namespace
}  // namespace weir::sim
