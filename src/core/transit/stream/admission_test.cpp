#include "core/transit/stream/admission.h"

#include <gmock/gmock.h>

#include "core/transit/stream/publish_queue.h"

namespace weir {
namespace {

/// In each of 20 entries, 10 ms apart, `heavy` has had 100 events taken and `light` 200. An edge has delivered the
/// first ten in 100 ms, and nearly all its work was for `heavy`.
class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    heavy.name = "heavy";
    light.name = "light";
    for (Offset head = 0; head < 20; ++head, now += 10ms) {
      admission.note_taken(&heavy, 100, head, now);
      admission.note_taken(&light, 200, head, now);
    }
  }

  void hear() {
    const auto account_of = [this](Bytes name) { return std::optional<const Account*>(name == "h" ? &heavy : &light); };
    admission.on(report, verdict, {do_several_publish, account_of}, now);
  }

  Account heavy, light;
  Accounts accounts;
  PublishQueue queue{accounts, 1 << 20};
  Admission& admission = queue.admission();
  Instant now = Instant() + 1h;
  bool do_several_publish = true;
  flow::Delivered report{.from = 0,
                         .through = 10,
                         .period_us = 100'000,
                         .samples = 500,
                         .samples_of_busiest = 500,
                         .publishers = {{"h", 31}, {"l", 1}},
                         .load_percent = 100,
                         .busy_permille = 1000};
  DeliveryTracker::Verdict verdict{.usual_lag = 100ms, .usual_load_percent = 100, .lag = 100ms};
};

TEST_F(AdmissionTest, HoldsBackTheTenantThatMakesTheMostWorkThoughItHasFewerEvents) {
  hear();
  EXPECT_EQ(admission.room_for(&heavy, now), 0);
  EXPECT_GT(admission.room_for(&light, now), 10'000);
  report.from = 10;
  report.through = 20;
  hear();
  EXPECT_NEAR(admission.room_for(&heavy, now), 500, 5) << "what the edge delivers of its events in 50 ms";
}

TEST_F(AdmissionTest, RemembersWhatEventsCostThroughAPeriodThatWentToOtherStreams) {
  hear();
  now += 100ms;
  report = {.from = 10, .through = 10, .period_us = 100'000, .samples_of_busiest = 500, .load_percent = 100};
  hear();
  report.from = report.through = 20;
  hear();
  EXPECT_NEAR(admission.room_for(&heavy, now), 500, 5);
}

TEST_F(AdmissionTest, LeavesRoomOnAStreamThatMakesLittleOfTheWork) {
  report.samples = 20;
  hear();
  EXPECT_GT(admission.room_for(&heavy, now), 5000);
}

TEST_F(AdmissionTest, AllowsSeveralTimesThePresentWorkUnlessMostEdgesAreLate) {
  verdict.usual_lag = 10ms;
  hear();
  EXPECT_NEAR(admission.room_for(&heavy, now), 3 * 500 - 300, 100) << "however far behind the slowest is";
  EXPECT_GT(admission.room_for(&light, now), 50'000);
}

TEST_F(AdmissionTest, AllowsMoreIfTheEdgesAreMostlyIdle) {
  verdict.usual_lag = {};
  report.busy_permille = 20;
  hear();
  EXPECT_GT(admission.room_for(&heavy, now), 20'000);
  const Account newcomer;
  EXPECT_GT(admission.room_for(&newcomer, now), 20'000);
}

TEST_F(AdmissionTest, AllowsALoneTenantALongerWait) {
  do_several_publish = false;
  hear();
  EXPECT_EQ(admission.room_for(&heavy, now), Admission::kUnlimited);
}

TEST_F(AdmissionTest, AllowsForDistanceASlowDiskManyConnectionsAndAnIdleEdge) {
  const auto has_room_if = [this](const std::function<void()>& change) {
    const auto before = std::tuple(report, verdict);
    change();
    hear();
    std::tie(report, verdict) = before;
    return admission.room_for(&heavy, now) > 0;
  };
  EXPECT_FALSE(has_room_if([] {}));
  EXPECT_TRUE(has_room_if([this] { verdict.round_trip = 60ms; }));
  EXPECT_TRUE(has_room_if([this] { report.pass_us = 20'000; }));
  EXPECT_TRUE(has_room_if([this] { report.load_percent = 40; }));
  EXPECT_TRUE(has_room_if([this] { admission.note_saved(60ms, now); }));
  EXPECT_FALSE(has_room_if([this] { admission.note_saved(1ms, now); })) << "the rest was a queue";
}

TEST_F(AdmissionTest, KeepsItsPaceThroughASilenceAndEndsWithALongOne) {
  hear();
  const Instant silent_from = admission.room_at(&heavy, now);
  EXPECT_EQ(silent_from, now + flow::Delivered::lifetime(verdict.lag));
  EXPECT_THAT(admission.room_for(&heavy, silent_from + 200ms), testing::AllOf(testing::Gt(1500), testing::Lt(2500)))
      << "the edge delivered 2,000 in such a time";
  EXPECT_EQ(admission.room_for(&heavy, silent_from + 3s), Admission::kUnlimited);
}

TEST_F(AdmissionTest, EndsWhenNoWindowIsFull) {
  do_several_publish = false;
  verdict.usual_lag = 200ms;
  hear();
  ASSERT_NE(admission.room_for(&heavy, now), Admission::kUnlimited);
  verdict.usual_lag = verdict.lag = {};
  report.through = 20;
  for (int reports = 0; reports < 12; ++reports, now += 100ms) hear();
  EXPECT_EQ(admission.room_for(&heavy, now - 100ms), Admission::kUnlimited);
}

TEST_F(AdmissionTest, HasFramesCutToTheWindowAndTakenInTurn) {
  report.through = 20;
  report.from = 18;
  report.period_us = 1'000'000;
  hear();
  ASSERT_EQ(admission.room_for(&heavy, now), 10);
  Buffer events;
  for (char letter = 'a'; letter <= 'z'; ++letter) encode(events, Bytes(&letter, 1));
  for (const wire::Channel channel : {1, 2})
    queue.push({ConnectionId{1}, channel}, &heavy, {.channel = channel, .first = 1, .events = events.view()}, now);

  std::map<wire::Channel, std::string> taken;
  const auto take = [&](ChannelKey key, const wire::Publish& publish) {
    EXPECT_EQ(publish.first, taken[key.channel].size() + 1);
    for (Reader in(publish.events); !in.empty();) taken[key.channel] += in.sized_bytes();
    admission.note_taken(&heavy, publish.count(), 20, now);
  };
  while (queue.pop(now, take)) continue;
  EXPECT_THAT(taken, testing::ElementsAre(testing::Pair(1, "abcdef"), testing::Pair(2, "abcd")));
  for (int steps = 0; steps < 10 && !queue.empty(); ++steps) {
    now = queue.next_due(now);
    while (queue.pop(now, take)) continue;
  }
  EXPECT_THAT(taken, testing::Each(testing::Pair(testing::_, "abcdefghijklmnopqrstuvwxyz")));
  EXPECT_TRUE(queue.empty());
  EXPECT_EQ(heavy.queued_event_bytes, 0);
}

}  // namespace
}  // namespace weir
