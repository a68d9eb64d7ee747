#include "core/flow/downstream.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "tests/support/test_broker.h"

namespace weir {
namespace {

class DownstreamTest : public testing::Test, protected TestBroker, private WorkClock {
 protected:
  static constexpr int kDearInARow = 10;

  DownstreamTest() {
    context.work_clock = this;
    wire::Dictionary dictionary;
    for (std::uint64_t number = 0; number < 1000; ++number) {
      const Event event = Event().set("n", static_cast<std::int64_t>(number));
      const wire::Publication publication{number % 300 < 150 ? "one" : "other", number, event.bytes()};
      feed.add({1 + number / 7, publication, dictionary.of(publication)});
    }
  }

  Child& child_that_wants(const Term& term) {
    Child& child = downstream.add(std::make_unique<Child>(), self, downstream.children().size());
    Buffer changes;
    flow::write_put(changes, 0, term);
    downstream.apply(child, {child.flow, changes.view()});
    return child;
  }
  Child& child_that_wants(std::string_view selector) { return child_that_wants(Filter::parse(selector)->terms()[0]); }

  /// Offers the feed, and returns the first child's share. Returns nothing if that is the batch as it is.
  std::optional<std::vector<std::uint64_t>> offer(std::vector<Child*> children) {
    const flow::Batch batch{.to = 1000, .events = feed.view(), .count = feed.count()};
    readings = 0;
    downstream.offer({&batch, 1}, children);
    std::uint64_t withheld = 0;
    if (downstream.take(*children[0], batch, 0, withheld)) return std::nullopt;
    flow::EventList events;
    events.add({.events = children[0]->events.view()});
    children[0]->events.clear();
    std::vector<std::uint64_t> numbers;
    for (std::size_t index = 0; index < events.size(); ++index) {
      const flow::Event event = events[index];
      numbers.push_back(event.publication.number);
      EXPECT_EQ(event.offset, 1 + numbers.back() / 7);
      EXPECT_EQ(event.publication.publisher, numbers.back() % 300 < 150 ? "one" : "other");
    }
    EXPECT_EQ(withheld + numbers.size(), 1000u);
    return numbers;
  }

  flow::EventWriter feed;
  Downstream downstream{context, peers, nullptr};
  Duration time_to_match{};  ///< It passes between the first two readings of the clock.
  int readings = 0;

 private:
  Duration read() override { return worked_ += ++readings == 2 ? time_to_match : Duration{}; }

  Duration worked_{};
};

TEST_F(DownstreamTest, JoinsTheSlicesInOrderAndGivesAChildThatFloodsTheBatchAsItIs) {
  Child &flooding = child_that_wants(Term{}), &narrow = child_that_wants("n >= 100 AND n < 900");
  std::vector<std::uint64_t> wanted(800);
  std::iota(wanted.begin(), wanted.end(), 100);
  EXPECT_EQ(offer({&narrow, &flooding}), wanted);
  EXPECT_EQ(offer({&flooding, &narrow}), std::nullopt);
}

TEST_F(DownstreamTest, SendsEverythingForAMomentIfMatchingIsFarDearerThanThat) {
  Child& child = child_that_wants("n < 10");
  time_to_match = 2ms;
  for (int batch = 0; batch < 100; ++batch) ASSERT_TRUE(offer({&child}));
  time_to_match = 30ms;
  for (int batch = 0; batch < kDearInARow; ++batch) ASSERT_TRUE(offer({&child}));
  EXPECT_EQ(offer({&child}), std::nullopt);
  context.clock.now += 3s;
  EXPECT_TRUE(offer({&child}));
}

TEST_F(DownstreamTest, SendsEverythingAtOnceIfTheIndexAccountsForTheTime) {
  Child& child = child_that_wants("n < 10");
  Buffer changes;
  for (int id = 1; id < 2000; ++id) {
    const Filter filter = *Filter::parse(fmt::format("n % {} = 1000", 2000 + id));
    flow::write_put(changes, id, SummaryEntry{filter.terms().front(), "", std::string(filter.remainder())});
  }
  downstream.apply(child, {child.flow, changes.view()});
  time_to_match = 30ms;
  ASSERT_TRUE(offer({&child}));
  EXPECT_EQ(offer({&child}), std::nullopt);
}

TEST_F(DownstreamTest, GoesOnMatchingThoughItsMachinePausesNowAndThen) {
  Child& child = child_that_wants("n < 10");
  for (int batch = 0; batch < 100; ++batch) {
    time_to_match = batch % 3 == 0 ? 0ms : 300ms;
    ASSERT_TRUE(offer({&child}));
  }
  EXPECT_FALSE(child.is_too_dear);
}

TEST_F(DownstreamTest, BlamesChildrenThatAreAlikeOnlyIfMatchingStaysDear) {
  Child& child = child_that_wants("n < 10");
  time_to_match = 30ms;
  for (const bool is_blamed : {false, false, true}) {
    for (int batch = 0; batch < kDearInARow; ++batch) ASSERT_TRUE(offer({&child}));
    EXPECT_EQ(child.is_too_dear, is_blamed);
    context.clock.now += 2100ms;
  }
}

TEST_F(DownstreamTest, MatchesAReplayOnlyForAsLongAsThatPaysAndBlamesNobody) {
  Child& child = child_that_wants("n < 10");
  flow::EventList events;
  events.add({.events = feed.view()});
  const auto selected_if_a_group_takes = [&](Duration time) {
    std::size_t selected = 0;
    time_to_match = time;
    readings = 0;
    downstream.match(events, 1, [&](const flow::Event&, BatchMatcher::Tags slots) { selected += !slots.empty(); });
    return selected;
  };
  EXPECT_EQ(selected_if_a_group_takes(1us * Matches::kMaxEvents), 10u);
  for (const Duration of_an_event : {10us, 100us})
    EXPECT_EQ(selected_if_a_group_takes(of_an_event * Matches::kMaxEvents), 10 + 1000 - Matches::kMaxEvents);

  time_to_match = {};
  EXPECT_FALSE(child.is_too_dear);
  EXPECT_TRUE(offer({&child})) << "live events are still matched";
}

}  // namespace
}  // namespace weir
