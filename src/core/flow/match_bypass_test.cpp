#include "core/flow/match_bypass.h"

#include <gtest/gtest.h>

#include "core/flow/downstream.h"
#include "tests/support/test_broker.h"

namespace weir {
namespace {

const Instant kStart = Instant{} + 1s;

TEST(MatchBypass, IsTrustedOnlyAfterAWholeSampleAndOnlyForAMoment) {
  MatchBypass match_bypass;
  match_bypass.observe(500, 500, kStart);
  EXPECT_FALSE(match_bypass.takes_nearly_all(kStart));
  match_bypass.observe(500, 400, kStart);
  EXPECT_TRUE(match_bypass.takes_nearly_all(kStart + 100ms));
  EXPECT_FALSE(match_bypass.takes_nearly_all(kStart + 1s));
}

TEST(MatchBypass, DoesNotWaverAtTheBar) {
  MatchBypass match_bypass;
  const auto takes_nearly_all_after = [&](int taken) {
    return match_bypass.observe(1000, taken, kStart), match_bypass.takes_nearly_all(kStart);
  };
  EXPECT_FALSE(takes_nearly_all_after(790));
  EXPECT_TRUE(takes_nearly_all_after(810));
  EXPECT_TRUE(takes_nearly_all_after(790));
  EXPECT_FALSE(takes_nearly_all_after(600));
}

struct MatchBypasses : testing::Test, TestBroker {
  Child& child_that_wants(std::string_view selector) {
    Child& child = downstream.add(std::make_unique<Child>(), self, downstream.children().size());
    Buffer changes;
    flow::write_put(changes, 0, Filter::parse(selector)->terms()[0]);
    downstream.apply(child, {child.flow, changes.view()});
    return child;
  }

  /// Offers a thousand events, numbered from zero, and returns how many the first child was sent.
  std::uint64_t offer(std::vector<Child*> children) {
    std::vector<Event> events(1000);
    for (std::size_t i = 0; i < events.size(); ++i) events[i].set("n", static_cast<std::int64_t>(i));
    const std::uint64_t before = children[0]->forwarded;
    for (Child* child : children) downstream.choose(*child, false);
    downstream.offer([&, at = std::size_t{0}](flow::Event& event) mutable {
      if (at == events.size()) return false;
      const wire::Publication publication{"feed", at, events[at].bytes()};
      return event = {++at, publication, wire::Dictionary().of(publication)}, true;
    });
    downstream.clear_choice();
    return children[0]->forwarded - before;
  }

  Downstream downstream{context, peers, nullptr};
};

TEST_F(MatchBypasses, SpareTheMatchingOnlyIfEveryChildTakesNearlyAll) {
  Child &greedy = child_that_wants("n < 900"), &choosy = child_that_wants("n < 10");
  EXPECT_EQ(offer({&greedy, &choosy}), 900u);
  EXPECT_EQ(offer({&choosy, &greedy}), 10u);
  EXPECT_EQ(offer({&greedy}), 1000u);
  context.clock.now += 1s;
  EXPECT_EQ(offer({&greedy}), 900u);
}

}  // namespace
}  // namespace weir
