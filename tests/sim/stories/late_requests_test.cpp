// A request is stranded in the network, and arrives after its sender has given up on it and others have acted.

#include <boost/json.hpp>

#include "protocol/order_lifetime.h"
#include "tests/sim/nodes/stranding.h"
#include "tests/sim/stories/secure_cluster.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

using testing::HasSubstr;

/// A process that takes a name sends its broker two Opens: one to learn the claim, and one that quotes it. The
/// parameter says which of them is stranded.
class LateOpen : public Story, public testing::WithParamInterface<int> {
 protected:
  void strand_open(App& from, Machine& to) {
    cluster->network().strands = [this, &from, &to, seen = 0](Socket& socket, Bytes bytes) mutable {
      if (socket.host != &from.host() || socket.peer->host != &to.host() || !first_open_in(bytes)) return false;
      if (++seen != GetParam()) return false;
      stranded = &socket;
      return true;
    };
  }
  void until_stranded() {
    until([&] { return stranded != nullptr; }, "an Open to be stranded");
  }
  void let_it_arrive() {
    cluster->network().release(*stranded);
    pass(1s);
  }
  /// Unlike a kill, this never loses what the process had written to its sockets.
  void give_up(Actor& actor) {
    until_stranded();
    actor.drop();
  }

  Socket* stranded = nullptr;
};

INSTANTIATE_TEST_SUITE_P(FirstOrSecond, LateOpen, testing::Values(1, 2));

TEST_P(LateOpen, OfADeletionDoesNotEraseTheNextSessionOfThatName) {
  begin();
  Publisher& pub = publisher();
  Subscriber& old = subscriber();
  old.close();
  ending_of(old);
  App& command = app_near("b5");
  strand_open(command, edge());
  Subscriber& deletion = command.subscriber(old.life());
  deletion.erase();
  until_stranded();
  EXPECT_EQ(ending_of(deletion), Code::closed);

  Subscriber& fresh = subscriber();
  ASSERT_EQ(fresh.broker(), edge().name());
  acknowledged(fresh.subscribe(1, topic_is("red")));
  fresh.close();
  ending_of(fresh);
  const Publication& event = acknowledged(pub.publish({"red"}));
  let_it_arrive();
  until_received(successor(fresh), event);
}

TEST_P(LateOpen, OfADeletionThatWasGivenUpDoesNotEraseASessionThatHasBeenOpenedSince) {
  begin();
  Subscriber& first = subscriber();
  acknowledged(first.subscribe(1, topic_is("red")));
  App& command = app_near("b5");
  strand_open(command, edge());
  Subscriber& deletion = command.subscriber(cluster->new_session("desk"));
  deletion.erase();
  give_up(deletion);

  Subscriber& second = successor(first);
  let_it_arrive();
  ASSERT_FALSE(second.left());
  acknowledged(second.unsubscribe(1));
}

TEST_P(LateOpen, DoesNotGiveAFencedPublisherItsNameBack) {
  begin();
  publisher().drop();
  App& app = app_near("a1");
  strand_open(app, primary());
  Publisher& first = app.publisher("feed");
  until_stranded();
  acknowledged(first.publish({"red"}));

  Publisher& standby = publisher();
  let_it_arrive();
  ASSERT_FALSE(standby.left());
  acknowledged(standby.publish({"red"}));
  EXPECT_EQ(ending_of(first), Code::fenced);
}

TEST_P(LateOpen, OfAPublisherThatHasGoneDoesNotFenceItsSuccessor) {
  begin();
  publisher().drop();
  App& app = app_near("a1");
  strand_open(app, primary());
  give_up(app.publisher("feed"));

  Publisher& next = publisher();
  let_it_arrive();
  ASSERT_FALSE(next.left());
  acknowledged(next.publish({"red"}));
}

TEST_P(LateOpen, OfASubscriberThatHasGoneDoesNotFenceItsSuccessor) {
  begin();
  Subscriber& first = subscriber();
  first.drop();
  App& app = app_near("b5");
  strand_open(app, edge());
  give_up(app.subscriber(first.life()));

  Subscriber& next = successor(first);
  let_it_arrive();
  ASSERT_FALSE(next.left());
  acknowledged(next.subscribe(1, topic_is("red")));
}

TEST_P(LateOpen, DoesNotHideFromItsSenderThatTheSessionWasDeleted) {
  begin();
  Subscriber& first = subscriber();
  first.life().may_end_with = Code::session_deleted;
  acknowledged(first.subscribe(1, topic_is("red")));
  first.drop();
  App& app = app_near("b5");
  strand_open(app, edge());
  Subscriber& second = app.subscriber(first.life());
  until_stranded();
  until([&] { return second.opened(); }, "the session to open");

  app.pause();
  for (Socket* socket : cluster->network().open_sockets())
    if (socket->host == &app.host() && socket != stranded) cluster->network().reset(*socket);
  Subscriber& deletion = app_near("b5").subscriber(first.life());
  deletion.erase();
  EXPECT_EQ(ending_of(deletion), Code::closed);
  let_it_arrive();
  app.resume();
  EXPECT_EQ(ending_of(second), Code::session_deleted);
}

/// A process that creates a session sends two Opens too: one to be invited, and one that quotes the invitation.
TEST_P(LateOpen, OfADeadMachineDoesNotCreateAnEmptySessionAfterADeletion) {
  begin();
  App& app = app_near("b5");
  strand_open(app, edge());
  Subscriber& first = app.subscriber(cluster->new_session("desk"));
  until_stranded();
  app.pause();  // As if its machine had died, no Close follows the Open. One that did would cancel it.
  Subscriber& second = successor(first);
  second.erase();
  EXPECT_EQ(ending_of(second), Code::closed);
  pass(1s);
  ASSERT_FALSE(cluster->etcd().keys().contains("sessions/desk"));
  let_it_arrive();
  EXPECT_EQ(cluster->report().totals["sessions"], 0u);
  until([&] { return !cluster->etcd().keys().contains("sessions/desk"); }, "the name to be unbound");
  first.drop();
  app.resume();
}

/// Asks the question, and returns the order with the revision in the reply added to it.
std::string conditional(Cluster& cluster, Machine& broker, const std::string& question, const std::string& order,
                        bool is_timed = false) {
  boost::json::object whole = boost::json::parse(order).as_object();
  const boost::json::object seen = boost::json::parse(cluster.ask(broker, question)).as_object();
  whole["revision"] = seen.at("revision");
  if (is_timed && seen.contains("moment")) whole["moment"] = seen.at("moment");
  return boost::json::serialize(whole);
}

TEST(LateTenantOrder, DoesNotUndoALaterOneEvenIfThatLeftTheTermsAsTheyWere) {
  SecureCluster secure;
  secure.add_tenant("acme", R"(,"entitlement":"venue = 'north'")");
  Cluster& cluster = secure.cluster();
  Machine& broker = cluster.machine("a1");
  const std::string refresh = R"({"op":"tenant","action":"refresh","name":"acme"})";
  const std::string widen =
      R"({"op":"tenant","action":"set","name":"acme","end_sessions":true,"entitlement":"venue = 'south'"})";
  const std::string late = conditional(cluster, broker, refresh, widen);

  secure.set_terms("acme", R"(,"end_sessions":true,"entitlement":"venue = 'north'")");
  EXPECT_THAT(cluster.ask(broker, late), HasSubstr("conflict"));
  EXPECT_THAT(cluster.ask(broker, R"({"op":"tenant","action":"list"})"), HasSubstr("north"));
  EXPECT_EQ(cluster.ask(broker, conditional(cluster, broker, refresh, widen)), "{}");
}

TEST(LateTenantOrder, ExpiresEvenIfTheTenantStaysTheSame) {
  SecureCluster secure;
  secure.add_tenant("acme", R"(,"entitlement":"venue = 'north'")");
  Cluster& cluster = secure.cluster();
  Machine& broker = cluster.machine("a1");
  const std::string refresh = R"({"op":"tenant","action":"refresh","name":"acme"})";
  const std::string widen =
      R"({"op":"tenant","action":"set","name":"acme","end_sessions":true,"entitlement":"venue = 'south'"})";
  const std::string late = conditional(cluster, broker, refresh, widen, /*is_timed=*/true);

  cluster.world().run_for(kOrderLifetime);
  EXPECT_THAT(cluster.ask(broker, late), HasSubstr("conflict"));
  EXPECT_THAT(cluster.ask(broker, R"({"op":"tenant","action":"list"})"), HasSubstr("north"));
  EXPECT_EQ(cluster.ask(broker, conditional(cluster, broker, refresh, widen, /*is_timed=*/true)), "{}");
}

using LateOrder = Story;
const std::string kMembership = R"({"op":"membership"})";

TEST_F(LateOrder, ToDrainDoesNotUndoALaterOne) {
  begin();
  const std::string late =
      conditional(*cluster, edge(), kMembership, R"({"op":"drain","broker":"a4","state":"draining"})");
  command(edge(), late);
  command(edge(), R"({"op":"drain","broker":"a4","state":"active"})");
  EXPECT_THAT(cluster->ask(relay(), late), HasSubstr("conflict"));
  EXPECT_THAT(cluster->ask(relay(), kMembership), testing::Not(HasSubstr(R"("draining":true)")));
}

const std::string kDrain = R"({"op":"drain","broker":"a4","state":"draining"})";
const auto kShowsNoDrain = testing::Not(HasSubstr(R"("draining":true)"));

TEST_F(LateOrder, ToDrainExpiresEvenIfTheMembershipStaysTheSame) {
  begin();
  const std::string late = conditional(*cluster, edge(), kMembership, kDrain, /*is_timed=*/true);
  pass(kOrderLifetime);
  EXPECT_THAT(cluster->ask(edge(), late), HasSubstr("conflict"));
  EXPECT_THAT(cluster->ask(relay(), kMembership), kShowsNoDrain);
  command(edge(), conditional(*cluster, edge(), kMembership, kDrain, /*is_timed=*/true));
}

/// The command gives its order again until it succeeds. The operator then changes their mind.
TEST_F(LateOrder, WhoseWriteIsHeldUpOnItsWayToEtcdDoesNotActAfterItsCommandHasEnded) {
  begin();
  const std::string order = conditional(*cluster, edge(), kMembership, kDrain, /*is_timed=*/true);
  cluster->etcd().hold_swaps(edge().host());
  EXPECT_THAT(cluster->ask(edge(), order), HasSubstr("unavailable"));
  pass(kOrderLifetime);
  command(relay(), kDrain);
  command(relay(), R"({"op":"drain","broker":"a4","state":"active"})");
  cluster->etcd().let_swaps_through();
  EXPECT_THAT(cluster->ask(relay(), kMembership), kShowsNoDrain);
}

TEST_F(LateOrder, WithoutARevisionOrAMomentIsRefused) {
  begin();
  for (const char* condition : {"revision", "moment"}) {
    boost::json::value order =
        boost::json::parse(conditional(*cluster, edge(), kMembership, kDrain, /*is_timed=*/true));
    order.as_object().erase(condition);
    std::string reply;
    edge().process().ask_verbatim(boost::json::serialize(order), [&](std::string said) { reply = std::move(said); });
    until([&] { return !reply.empty(); }, "a reply");
    EXPECT_THAT(reply, testing::AllOf(HasSubstr("invalid_request"), HasSubstr(condition)));
  }
  EXPECT_THAT(cluster->ask(relay(), kMembership), kShowsNoDrain);
}

TEST_F(LateOrder, ToDrainLeavesARetiredBrokerRetired) {
  begin();
  command(edge(), R"({"op":"drain","broker":"a4","state":"retired"})");
  drain(broker("a4"));
  EXPECT_THAT(cluster->ask(relay(), kMembership), HasSubstr(R"("retired":true)"));
}

TEST_F(LateOrder, ToStartALogAfreshDoesNotWipeItInALaterOutage) {
  begin();
  Publisher& pub = publisher("feed", "a3");
  Subscriber& sub = subscriber();
  acknowledged(sub.subscribe(1, topic_is("red")));
  const std::string late = conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                                       R"({"op":"recover","log":"stream-0","empty":true})");
  kill_for_good(primary());
  const Publication& event = acknowledged(pub.publish({"red"}));
  until_replicated();

  Machine &leader = holder(kStream, "primary"), &follower = holder(kStream, "backup");
  leader.crash();
  follower.crash();
  pass(3s);
  EXPECT_THAT(cluster->ask(relay(), late), HasSubstr("conflict"));
  leader.start();
  follower.start();
  until_received(sub, event);
}

TEST_F(LateOrder, ToStartALogAfreshExpiresEvenIfThePlacementStaysTheSame) {
  begin();
  Subscriber& absent = subscriber();
  acknowledged(absent.subscribe(1, topic_is("red")));
  absent.close();
  ending_of(absent);
  const Publication& event = acknowledged(publisher().publish({"red"}));
  primary().crash();
  backup().crash();
  pass(3s);
  const std::string late = conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                                       R"({"op":"recover","log":"stream-0","empty":true})", /*is_timed=*/true);
  pass(10s);  // The command has failed by now, and the operator has found that the machines can be mended.
  EXPECT_THAT(cluster->ask(relay(), late), HasSubstr("conflict"));
  primary().start();
  backup().start();
  until_received(successor(absent), event);
}

/// What `weir recover` sends before it reports that this order has failed.
std::string settlement_of(const std::string& order) {
  boost::json::object request = boost::json::parse(order).as_object();
  request["op"] = "settle";
  return boost::json::serialize(request);
}

TEST_F(LateOrder, ThatWasRecordedIsNotTakenForAFailureByItsCommand) {
  begin();
  for (Machine* holder : {&primary(), &backup()}) kill_for_good(*holder);
  pass(50s);  // Their lease runs out.
  const std::string order =
      conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                  R"({"op":"recover","log":"stream-0","empty":true,"order":77})", /*is_timed=*/true);
  command(relay(), order);
  for (const Duration delay : {0s, 5s}) {
    pass(delay);
    EXPECT_EQ(cluster->ask(edge(), settlement_of(order)), R"({"order":77})");
  }
}

TEST_F(LateOrder, ToRecoverAWorkingLogIsVoidedWithoutDisturbingIt) {
  begin();
  Publisher& pub = publisher();
  const std::string order = conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                                        R"({"op":"recover","log":"stream-0"})", /*is_timed=*/true);
  cluster->on_notice = [](Machine&, std::string_view what) { EXPECT_EQ(what, "audit"); };
  EXPECT_EQ(cluster->ask(edge(), settlement_of(order)), R"({"order":0})");
  EXPECT_THAT(cluster->ask(relay(), order), HasSubstr("conflict"));
  pass(2s);
  acknowledged(pub.publish({"red"}));
  cluster->on_notice = {};
  kill_for_good(primary());
  acknowledged(pub.publish({"red"}));
}

TEST_F(LateOrder, ToStartALogAfreshIsVoidedByItsCommandThoughTheBrokersClockIsSlow) {
  begin();
  primary().crash();
  backup().crash();
  pass(3s);
  const std::string late = conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                                       R"({"op":"recover","log":"stream-0","empty":true})", /*is_timed=*/true);
  relay().process().set_clock_rate(35);
  pass(10s);
  EXPECT_EQ(cluster->ask(edge(), settlement_of(late)), R"({"order":0})");
  EXPECT_THAT(cluster->ask(relay(), late), HasSubstr("has changed"));
  pass(10s);
  EXPECT_FALSE(cluster->report().find(kStream, "primary"));
}

TEST_F(LateOrder, ToStartALogAfreshExpiresWhileTheBrokersMachineIsSuspended) {
  begin();
  primary().crash();
  backup().crash();
  pass(3s);
  const std::string late = conditional(*cluster, relay(), R"({"op":"placement","log":"stream-0"})",
                                       R"({"op":"recover","log":"stream-0","empty":true})", /*is_timed=*/true);
  relay().process().pause();
  pass(10s);
  relay().process().resume_from_suspension(10s);
  pass(2s);
  EXPECT_THAT(cluster->ask(relay(), late), testing::AllOf(testing::HasSubstr("took too long"),
                                                          testing::Not(testing::HasSubstr("nothing was done"))));
  pass(10s);
  EXPECT_FALSE(cluster->report().find(kStream, "primary"));
}

}  // namespace
}  // namespace weir::sim
