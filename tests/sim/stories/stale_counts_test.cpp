// Quotas while a broker's count of what a tenant uses at the others is out of date.

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "protocol/client/answers.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

/// The victim has half of the tenant's quota in use. a1 leads the only stream, and a2 is its backup.
struct AQuotaDuringAnOutage : testing::Test {
  static constexpr int kQuota = 20;

  explicit AQuotaDuringAnOutage(std::string victim = "a2", std::string third = "a3") : victim(victim), third(third) {
    secure.add_tenant("acme", fmt::format(R"(,"subscriptions":{})", kQuota));
    RawChannel stranded = open_at(victim, "stranded");
    subscribe(stranded, kQuota / 2);
    for (const char* broker : {"a1", third.c_str()}) desks.push_back(open_without_victim(broker));
    world.run_for(15s);
  }
  RawChannel open_at(std::string_view broker, std::string_view name) {
    return secure.open("acme", secure.connect("acme", broker), wire::Role::subscriber, name);
  }
  RawChannel open_without_victim(std::string_view broker) {
    const ClusterReport report = cluster.report();
    for (int n = 0; n < 20; ++n) {
      const RawChannel desk = open_at(broker, fmt::format("desk-{}", ++opened));
      const LogId group = desk.connection->received<wire::Opened>().back().log;
      const auto is_the_victims = [&](const ClusterReport::Copy& copy) {
        return copy.broker == victim && copy.in_sync;
      };
      if (std::ranges::none_of(report.logs.at(fmt::format("sessions-{}-{}", broker, (raw(group) - 1) % 3)),
                               is_the_victims))
        return desk;
    }
    throw std::runtime_error("the victim holds every group");
  }
  static void subscribe(RawChannel& desk, int times) {
    for (int n = 0; n < times; ++n) desk.subscribe("n = 1");
  }
  void take_the_other_half_at_both() {
    for (RawChannel& desk : desks) {
      world.run_for(200ms);
      subscribe(desk, kQuota / 2);
    }
    world.run_for(1500ms);
  }
  std::vector<Host*> survivors() { return {&cluster.machine("a1").host(), &cluster.machine(third).host()}; }
  std::int64_t used_in_the_end() {
    world.run_for(30s);
    const auto list = boost::json::parse(cluster.ask(cluster.machine("a1"), R"({"op":"tenant","action":"list"})"));
    return list.at("tenants").at(0).at("used").at("subscriptions").as_int64();
  }

  const std::string victim, third;
  int opened = 0;
  SecureCluster secure{{}, /*streams=*/1};
  Cluster& cluster = secure.cluster();
  World& world = secure.world();
  std::vector<RawChannel> desks;
};

TEST_F(AQuotaDuringAnOutage, IsExactIfTheGroupsFailOver) {
  cluster.machine("a2").crash();
  take_the_other_half_at_both();
  EXPECT_EQ(used_in_the_end(), kQuota);
}

TEST_F(AQuotaDuringAnOutage, IsExactIfTheyCannot) {
  cluster.cut({&cluster.etcd().host()}, survivors());
  cluster.machine("a2").crash();
  take_the_other_half_at_both();
  cluster.heal({&cluster.etcd().host()}, survivors());
  EXPECT_EQ(used_in_the_end(), kQuota);
}

/// The victim holds no stream, so changes go on without it.
struct AQuotaBesideLostGroups : AQuotaDuringAnOutage {
  AQuotaBesideLostGroups() : AQuotaDuringAnOutage("a3", "a2") {}
  void lose_the_groups() {
    cluster.cut({&cluster.etcd().host()}, survivors());
    cluster.machine(victim).crash();
    world.run_for(20s);
  }
};

TEST_F(AQuotaBesideLostGroups, GivesWhatIsLeftAndNoMoreHoweverLongThatLasts) {
  lose_the_groups();
  subscribe(desks[0], 1);
  secure.until([&] { return desks[0].is_answered(); }, "a subscribe within the quota");
  EXPECT_TRUE(desks[0].connection->received<wire::Refused>().empty());
  take_the_other_half_at_both();
  cluster.heal({&cluster.etcd().host()}, survivors());
  EXPECT_EQ(used_in_the_end(), kQuota);
}

TEST_F(AQuotaBesideLostGroups, ARequestThatWaitsForOneQuotaDoesNotHoldUpThoseForAnother) {
  RawChannel &asker = desks[0], other = open_without_victim("a1");
  other.subscribe("n = 1");
  secure.until([&] { return other.is_answered(); }, "the subscription");
  lose_the_groups();
  subscribe(asker, kQuota / 2);
  world.run_for(100ms);
  other.connection->send(wire::Change{other.number, ++other.requests, 0, wire::Op::modify, 1, "n = 1 OR s = 'a'"});
  secure.until([&] { return other.is_answered(); }, "the modify, which needs only bytes");
  world.run_for(500ms);
  EXPECT_FALSE(asker.is_answered()) << "The modify has waited for as long as the subscription.";
  EXPECT_TRUE(asker.connection->received<wire::Refused>().empty());
}

/// The tenant has used up its quotas at a2, and every broker has heard of that.
struct RoomThatIsFreedElsewhere : testing::Test {
  RoomThatIsFreedElsewhere() {
    secure.add_tenant("acme", R"(,"sessions":2,"subscriptions":1)");
    other = secure.open("acme", secure.connect("acme", "a3"), wire::Role::subscriber, "other");
    desk = secure.open("acme", secure.connect("acme", "a2"), wire::Role::subscriber, "desk");
    desk.subscribe("n = 1");
    secure.world().run_for(15s);
  }

  SecureCluster secure{{}, /*streams=*/1};
  RawChannel desk, other;
};

TEST_F(RoomThatIsFreedElsewhere, CanBeTakenAtOnceByANewSession) {
  RawConnection &deleter = secure.connect("acme", "a2"), &next = secure.connect("acme", "a3");
  const wire::Opened opened = desk.connection->received<wire::Opened>().back();
  deleter.send(wire::Open{.channel = deleter.new_channel(),
                          .role = wire::Role::subscriber,
                          .name = "desk",
                          .instance = 2,
                          .log = opened.log,
                          .erase = true,
                          .claim = opened.claim});
  secure.until([&] { return !deleter.received<wire::Ended>().empty(); }, "the deletion");
  ASSERT_EQ(deleter.received<wire::Ended>().back().code, Code::session_deleted);
  EXPECT_NO_THROW(secure.open("acme", next, wire::Role::subscriber, "next"));

  next.send(wire::Open{.channel = next.new_channel(),
                       .role = wire::Role::subscriber,
                       .name = "third",
                       .instance = 1,
                       .claim = wire::kUnclaimed});
  secure.world().run_for(1s);
  ASSERT_EQ(next.received<wire::Ended>().size(), 1u);
  EXPECT_EQ(next.received<wire::Ended>().back().code, Code::quota_exceeded);
}

TEST_F(RoomThatIsFreedElsewhere, CanBeTakenAtOnceByASubscription) {
  desk.connection->send(wire::Change{desk.number, ++desk.requests, 0, wire::Op::unsubscribe, 1});
  secure.until([&] { return desk.is_answered(); }, "the unsubscribe");
  other.subscribe("n = 2");
  secure.world().run_for(2s);
  EXPECT_TRUE(other.is_answered());
  EXPECT_TRUE(other.connection->received<wire::Refused>().empty());

  desk.subscribe("n = 3");
  secure.world().run_for(2s);
  ASSERT_EQ(desk.connection->received<wire::Refused>().size(), 1u);
  EXPECT_EQ(desk.connection->received<wire::Refused>().back().code, Code::quota_exceeded);
}

}  // namespace
}  // namespace weir::sim
