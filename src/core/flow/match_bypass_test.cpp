#include "core/flow/match_bypass.h"

#include <gtest/gtest.h>

#include "core/flow/downstream.h"
#include "tests/support/test_broker.h"

namespace weir {
namespace {

const Instant kStart = Instant{} + 1s;

TEST(MatchBypass, StartsOnlyAfterAWholeSampleAndSoonExpires) {
  MatchBypass match_bypass;
  match_bypass.observe(500, 500, kStart);
  EXPECT_FALSE(match_bypass.is_active(kStart));
  match_bypass.observe(500, 400, kStart);
  EXPECT_TRUE(match_bypass.is_active(kStart + 100ms));
  EXPECT_FALSE(match_bypass.is_active(kStart + 1s));
}

TEST(MatchBypass, HasHysteresis) {
  MatchBypass match_bypass;
  const auto is_active_after = [&](int taken) {
    match_bypass.observe(1000, taken, kStart);
    return match_bypass.is_active(kStart);
  };
  EXPECT_FALSE(is_active_after(790));
  EXPECT_TRUE(is_active_after(810));
  EXPECT_TRUE(is_active_after(790));
  EXPECT_FALSE(is_active_after(600));
}

struct DownstreamTest : testing::Test, TestBroker {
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
    for (Child* child : children) downstream.add_recipient(*child, false);
    downstream.offer([&, at = std::size_t{0}](flow::Event& event) mutable {
      if (at == events.size()) return false;
      const wire::Publication publication{"feed", at, events[at].bytes()};
      ++at;
      event = {at, publication, wire::Dictionary().of(publication)};
      return true;
    });
    downstream.clear_recipients();
    return children[0]->forwarded - before;
  }

  Downstream downstream{context, peers, nullptr};
};

TEST_F(DownstreamTest, SkipsMatchingOnlyIfEveryRecipientWantsNearlyEverything) {
  Child &broad = child_that_wants("n < 900"), &narrow = child_that_wants("n < 10");
  EXPECT_EQ(offer({&broad, &narrow}), 900u);
  EXPECT_EQ(offer({&narrow, &broad}), 10u);
  EXPECT_EQ(offer({&broad}), 1000u);
  context.clock.now += 1s;
  EXPECT_EQ(offer({&broad}), 900u);
}

}  // namespace
}  // namespace weir
