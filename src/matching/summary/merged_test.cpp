#include "matching/summary/merged.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/support/summary_link.h"

namespace weir::summary {
namespace {

Event reading(std::string_view room, double size) {
  Event event;
  event.set("room", room).set("size", size);
  return event;
}

/// The caller blames one session for whatever happens in add(). A removal shows as spare memory once it is applied.
TEST(MergedSummary, AnAdditionThatWasPreparedForAppliesNobodyElsesChanges) {
  const Filter filter = *Filter::parse("size > 0");
  for (Summary::Member removals = 1; removals < 100; ++removals) {
    MergedSummary summary;
    for (int member = 0; member < 1000; ++member) summary.add(filter);
    ASSERT_GT(summary.entries(), 0u);
    for (Summary::Member member = 0; member < removals; ++member) summary.remove(member);
    summary.prepare_to_add();
    const std::size_t spare = summary.spare_bytes();
    summary.add(filter);
    EXPECT_LE(summary.spare_bytes(), spare + 64) << removals;
  }
}

TEST(MergedSummary, SendsNoUpdateForSmallMovesOfABound) {
  Link link;
  Instant now;
  Summary::Member member = link.add("room = 'lab' AND size BETWEEN 1000 AND 1004");
  link.settle(now);
  for (const int low : {1001, 1003, 998, 997, 1000}) {
    const auto moved = link.add(fmt::format("room = 'lab' AND size BETWEEN {} AND {}", low, low + 4));
    link.summary->remove(std::exchange(member, moved));
    link.settle(now);
  }
  EXPECT_EQ(link.summary->counters().puts, 1u);
  EXPECT_EQ(link.summary->counters().drops, 0u);
  EXPECT_FALSE(link.admits(reading("lab", 1020)));
  EXPECT_FALSE(link.admits(reading("hall", 1002)));
}

TEST(MergedSummary, KeepsFiltersOnDifferentAttributesApartUnderOneKey) {
  Link link;
  for (int room = 0; room < 5000; ++room) link.add(fmt::format("room = 'r{}'", room));
  for (int gauge = 0; gauge < 30; ++gauge) link.add(fmt::format("room = 'lab' AND g{} > 10", gauge));
  link.send();
  EXPECT_TRUE(link.admits(Event().set("room", "lab").set("g7", 11)));
  EXPECT_FALSE(link.admits(Event().set("room", "lab").set("g7", 5)));
}

TEST(MergedSummary, ReusesTheNumbersOfAttributesThatNoMemberTests) {
  Link edge, relay;
  edge.feed(relay);
  Instant now;
  const auto settle = [&] {
    edge.settle(now);
    relay.settle(now);
  };
  edge.add("room = 'lab' AND size > 10");
  for (int round = 0; round < 4; ++round) {
    std::vector<Summary::Member> passing;
    for (int name = 0; name < 1500; ++name)
      passing.push_back(edge.add(fmt::format("limit_{}_{} = {}", round, name, name % 2 ? "1" : "'x'")));
    settle();
    EXPECT_TRUE(relay.admits(Event().set(fmt::format("limit_{}_7", round), 1)));
    for (const Summary::Member member : passing) edge.summary->remove(member);
    settle();
    edge.add(fmt::format("sector_{} = 'shipping'", round));
    settle();
    EXPECT_FALSE(relay.admits(reading("hall", 1)));
    EXPECT_TRUE(relay.admits(reading("lab", 11)));
    for (int earlier = 0; earlier <= round; ++earlier)
      EXPECT_TRUE(relay.admits(Event().set(fmt::format("sector_{}", earlier), "shipping")));
  }
}

/// Members come and go between the slices of sweeps, so numbers are freed and reused at every stage of one.
TEST(MergedSummary, AdmitsWhatEveryMemberWantsWhileNumbersAreReused) {
  struct Wish {
    Summary::Member member;
    Event event;
  };
  std::mt19937 random(1);
  const Tuning tuning = {.sweep_period = 0s, .slice_effort = 20'000};
  Link edge(std::make_unique<MergedSummary>(tuning)), relay(std::make_unique<MergedSummary>(tuning));
  edge.feed(relay);
  std::vector<Wish> wishes;
  Instant now;
  for (int step = 0; step < 4000; ++step) {
    std::string selector = "TRUE";
    Event event;
    for (int part = random() % 3; part >= 0; --part) {
      const std::string name = fmt::format("a{}_{}", part, step / 2 + random() % 20);
      const int value = random() % 8, form = random() % (part == 0 ? 2 : 3);
      selector += form == 0 ? fmt::format(" AND {} = 'v{}'", name, value)
                            : fmt::format(" AND {} {} {}", name, form == 1 ? "=" : ">=", value);
      if (form == 0)
        event.set(name, fmt::format("v{}", value));
      else
        event.set(name, value);
    }
    wishes.push_back({edge.add(selector), std::move(event)});
    if (wishes.size() > 500) {
      std::swap(wishes[random() % wishes.size()], wishes.back());
      edge.summary->remove(wishes.back().member);
      wishes.pop_back();
    }
    now += 1ms;
    for (Link* link : {&edge, &relay}) {
      link->summary->work(now);
      link->send();
    }
    if (step % 200 != 0) continue;
    for (const Wish& wish : wishes) ASSERT_TRUE(edge.admits(wish.event) && relay.admits(wish.event)) << step;
  }
  EXPECT_FALSE(edge.admits(reading("hall", 1))) << "A summary that admits everything would prove nothing.";
}

TEST(MergedSummary, AFilterThatFoundNoNumberForItsAttributeIsNarrowedOnceThereIsRoom) {
  Link link;
  Instant now;
  std::vector<Summary::Member> crowd;
  for (int name = 0; name < 4096; ++name) crowd.push_back(link.add(fmt::format("limit_{} = 1", name)));
  link.add("sector = 'shipping'");
  for (const Summary::Member member : crowd) link.summary->remove(member);
  link.settle(now);
  EXPECT_TRUE(link.admits(Event().set("sector", "shipping")));
  EXPECT_FALSE(link.admits(reading("hall", 1)));
}

TEST(MergedSummary, FiltersStayCoveredWhileTheirAttributesAreGivenNumbersAFewAtATime) {
  Link link;
  Instant now;
  std::vector<Summary::Member> crowd;
  for (int name = 0; name < 4096; ++name) crowd.push_back(link.add(fmt::format("limit_{} = 1", name)));
  link.add("limit_0 = 2 AND sector IN ('shipping', 'rail') AND weight > 5 OR port LIKE 'Ham%' AND limit_1 < 0");
  const Event first = Event().set("limit_0", 2).set("sector", "rail").set("weight", 6);
  const Event second = Event().set("port", "Hamburg").set("limit_1", -1);
  for (int round = 0; round < 6; ++round) {
    link.summary->remove(crowd[100 + round]);
    for (Instant next = now; next != kNever; next = link.summary->work(now)) {
      now = next;
      if (link.send() > 0) {
        ASSERT_TRUE(link.admits(first) && link.admits(second)) << round;
      }
    }
  }
  link.settle(now);
  EXPECT_FALSE(link.admits(Event().set("limit_0", 2).set("sector", "air").set("weight", 6)));
}

TEST(Axes, AreNotAllSortedForEachNewValueOfThousandsOfAttributes) {
  Axes axes(Tuning{}.max_keys);
  for (int value = 0; value < 3; ++value)
    for (int name = 0; name < 2000; ++name)
      axes.approximate(Filter::parse(fmt::format("a{} = {}", name, value))->terms().front());
  EXPECT_LT(axes.choices_of_keys(), 200u);
}

TEST(MergedSummary, GivesUpASetThatWouldGrowAValueAtATime) {
  Link link(std::make_unique<MergedSummary>(Tuning{.max_boxes = 1}));
  Instant now;
  for (int room = 0; room < 5000; ++room) link.add(fmt::format("room = 'r{}'", room));
  link.settle(now);
  std::size_t updates = 0;
  for (int shelf = 0; shelf < 30; ++shelf) {
    link.add(fmt::format("room = 'lab' AND shelf = 's{}'", shelf));
    updates += link.send();
    EXPECT_TRUE(link.admits(Event().set("room", "lab").set("shelf", fmt::format("s{}", shelf))));
  }
  EXPECT_EQ(updates, 7u);
}

TEST(MergedSummary, NarrowsInPlaceAndOnlyWhenAskedToWork) {
  Link link;
  Instant now;
  const auto wide = link.add("room = 'lab' AND size > 10");
  link.add("room = 'lab' AND size > 500");
  link.settle(now);
  link.summary->remove(wide);
  EXPECT_EQ(link.send(), 0u);
  link.settle(now);
  EXPECT_FALSE(link.admits(reading("lab", 400)));
  EXPECT_EQ(link.summary->counters().puts, 2u);
  EXPECT_EQ(link.summary->counters().drops, 0u);
}

TEST(MergedSummary, OpensTheGapsThatABroadFilterHadFilled) {
  Link link;
  Instant now;
  const auto wide = link.add("room = 'lab'");
  for (const int low : {100, 200, 300}) link.add(fmt::format("room = 'lab' AND size BETWEEN {} AND {}", low, low + 1));
  link.settle(now);
  link.summary->remove(wide);
  link.settle(now);
  for (const double size : {50, 150, 250, 350}) EXPECT_FALSE(link.admits(reading("lab", size))) << size;
}

TEST(MergedSummary, KeepsThousandsOfSmallBoxesWithNoKeyApart) {
  Link link;
  Instant now;
  const auto place = [](int i) { return Event().set("x", 1000.5 + i % 50 * 20).set("y", 1000.5 + i / 50 * 20); };
  for (int i = 0; i < 2500; i += 2)
    link.add(
        fmt::format("x BETWEEN {0} AND {0}.9 AND y BETWEEN {1} AND {1}.9", 1000 + i % 50 * 20, 1000 + i / 50 * 20));
  link.settle(now);
  for (int i = 0; i < 2500; ++i) ASSERT_EQ(link.admits(place(i)), i % 2 == 0) << i;
}

TEST(MergedSummary, GivesABandLessSlackTheMoreItsThresholdLetsThrough) {
  Link link;
  for (int i = 0; i < 100; ++i) link.add(fmt::format("room = 'r{}' AND count > 1000", i));
  link.add("room = 'lenient' AND size BETWEEN 1000 AND 1002 AND count > 10");
  link.add("room = 'strict' AND size BETWEEN 1000 AND 1002 AND count > 9000");
  link.send();
  EXPECT_FALSE(link.admits(reading("lenient", 1005).set("count", 1e4)));
  EXPECT_TRUE(link.admits(reading("strict", 1020).set("count", 1e4)));
}

TEST(MergedSummary, TellsWhenARareWideMemberLeaves) {
  for (const bool is_rare : {true, false}) {
    Link link;
    Instant now;
    std::vector<Summary::Member> others;
    for (int i = 0; i < 100; ++i)
      others.push_back(link.add(fmt::format("room = 'r{}'{}", i, is_rare ? " AND size BETWEEN 100 AND 101" : "")));
    const auto wide = link.add("room = 'r0' AND size > 0");
    link.settle(now);
    link.summary->remove(others[0]);
    link.send();
    EXPECT_FALSE(link.summary->has_lost_a_wide_member());
    link.summary->remove(wide);
    link.send();
    EXPECT_EQ(link.summary->has_lost_a_wide_member(), is_rare);
    link.settle(now);
    EXPECT_FALSE(link.summary->has_lost_a_wide_member());
  }
}

TEST(MergedSummary, KeysOnTheAttributeWithMostValuesWhateverItIsCalled) {
  for (const char* weak : {"a", "z"}) {
    Link link;
    Instant now;
    for (int i = 0; i < 500; ++i) link.add(fmt::format("{} = 'side{}' AND m = 'item{}'", weak, i % 2, i));
    link.settle(now);
    EXPECT_EQ(link.received.size(), 500u);
    EXPECT_TRUE(link.admits(Event().set(weak, "side1").set("m", "item301")));
    EXPECT_FALSE(link.admits(Event().set(weak, "side0").set("m", "item301")));
    EXPECT_FALSE(link.admits(Event().set(weak, "side0").set("m", "item600")));
  }
}

TEST(MergedSummary, LetsAFilterOnAWeakAttributeCoverMembersUnderAnyKey) {
  Link link;
  Instant now;
  link.add("side = 'left'");
  for (int i = 0; i < 500; ++i) link.add(fmt::format("side = 'left' AND item = 'item{}'", i));
  link.settle(now);
  EXPECT_EQ(link.received.size(), 1u);
  EXPECT_FALSE(link.admits(Event().set("side", "right").set("item", "item1")));
}

TEST(MergedSummary, StaysWithinItsBoundWhenEveryFilterHasItsOwnKeyOrNone) {
  const Tuning tuning{.max_keyed_entries = 2000, .max_keys = 1000};
  for (const char* form : {"id = {0}", "name = 'n{0}'", "size BETWEEN {0} AND {0}.5", "f{0} = 1"}) {
    Link link(std::make_unique<MergedSummary>(tuning));
    for (int i = 0; i < 20'000; ++i) {
      link.add(fmt::format(fmt::runtime(form), 1000 + 3 * i));
      link.summary->work(Instant(i * 1ms));
      link.send();
      ASSERT_LE(link.received.size(), tuning.max_keyed_entries + 2 * tuning.max_boxes) << form;
    }
  }
}

TEST(MergedSummary, MergesTooManyNumericKeysIntoRangesAndListsThemAgainOnceFewRemain) {
  Link link(std::make_unique<MergedSummary>(Tuning{.max_keyed_entries = 2000, .max_keys = 1000}));
  Instant now;
  const auto order = [](std::int64_t id) { return Event().set("id", id); };
  std::vector<Summary::Member> members;
  for (int i = 0; i < 20'000; ++i) members.push_back(link.add(fmt::format("id = {}", 100'000 + i)));
  link.settle(now);
  EXPECT_LE(link.received.size(), Tuning{}.max_boxes);
  EXPECT_TRUE(link.admits(order(100'001)));
  EXPECT_FALSE(link.admits(order(200'000)));

  for (int i = 0; i < 20'000; ++i)
    if (i % 100 != 0) link.summary->remove(members[i]);
  link.settle(now);
  EXPECT_EQ(link.received.size(), 200u);
  EXPECT_FALSE(link.admits(order(100'001)));
}

TEST(MergedSummary, CoversAMemberThatArrivesAtAnyPointOfASweep) {
  Link link;
  const auto room = [](int i) { return fmt::format("r{}", i % 2000); };
  for (int i = 0; i < 2000; ++i) link.add(fmt::format("room = '{}' AND size > 900", room(i)));
  std::vector<Summary::Member> leaving;
  for (int i = 0; i < 2000; ++i) leaving.push_back(link.add(fmt::format("room = '{}' AND size > 10", room(i))));
  link.send();
  for (const auto member : leaving) link.summary->remove(member);

  // Each arrival is under an entry that the sweep is about to narrow, or just has.
  std::vector<int> arrivals;
  Instant next = link.summary->work(Instant());
  for (; next < Instant(1s); next = link.summary->work(next)) {
    for (int i = 0; i < 3; ++i) {
      arrivals.push_back(arrivals.size() * 619);
      link.add(fmt::format("room = '{}' AND size > 100", room(arrivals.back())));
    }
  }
  link.send();
  ASSERT_GT(arrivals.size(), 100u);
  for (const int arrival : arrivals) EXPECT_TRUE(link.admits(reading(room(arrival), 101))) << arrival;
}

TEST(MergedSummary, CoversNewMembersAndNewReceiversWhileABroadEntryIsBeingRetracted) {
  Link link;
  const auto broad = link.add("size > 0");
  const auto room = [](int i) { return fmt::format("r{}", i); };
  for (int i = 0; i < 2000; ++i) link.add(fmt::format("room = '{}' AND size > 900", room(i)));
  link.send();
  link.summary->remove(broad);

  const Instant next = link.summary->work(Instant());
  link.add("room = 'r0' AND size > 950");
  EXPECT_EQ(link.send(), 1u) << "the retiring entry must cover nothing new";
  for (Instant now = next; now < Instant(1s); now = link.summary->work(now)) {
    link.reattach();
    for (const int i : {0, 1, 1000, 1999}) ASSERT_TRUE(link.admits(reading(room(i), 901))) << i;
  }
  link.send();
  EXPECT_FALSE(link.admits(reading("r1", 1)));
}

class Uncovering : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, Uncovering, testing::Values("size > 0", "room = 'r7'"));

TEST_P(Uncovering, IsPacedAndTightThroughTwoLevelsWithinTenSeconds) {
  const bool one_room = std::string_view(GetParam()).starts_with("room");
  Link edge, relay;
  edge.feed(relay);
  const auto broad = edge.add(GetParam());
  for (int i = 0; i < 50'000; ++i) {
    const int low = 1000 + i * 7919 % 997;
    edge.add(fmt::format("room = 'r{}' AND size BETWEEN {} AND {}", one_room ? 7 : i % 10'000, low, low + 5));
  }
  edge.send();
  relay.send();
  ASSERT_EQ(relay.received.size(), 1u);

  // The worst moment: a sweep has only just counted the broad filter in.
  edge.summary->work(Instant());
  edge.summary->remove(broad);
  for (Instant now; now < Instant(10s); now += 1ms) {
    for (Link* link : {&edge, &relay}) {
      link->summary->work(now);
      ASSERT_LE(link->send(), 2 * Tuning{}.max_boxes);
    }
  }
  EXPECT_FALSE(relay.admits(reading("r7", 500)));
  EXPECT_TRUE(relay.admits(reading("r7", 1000 + 7 * 7919 % 997)));
}

}  // namespace
}  // namespace weir::summary
