#include "core/edge/progress/checkpoints.h"

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct CheckpointsTest : DeliveryFixture, Checkpoints::Listener {
  CheckpointsTest() {
    add_filter(*session, 7, "x > 0");
    group->write_offsets(*session, offsets.current());
  }

  void on_batch_confirmed(Session&, const OffsetVector& at) override { confirmed.push_back(at->front()); }
  void add_batch() {
    checkpoints.add(*session, CheckpointItem::Kind::change_batch, offsets.current());
    checkpoints.send(*this);
  }
  void routine_round() {
    context.clock.now += context.settings[setting::checkpoint];
    checkpoints.add_routine_items();
    checkpoints.send(*this);
  }
  wire::Checkpoint last_checkpoint() {
    wire::Checkpoint last;
    Bytes frames = clients.output(kClient).view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<wire::Checkpoint>(frame, [&](const wire::Checkpoint& sent) { last = sent; });
    return last;
  }
  Offset stored() {
    group->flush();
    return session->record().cursor->front();
  }

  const SessionRef session = add_session("s");
  std::vector<Offset> confirmed;
};

TEST_F(CheckpointsTest, StoresOnlyTheOffsetsThatTheClientHasConfirmed) {
  deliver(1);
  routine_round();
  deliver(1);
  routine_round();
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7", "checkpoint 1", "event 102 to 1:7"));
  EXPECT_EQ(stored(), 100u);
  confirm(1, *this);
  EXPECT_EQ(stored(), 101u);
}

TEST_F(CheckpointsTest, RoutineProgressSharesAnEntryWithLaterProgressButHoldsUpNothingElse) {
  const auto entries_after_progress = [&] {
    deliver(0);
    checkpoints.add(*session, CheckpointItem::Kind::routine, offsets.current());
    checkpoints.send(*this);
    checkpoints.flush_groups();
    return group->log().head();
  };
  group->flush();
  const Offset first = entries_after_progress();
  context.clock.next_turn = kNever;
  for (int round = 0; round < 10; ++round) EXPECT_EQ(entries_after_progress(), first);
  ASSERT_LE(context.clock.next_turn, context.clock.now + 50ms);
  context.clock.now += 50ms;
  checkpoints.flush_groups();
  EXPECT_THAT(*session->record().cursor, ElementsAre(111));

  group->write_bookmark(*session, "p:1\n");
  EXPECT_EQ(entries_after_progress(), first + 2);
  group->when_saved([] {});
  EXPECT_EQ(entries_after_progress(), first + 3);
}

TEST_F(CheckpointsTest, AClientThatConfirmsLateIsStillSentSomeButEverFewer) {
  const auto checkpoints_in = [&](int rounds) {
    const std::uint64_t before = last_checkpoint().number;
    for (int round = 0; round < rounds; ++round) {
      deliver(1);
      routine_round();
    }
    return last_checkpoint().number - before;
  };
  EXPECT_EQ(checkpoints_in(20), 10u);
  EXPECT_LT(checkpoints_in(2000), 80u);
}

TEST_F(CheckpointsTest, ManyThatAreConfirmedTogetherAreSpreadOverSeveralEntries) {
  for (int round = 0; round < 400; ++round) {
    deliver(1);
    checkpoints.add(*session, CheckpointItem::Kind::routine, offsets.current());
    checkpoints.send(*this);
  }
  context.settings[setting::chunk_bytes] = 256;
  const Offset before = group->log().head();
  confirm(400, *this);
  EXPECT_EQ(stored(), 500u);
  EXPECT_GT(group->log().head(), before + 4);
}

TEST_F(CheckpointsTest, FollowTheBytesDeliveredButDoNotPileUpWithoutLimit) {
  context.settings[setting::chunk_bytes] = 16 << 10;
  const auto deliver_many = [&](int count) {
    for (; count > 0; --count) {
      deliver(1);
      checkpoints.send_if_much_was_delivered(*session->connection);
      clients.read(kClient);
    }
    return session->connection->checkpoints().unconfirmed.size();
  };
  EXPECT_EQ(deliver_many(10), 0u);
  EXPECT_GE(deliver_many(1000), 5u);
  EXPECT_EQ(deliver_many(150'000), 1000u);
}

TEST_F(CheckpointsTest, ManySessionsOnAConnectionGetThemOftenOnlyIfTheClientIsSlow) {
  context.settings[setting::chunk_bytes] = 1 << 10;
  for (wire::Channel channel = 2; channel <= 16; ++channel)
    add_session(fmt::format("s{}", channel), {kClient, channel});
  const auto events_until_checkpoint = [&] {
    const std::uint64_t before = session->connection->checkpoints().last_number;
    int events = 0;
    for (; session->connection->checkpoints().last_number == before; ++events) {
      deliver(1);
      checkpoints.send_if_much_was_delivered(*session->connection);
    }
    return events;
  };
  const int while_prompt = events_until_checkpoint();
  context.clock.now += 1s;
  EXPECT_LT(6 * events_until_checkpoint(), while_prompt);
}

TEST_F(CheckpointsTest, NeedsNoConfirmationToPassEventsThatWereNotDelivered) {
  deliver(0);
  routine_round();
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  EXPECT_EQ(stored(), 101u);
}

TEST_F(CheckpointsTest, StoresNothingWhileTheLogIsCongested) {
  log->congested = true;
  deliver(0);
  routine_round();
  EXPECT_EQ(stored(), 100u);
}

TEST_F(CheckpointsTest, ABookmarkIsStoredWithTheConfirmedOffsetsThatWerePutOff) {
  log->congested = true;
  deliver(1);
  routine_round();
  confirm(1, *this);
  deliver(1);
  EXPECT_EQ(stored(), 100u);
  group->write_bookmark(*session, "p:1\n");
  EXPECT_EQ(stored(), 101u);

  routine_round();
  confirm(2, *this);
  log->congested = false;
  deliver(0);
  routine_round();
  group->write_bookmark(*session, "p:2\n");
  EXPECT_EQ(stored(), 103u);
}

TEST_F(CheckpointsTest, OneForAnotherSessionsChangeSaysThatItIsPartial) {
  const SessionRef other = add_session("other", {kClient, 2});
  deliver(1);
  checkpoints.add(*other, CheckpointItem::Kind::change_batch, offsets.current());
  checkpoints.send(*this);
  EXPECT_TRUE(last_checkpoint().is_partial);
  deliver(1);
  routine_round();
  EXPECT_FALSE(last_checkpoint().is_partial);
}

TEST_F(CheckpointsTest, ARoutineOneNamesTheSessionsWhoseEventsItDoesNotCover) {
  const SessionRef changing = add_session("changing", {kClient, 2}), ahead = add_session("ahead", {kClient, 3});
  group->write_offsets(*ahead, offsets.current());
  as_owner(ahead->progress) = {.sent = offsets.current(), .is_ahead_of_sent = true};
  ahead->set_state(Session::State::behind);
  as_owner(changing->batch_size) = 1;
  deliver(1);
  routine_round();
  EXPECT_THAT(last_checkpoint().left_out, ElementsAre(2, 3));
}

TEST_F(CheckpointsTest, AnItemWaitsForTheLastCheckpointIfNothingHasBeenDeliveredSince) {
  deliver(1);
  add_batch();
  deliver(0);
  add_batch();
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7", "checkpoint 1"));
  EXPECT_THAT(confirmed, IsEmpty());
  confirm(1, *this);
  EXPECT_THAT(confirmed, ElementsAre(101, 102));
}

TEST_F(CheckpointsTest, IgnoresTheItemsOfASessionThatHasEnded) {
  deliver(1);
  add_batch();
  sessions.end(*session, end_reason(Code::fenced));
  confirm(1, *this);
  EXPECT_THAT(confirmed, IsEmpty());
}

TEST_F(CheckpointsTest, AnUnconfirmedCheckpointDoesNotKeepSessionsThatHaveEnded) {
  deliver(1);
  add_batch();
  std::vector<SessionRef> ended;
  for (wire::Channel channel = 2; channel < 1000; ++channel) {
    ended.push_back(add_session(fmt::format("s{}", channel), {kClient, channel}));
    if (channel > 500) deliver(1);  // Then each item has a checkpoint of its own.
    checkpoints.add(*ended.back(), CheckpointItem::Kind::change_batch, offsets.current());
    checkpoints.send(*this);
    sessions.remove(*ended.back());
  }
  EXPECT_LT(std::ranges::count_if(ended, [](const SessionRef& one) { return one->use_count() > 1; }), 50);
  EXPECT_LT(session->connection->checkpoints().unconfirmed.size(), 50u);
  EXPECT_GT(context.tenants.accounts.request_bytes_of(nullptr), 0u);
  confirm(1000, *this);
  EXPECT_THAT(confirmed, ElementsAre(101));
  EXPECT_EQ(context.tenants.accounts.request_bytes_of(nullptr), 0u);
}

}  // namespace
}  // namespace weir
