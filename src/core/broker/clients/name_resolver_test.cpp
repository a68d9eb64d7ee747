#include "core/broker/clients/name_resolver.h"

#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

class NameResolverTest : public front_end_test::Fixture {
 protected:
  NameResolverTest() { logs.names = {{kStream, {}}, {kOwnGroup, {}}, {kSecondOwnGroup, {}}}; }

  /// Opens a session on the next channel, without letting the directory answer.
  ChannelKey open(ConnectionId connection, wire::Open open) {
    open.channel = ++last_channel;
    open.role = wire::Role::subscriber;
    open.instance = 1;
    if (open.claim == wire::kNoClaim) open.claim = wire::kUnclaimed;
    opens[connection][open.channel] = open;
    resolver.open(connection, open);
    return {connection, last_channel};
  }
  /// Lets the directory answer, and has the clients accept every invitation. Their other frames stay unread.
  void answer_and_accept() {
    directory.answer();
    for (const auto& [connection, asked] : opens) {
      const std::string output(network.output(connection).view());
      network.output(connection).clear();
      for (Bytes frames = output, before = frames, frame;
           wire::split_frame(frames, frame, frames.size()) == wire::Split::frame; before = frames) {
        wire::Redirect invitation;
        wire::dispatch<wire::Redirect>(frame, [&](const wire::Redirect& redirect) { invitation = redirect; });
        if (!wire::is_held(invitation.claim)) {
          network.output(connection).append(before.substr(0, before.size() - frames.size()));
          continue;
        }
        wire::Open accepting = asked.at(invitation.channel);
        accepting.log = invitation.log;
        accepting.claim = invitation.claim;
        open(connection, accepting);
      }
    }
    directory.answer();
  }
  /// Lets the directory answer, and returns the Open with which the client would accept its invitation to create "s".
  wire::Open invited_open() {
    directory.answer();
    wire::Open accepting{.name = "s"};
    Bytes frames = network.output(client).view(), frame;
    EXPECT_EQ(wire::split_frame(frames, frame, frames.size()), wire::Split::frame);
    wire::dispatch<wire::Redirect>(frame, [&](const wire::Redirect& redirect) {
      accepting.log = redirect.log;
      accepting.claim = redirect.claim;
    });
    EXPECT_TRUE(wire::is_held(accepting.claim));
    network.output(client).clear();
    return accepting;
  }
  const Directory::Value& binding_of(const std::string& session) { return directory.values["sessions/" + session]; }
  void bind(const std::string& session, LogId log) {
    directory.put("sessions/" + session, encode_directory_value(NameBinding{log}));
  }

  const ConnectionId client = connect(acme);
  wire::Channel last_channel = 0;
  std::map<ConnectionId, std::map<wire::Channel, wire::Open>> opens;
  Placements placements{context.clock, context.cluster, directory};
  NameLimits limits{context, logs};
  NameResolver resolver{context, network, placements, limiter, connections, limits, logs};
};

TEST_F(NameResolverTest, WritesNoBindingForASessionThatMustWaitForRoom) {
  bind("acme/bound", kOwnGroup);
  const Directory::Revision before = binding_of("acme/bound").revision;
  logs.has_room = false;
  for (const Bytes name : {"bound", "new"}) open(client, {.name = name});
  answer_and_accept();
  EXPECT_EQ(binding_of("acme/bound").revision, before);
  EXPECT_EQ(binding_of("acme/new").revision, 0u);
  EXPECT_TRUE(logs.opened.empty());

  logs.has_room = true;
  for (const Bytes name : {"bound", "new"}) open(client, {.name = name});
  answer_and_accept();
  EXPECT_EQ(logs.opened.size(), 2u);
}

TEST_F(NameResolverTest, OpensAKnownNameWithoutAskingTheDirectory) {
  logs.names[kSecondOwnGroup] = {"acme/s"};
  open(client, {.name = "s"});
  EXPECT_EQ(logs.opened.at(0).log, kSecondOwnGroup);
  EXPECT_TRUE(directory.answers.empty());
}

TEST_F(NameResolverTest, BindsANewNameUnderItsTenantBeforeOpeningIt) {
  open(client, {.name = "s"});
  EXPECT_TRUE(logs.opened.empty());
  answer_and_accept();
  EXPECT_EQ(logs.opened.at(0).name, "acme/s");
  EXPECT_EQ(logs.opened.at(0).log, decode_directory_value<NameBinding>(binding_of("acme/s").bytes).value().log);
  EXPECT_EQ(acme.here.sessions, 1u);
  EXPECT_EQ(acme.pending_bytes, 0u);
}

TEST_F(NameResolverTest, NoNameThatALogLacksIsOpenedOrDeletedUntilAllGroupsAreListed) {
  context.listing.generation = 1;
  bind("acme/stale", kOwnGroup);
  for (const char* name : {"s", "stale"}) {
    for (const wire::Open& request : {wire::Open{.name = name}, wire::Open{.name = name, .erase = true},
                                      wire::Open{.name = name, .mode = wire::OpenMode::create},
                                      wire::Open{.name = name, .mode = wire::OpenMode::resume}}) {
      open(client, request);
      directory.answer();
      EXPECT_EQ(sent(client), "retry");
    }
  }
  EXPECT_EQ(directory.revision, 1u);
  EXPECT_TRUE(logs.opened.empty());
}

TEST_F(NameResolverTest, ASessionThatWasBoundToAGroupsNumberBeforeItsBrokerJoinedIsLost) {
  bind("acme/s", kOwnGroup);
  context.cluster.membership.members[0].joined_in_generation = 1;
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  directory.answer();
  EXPECT_TRUE(logs.opened.at(0).binding.may_be_lost);
  EXPECT_EQ(binding_of("acme/s").revision, 1u);
}

TEST_F(NameResolverTest, WhileNamesAreLostATenantFreesNoMoreOfThemThanItMayHaveSessions) {
  context.cluster.membership.names_lost_in = 1;
  acme.tenant.quotas.most.sessions = 2;
  for (const char* name : {"a", "b", "c"}) {
    open(client, {.name = name, .erase = true, .claim = wire::kUnclaimed});
    directory.answer();
  }
  EXPECT_EQ(sent(client), "refused: quota_exceeded");
  EXPECT_EQ(directory.revision, 2u);
}

TEST_F(NameResolverTest, KeepsAConnectionsSessionsTogetherAndSpreadsConnectionsOverItsOwnGroups) {
  logs.names[kOthersGroup] = {};
  open(client, {.name = "a"});
  open(client, {.name = "b"});
  open(connect(acme), {.name = "c"});
  open(connect(acme), {.name = "d"});
  answer_and_accept();
  ASSERT_EQ(logs.opened.size(), 4u);
  EXPECT_EQ(logs.opened[0].log, logs.opened[1].log);
  EXPECT_NE(logs.opened[0].log, logs.opened[2].log);
  EXPECT_TRUE(logs.names[kOthersGroup].empty());
}

TEST_F(NameResolverTest, RedirectsToThePrimaryOfTheLogThatHoldsTheName) {
  bind("acme/s", kOthersGroup);
  placements.learn(kOthersGroup, {.revision = 1, .primary = BrokerId{1}});
  open(client, {.name = "s"});
  directory.answer();
  EXPECT_EQ(sent(client), "redirect to one:1");
}

TEST_F(NameResolverTest, RedirectsToTheBackupOfAPrimaryThatIsDown) {
  placements.learn(kOthersGroup, {.revision = 1, .primary = BrokerId{1}, .backup = BrokerId{2}});
  logs.down = BrokerId{1};
  open(client, {.name = "s", .resuming = true, .log = kOthersGroup});
  EXPECT_EQ(sent(client), "redirect to two:1");
}

struct ATakeoverUnderWay : NameResolverTest {
  ATakeoverUnderWay() {
    logs.taking_over = kOthersGroup;
    open(client, {.name = "s", .resuming = true, .log = kOthersGroup});
    resolver.work();
    EXPECT_EQ(sent(client), "");
    EXPECT_GT(acme.pending_bytes, 0u);
  }
  ~ATakeoverUnderWay() override { EXPECT_EQ(acme.pending_bytes, 0u); }
};

TEST_F(ATakeoverUnderWay, HoldsAnOpenUntilItEnds) {
  logs.names[kOthersGroup] = {"acme/s"};
  resolver.work();
  EXPECT_EQ(logs.opened.at(0).name, "acme/s");
}

TEST_F(ATakeoverUnderWay, SendsTheClientOnIfItTakesLong) {
  context.clock.now += 1s;
  resolver.work();
  EXPECT_EQ(sent(client), "retry");
}

TEST_F(ATakeoverUnderWay, DropsTheOpenOfAClientThatHasGone) {
  resolver.on_closed(client);
  logs.names[kOthersGroup] = {"acme/s"};
  resolver.work();
  EXPECT_TRUE(logs.opened.empty());
}

/// This broker has 1,000 sessions, and the other two have said that they have none.
struct ABusierBroker : NameResolverTest {
  ABusierBroker() {
    context.settings[setting::session_imbalance] = 128;
    hear(0, 0);
  }

  void hear(std::uint64_t first, std::uint64_t second) {
    resolver.update_loads({.sessions = 1000}, {{BrokerId{1}, {true, first}}, {BrokerId{2}, {true, second}}});
  }
  void wait() {
    context.clock.now += 4 * context.settings[setting::heartbeat];
    resolver.work();
  }
};

TEST_F(ABusierBroker, SendsAConnectionsNewSessionsToTheLeastBusy) {
  hear(301, 300);
  for (const char* name : {"r", "s", "t"}) open(client, {.name = name});
  wait();
  EXPECT_EQ(sent(client), "redirect to two:1, redirect to two:1, redirect to two:1");
  EXPECT_TRUE(directory.answers.empty());
}

TEST_F(ABusierBroker, KeepsANewSessionIfTheOthersTurnOutToHaveAsMany) {
  open(client, {.name = "s"});
  hear(900, 900);
  wait();
  answer_and_accept();
  EXPECT_EQ(logs.opened.at(0).name, "acme/s");
}

TEST_F(ABusierBroker, OpensTheSessionsThatItHasAtOnce) {
  logs.names[kOwnGroup] = {"acme/s"};
  open(client, {.name = "s"});
  EXPECT_EQ(logs.opened.size(), 1u);
}

TEST_F(NameResolverTest, WritesABindingAgainBeforeUsingItSoThatALateDeletionFails) {
  bind("acme/s", kOwnGroup);
  const Directory::Revision old = binding_of("acme/s").revision;
  open(client, {.name = "s"});
  directory.answer();
  resolver.unbind("acme/s", old);
  answer_and_accept();
  EXPECT_GT(binding_of("acme/s").revision, old);
  EXPECT_EQ(logs.opened.at(0).binding.revision, binding_of("acme/s").revision);
}

TEST_F(NameResolverTest, TellsTheLogWhenABindingIsOlderThanItsRestart) {
  bind("acme/s", kOwnGroup);
  placements.learn(kOwnGroup, {.revision = 1, .reset_count = 1});
  open(client, {.name = "s"});
  directory.answer();
  EXPECT_TRUE(logs.opened.at(0).binding.predates_loss);
}

TEST_F(NameResolverTest, ASessionWhoseGroupIsNotInTheClusterIsLostUntilItIsDeleted) {
  directory.put(Membership::kKey, encode_directory_value(context.cluster.membership));
  bind("acme/s", LogId{context.cluster.membership.log_count()});
  open(client, {.name = "s"});
  directory.answer();
  EXPECT_EQ(sent(client), "refused: data_lost");
  open(client, {.name = "s", .erase = true, .claim = wire::kUnclaimed});
  directory.answer();
  EXPECT_EQ(sent(client), "refused: session_deleted");
  open(client, {.name = "s"});
  answer_and_accept();
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(acme.pending_bytes, 0u);
}

TEST_F(NameResolverTest, ASessionOfABrokerThatThisOneHasYetToHearOfIsNeitherLostNorDeleted) {
  Membership grown = context.cluster.membership;
  grown.members.push_back({.name = "three"});
  directory.put(Membership::kKey, encode_directory_value(grown));
  bind("acme/s", LogId{context.cluster.membership.log_count()});
  open(client, {.name = "s"});
  open(client, {.name = "s", .erase = true, .claim = wire::kUnclaimed});
  directory.answer();
  EXPECT_EQ(sent(client), "retry, retry");
  EXPECT_NE(binding_of("acme/s").revision, 0u);
}

TEST_F(NameResolverTest, DeletesANewBindingIfItsChannelOrConnectionHasClosedMeanwhile) {
  const ConnectionId leaving = connect(acme);
  EXPECT_TRUE(resolver.cancel(open(client, {.name = "a"})));
  open(leaving, {.name = "b"});
  connections.on_closed(leaving);
  resolver.on_closed(leaving);
  ASSERT_NE(binding_of("acme/a").revision, 0u);
  directory.answer();
  EXPECT_TRUE(logs.opened.empty());
  EXPECT_EQ(binding_of("acme/a").revision, 0u);
  EXPECT_EQ(binding_of("acme/b").revision, 0u);
}

TEST_F(NameResolverTest, AtItsQuotaATenantBindsNoNameButStillFindsItsOldOnes) {
  acme.tenant.quotas.most.sessions = acme.here.sessions = 1;
  bind("acme/old", kOthersGroup);
  placements.learn(kOthersGroup, {.revision = 1, .primary = BrokerId{1}});
  open(client, {.name = "new"});
  open(client, {.name = "old"});
  EXPECT_EQ(binding_of("acme/new").revision, 0u);
  directory.answer();
  EXPECT_EQ(sent(client), "refused: quota_exceeded, redirect to one:1");
}

TEST_F(NameResolverTest, HasTheClientRetryWhileTheDirectoryOrTheLogIsUnavailable) {
  logs.names[kOwnGroup] = {"acme/known"};
  logs.are_accepting = directory.is_reachable = false;
  open(client, {.name = "known"});
  open(client, {.name = "new"});
  directory.answer();
  EXPECT_EQ(sent(client), "retry, retry");
}

/// It could be a late copy, which would fence a live process or delete its session.
TEST_F(NameResolverTest, RefusesAnOpenWithoutAClaim) {
  logs.names[kOwnGroup] = {"acme/s"};
  for (const bool erase : {false, true})
    resolver.open(
        client,
        {.channel = ++last_channel, .role = wire::Role::subscriber, .name = "s", .instance = 1, .erase = erase});
  resolver.open(client, {.channel = ++last_channel, .role = wire::Role::publisher, .name = "p", .instance = 1});
  EXPECT_EQ(sent(client), "refused: invalid_request, refused: invalid_request, refused: invalid_request");
  EXPECT_TRUE(logs.opened.empty());
}

TEST_F(NameResolverTest, RefusesBadNamesAndMissingRights) {
  open(client, {.name = "two words"});
  acme.tenant.rights.subscribe = false;
  open(client, {.name = "s"});
  EXPECT_EQ(sent(client), "refused: invalid_name, refused: forbidden");
}

TEST_F(NameResolverTest, OnlyAnAdministratorReachesAnotherTenantsSessionAndOnlyToDeleteIt) {
  logs.names[kOwnGroup] = {"rival/s"};
  open(client, {.name = "rival/s", .erase = true});
  directory.answer();
  EXPECT_EQ(sent(client), "refused: no_such_session");
  acme.tenant.rights.administer = true;
  open(client, {.name = "rival/s", .erase = true});
  open(client, {.name = "rival/s"});
  answer_and_accept();
  EXPECT_EQ(logs.opened.at(0).name, "rival/s");
  EXPECT_EQ(logs.opened.at(1).name, "acme/rival/s");
}

TEST_F(NameResolverTest, ALowerRankCannotCreateWhatAHigherOneHasDeleted) {
  logs.names[kOwnGroup] = {"acme/s"};
  open(client, {.name = "s", .erase = true, .rank = 20});
  directory.answer();
  ASSERT_EQ(logs.opened.size(), 1u);
  logs.names[kOwnGroup] = {};

  open(client, {.name = "s", .rank = 10});
  directory.answer();
  EXPECT_EQ(sent(client), "refused: fenced");
  EXPECT_EQ(binding_of("acme/s").revision, 0u);
  open(client, {.name = "other", .rank = 10});
  open(client, {.name = "s", .rank = 20});
  answer_and_accept();
  EXPECT_EQ(logs.opened.size(), 3u);
  EXPECT_EQ(acme.pending_bytes, 0u);
}

TEST_F(NameResolverTest, ADeletionWithoutARankOutranksEveryEarlierConnection) {
  logs.names[kOwnGroup] = {"acme/s"};
  logs.holder = {.instance = 7, .rank = 10};
  directory.revision = 20;
  open(client, {.name = "s", .erase = true, .claim = logs.holder.claim()});
  EXPECT_TRUE(logs.opened.empty());
  directory.answer();
  ASSERT_EQ(logs.opened.size(), 1u);
  logs.names[kOwnGroup] = {};

  open(client, {.name = "s", .rank = 20});
  directory.answer();
  EXPECT_EQ(sent(client), "refused: fenced");
  open(client, {.name = "s", .rank = directory.revision + 1});
  answer_and_accept();
  EXPECT_EQ(logs.opened.size(), 2u);
  EXPECT_EQ(acme.pending_bytes, 0u);
}

TEST_F(NameResolverTest, ALateDeletionWithoutARankOutranksNobody) {
  logs.names[kOwnGroup] = {"acme/s"};
  logs.holder = {.instance = 7, .rank = 10};
  open(client, {.name = "s", .erase = true, .claim = wire::kUnclaimed});
  directory.answer();
  EXPECT_FALSE(directory.values.contains(DeletedRanks::key_of("acme", "acme/s")));
}

/// The rank 20 has deleted the session "s".
class ForgottenDeletion : public NameResolverTest {
 protected:
  void expect_only_rank_20_to_create() {
    const auto create = [this](wire::Rank rank) {
      open(client, {.name = "s", .claim = wire::kUnclaimed, .rank = rank});
      wire::Open accepting = invited_open();
      accepting.rank = rank;
      open(client, accepting);
      directory.answer();
    };
    create(19);
    EXPECT_EQ(sent(client), "refused: fenced");
    ASSERT_TRUE(logs.opened.empty());
    create(20);
    EXPECT_EQ(logs.opened.size(), 1u);
  }
};

TEST_F(ForgottenDeletion, ThatItsListHasDroppedStillStopsALowerRank) {
  DeletedRanks listed;
  listed.note("acme/s", 20);
  for (std::size_t other = 0; other <= DeletedRanks::kMostInAKey; ++other) listed.note(std::to_string(other), 5);
  ASSERT_EQ(listed.rank_of("acme/s"), wire::kNoRank);
  directory.put(DeletedRanks::key_of("acme", "acme/s"), encode_directory_value(listed));
  expect_only_rank_20_to_create();
}

TEST_F(ForgottenDeletion, FromBeforeARebuildStillStopsALowerRank) {
  directory.rebuilt = 20;
  expect_only_rank_20_to_create();
}

TEST_F(ForgottenDeletion, LetsALowerRankFindASessionThatExists) {
  directory.rebuilt = 20;
  bind("acme/other", kOthersGroup);
  placements.learn(kOthersGroup, {.revision = 1, .primary = BrokerId{1}});
  open(client, {.name = "other", .claim = wire::kUnclaimed, .rank = 10});
  directory.answer();
  EXPECT_EQ(sent(client), "redirect to one:1");
}

TEST_F(NameResolverTest, WithoutTheDirectoryARankOpensAKnownSessionButDoesNotDeleteIt) {
  logs.names[kOwnGroup] = {"acme/s"};
  directory.is_reachable = false;
  open(client, {.name = "s", .rank = 20});
  open(client, {.name = "s", .erase = true, .rank = 20});
  directory.answer();
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(sent(client), "retry");
}

TEST_F(NameResolverTest, ADeletionJustAfterTheListWasReadIsNoticed) {
  open(client, {.name = "s", .claim = wire::kUnclaimed, .rank = 10});
  directory.put(DeletedRanks::key_of("acme", "acme/s"), encode_directory_value(DeletedRanks{{{"acme/s", 20}}}));
  wire::Open accepting = invited_open();
  accepting.rank = 10;
  open(client, accepting);
  directory.answer();
  EXPECT_EQ(sent(client), "refused: fenced");
  EXPECT_TRUE(logs.opened.empty());
}

TEST_F(NameResolverTest, CreatesASessionOnlyWhenItsInvitationIsQuoted) {
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  const wire::Open accepting = invited_open();
  EXPECT_TRUE(logs.opened.empty());
  open(client, accepting);
  EXPECT_EQ(logs.opened.at(0).binding.revision, binding_of("acme/s").revision);
  context.clock.now += Invitations::kLifetime;
  resolver.do_housekeeping();
  EXPECT_TRUE(directory.answers.empty());
}

/// The broker has been deposed without knowing it, and its successor has the session.
TEST_F(NameResolverTest, ABindingOutlastsItsInvitationUnlessTheLogShowsThatItIsUnused) {
  bind("acme/s", kOwnGroup);
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  invited_open();
  context.clock.now += Invitations::kLifetime;
  resolver.do_housekeeping();
  directory.answer();
  EXPECT_NE(binding_of("acme/s").revision, 0u);
}

/// The same, but the invitation is accepted, and the log cannot take the session since it has lost its backup.
TEST_F(NameResolverTest, ABindingOutlastsAnInvitationThatItsLogCannotHonour) {
  bind("acme/s", kOwnGroup);
  logs.are_accepting = false;
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  open(client, invited_open());
  directory.answer();
  EXPECT_EQ(sent(client), "retry");
  EXPECT_NE(binding_of("acme/s").revision, 0u);
}

TEST_F(NameResolverTest, AnInvitationDoesNotOutlastARebuildOrAnEpoch) {
  logs.release = std::bind_front(&NameResolver::unbind, &resolver);
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  wire::Open accepting = invited_open();
  resolver.withdraw_invitations();
  open(client, accepting);
  EXPECT_EQ(sent(client), "retry");

  open(client, {.name = "s", .claim = wire::kUnclaimed});
  accepting = invited_open();
  placements.learn(accepting.log, {.revision = 9, .epoch = 9});
  open(client, accepting);
  EXPECT_TRUE(logs.opened.empty());

  context.clock.now += Invitations::kLifetime;
  resolver.do_housekeeping();
  directory.answer();
  EXPECT_EQ(binding_of("acme/s").revision, 0u);
}

/// Another primary may have had the binding deleted in between, and the name may now have a session in another group.
TEST_F(NameResolverTest, ABindingThatWasWrittenInAnEarlierEpochIsNotUsed) {
  bind("acme/old", kOwnGroup);
  open(client, {.name = "old"});
  directory.answer_at(0);
  open(client, {.name = "new"});
  for (const LogId group : {kOwnGroup, kSecondOwnGroup}) placements.learn(group, {.revision = 9, .epoch = 9});
  directory.answer();
  EXPECT_TRUE(logs.opened.empty());
  EXPECT_EQ(sent(client), "retry, retry");
}

/// The second request writes the binding again, and since nobody is left to use it, has it deleted. A session that was
/// then created would have no binding, and its next process might be given a new, empty one.
TEST_F(NameResolverTest, AnInvitationDoesNotOutlastALaterWriteOfItsBinding) {
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  const ChannelKey second = open(connect(acme), {.name = "s", .claim = wire::kUnclaimed});
  directory.answer_at(1);
  resolver.cancel(second);
  open(client, invited_open());
  EXPECT_TRUE(logs.opened.empty());
}

/// If each rival withdrew the invitation of the one before, none of them might ever come back in time.
TEST_F(NameResolverTest, RivalsForANewNameLeaveItsInvitationStanding) {
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  for (int rival = 0; rival < 4; ++rival) open(connect(acme), {.name = "s", .claim = wire::kUnclaimed});
  open(client, invited_open());
  ASSERT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(logs.opened[0].binding.revision, binding_of("acme/s").revision);
  EXPECT_EQ(directory.revision, 1u);
}

TEST_F(NameResolverTest, RivalsForANameWithALeftoverBindingWriteItOnce) {
  bind("acme/s", kOwnGroup);
  for (int rival = 0; rival < 4; ++rival) open(connect(acme), {.name = "s", .claim = wire::kUnclaimed});
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  open(client, invited_open());
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(directory.revision, 2u);
}

TEST_F(NameResolverTest, ASharedInvitationIsGoodOnlyOnce) {
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  const wire::Open late = invited_open();
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  open(client, invited_open());
  for (auto& [log, names] : logs.names) names.clear();  // The session is deleted.
  open(client, late);
  directory.answer();
  EXPECT_EQ(logs.opened.size(), 1u);
}

TEST_F(NameResolverTest, AnInvitationOfAnEarlierEpochIsNotShared) {
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  placements.learn(invited_open().log, {.revision = 9, .epoch = 9});
  open(client, {.name = "s", .claim = wire::kUnclaimed});
  open(client, invited_open());
  EXPECT_EQ(logs.opened.size(), 1u);
}

TEST_F(NameResolverTest, ABindingThatWasWrittenAgainBeforeItsAnswerCameIsNotUsed) {
  open(client, {.name = "s"});
  open(connect(acme), {.name = "s", .erase = true});
  for (int answers = 0; answers < 2; ++answers) directory.answer_at(1);
  ASSERT_EQ(logs.opened.size(), 1u);
  for (auto& [log, names] : logs.names) names.clear();
  resolver.unbind("acme/s", logs.opened[0].binding.revision);
  directory.answer();
  ASSERT_EQ(binding_of("acme/s").revision, 0u);
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(sent(client), "retry");
}

TEST(DeletedRanks, KeepsOnlyTheLatestDeletions) {
  DeletedRanks listed;
  for (wire::Rank rank = 1; rank <= DeletedRanks::kMostInAKey + 1; ++rank) listed.note(std::to_string(rank), rank);
  listed.note("3", 99);
  EXPECT_EQ(listed.rank_of("1"), wire::kNoRank);
  EXPECT_EQ(listed.rank_of("2"), 2u);
  EXPECT_EQ(listed.rank_of("3"), 99u);
}

TEST_F(NameResolverTest, ClosesAConnectionThatReusesAChannel) {
  open(client, {.name = "a"});
  --last_channel;
  open(client, {.name = "b"});
  EXPECT_EQ(sent(client), "closed: protocol_error");
}

TEST_F(NameResolverTest, AnUnloadedTenantMayDeleteASessionButNotOpenIt) {
  logs.names[kOwnGroup] = {"acme/s"};
  context.tenants.shedder.on_matching_overload("acme", context.clock.now);
  open(client, {.name = "s", .erase = true});
  open(client, {.name = "s"});
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(sent(client), "closed: unavailable");
}

TEST_F(NameResolverTest, AnOpenThatWaitsForTheDirectoryASecondTimeStillCounts) {
  directory.put("publishers/p", encode_directory_value(NameBinding{kStream}));
  acme.tenant.rights.publish = acme.tenant.rights.public_names = true;
  const std::string advertisement(10'000, ' ');
  resolver.open(client, {.channel = 1,
                         .role = wire::Role::publisher,
                         .name = "p",
                         .instance = 1,
                         .advertisement = advertisement,
                         .claim = wire::kUnclaimed});
  directory.answers.front()();
  directory.answers.pop_front();
  ASSERT_TRUE(logs.opened.empty());
  EXPECT_GT(acme.pending_bytes, advertisement.size());
  directory.answer();
  EXPECT_EQ(logs.opened.size(), 1u);
  EXPECT_EQ(acme.pending_bytes, 0u);
}

}  // namespace
}  // namespace weir
