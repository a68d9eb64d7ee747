#include "core/edge/catch_up/catch_up_buffer.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CatchUpBufferTest : public testing::Test {
 protected:
  /// A batch with an event at each offset after `first`.
  void add(flow::Stream stream, Offset from, Offset to, std::optional<Offset> first = {}) {
    const Event event = Event().set_payload(std::string(100, 'x'));
    flow::EventWriter events;
    for (Offset offset = first.value_or(from) + 1; offset <= to; ++offset) {
      const wire::Publication publication{"feed", offset, event.bytes()};
      events.add({offset, publication, dictionary.of(publication)});
    }
    catch_up_buffer.add({.stream = stream, .from = from, .to = to, .events = events.view()});
  }

  Offsets read_after(flow::Stream stream, Offset cursor) {
    flow::EventList events;
    while (const auto batch = catch_up_buffer.after(stream, cursor)) events.add(*batch), cursor = batch->to;
    Offsets offsets;
    auto next = events.each();
    for (flow::Event event; next(event);) offsets.push_back(event.offset);
    return offsets;
  }

  static constexpr std::size_t kMostBytes = 4096;
  wire::Dictionary dictionary;
  CatchUpBuffer catch_up_buffer{kMostBytes, 250};
};

TEST_F(CatchUpBufferTest, GivesEachEventOnceFromAnyCursorWithinIt) {
  add(1, 10, 12);
  add(1, 12, 15, 11);
  add(1, 15, 16);
  EXPECT_THAT(read_after(1, 10), ElementsAre(11, 12, 13, 14, 15, 16));
  EXPECT_THAT(read_after(1, 13), ElementsAre(14, 15, 16));
  EXPECT_THAT(read_after(1, 9), IsEmpty());
  EXPECT_THAT(read_after(0, 10), IsEmpty());
}

TEST_F(CatchUpBufferTest, DoesNotClaimARangeThatItMissedOrThatWasLost) {
  add(0, 10, 12);
  add(0, 14, 15);
  EXPECT_EQ(catch_up_buffer.start(0, 99), 14u);
  catch_up_buffer.add({.from = 15, .to = 20, .lost = true});
  EXPECT_EQ(catch_up_buffer.start(0, 20), 20u);
}

TEST_F(CatchUpBufferTest, StaysWithinItsLimitAtTheCostOfTheBusiestStream) {
  add(0, 10, 11);
  for (Offset from = 10; from < 200; ++from) {
    add(1, from, from + 1);
    ASSERT_LE(catch_up_buffer.bytes(), kMostBytes);
  }
  EXPECT_THAT(read_after(0, 10), ElementsAre(11));
  EXPECT_EQ(read_after(1, catch_up_buffer.start(1, 0)).size(), 200 - catch_up_buffer.start(1, 0));
  catch_up_buffer.forget_through({11, 200});
  EXPECT_EQ(catch_up_buffer.bytes(), 0u);
}

}  // namespace
}  // namespace weir
