// What one tenant can make etcd and the streams do, and what being slowed costs it.

#include <gmock/gmock.h>

#include "core/cluster/settings.h"
#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;
using wire::Role;

class ATenant : public testing::Test {
 protected:
  explicit ATenant(Settings settings = {}) : secure(std::move(settings)) {
    for (const char* tenant : {"acme", "rival"}) secure.add_tenant(tenant);
  }

  Etcd& etcd() { return secure.cluster().etcd(); }
  std::size_t name_bindings() {
    return std::ranges::count_if(etcd().keys(), [](const auto& key) { return key.first.starts_with("sessions/"); });
  }
  static wire::Channel ask_for(RawConnection& connection, std::string_view name, bool erase, LogId log = kNoLog) {
    const wire::Channel channel = connection.new_channel();
    connection.send(wire::Open{.channel = channel,
                               .role = Role::subscriber,
                               .name = name,
                               .instance = 1,
                               .log = log,
                               .erase = erase,
                               .claim = wire::kUnclaimed});
    return channel;
  }
  RawChannel open(const std::string& tenant, Role role, std::string_view name, std::string_view advertisement = {}) {
    return secure.open(tenant, secure.connect(tenant), role, name, advertisement);
  }
  static std::vector<Event> kilobytes(int count) {
    return std::vector(count, Event().set("n", std::int64_t{1}).set_payload(std::string(1000, 'x')));
  }

  SecureCluster secure;
};

TEST_F(ATenant, WritesNothingByDeletingSessionsThatDoNotExist) {
  const Directory::Revision before = etcd().revision();
  RawConnection& connection = secure.connect("acme");
  for (int n = 0; n < 100; ++n) ask_for(connection, fmt::format("nobody-{}", n), /*erase=*/true);
  secure.until([&] { return connection.received<wire::Ended>().size() == 100; }, "the answers");
  for (const wire::Ended& ended : connection.received<wire::Ended>()) EXPECT_EQ(ended.code, Code::no_such_session);
  EXPECT_EQ(etcd().revision(), before);
}

/// The parameter says whether it has heard that the session is open.
class AnAdministrator : public ATenant, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, AnAdministrator, testing::Bool());

TEST_P(AnAdministrator, ThatDeletesItsOwnSessionIsNotTakenToMeanAnothers) {
  secure.set_terms("acme", R"(,"rights":["subscribe","administer"])");
  open("rival", Role::subscriber, "algo");
  RawConnection& connection = *open("acme", Role::subscriber, "rival/algo").connection;
  const wire::Channel channel = connection.new_channel();
  connection.send(wire::Open{.channel = channel,
                             .role = Role::subscriber,
                             .name = "rival/algo",
                             .instance = 1,
                             .resuming = GetParam(),
                             .erase = true,
                             .claim = connection.received<wire::Opened>().back().claim,
                             .is_own_name = !GetParam()});
  secure.world().run_for(2s);
  EXPECT_TRUE(etcd().keys().contains("sessions/rival/algo"));
  EXPECT_FALSE(etcd().keys().contains("sessions/acme/rival/algo"));
}

TEST_F(ATenant, ThatFloodsEveryBrokerGetsOneQuotaInAllAndIsToldWhyWhileARivalGoesOn) {
  secure.set_terms("acme", R"(,"lookups_per_second":20)");
  std::vector<RawConnection*> connections;
  for (const char* broker : {"a1", "a2", "a3"}) connections.push_back(&secure.connect("acme", broker));
  const std::uint64_t before = etcd().requests(), root_reads_before = etcd().root_reads();
  for (RawConnection* connection : connections)
    for (int n = 0; n < 3000; ++n) ask_for(*connection, fmt::format("nobody-{}", n), /*erase=*/true);
  secure.world().run_for(1s);

  RawConnection& rival = secure.connect("rival");
  for (int n = 0; n < 1000; ++n) ask_for(rival, fmt::format("algo-{}", n), /*erase=*/false);
  secure.world().run_for(900ms);
  for (const wire::Redirect& invitation : rival.received<wire::Redirect>())
    rival.send(wire::Open{.channel = rival.new_channel(),
                          .role = Role::subscriber,
                          .name = fmt::format("algo-{}", invitation.channel - 1),
                          .instance = 1,
                          .log = invitation.log,
                          .claim = invitation.claim});
  secure.world().run_for(100ms);
  EXPECT_EQ(rival.received<wire::Opened>().size(), 1000u);

  // It had a burst of 400 at each broker before they heard of each other, and owes that for the next 40 s.
  secure.world().run_for(58s);
  EXPECT_LE(etcd().requests() - before - 1000, 400 + 60 * 20 + 50u);
  // Each broker reads the root once a second. The rival sends 32 names at a time, and they share one or two reads.
  EXPECT_LE(etcd().root_reads() - root_reads_before, 3 * 61 + 2 * (1000 / 32 + 1u));
  const auto endings = connections[0]->received<wire::Ended>();
  const auto refusal = std::ranges::find(endings, Code::quota_exceeded, &wire::Ended::code);
  ASSERT_NE(refusal, endings.end());
  EXPECT_THAT(refusal->message, HasSubstr("at most 20 names a second"));
}

TEST_F(ATenant, LeavesNoKeysBehindHoweverItRacesOpeningWithDeleting) {
  RawConnection& connection = secure.connect("acme");
  Random& random = secure.world().random();
  for (int n = 0; n < 300; ++n) {
    const std::string name = fmt::format("s{}", n);
    secure.open("acme", connection, Role::subscriber, name);
    ask_for(connection, name, /*erase=*/true);
    const wire::Channel again = ask_for(connection, name, /*erase=*/false);
    secure.world().run_for(random.between(0us, Duration(1ms)));
    connection.send(wire::Close{again, /*graceful=*/false});
    secure.world().run_for(50ms);
  }
  const std::string report = secure.cluster().ask(secure.cluster().machine("a1"), R"({"op":"report"})");
  EXPECT_THAT(report, HasSubstr(fmt::format(R"("sessions":{},)", name_bindings())));
}

TEST_F(ATenant, CannotKeepEtcdBusyByNamingLogsThatAreElsewhere) {
  secure.set_terms("acme", R"(,"lookups_per_second":1)");
  RawConnection& connection = secure.connect("acme");
  const std::uint64_t before = etcd().requests(), root_reads_before = etcd().root_reads();
  for (int round = 0; round < 1000; ++round) {
    for (std::uint32_t group_of_a2_or_a3 = 4; group_of_a2_or_a3 < 10; ++group_of_a2_or_a3)
      ask_for(connection, "s", /*erase=*/false, LogId{group_of_a2_or_a3});
    secure.world().run_for(10ms);
  }
  EXPECT_EQ(connection.received<wire::Redirect>().size(), 6000u);
  EXPECT_LE(etcd().requests() - before, 20 + 10 + 1u);
  EXPECT_LE(etcd().root_reads() - root_reads_before, 3 * 11u);  // Each broker reads the root once a second.
}

TEST_F(ATenant, ThatDoesNotExistCannotKeepEtcdBusyWithItsCredential) {
  const std::uint64_t before = etcd().requests(), root_reads_before = etcd().root_reads();
  for (int n = 0; n < 1000; ++n) {
    secure.connect("stranger");
    secure.world().run_for(2ms);
  }
  EXPECT_LE(etcd().requests() - before, 200 + 2 * 10 + 1u);
  EXPECT_LE(etcd().root_reads() - root_reads_before, 3 * 3u);
  open("acme", Role::subscriber, "unaffected");
}

TEST_F(ATenant, OverItsRateStillHasChangesAndCheckpointsAnsweredOnTheSameConnection) {
  secure.set_terms("acme", R"(,"events_per_second":10)");
  RawChannel pub = open("acme", Role::publisher, "feed");
  RawChannel sub = secure.open("acme", *pub.connection, Role::subscriber, "desk");
  ASSERT_EQ(sub.connection, pub.connection);
  sub.subscribe("n > 0");
  secure.until([&] { return sub.is_answered(); }, "the first subscription");
  for (int frame = 0; frame < 4; ++frame) pub.publish(kilobytes(60));
  secure.until([&] { return pub.connection->answered(pub.number) > 0; }, "the first frame");
  sub.subscribe("n > 1");
  secure.world().run_for(1s);
  EXPECT_TRUE(sub.is_answered());
  EXPECT_EQ(pub.connection->answered(pub.number), 60u);

  pub.connection->send(wire::Close{pub.number, /*graceful=*/true});
  secure.until([&] { return !pub.connection->received<wire::Ended>().empty(); }, "the publisher to close");
  EXPECT_TRUE(pub.is_answered());
}

TEST_F(ATenant, IsNotChargedForTheSignsOfLifeThatKeepAStandbyWaiting) {
  secure.set_terms("acme", R"(,"events_per_second":1)");
  RawChannel pub = secure.open("acme", secure.connect("acme"), Role::publisher, "feed", {}, /*sequence=*/"n");
  for (int sign = 0; sign < 100; ++sign) {
    pub.publish({});
    secure.world().run_for(100ms);
  }
  pub.publish({Event().set("n", 1)});
  secure.world().run_for(500ms);
  EXPECT_TRUE(pub.is_answered());
}

TEST_F(ATenant, HasTimeToReconnectAfterAChangeOfRightsBeforeItsStandbyGetsTheName) {
  const RawChannel holder = open("acme", Role::publisher, "feed");
  const std::string primary(holder.connection->received<wire::Welcome>().back().broker);
  secure.set_terms("acme", R"(,"rights":["publish"])");
  secure.until([&] { return !holder.connection->received<wire::Ended>().empty(); }, "the holder to be sent away");

  RawConnection& standby = secure.connect("acme", primary);
  standby.send(wire::Open{.channel = 1,
                          .name = "feed",
                          .instance = 2,
                          .claim = holder.connection->received<wire::Opened>().back().claim,
                          .is_standby = true});
  secure.world().run_for(1500ms);
  for (const auto& ended : standby.received<wire::Ended>()) ADD_FAILURE() << ended.message;
  EXPECT_FALSE(standby.received<wire::StandingBy>().empty());
  EXPECT_TRUE(standby.received<wire::Redirect>().empty());
  secure.world().run_for(1s);
  EXPECT_FALSE(standby.received<wire::Redirect>().empty());
}

TEST_F(ATenant, CannotFillTheBrokersLogWithWhatItCausesAtWill) {
  int lines = 0;
  secure.cluster().on_notice = [&](Machine&, std::string_view what) { lines += what == "publisher_fenced"; };
  constexpr std::size_t kNames = 200;
  RawConnection& connection = *open("acme", Role::publisher, "feed-0").connection;
  for (std::size_t n = 1; n < kNames; ++n) secure.open("acme", connection, Role::publisher, fmt::format("feed-{}", n));
  for (std::uint64_t instance = 2; instance < 102; ++instance) {
    const auto opened = connection.received<wire::Opened>();
    for (std::size_t n = 0; n < kNames; ++n)
      connection.send(wire::Open{.channel = connection.new_channel(),
                                 .name = fmt::format("feed-{}", n),
                                 .instance = instance,
                                 .claim = opened[opened.size() - kNames + n].claim});
    secure.world().run_for(50ms);
  }
  EXPECT_EQ(connection.received<wire::Ended>().size(), 20'000u);
  EXPECT_NEAR(lines, 10'000, 60);
}

TEST_F(ATenant, CannotAdvertiseWhatWouldStallTheStream) {
  std::string text = "n = 1";
  for (int n = 0; n < 2000; ++n) text += fmt::format(" AND (x{} = 1 OR n = 1)", n);
  RawConnection& connection = secure.connect("acme");
  connection.send(
      wire::Open{.channel = 1, .name = "feed", .instance = 1, .advertisement = text, .claim = wire::kUnclaimed});
  secure.until([&] { return connection.frames().size() == 2; }, "an answer");
  ASSERT_EQ(connection.received<wire::Ended>().size(), 1u);
  EXPECT_THAT(connection.received<wire::Ended>().front().message, HasSubstr("too much work"));
}

TEST_F(ATenant, MayReopenItsNamesOnlySoFastAndIsThenToldToTryAgain) {
  secure.set_terms("acme", R"(,"publishers":10,"sessions":10)");
  for (const Role role : {Role::publisher, Role::subscriber}) {
    RawConnection& connection = *open("acme", role, "again").connection;
    const wire::Claim claim = connection.received<wire::Opened>().back().claim;
    const auto throttled = [this] { return secure.cluster().report().totals["reopening_throttled"]; };
    const std::uint64_t before = throttled();
    for (int n = 0; n < 8000; ++n)
      connection.send(wire::Open{
          .channel = connection.new_channel(), .role = role, .name = "again", .instance = 1, .claim = claim});
    secure.world().run_for(200ms);
    EXPECT_NEAR(throttled() - before, 3000, 200);
    EXPECT_GE(connection.received<wire::Redirect>().size(), 8000u) << "each that is let in displaces the one before";
    EXPECT_TRUE(connection.received<wire::Ended>().empty());
    secure.world().run_for(5s);
    EXPECT_EQ(secure.open("acme", connection, role, "again").connection, &connection);
  }
}

TEST_F(ATenant, AddsNothingToAStreamByClosingAPublisherOverAndOver) {
  RawChannel pub = open("acme", Role::publisher, "feed");
  for (int n = 0; n < 1000; ++n) pub.connection->send(wire::Close{pub.number, /*graceful=*/true});
  secure.world().run_for(1s);
  EXPECT_EQ(pub.connection->received<wire::Ended>().size(), 1u) << "each answer took an entry in the log";
}

class ATenantWithLittleRoom : public ATenant {
 protected:
  ATenantWithLittleRoom() : ATenant(Settings().with(setting::pending_bytes, 400'000)) {
    secure.set_terms("acme", R"(,"events_per_second":100)");
  }
};

TEST_F(ATenantWithLittleRoom, IsReadWhileItHasFilledThatRoomAndLosesNothing) {
  RawChannel pub = open("acme", Role::publisher, "feed");
  RawConnection& connection = *pub.connection;
  const wire::Opened first = connection.received<wire::Opened>().back();
  for (int frame = 0; frame < 30; ++frame) pub.publish(kilobytes(50));
  const wire::Channel last = ask_for(connection, "", /*erase=*/false);
  secure.until([&] { return !connection.received<wire::Ended>().empty(); }, "the last frame to be read");
  EXPECT_EQ(connection.received<wire::Ended>().back().channel, last);
  EXPECT_LE(connection.answered(pub.number), 3 * 50u);

  secure.until(
      [&] { return std::ranges::count(connection.received<wire::Redirect>(), pub.number, &wire::Redirect::channel); },
      "its turn");
  pub.number = connection.new_channel();
  connection.send(wire::Open{
      .channel = pub.number, .name = "feed", .instance = 1, .resuming = true, .log = first.log, .claim = first.claim});
  secure.until([&] { return connection.received<wire::Opened>().back().channel == pub.number; }, "the name");
  pub.requests = connection.received<wire::Opened>().back().taken;
  EXPECT_EQ(pub.requests, 7 * 50u) << "Three frames were taken, and four fit in the queue.";
  while (pub.requests < 30 * 50) pub.publish(kilobytes(50));
  secure.until([&] { return pub.is_answered(); }, "all the answers");
}

TEST_F(ATenantWithLittleRoom, GainsNoMoreByUsingManyConnections) {
  std::vector<RawChannel> pubs;
  for (int n = 0; n < 20; ++n) pubs.push_back(open("acme", Role::publisher, fmt::format("feed-{}", n)));
  for (RawChannel& pub : pubs) pub.publish(kilobytes(150));
  secure.world().run_for(300ms);
  const auto was_redirected = [](RawChannel& pub) { return !pub.connection->received<wire::Redirect>().empty(); };
  EXPECT_EQ(std::ranges::count_if(pubs, was_redirected), 1) << "They would all resend at once.";
  secure.set_terms("acme", R"(,"events_per_second":0)");
  secure.world().run_for(20s);
  EXPECT_EQ(std::ranges::count_if(pubs, was_redirected), 17);  // One frame was taken, and two fit in the queue.
}

TEST_F(ATenantWithLittleRoom, IsChargedForAnAdvertisementAsItIsCompiled) {
  std::string text = "s IN (0";
  for (int n = 1; n < 1900; ++n) text += fmt::format(",{}", 2 * n);
  text += ")";
  ASSERT_LT(30 * text.size(), 400'000u) << "the texts alone must fit";
  RawConnection& connection = secure.connect("acme");
  for (wire::Channel n = 1; n <= 30; ++n) {
    connection.send(wire::Open{.channel = n,
                               .name = fmt::format("feed-{}", n),
                               .instance = 1,
                               .advertisement = text,
                               .claim = wire::kUnclaimed});
    secure.until([&] { return connection.frames().size() > n; }, "an answer");
  }
  ASSERT_FALSE(connection.received<wire::Ended>().empty());
  EXPECT_THAT(connection.received<wire::Ended>().front().message, HasSubstr("bytes of advertisements"));
}

TEST_F(ATenantWithLittleRoom, MayHaveAnyNumberOfEventsRefusedButOnlySoManyBytesOfRefusalsKept) {
  secure.set_terms("acme", R"(,"events_per_second":0)");
  RawChannel pub = open("acme", Role::publisher, "feed", "n = 1");
  Buffer events;
  for (std::int64_t n = 0; n < 200; ++n) encode(events, Event().set("n", n % 2).bytes());
  const auto send = [&](std::uint64_t answered) {
    pub.connection->send(wire::Publish{pub.number, pub.requests + 1, answered, false, events.view()});
    pub.requests += 200;
    secure.world().run_for(50ms);
  };
  for (int frame = 0; frame < 50; ++frame) send(/*answered=*/pub.requests);
  EXPECT_TRUE(pub.is_answered());
  for (int frame = 0; frame < 6; ++frame) send(/*answered=*/0);  // Each leaves about 11 KB.
  ASSERT_EQ(pub.connection->received<wire::Ended>().size(), 1u);
  EXPECT_THAT(pub.connection->received<wire::Ended>().front().message, HasSubstr("collected"));
}

}  // namespace
}  // namespace weir::sim
