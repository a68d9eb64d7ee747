#include "core/flow/batch_matcher.h"

#include <gtest/gtest.h>

#include "weir/event.h"

namespace weir {
namespace {

/// How many of 1,000 events that match nothing are given every tag, if each group of them takes that long.
int passed_unmatched(Duration for_each_group) {
  struct SteppingClock : WorkClock {
    Duration read() override { return total += step; }
    Duration step{}, total{};
  } clock;
  clock.step = for_each_group;
  const std::string body(Event().set("n", 1).bytes());
  int left = 1000, visited = 0, passed = 0;
  const auto next = [&](flow::Event& event) {
    event.publication.event = body;
    return left-- > 0;
  };
  BatchMatcher().run(Index(), 3, &clock, next, [&](const flow::Event&, BatchMatcher::Tags tags) {
    ++visited;
    passed += tags.size() == 3;
  });
  EXPECT_EQ(visited, 1000);
  return passed;
}

TEST(BatchMatcher, GivesUpOnlyIfMatchingIsVeryDear) {
  EXPECT_EQ(passed_unmatched(10us * Matches::kMaxEvents), 0);
  EXPECT_EQ(passed_unmatched(80us * Matches::kMaxEvents), 1000 - int(Matches::kMaxEvents));
}

TEST(BatchMatcher, MissesNothingInALongString) {
  Index index;
  for (int n = 0; n < 100; ++n)
    index.add(Filter::of(Filter::parse("s LIKE '%abc%' AND n > " + std::to_string(-n))->terms()[0]), 7);
  const auto matches = [&](const std::string& text) {
    const std::string body(Event().set("n", 1).set("s", text).bytes());
    std::size_t found = 0, left = 1;
    const auto next = [&](flow::Event& event) {
      event.publication.event = body;
      return left-- > 0;
    };
    BatchMatcher().run(index, 8, nullptr, next,
                       [&](const flow::Event&, BatchMatcher::Tags tags) { found = tags.size(); });
    return found;
  };
  EXPECT_EQ(matches("xyz"), 0u);
  EXPECT_EQ(matches(std::string(10'000, 'x').append("abc")), 100u);
}

}  // namespace
}  // namespace weir
