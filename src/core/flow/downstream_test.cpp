#include "core/flow/downstream.h"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/support/test_broker.h"

namespace weir {
namespace {

class DownstreamTest : public testing::Test, protected TestBroker, private WorkClock {
 protected:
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
    reads_in_offer_ = 0;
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
  Duration time_to_match{};

 private:
  Duration read() override { return worked_ += ++reads_in_offer_ == 2 ? time_to_match : Duration{}; }

  int reads_in_offer_ = 0;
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
  ASSERT_TRUE(offer({&child}));
  EXPECT_EQ(offer({&child}), std::nullopt);
  context.clock.now += 3s;
  EXPECT_TRUE(offer({&child}));
}

}  // namespace
}  // namespace weir
