#include "core/edge/delivery/dispatcher.h"

#include "tests/support/edge_fixtures.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Phase = Dispatcher::Phase;

struct DispatcherTest : DeliveryFixture {
  const SessionRef session = add_session("s");
};

TEST_F(DispatcherTest, WritesAnEventOnceToEachConnectionWithEverySubscriptionThatAcceptsIt) {
  add_filter(*session, 8, "x > 5");
  add_filter(*session, 7, "x > 0");
  add_filter(*add_session("sharing", {kClient, 2}), 1, "x > 5");
  add_filter(*add_session("apart", {kOtherClient, 1}), 3, "x = 1");
  for (const int x : {0, 1, 9}) deliver(x);
  EXPECT_THAT(clients.read(kClient),
              ElementsAre("event 102 to 1:7", testing::AnyOf("event 103 to 1:7,8 2:1", "event 103 to 2:1 1:7,8")));
  EXPECT_THAT(clients.read(kOtherClient), ElementsAre("event 102 to 1:3"));
}

TEST_F(DispatcherTest, HoldsEverythingFromTheFirstEventOnWhichTwoVersionsDiffer) {
  add_filter(*session, 7, "x > 0", Phase::leaving);
  add_filter(*session, 7, "x > 5", Phase::entering);
  for (const int x : {9, 3, 9}) deliver(x);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 101 to 1:7"));
  dispatcher.release(*session);
  EXPECT_THAT(clients.read(kClient), ElementsAre("event 103 to 1:7"));
}

TEST_F(DispatcherTest, ReportsASessionForWhichTooMuchWouldBeHeld) {
  context.settings.hold_bytes = 1;
  add_filter(*session, 7, "x > 0", Phase::entering);
  deliver(1);
  EXPECT_THAT(dispatcher.take_overflowed(), IsEmpty());
  deliver(1);
  EXPECT_THAT(dispatcher.take_overflowed(), ElementsAre(session));
}

TEST_F(DispatcherTest, ARetiredVersionMatchesNothingAndIsClearedAtTheEndOfTheTurn) {
  dispatcher.retire(add_filter(*session, 7, "x > 0"));
  EXPECT_EQ(dispatcher.size(), 1u);
  deliver(1);
  EXPECT_THAT(clients.read(kClient), IsEmpty());
  EXPECT_EQ(dispatcher.size(), 0u);
  EXPECT_EQ(session->delivery().loaded, Cost{});
}

using LongFrames = DeliveryFixture;

TEST_F(LongFrames, AnEventWithMoreRecipientsThanAFrameHoldsIsWrittenInParts) {
  const SessionRef session = add_session("s");
  const Filter filter = *Filter::parse("x = 1");
  for (std::size_t count = 0; count * kMaxVarintBytes <= wire::kMaxClientFrameBytes; ++count) {
    const Version version = dispatcher.add_to_summary(*session, INT64_MAX - count, filter, filter.footprint().cost(5));
    dispatcher.index(version, filter, Dispatcher::Phase::steady);
  }
  publish(1);
  std::ignore = dispatcher.deliver_live();  // The turn may well run out of time after this one event.
  Bytes written = clients.output(kClient).view();
  ASSERT_GT(written.size(), wire::kMaxClientFrameBytes);
  for (Bytes frame; !written.empty();)
    ASSERT_EQ(wire::split_frame(written, frame, wire::kMaxClientFrameBytes), wire::Split::frame);
}

}  // namespace
}  // namespace weir
