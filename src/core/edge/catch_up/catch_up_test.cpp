#include "core/edge/catch_up/catch_up.h"

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;

using State = Session::State;

struct CatchUpTest : CatchUpFixture {
  CatchUpTest() {
    add_filter(*session, 7, "x > 0");
    group->write_offsets(*session, offsets.current());
    catch_up.note_sent(*session, offsets.current());
  }

  void on_progress(Session&) override { ++times_reported; }
  void replay() {
    context.clock.now += context.settings[setting::heartbeat];
    catch_up.start_replays();
    catch_up.work();
    dispatcher.sweep();
  }

  const SessionRef session = add_session("s");
  int times_reported = 0;
};

TEST_F(CatchUpTest, AResumingProcessGoesOnFromItsPositionAndMustStillConfirmThat) {
  deliver(1);
  dispatcher.writer().take_unconfirmed(*session->connection);
  session->options.position = catch_up.position_tokens().make();
  catch_up.expect(*session, /*is_resuming=*/true);
  EXPECT_EQ(*session->progress().sent, *offsets.current());
  EXPECT_TRUE(dispatcher.writer().take_unconfirmed(*session->connection));
}

TEST_F(CatchUpTest, APositionIsIgnoredIfItIsAlteredOrAnotherClustersOrANewProcessBringsIt) {
  deliver(1);
  const std::string foreign = catch_up.position_tokens().make();
  ++context.cluster.membership.identity;
  const std::string own = catch_up.position_tokens().make();
  std::string altered = own;
  altered.back() ^= 1;
  for (const auto& [token, is_resuming] :
       {std::pair(foreign, true), {altered, true}, {own + 'x', true}, {own, false}}) {
    session->options.position = token;
    catch_up.expect(*session, is_resuming);
    EXPECT_EQ(session->progress().sent, session->logged());
  }
}

TEST_F(CatchUpTest, ASessionOnAFullConnectionIsSentWhatItMissedOnceItsClientHasRead) {
  deliver(1);
  clients.unread[kClient] = context.settings[setting::client_backlog_bytes] + 1;
  catch_up.on_connection_full(*session->connection);
  for (const int x : {1, 0, 1}) deliver(x);
  replay();
  EXPECT_EQ(session->state, State::behind);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7"));

  clients.unread.clear();
  replay();
  EXPECT_EQ(session->state, State::live);
  EXPECT_EQ(times_reported, 1);
  deliver(1);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 102 to 1:7", "event 104 to 1:7", "event 105 to 1:7"));
  EXPECT_EQ(catch_up.buffered_bytes(), 0u);
}

TEST_F(CatchUpTest, EachMemberOfAReplayGroupIsSentOnlyWhatItLacks) {
  const SessionRef later = add_session("later", {kOtherClient, 1});
  add_filter(*later, 8, "x > 0");
  catch_up.fall_behind(*session, offsets.current());
  deliver(1);
  catch_up.fall_behind(*later, offsets.current());
  deliver(1);
  replay();
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7", "event 102 to 1:7"));
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre("event 101 to 1:8", "event 102 to 1:8"));
}

TEST_F(CatchUpTest, AReaderThatConfirmsPartOfAReplayedBatchHasThatPartSaved) {
  context.settings[setting::chunk_bytes] = 1024;
  catch_up.fall_behind(*session, offsets.current());
  const std::string event(Event().set("x", 1).set_payload(std::string(200, 'p')).bytes());
  flow::EventWriter writer;
  wire::Dictionary dictionary;
  for (std::uint64_t number = 1; number <= 6; ++number) {  // Two entries of three events each.
    const wire::Publication publication{"publisher", number, event};
    writer.add({head + (number + 2) / 3, publication, dictionary.of(publication)});
  }
  send_batch({.to = head + 2, .events = writer.view()});
  catch_up.after_live_delivery(deliver_live());
  replay();
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 1 to 1:7", "event 2 to 1:7", "event 3 to 1:7", "checkpoint 1",
                                                 "event 4 to 1:7", "event 5 to 1:7", "event 6 to 1:7", "checkpoint 2"));

  struct : Checkpoints::Listener {
    void on_batch_confirmed(Session&, const OffsetVector&) override {}
  } no_changes;
  confirm(1, no_changes);
  save();
  EXPECT_THAT(*session->record().cursor, ElementsAre(kFirstHead + 1));
}

TEST_F(CatchUpTest, AsksThePrimaryForWhatCameBeforeTheBuffer) {
  deliver(1);
  catch_up.fall_behind(*session, offset_vector_at({kFirstHead}));
  deliver(1);
  replay();
  replay();
  std::vector<std::pair<Offset, Offset>> ranges;
  read_sent<flow::Attach>([&](const flow::Attach& attach) { ranges.emplace_back(attach.from, attach.until); });
  EXPECT_THAT(ranges, ElementsAre(testing::Pair(100, 101)));
  EXPECT_EQ(session->state, State::catching_up);
}

TEST_F(CatchUpTest, LostEventsStopOnlyTheSessionsThatMayHaveBeenOwedThem) {
  const SessionRef without_filters = add_session("new", {kOtherClient, 1});
  deliver(0);
  const Offset before = head;
  send_batch({.to = head + 5, .lost = true});
  replay();
  flow::Id flow = 0;
  read_sent<flow::Attach>([&](const flow::Attach& attach) { flow = attach.flow; });
  flows.receive(self, flow::Batch{.flow = flow, .from = before, .to = head, .lost = true});
  replay();
  deliver(1);
  replay();
  EXPECT_THAT(*offsets.reached(*session), ElementsAre(kStoppedAtGap));
  EXPECT_THAT(clients.read(kClient), testing::IsEmpty());
  EXPECT_EQ(without_filters->state, State::live);
}

/// It removed its last filter while it was behind, and then met the gap.
TEST_F(CatchUpTest, ASessionWithAGapAndNoFiltersStaysBehindWhenItIsOpenedAgain) {
  const SessionRef emptied = add_session("emptied", {kOtherClient, 1});
  group->write_offsets(*emptied, offset_vector_at({kStoppedAtGap}));
  emptied->set_state(State::joining);
  catch_up.expect(*emptied, /*is_resuming=*/false);
  catch_up.join(*emptied);
  EXPECT_EQ(emptied->state, State::behind);
}

/// It may wait for long, since it is not ended until every stream has answered a fence.
TEST_F(CatchUpTest, ASessionThatHasStoppedAtAGapIsNotReplayedWhileThereIsNothingToSendIt) {
  catch_up.fall_behind(*session, offsets.current());
  send_batch({.to = head + 5, .lost = true});
  replay();
  flow::Id flow = 0;
  read_sent<flow::Attach>([&](const flow::Attach& attach) { flow = attach.flow; });
  flows.receive(self, flow::Batch{.flow = flow, .from = kFirstHead, .to = head, .lost = true});
  replay();
  ASSERT_THAT(*offsets.reached(*session), ElementsAre(kStoppedAtGap));
  times_reported = 0;
  for (int turn = 0; turn < 10; ++turn) replay();
  EXPECT_EQ(times_reported, 0);
}

}  // namespace
}  // namespace weir
