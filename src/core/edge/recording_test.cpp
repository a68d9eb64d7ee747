#include "core/edge/recording.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecordingTest : public testing::Test {
 protected:
  /// A batch with an event at each position after `first`.
  void add(flow::Stream stream, Position from, Position to, std::optional<Position> first = {}) {
    const Event event = Event().set_payload(std::string(100, 'x'));
    flow::EventWriter events;
    for (Position position = first.value_or(from) + 1; position <= to; ++position) {
      const wire::Publication publication{"feed", position, event.bytes()};
      events.add({position, publication, kinship.of(publication)});
    }
    recording.add({.stream = stream, .from = from, .to = to, .events = events.view()});
  }

  Positions read_after(flow::Stream stream, Position cursor) {
    flow::EventList events;
    while (const auto batch = recording.after(stream, cursor)) events.add(*batch), cursor = batch->to;
    Positions positions;
    auto next = events.each();
    for (flow::Event event; next(event);) positions.push_back(event.position);
    return positions;
  }

  static constexpr std::size_t kMostBytes = 4096;
  wire::Kinship kinship;
  Recording recording{kMostBytes, 250};
};

TEST_F(RecordingTest, GivesEachEventOnceFromAnyCursorWithinIt) {
  add(1, 10, 12);
  add(1, 12, 15, 11);
  add(1, 15, 16);
  EXPECT_THAT(read_after(1, 10), ElementsAre(11, 12, 13, 14, 15, 16));
  EXPECT_THAT(read_after(1, 13), ElementsAre(14, 15, 16));
  EXPECT_THAT(read_after(1, 9), IsEmpty());
  EXPECT_THAT(read_after(0, 10), IsEmpty());
}

TEST_F(RecordingTest, DoesNotClaimARangeThatItMissedOrThatWasLost) {
  add(0, 10, 12);
  add(0, 14, 15);
  EXPECT_EQ(recording.start(0, 99), 14u);
  recording.add({.from = 15, .to = 20, .lost = true});
  EXPECT_EQ(recording.start(0, 20), 20u);
}

TEST_F(RecordingTest, StaysWithinItsLimitAtTheCostOfTheBusiestStream) {
  add(0, 10, 11);
  for (Position from = 10; from < 200; ++from) {
    add(1, from, from + 1);
    ASSERT_LE(recording.bytes(), kMostBytes);
  }
  EXPECT_THAT(read_after(0, 10), ElementsAre(11));
  EXPECT_EQ(read_after(1, recording.start(1, 0)).size(), 200 - recording.start(1, 0));
  recording.forget_through({11, 200});
  EXPECT_EQ(recording.bytes(), 0u);
}

}  // namespace
}  // namespace weir
