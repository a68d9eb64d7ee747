#include "core/transit/stream/stream_writer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/log/settings.h"
#include "protocol/publication.h"
#include "tests/support/known_issue.h"
#include "tests/support/test_primary.h"

namespace weir {
namespace {

wire::Claim claim_of_feed(const StreamWriter& writer) {
  return writer.knows("feed") ? writer.publisher_table().find("feed")->holder().claim() : wire::kUnclaimed;
}

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChannelKey kFirst{ConnectionId{1}, 1};
constexpr ChannelKey kSecond{ConnectionId{2}, 1};

Event reading(std::int64_t celsius) { return Event().set("celsius", celsius); }

std::string describe(const wire::Opened& opened) { return fmt::format("opened after {}", opened.taken); }
std::string describe(const wire::Answered& answered) {
  return fmt::format("answered {}{}", answered.through, answered.is_awaited ? " awaited" : "");
}
std::string describe(const wire::Refused& refused) {
  return fmt::format("refused {}-{} {}", refused.first, refused.last, name_of(refused.code));
}
std::string describe(const wire::Ended& ended) { return fmt::format("ended {}", name_of(ended.code)); }
std::string describe(const wire::Redirect&) { return "redirected"; }

/// The connections to the publishers, whose output the tests read.
struct Clients : Network {
  ConnectionId dial(std::string_view) override { return {}; }
  Buffer& output(ConnectionId connection) override { return outputs[connection]; }
  std::size_t backlog(ConnectionId) const override { return 0; }
  void pause_input(ConnectionId connection, bool paused) override { is_paused[connection] = paused; }
  void close(ConnectionId) override {}
  std::size_t partial_bytes(ConnectionId) const override { return arrived_bytes; }

  std::size_t arrived_bytes = 0;
  std::map<ConnectionId, Buffer> outputs;
  std::map<ConnectionId, bool> is_paused;
};

class StreamWriterTest : public testing::Test, protected TestPrimary {
 protected:
  StreamWriterTest() {
    writer.emplace(primary.context(), clients, *primary.replica);
    primary.work = [this] {
      if (writer) writer->work();
    };
  }

  /// Runs for long enough to save what can be saved, and returns what that client has been told meanwhile.
  std::vector<std::string> replies_to(ChannelKey key) {
    run_for(50ms);
    std::vector<std::string> replies;
    read_all<wire::Opened, wire::Answered, wire::Refused, wire::Ended, wire::Redirect>(
        clients.output(key.connection), [&](const auto& reply) { replies.push_back(describe(reply)); });
    return replies;
  }

  std::vector<std::string> open(ChannelKey key, wire::Open open) {
    open.name = "feed";
    if (open.claim == wire::kNoClaim) open.claim = claim_of_feed(*writer);
    writer->open(key, open, nullptr);
    return replies_to(key);
  }

  void publish(ChannelKey key, std::uint64_t first, const std::vector<Event>& events) {
    Buffer bytes;
    for (const Event& event : events) {
      bytes.append_varint(event.bytes().size());
      bytes.append(event.bytes());
    }
    ASSERT_TRUE(writer->publish(key, {.channel = key.channel, .first = first, .events = bytes.view()}));
  }

  /// The number in the ID of each event in the log.
  std::vector<std::uint64_t> logged() {
    std::vector<std::uint64_t> numbers;
    LocalLog& log = primary.replica->local_log();
    flow::EventWriter batch;
    for (auto entry = log.after(log.trimmed()); entry != log.end(); ++entry)
      StreamEntry::read(log.body(*entry)).append_events(entry->offset, batch);
    flow::EventList events;
    events.add({.events = batch.view()});
    for (std::size_t index = 0; index < events.size(); ++index) numbers.push_back(events[index].publication.number);
    return numbers;
  }

  Clients clients;
  std::optional<StreamWriter> writer;
};

TEST_F(StreamWriterTest, AHolderKeepsItsNameOnlyWhileItsUnfinishedFrameGrows) {
  ASSERT_THAT(open(kFirst, {.instance = 1, .is_standby = true}), ElementsAre("opened after 0"));
  open(kSecond, {.instance = 2, .is_standby = true});
  for (; clients.arrived_bytes < 100; ++clients.arrived_bytes) ASSERT_THAT(replies_to(kFirst), IsEmpty());
  run_for(2s);
  EXPECT_THAT(replies_to(kFirst), testing::Contains("redirected"));
}

TEST_F(StreamWriterTest, AnswersOnlyOnceEventsAreOnBothDisks) {
  ASSERT_THAT(open(kFirst, {.instance = 1}), ElementsAre("opened after 0"));
  std::uint64_t request = 0;
  for (ReplicaGroup::Process* holder : {&primary, &backup}) {
    holder->does_disk_hang = true;
    publish(kFirst, ++request, {reading(1)});
    EXPECT_THAT(replies_to(kFirst), IsEmpty());
    holder->does_disk_hang = false;
    EXPECT_THAT(replies_to(kFirst), ElementsAre(fmt::format("answered {}", request)));
  }
}

TEST_F(StreamWriterTest, ALowerRankNeverTakesAName) {
  open(kFirst, {.instance = 1, .rank = 20});
  run_for(Handovers::kShortestWait);
  ASSERT_THAT(open(kFirst, {.instance = 1, .rank = 20}), ElementsAre("opened after 0"));
  EXPECT_THAT(open(kSecond, {.instance = 2, .rank = 10}), ElementsAre("ended fenced"));
  publish(kFirst, 1, {reading(1)});
  EXPECT_THAT(replies_to(kFirst), ElementsAre("answered 1"));
  writer->close(kFirst, {});
  EXPECT_THAT(open(kSecond, {.instance = 2, .rank = 10}), ElementsAre("ended fenced"));
}

TEST_F(StreamWriterTest, RankedProcessesTakeANameInTurn) {
  constexpr ChannelKey kThird{ConnectionId{3}, 1};
  const wire::Open first{.instance = 1, .rank = 10}, second{.instance = 2, .rank = 11},
      third{.instance = 3, .rank = 30};
  // The first one's Open has been overtaken.
  EXPECT_THAT(open(kSecond, second), ElementsAre("redirected"));
  EXPECT_THAT(open(kThird, third), ElementsAre("redirected"));
  EXPECT_THAT(open(kFirst, first), ElementsAre("redirected"));
  run_for(Handovers::kShortestWait);
  EXPECT_THAT(open(kSecond, second), ElementsAre("redirected"));
  ASSERT_THAT(open(kFirst, first), ElementsAre("opened after 0"));

  EXPECT_THAT(open(kSecond, second), ElementsAre("redirected"));
  publish(kFirst, 1, {reading(1)});
  EXPECT_THAT(replies_to(kFirst), ElementsAre("answered 1", "answered 1 awaited"));
  writer->close(kFirst, {});
  EXPECT_THAT(open(kThird, third), ElementsAre("redirected"));
  EXPECT_THAT(open(kSecond, second), ElementsAre("opened after 0"));

  // A holder that has gone quiet is not waited for.
  run_for(Handovers::kSilence / 2);
  EXPECT_THAT(open(kThird, third), ElementsAre("redirected"));
  run_for(Handovers::kSilence / 2);
  EXPECT_THAT(open(kThird, third), ElementsAre("opened after 0"));
  EXPECT_THAT(replies_to(kSecond), ElementsAre("ended fenced"));
}

/// This shows a known issue, so its last check is expected to fail.
TEST_F(StreamWriterTest, ALowerRankWhoseOpenIsHeldUpIsNotYetWaitedFor) {
  open(kSecond, {.instance = 2, .rank = 20});
  run_for(Handovers::kShortestWait);
  open(kSecond, {.instance = 2, .rank = 20});
  EXPECTED_TO_FAIL(EXPECT_THAT(open(kFirst, {.instance = 1, .rank = 10}), ElementsAre("opened after 0")),
                   "ended fenced");
}

/// Both disks go back to before a publisher's last events. Returns the last ID that those used, and the first that the
/// next process uses.
std::pair<std::uint64_t, std::uint64_t> ids_around_a_restore(std::uint64_t lost_events, Duration taking = {}) {
  ReplicaGroup group([] { return std::make_unique<PublisherTable>(); });
  const std::array holders{group.holders()[0], group.holders()[1]};
  const auto open_as = [&](std::uint64_t instance) -> const PublisherTable::Publisher& {
    for (const BrokerId holder : holders) group.start(holder);
    group.run_for(5s);
    ReplicaGroup::Process& primary = group[holders[0]];
    Clients clients;
    StreamWriter writer(primary.context(), clients, *primary.replica);
    writer.open(kFirst, {.name = "feed", .instance = instance, .claim = claim_of_feed(writer)}, nullptr);
    group.run_for(1s);
    return *static_cast<const PublisherTable&>(primary.replica->state_machine()).find("feed");
  };
  const PublisherTable::Publisher& earlier = open_as(1);
  const std::array backups{group[holders[0]].disk().files, group[holders[1]].disk().files};

  // One note stands for all those events.
  Buffer notes, entry;
  wire::write(notes, PublisherTable::RequestsTaken{"feed", lost_events, lost_events});
  entry.append_varint(notes.size());
  entry.append(notes.view());
  group[holders[0]].replica->append(entry.view());
  group.run_for(1s);
  const std::uint64_t last_used = earlier.id_base + earlier.outcomes.taken;
  group.time_of_day += taking;

  for (const std::size_t index : {0, 1}) {
    MemoryDisk& disk = group[holders[index]].disk();
    group.kill(holders[index]);
    disk.files = backups[index];
  }
  return {last_used, open_as(2).id_base + 1};
}

constexpr std::uint64_t kIdsSkippedByARecovery = std::uint64_t{1} << 38;

TEST(RestoredStream, GivesNoIdAgainUpToTheNumberThatARecoverySkipsThoughTheClockHasStopped) {
  const auto [last_used, next] = ids_around_a_restore(kIdsSkippedByARecovery);
  EXPECT_EQ(last_used, kIdsSkippedByARecovery);
  EXPECT_GT(next, last_used);
}

TEST(RestoredStream, GivesNoIdAgainThoughAPublisherHasUsedOneEveryNanosecond) {
  constexpr std::int64_t kUsed = 2 * kIdsSkippedByARecovery;
  const auto [last_used, next] = ids_around_a_restore(kUsed, /*taking=*/kUsed * 1ns);
  EXPECT_GT(next, last_used);
}

TEST_F(StreamWriterTest, ALowerRankWithALongBacklogIsLeftToFinishAndIsToldThatItIsAwaited) {
  ASSERT_THAT(open(kFirst, {.instance = 1, .rank = 1}), ElementsAre("opened after 0"));
  for (std::uint64_t number = 1; number <= 20; ++number) {
    publish(kFirst, number, {reading(1)});
    run_for(Handovers::kSilence / 2);
    ASSERT_THAT(open(kSecond, {.instance = 2, .rank = 2}), ElementsAre("redirected"));
  }
  EXPECT_THAT(replies_to(kFirst), testing::Contains("answered 20 awaited"));
  writer->close(kFirst, {});
  EXPECT_THAT(open(kSecond, {.instance = 2, .rank = 2}), ElementsAre("opened after 0"));
}

/// That is how a gateway keeps the name for a SEND that it is holding back.
TEST_F(StreamWriterTest, ALowerRankKeepsItsTurnByPublishingNoEvents) {
  ASSERT_THAT(open(kFirst, {.instance = 1, .rank = 1}), ElementsAre("opened after 0"));
  for (int count = 0; count < 6; ++count) {
    publish(kFirst, 1, {});
    run_for(Handovers::kSilence / 2);
    ASSERT_THAT(open(kSecond, {.instance = 2, .rank = 2}), ElementsAre("redirected"));
  }
  EXPECT_THAT(replies_to(kFirst), testing::Contains("answered 0 awaited"));
}

TEST_F(StreamWriterTest, ALowerRankThatWaitedAtItsGatewayForTheHolderIsNotOvertaken) {
  constexpr ChannelKey kThird{ConnectionId{3}, 1};
  const wire::Open third{.instance = 3, .rank = 3};
  open(kFirst, {.instance = 1, .rank = 1});
  open(kThird, third);
  run_for(2 * Handovers::kShortestWait);
  writer->close(kFirst, {});
  EXPECT_THAT(open(kThird, third), ElementsAre("redirected"));
  EXPECT_THAT(open(kSecond, {.instance = 2, .rank = 2}), ElementsAre("opened after 0"));
}

TEST_F(StreamWriterTest, ALowerRankIsGivenTimeToComeBackAfterALostConnectionOrAFailover) {
  const wire::Open again{.instance = 1, .resuming = true, .rank = 1}, next{.instance = 2, .rank = 2};
  open(kFirst, {.instance = 1, .rank = 1});
  writer->disconnect(kFirst.connection);
  EXPECT_THAT(open(kSecond, next), ElementsAre("redirected"));
  EXPECT_THAT(open(kFirst, again), ElementsAre("opened after 0"));

  writer.emplace(primary.context(), clients, *primary.replica);
  EXPECT_THAT(open(kSecond, next), ElementsAre("redirected"));
  run_for(Handovers::kReturnTime);
  EXPECT_THAT(open(kSecond, next), ElementsAre("opened after 0"));
}

TEST_F(StreamWriterTest, PutsTheEventsOfOneTurnInOneEntry) {
  open(kFirst, {.instance = 1});
  const Offset head = primary.replica->local_log().head();
  publish(kFirst, 1, {reading(1), reading(2)});
  publish(kFirst, 3, {reading(3)});
  run_for(1ms);
  EXPECT_EQ(primary.replica->local_log().head(), head + 1);
  EXPECT_THAT(logged(), ElementsAre(1, 2, 3));
}

TEST_F(StreamWriterTest, RefusesOnlyTheEventsThatAreOutsideTheAdvertisement) {
  open(kFirst, {.instance = 1, .advertisement = "celsius < 10"});
  publish(kFirst, 1, {reading(1), reading(20), reading(30), reading(4)});
  EXPECT_THAT(replies_to(kFirst), ElementsAre("refused 2-3 outside_advertisement", "answered 4"));
  EXPECT_THAT(logged(), ElementsAre(1, 4));
}

TEST_F(StreamWriterTest, RefusesEventsWhileEitherDiskIsFull) {
  open(kFirst, {.instance = 1});
  std::uint64_t request = 0;
  for (ReplicaGroup::Process* holder : {&primary, &backup}) {
    holder->disk().is_full = true;
    run_for(500ms);
    publish(kFirst, ++request, {reading(1)});
    EXPECT_THAT(replies_to(kFirst), ElementsAre(fmt::format("refused {0}-{0} disk_full", request)));
    holder->disk().is_full = false;
  }
  EXPECT_THAT(logged(), IsEmpty());
}

TEST_F(StreamWriterTest, DropsWhatTheNameHasGotBeyondButStillRefusesBadEvents) {
  open(kFirst, {.instance = 1, .sequence = "celsius"});
  publish(kFirst, 1, {reading(-3), reading(5), reading(5), reading(4), Event().set("celsius", 9.5), reading(6)});
  EXPECT_THAT(replies_to(kFirst), ElementsAre("refused 3-4 duplicate", "refused 5-5 invalid_event", "answered 6"));
  open(kSecond, {.instance = 2, .advertisement = "celsius > 0", .sequence = "celsius"});
  publish(kSecond, 1, {reading(0), reading(6), reading(7)});
  EXPECT_THAT(replies_to(kSecond),
              ElementsAre("refused 1-1 outside_advertisement", "refused 2-2 duplicate", "answered 3"));
  EXPECT_EQ(logged().size(), 4u);
}

TEST_F(StreamWriterTest, EventsWithSequenceNumbersWaitForAFullDisk) {
  open(kFirst, {.instance = 1, .sequence = "celsius"});
  backup.disk().is_full = true;
  run_for(500ms);
  publish(kFirst, 1, {reading(1)});
  EXPECT_THAT(replies_to(kFirst), IsEmpty());
  backup.disk().is_full = false;
  run_for(500ms);
  EXPECT_THAT(replies_to(kFirst), ElementsAre("redirected"));
  EXPECT_THAT(open(kSecond, {.instance = 1, .resuming = true, .sequence = "celsius"}), ElementsAre("opened after 0"));
  publish(kSecond, 1, {reading(1)});
  EXPECT_THAT(replies_to(kSecond), ElementsAre("answered 1"));
}

TEST_F(StreamWriterTest, TellsAPublisherThatReconnectsTheOutcomesThatItMissed) {
  open(kFirst, {.instance = 1, .advertisement = "celsius < 10"});
  publish(kFirst, 1, {reading(1), reading(20), reading(3)});
  writer->disconnect(kFirst.connection);
  EXPECT_THAT(open(kSecond, {.instance = 1, .resuming = true}),
              ElementsAre("opened after 3", "refused 2-2 outside_advertisement", "answered 3"));
  EXPECT_THAT(logged(), ElementsAre(1, 3));
}

TEST_F(StreamWriterTest, ANewProcessFencesOutTheOldOneAndDoesNotReuseItsIds) {
  open(kFirst, {.instance = 1});
  publish(kFirst, 1, {reading(1), reading(2)});
  ASSERT_THAT(replies_to(kFirst), ElementsAre("answered 2"));
  EXPECT_THAT(open(kSecond, {.instance = 2}), ElementsAre("opened after 0"));
  EXPECT_THAT(replies_to(kFirst), ElementsAre("ended fenced"));
  EXPECT_THAT(open(kFirst, {.instance = 1, .resuming = true}), ElementsAre("ended fenced"));
  publish(kSecond, 1, {reading(3)});
  EXPECT_THAT(replies_to(kSecond), ElementsAre("answered 1"));
  EXPECT_THAT(logged(), ElementsAre(1, 2, 3));
}

TEST_F(StreamWriterTest, DoesNotReportDataLossUntilItHasProvedThatItIsStillThePrimary) {
  backup.is_paused = true;
  EXPECT_THAT(open(kFirst, {.instance = 1, .resuming = true}), IsEmpty());
  backup.is_paused = false;
  EXPECT_THAT(replies_to(kFirst), ElementsAre("ended data_lost"));
}

TEST_F(StreamWriterTest, EndsAPublisherThatSkipsARequest) {
  open(kFirst, {.instance = 1});
  publish(kFirst, 2, {reading(1)});
  EXPECT_THAT(replies_to(kFirst), ElementsAre("ended protocol_error"));
  EXPECT_THAT(logged(), IsEmpty());
}

TEST_F(StreamWriterTest, QueuesEventsWhileTheLogIsCongestedAndTakesThemAllBeforeClosing) {
  constexpr std::uint64_t kEvents = 20;
  open(kFirst, {.instance = 1});
  primary.context().settings[setting::unsaved_bytes] = 1;
  backup.does_disk_hang = true;
  for (std::uint64_t request = 1; request <= kEvents; ++request) {
    publish(kFirst, request, {reading(1)});
    run_for(1ms);
  }
  writer->close(kFirst, {.graceful = true});
  EXPECT_LT(logged().size(), kEvents);
  EXPECT_FALSE(clients.is_paused[kFirst.connection]);

  backup.does_disk_hang = false;
  const std::vector<std::string> replies = replies_to(kFirst);
  ASSERT_GE(replies.size(), 2u);
  EXPECT_THAT(std::vector(replies.end() - 2, replies.end()), ElementsAre("answered 20", "ended closed"));
  EXPECT_EQ(logged().size(), kEvents);
}

/// Its publisher has ignored its window while the log was congested, and has been asked to send the rest again.
class AskedToResend : public StreamWriterTest {
 protected:
  static constexpr std::uint64_t kEvents = 20;

  AskedToResend() {
    open(kFirst, {.instance = 1});
    primary.context().settings[setting::unsaved_bytes] = 1;
    backup.does_disk_hang = true;
    for (std::uint64_t request = 1; request <= kEvents; ++request) publish(kFirst, request, {large});
    writer->close(kFirst, {.graceful = true});
    EXPECT_THAT(replies_to(kFirst), IsEmpty());
    backup.does_disk_hang = false;
    run_for(100ms);
    const std::vector<std::string> replies = replies_to(kFirst);
    EXPECT_THAT(replies, testing::Contains("redirected").Times(1));
    EXPECT_THAT(replies, testing::Not(testing::Contains("ended closed")));
    EXPECT_FALSE(clients.is_paused[kFirst.connection]);
  }
  bool is_standby_released_within(Duration time) {
    open(kSecond, {.instance = 2, .is_standby = true});
    run_for(time);
    return std::ranges::count(replies_to(kSecond), "redirected") > 0;
  }

  const Event large = Event().set_payload(std::string(1 << 20, 'x'));
};

TEST_F(AskedToResend, APublisherGoesOnAfterWhatWasTaken) {
  const std::uint64_t taken = logged().size();
  ASSERT_LT(taken, kEvents);
  publish(kFirst, taken + 1, {reading(1)});
  const ChannelKey again{kFirst.connection, 2};
  EXPECT_THAT(open(again, {.instance = 1, .resuming = true, .answered = taken}),
              ElementsAre(fmt::format("opened after {}", taken)));
  for (std::uint64_t request = taken + 1; request <= kEvents; ++request) {
    publish(again, request, {large});
    run_for(20ms);
  }
  EXPECT_EQ(logged().size(), kEvents);
}

TEST_F(AskedToResend, AHolderKeepsItsNameUntilItHasHeard) {
  writer->note_open(kFirst.connection, /*instance=*/7);
  EXPECT_FALSE(is_standby_released_within(20s));
  writer->close(kFirst, {});
  EXPECT_THAT(replies_to(kSecond), ElementsAre("redirected"));
}

TEST_F(AskedToResend, AHolderWhoseOpenNeverReachesTheStreamIsGivenUp) {
  writer->note_open(kFirst.connection, /*instance=*/1);
  EXPECT_TRUE(is_standby_released_within(2 * Handovers::kReturnTime));
}

TEST_F(StreamWriterTest, RedirectsItsPublishersWhenItIsDestroyed) {
  open(kFirst, {.instance = 1});
  writer.reset();
  EXPECT_THAT(replies_to(kFirst), ElementsAre("redirected"));
}

/// Tenants with public names take turns under one name.
class SharedName : public StreamWriterTest {
 protected:
  SharedName() { primary.context().tenants.operator_hash = "secure"; }

  Account& account(const std::string& tenant) {
    Account& account = primary.context().tenants.accounts[tenant];
    account.name = tenant;
    return account;
  }
  void publish_keys_as(const std::string& tenant, std::int64_t first, std::int64_t end) {
    const ChannelKey key{ConnectionId{++instance}, 1};
    writer->open(key, {.name = "feed", .instance = instance, .claim = claim_of_feed(*writer), .key = "celsius"},
                 &account(tenant));
    run_for(50ms);
    for (std::int64_t celsius = first; celsius < end; ++celsius) publish(key, 1 + celsius - first, {reading(celsius)});
    run_for(1s);
  }
  static std::size_t values_in(const PublisherTable& table) {
    const auto& tables = table.last_values().tables();
    return tables.empty() ? 0 : tables.begin()->second.values.size();
  }

  std::uint32_t instance = 0;
};

TEST_F(SharedName, DeletingATenantDropsOnlyTheValuesThatItPublished) {
  publish_keys_as("exchange", 0, 10);
  publish_keys_as("vendor", 9, 12);
  ++account("vendor").tenant.deletions;
  run_for(2s);
  EXPECT_EQ(values_in(writer->publisher_table()), 9u);
}

TEST_F(SharedName, ADeletedTenantsValuesGoWhoeverHasTheNameSince) {
  publish_keys_as("vendor", 0, 5000);
  ++account("vendor").tenant.deletions;
  publish_keys_as("vendor", 4999, 5001);
  run_for(2s);
  EXPECT_EQ(values_in(writer->publisher_table()), 2u);
}

TEST_F(SharedName, ASnapshotOfTheStreamKeepsEachValuesOwner) {
  publish_keys_as("exchange", 0, 10);
  publish_keys_as("vendor", 9, 12);
  Buffer parts;
  for (StateMachine::Cursor cursor; !writer->publisher_table().write_snapshot_part(parts, cursor);) {
  }
  PublisherTable restored;
  restored.read_snapshot(parts.view());
  std::map<std::string, std::uint64_t> values;
  for (const LastValues::Share& share : restored.last_values().tables().at("feed").shares)
    values[share.tenant] += share.values;
  EXPECT_THAT(values, ElementsAre(testing::Pair("exchange", 9), testing::Pair("vendor", 3)));
}

std::string owner_after_an_upgrade(const PublisherTable& source) {
  Buffer parts;
  for (StateMachine::Cursor cursor; !source.write_snapshot_part(parts, cursor);) {
  }
  const auto& values = source.last_values().tables().at("feed").values;
  wire::write(parts, PublisherTable::LastValue{values.begin()->second.stored});  // As format 5 wrote it.
  PublisherTable restored;
  restored.read_snapshot(parts.view());
  const LastValues::Table& table = restored.last_values().tables().at("feed");
  return table.shares[table.values.begin()->second.share].tenant;
}

TEST_F(SharedName, AValueOfFormat5BelongsToTheLastProcessIfItsIdShowsThat) {
  publish_keys_as("exchange", 0, 1);
  publish_keys_as("vendor", 0, 1);
  EXPECT_EQ(owner_after_an_upgrade(writer->publisher_table()), "vendor");
}

TEST_F(SharedName, AValueOfFormat5HasNoOwnerIfAnEarlierProcessPublishedIt) {
  publish_keys_as("vendor", 0, 0);
  publish_keys_as("vendor", 0, 1);
  publish_keys_as("vendor", 0, 0);
  EXPECT_EQ(owner_after_an_upgrade(writer->publisher_table()), "");
}

TEST_F(SharedName, AValueThatWasStoredWithNoOwnerIsNotTakenForTheHolders) {
  publish_keys_as("vendor", 0, 1);
  publish_keys_as("exchange", 0, 1);
  publish_keys_as("vendor", 0, 0);
  EXPECT_EQ(owner_after_an_upgrade(writer->publisher_table()), "");
}

}  // namespace
}  // namespace weir
