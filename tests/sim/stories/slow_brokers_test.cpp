// Roles leave a broker that is far slower than its peers, although it stays up. They stay put if all are slow alike.

#include <boost/json.hpp>

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

class SlowBroker : public Story {
 protected:
  /// Too short for a peer to time it out.
  static constexpr Duration kBetweenTurns = 300ms;

  void SetUp() override {
    begin();
    pub = &publisher();
    sub = &subscriber();
    acknowledged(sub->subscribe(1, topic_is("red")));
    keep_busy(*pub, *sub);
    pass(5s);
  }
  std::size_t logs_held_by(const Machine& machine, std::string_view prefix = "") {
    std::size_t count = 0;
    for (const auto& [log, copies] : cluster->report().logs)
      for (const ClusterReport::Copy& copy : copies)
        count += log.starts_with(prefix) && copy.broker == machine.name() && copy.role != "spare";
    return count;
  }
  /// Rises with every change of a log's holders or of a relay.
  std::uint64_t moves() {
    ClusterReport report = cluster->report();
    std::uint64_t sum = count("relay_changed") + count("lane_taken_over");
    for (const auto& [log, copies] : report.logs) sum += report.find(log, "primary")->epoch;
    return sum;
  }
  std::uint64_t count(const std::string& notice) {
    return world.counts().contains("broker." + notice) ? world.counts().at("broker." + notice) : 0;
  }
  std::string said_by(Machine& machine, std::string_view kind) {
    return boost::json::serialize(boost::json::parse(cluster->ask(machine, R"({"op":"report"})")).at(kind));
  }
  /// The longest that a few changes took, each with an event that it lets through.
  Duration longest_delay() {
    Duration longest{};
    for (int round = 0; round < 5; ++round, pass(70ms)) {
      const Duration began = world.now();
      acknowledged(sub->subscribe(++last_id, topic_is("probe")));
      until_received(*sub, acknowledged(pub->publish({"probe"})));
      longest = std::max(longest, world.now() - began);
    }
    return longest;
  }

  Publisher* pub = nullptr;
  Subscriber* sub = nullptr;
  SubscriptionId last_id = 1000;
};

TEST_F(SlowBroker, ThatIsStarvedLosesEveryRoleInSecondsAndGetsThemBackOnceWell) {
  const Duration usual = longest_delay();
  for (Machine* victim : {&primary(), &backup(), &relay(), &edge()}) {
    SCOPED_TRACE(victim->name());
    const std::size_t held = logs_held_by(*victim);
    victim->process().starve(kBetweenTurns);
    pass(5s);
    EXPECT_LT(longest_delay(), usual + 50ms);
    pass(3s);
    EXPECT_EQ(logs_held_by(*victim), 0);
    EXPECT_THAT(said_by(*victim, "problems"), HasSubstr("too little processor time"));

    victim->process().starve({});
    pass(2s);
    EXPECT_EQ(said_by(*victim, "problems"), "[]");
    EXPECT_THAT(said_by(*victim, "warnings"), HasSubstr("a short while ago"));
    pass(30s);
    EXPECT_EQ(logs_held_by(*victim), held);
    EXPECT_EQ(said_by(*victim, "warnings"), "[]");
  }
  EXPECT_EQ(count("broker_became_slow"), 4);
}

TEST_F(SlowBroker, ThatHardlyTakesATurnIsFailedOverWithoutAHandover) {
  Machine& victim = primary();
  const std::uint64_t handovers = count("handed_over"), takeovers = count("took_over");
  victim.process().starve(380ms);
  pass(3s);
  EXPECT_GT(count("took_over"), takeovers);
  until([&] { return logs_held_by(victim) == 0; }, "its copies to go");
  EXPECT_EQ(count("broker_became_slow"), 1);
  EXPECT_EQ(count("handed_over"), handovers);
  victim.process().starve({});
}

TEST_F(SlowBroker, WhoseFlushesTake150MillisecondsLosesItsLogsUntilTheyAreQuick) {
  const Duration usual = longest_delay();
  for (Machine* victim : {&primary(), &backup(), &edge()}) {
    SCOPED_TRACE(victim->name());
    const std::size_t held = logs_held_by(*victim);
    victim->drive().set_crawling(150ms);
    pass(5s);
    EXPECT_LT(longest_delay(), usual + 50ms);
    EXPECT_EQ(logs_held_by(*victim), 0);
    EXPECT_THAT(said_by(*victim, "problems"), HasSubstr("slow flushes"));
    const std::uint64_t before = moves();
    pass(20s);
    EXPECT_EQ(moves(), before);

    victim->drive().set_crawling({});
    pass(10s);
    EXPECT_EQ(logs_held_by(*victim), held);
  }
}

TEST_F(SlowBroker, AmongOthersAsSlowKeepsItsRoles) {
  const std::uint64_t before = moves();
  for (Machine* machine : cluster->machines()) machine->drive().set_crawling(150ms);
  pass(20s);
  for (Machine* machine : cluster->machines()) machine->drive().set_crawling({});
  pass(5s);
  for (Machine* machine : cluster->machines()) machine->process().starve(machine == &primary() ? 250ms : 150ms);
  pass(20s);
  for (Machine* machine : cluster->machines()) machine->process().starve({});
  pass(5s);
  EXPECT_EQ(count("broker_became_slow"), 0);
  EXPECT_EQ(moves(), before);
}

TEST_F(SlowBroker, ThatIsSlowForMomentsKeepsItsRoles) {
  const std::uint64_t before = moves();
  for (int round = 0; round < 10; ++round) {
    primary().process().starve(kBetweenTurns);
    pass(1500ms);
    primary().process().starve({});
    pass(2s);
  }
  EXPECT_EQ(moves(), before);
}

TEST_F(SlowBroker, ThatIsSlowWheneverItLeadsGetsItsStreamBackEverMoreSlowly) {
  Duration last_wait{};
  for (int round = 0; round < 3; ++round) {
    primary().process().starve(kBetweenTurns);
    pass(6s);
    primary().process().starve({});
    const Duration began = world.now();
    ASSERT_TRUE(world.run_until([&] { return logs_held_by(primary()) > 0; }, 5min, 500ms));
    EXPECT_EQ(logs_held_by(primary(), "stream"), 0) << "sessions return first";
    ASSERT_TRUE(world.run_until([&] { return holder(kStream, "primary").name() == primary().name(); }, 5min, 500ms));
    EXPECT_GT(world.now() - began, last_wait * 3 / 2);
    last_wait = world.now() - began;
  }
}

TEST_F(SlowBroker, WhoseClockIsWrongIsNamedAndItsPeersAreNot) {
  for (const auto& [error, words] : {std::pair(30s, "30.0 s ahead of"), {-30s, "30.0 s behind"}}) {
    relay().time_of_day_error = error;
    primary().host().lag = 100ms;
    pass(2s);
    for (Machine* machine : cluster->machines())
      EXPECT_EQ(said_by(*machine, "warnings").find("its clock") != std::string::npos, machine == &relay());
    EXPECT_THAT(said_by(relay(), "warnings"), HasSubstr(words));
  }
  relay().time_of_day_error = primary().host().lag = {};
  pass(2s);
  EXPECT_EQ(said_by(relay(), "warnings"), "[]");
}

}  // namespace
}  // namespace weir::sim
