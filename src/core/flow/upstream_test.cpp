#include "core/flow/upstream.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/support/test_broker.h"

namespace weir {
namespace {

class UpstreamTest : public testing::Test, protected TestBroker, protected BatchSink {
 protected:
  void consume(const flow::Batch&) override {}

  void run_for_a_while() {
    context.clock.housekeeping = true;
    for (int turn = 0; turn < 1000; ++turn) {
      context.clock.now += 10ms;
      upstream.work(0, 0);
    }
  }

  Upstream upstream{flows, *this};
};

TEST_F(UpstreamTest, AnEdgeMergesItsSummaryWhileThatWouldFillItsParents) {
  context.settings[setting::memory_limit] = 5 * setting::kMiB / 2;
  Summary& summary = upstream.summary();
  std::vector<Summary::Member> members;
  const auto resize_to = [&](std::size_t size) {
    while (members.size() < size) members.push_back(summary.add(*Filter::parse(fmt::format("x = {}", members.size()))));
    for (; members.size() > size; members.pop_back()) summary.remove(members.back());
    run_for_a_while();
  };
  resize_to(500);
  EXPECT_EQ(summary.entries(), 500);
  resize_to(3000);
  EXPECT_LT(summary.entries(), 500);
  resize_to(1000);
  EXPECT_EQ(summary.entries(), 1000);
}

/// A relay that passed none for seconds, because it was indexing, would be passed over.
TEST_F(UpstreamTest, AnEdgeSendsFencesAmongTheEntriesOfANewPolicy) {
  context.cluster.layout = Layout(context.cluster.membership, /*relay_fanout=*/8);
  context.settings[setting::memory_limit] = 5 * setting::kMiB / 2;
  Upstream behind_a_relay{flows, *this};
  for (int n = 0; n < 3000; ++n) behind_a_relay.summary().add(*Filter::parse(fmt::format("x = {}", n)));
  context.clock.housekeeping = true;
  for (int turn = 0; turn < 10; ++turn) {
    context.clock.now += 10ms;
    behind_a_relay.work(0, 0);
  }
  ASSERT_GT(behind_a_relay.summary().entries(), 2000);
  EXPECT_EQ(behind_a_relay.last_sent(), 10);
}

/// A relay that crashed in one would blame no session.
TEST_F(UpstreamTest, AnEdgeSendsItsRelaysNoPatternByDefault) {
  upstream.summary().add(*Filter::parse("text LIKE '%oil%and%gas%' AND size > 5"));
  run_for_a_while();
  ASSERT_EQ(upstream.summary().entries(), 1);
  upstream.summary().for_each_entry(
      [](Summary::EntryId, const SummaryEntry& entry) { EXPECT_EQ(entry.remainder, ""); });
}

}  // namespace
}  // namespace weir
