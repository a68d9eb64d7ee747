#include "matching/constants/constant_trees.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/support/awkward_numbers.h"
#include "tests/support/held_trees.h"

namespace weir::match {
namespace {

using constants::Vectors;
using Links = std::set<std::uint32_t>;

struct Holder : HeldTrees {
  using HeldTrees::HeldTrees;

  std::vector<Links> find(std::span<const Event> events, std::uint32_t scope = 0) {
    std::vector<Links> links(events.size());
    for (const auto [link, event] : search(events, scope)) EXPECT_TRUE(links[event].insert(link).second);
    return links;
  }
  Links find(const Event& event, std::uint32_t scope = 0) { return find({&event, 1}, scope).front(); }

  /// Returns how many filters the trees found, and how many of those accept their events.
  std::pair<std::size_t, std::size_t> expect_no_miss(std::span<const Event> events, std::uint32_t scope = 0) {
    const std::vector<Links> found = find(events, scope);
    std::size_t hits = 0, matches = 0;
    for (std::size_t event = 0; event < events.size(); ++event) {
      hits += found[event].size();
      for (const std::uint32_t link : found[event]) EXPECT_EQ(held.at(link).scope, scope);
      for (const auto& [link, filter] : held) {
        if (filter.scope != scope || !filter.parsed.accepts(events[event])) continue;
        ++matches;
        EXPECT_TRUE(found[event].contains(link)) << filter.parsed.text;
      }
    }
    return {hits, matches};
  }

  void learn_from(std::span<const Event> events, int times) {
    for (; times > 0; --times) {
      search(events);
      trees.absorb(scratch);
      while (trees.is_adapting()) trees.adapt(100'000);
    }
  }
  double visits_for_each_of(std::span<const Event> events) {
    const std::uint64_t before = scratch.visits();
    find(events);
    return double(scratch.visits() - before) / events.size();
  }
};

Event event_of(Value a, Value b, Value c = 2) { return Event().set("a", a).set("b", b).set("c", c); }

struct Dice {
  double operator()(double low, double high) { return low + (high - low) * (random.next() >> 11) * 0x1p-53; }
  std::size_t below(std::size_t limit) { return random.next() % limit; }
  SplitMix random{1};
};

// clang-format off
constexpr const char* kForms[] = {
    "a >= b * {0}", "a * {0} >= b * {1}", "a / {0} <= b", "a <= b + b * {0}", "a - {0} <= b + {1}",
    "(a + {0}) * {1} <= b * {1}", "({0} - a) / {1} >= {2}", "(a - b) * {0} <= {1}", "a / {0} - a >= {1}",
    "-(a + {0}) / {1} <= {2}", "(a - {0}) * (a - {0}) + (b - {1}) * (b - {1}) <= {2}", "a / 7 <= b / 7 + {0}",
    "a / 7 - a / 5 >= {0}", "a >= b + {0} * c", "b - c * {0} >= a + {1}", "a >= b * {0} + {1}", "a * {0} * b >= {1}",
    "{0} * a / b >= {1}", "b / (a * {0}) <= {1}", "a * {0} + b * {1} + c / 3 <= {2}", "a * {0} - b * {1} = c",
    "a BETWEEN b + {0} * c AND b + {1} * c", "a * {0} - b BETWEEN {1} AND {2}", "(a - {0}) / b >= {1}",
    "(a - {0}) / (b + {1}) BETWEEN {2} AND 1e9", "c / (a - {0}) + b / (a - {1}) <= {2}", "a % 37 * {0} >= b",
    "{0} / (c + {1} / (a + 1)) >= b", "a / b * {0} - c <= {1}", "(a - {0}) / (b - c) * (c - {1}) >= {2}",
    "a * a * a * {0} + a * {1} >= b", "a * {0} + b IN (7, 9)", "a * 0 + b * {0} >= {1}"};
// clang-format on

TEST(ConstantTrees, GivesOneShapeToAFormulaHoweverItIsWritten) {
  const auto shapes_of = [](std::initializer_list<const char*> selectors) {
    std::set<std::string> names;
    for (constants::ShapeReader reader; const char* selector : selectors) {
      EXPECT_TRUE(reader.read(ParsedTests(selector).tests)) << selector;
      names.emplace(reader.name());
    }
    return names.size();
  };
  EXPECT_EQ(shapes_of({"0.3 * a + 0.7 * b > 5", "b * 7 - a * 2.5 <= 1", "a * 17 > 5 - b / 2.5", "(a - 3 * b) * 9.5 < 0",
                       "a > 1.01 * b - 0.5"}),
            1u);
  EXPECT_EQ(shapes_of({"a > b + 2.5 * c", "a - b - c * 7 >= 3", "b + c * 1.5 - a < 0", "-a + 17 * c > -b"}), 1u);
  EXPECT_EQ(shapes_of({"a - 1.5 * b BETWEEN 3 AND 4", "a > b * 7 + 1 AND b * 7 + 2 > a", "b * 17 - a = 5"}), 1u);
}

TEST(ConstantTrees, LeavesOutTestsThatHaveNoConstantsOfTheirOwnOrNoBound) {
  for (const char* selector : {"a > 5", "a - b < 0.03", "a > b", "a * 1.5 <> b", "a * 1.5 + b NOT IN (1, 2)",
                               "(a * 1.5) IS NULL", "a % (b + 1.5) > 1", "a * a * a * a * a * 1.5 > b"})
    EXPECT_FALSE(ConstantTrees::takes(ParsedTests(selector).tests)) << selector;
}

TEST(ConstantTrees, RulesOutWhatNarrowlyFails) {
  struct Case {
    const char* selector;
    Value a_inside, a_outside, b;
  };
  constexpr std::int64_t kNow = 1'800'000'000'000;
  const Case cases[] = {{"0.3 * a - 0.7 * b > -5", 6.667, 6.666, 10},
                        {"a > b * 1.5 + 0.25", 150.251, 150.249, 100},
                        {"0.3 * a + 0.7 * b BETWEEN 5 AND 6", 4.833, 4.834, 6.5},
                        {"a BETWEEN b * 1.01 AND b * 0.99", -101.0, -101.001, -100},
                        {"a > b + 250 * c", kNow + 501, kNow + 499, kNow},
                        {"(a - 17) / b > 2", 37.001, 36.999, 10},
                        {"(a - 17) / b > 2", 47, 26, 10},
                        {"(a - 17.5) / (b - 3.5) < 2", 10.501, 10.499, 0},
                        {"(a - b) * 150 - c * 1.5 > 12", 5.101, 5.099, 5}};
  for (const auto& [selector, inside, outside, b] : cases) {
    Holder holder;
    ASSERT_TRUE(holder.add(selector));
    EXPECT_TRUE(ParsedTests(selector).accepts(event_of(inside, b))) << selector;
    EXPECT_EQ(holder.find(event_of(inside, b)), Links{0}) << selector;
    EXPECT_EQ(holder.find(event_of(outside, b)), Links{}) << selector;
    EXPECT_EQ(holder.find(event_of("text", b)), Links{}) << selector;
    EXPECT_EQ(holder.find(Event().set("b", b)), Links{}) << selector;
  }
}

// Each tree holds filters of every size, and half of the trees have been fitted to events of every size.
TEST(ConstantTrees, NeverMissesAtTheEdgeOfAFilter) {
  AwkwardNumbers numbers;
  Dice dice;
  int edges = 0, frames = 0;
  for (std::size_t round = 0; round < 4 * std::size(kForms); ++round) {
    Holder holder(Vectors(round % (int(constants::widest_vectors()) + 1)));
    const auto constant = [&] { return round % 4 < 2 ? numbers.constant() : fmt::format("({:.3f})", dice(-9, 9)); };
    const auto number = [&] { return dice.below(4) < round % 4 ? Value(1e3 + dice(-1, 1)) : numbers.any(); };
    for (int tries = 0; tries < 2000 && holder.held.size() < 200; ++tries)
      holder.add(fmt::format(fmt::runtime(kForms[round / 4]), constant(), constant(), constant()));
    std::vector<Event> usual(100);
    for (Event& event : usual) event = event_of(number(), number(), number());
    for (int times = 0; round % 2 == 1 && times < 400 && !holder.trees.is_adapting(); ++times) {
      holder.search(usual);
      holder.trees.absorb(holder.scratch);
    }
    frames += holder.trees.is_adapting();
    holder.trees.adapt(150'000);
    holder.expect_no_miss(usual);
    for (const auto& [link, filter] : holder.held)
      for (int attempt = 0; attempt < 6; ++attempt) {
        const Value b = number(), c = number();
        const auto accepts = [&, &parsed = filter.parsed](Value a) { return parsed.accepts(event_of(a, b, c)); };
        const std::optional<Value> edge = last_accepted(numbers.any(), numbers.any(), attempt % 2, accepts);
        edges += edge.has_value();
        ASSERT_TRUE(!edge || holder.find(event_of(*edge, b, c)).contains(link))
            << filter.parsed.text << " at " << Literal::of(*edge).nearest << ", " << Literal::of(b).nearest << " and "
            << Literal::of(c).nearest;
      }
  }
  EXPECT_GT(edges, 20'000);
  EXPECT_GT(frames, 30);
}

TEST(ConstantTrees, AgreesWithAScanUnderChurnAndLeavesNothingBehind) {
  for (int vectors = 0; vectors <= int(constants::widest_vectors()); ++vectors) {
    Holder holder{Vectors(vectors)};
    Dice dice{SplitMix(vectors)};
    std::size_t hits = 0, matches = 0, steps_adapting = 0;
    for (std::uint32_t step = 0; step < 30'000; ++step) {
      const auto oldest = holder.held.lower_bound(step % 2 ? 0 : dice.below(holder.next_link + 1));
      if (oldest != holder.held.end() && dice.below(step < 20'000 ? 3 : 6) <= 3 * (step / 20'000)) {
        holder.remove(oldest->first);
      } else {
        const char* form = kForms[dice.below(4) ? 19 + dice.below(4) : dice.below(std::size(kForms))];
        const auto constant = [&] { return fmt::format("({:.2f})", dice(-5, 5) + step / 1000); };
        holder.add(fmt::format(fmt::runtime(form), constant(), constant(), constant()), 1000 * dice.below(2));
      }
      if (step % 100 != 0) continue;
      std::vector<Event> events(100);
      for (Event& event : events) event = event_of(dice(0, 9) + step, std::int64_t(dice(-9, 9)), dice(-1, 1));
      holder.search(events, 1000 * dice.below(2), 5);
      const auto [found, right] = holder.expect_no_miss(std::span(events).first(2), 1000 * dice.below(2));
      hits += found;
      matches += right;
      holder.trees.absorb(holder.scratch);
      steps_adapting += holder.trees.adapt(50'000) > 0;
    }
    EXPECT_LT(hits, 1.02 * matches);
    EXPECT_GT(steps_adapting, 20u);
    while (!holder.held.empty()) holder.remove(holder.held.begin()->first);
    EXPECT_EQ(holder.trees.memory_bytes(), 0u);
    EXPECT_FALSE(holder.trees.is_adapting());
  }
}

TEST(ConstantTrees, WorkOnThinBandsGrowsAsTheSquareRootOfTheFilters) {
  Holder holder;
  Dice dice;
  std::vector<Event> events(100);
  for (Event& event : events) event = event_of(dice(0, 100), dice(50, 150));
  std::vector<double> visits;
  for (const std::size_t size : {4000, 64'000}) {
    for (double low; holder.held.size() < size;) {
      low = dice(-100, 50);
      holder.add(fmt::format("{} * a - {} * b BETWEEN {} AND {}", dice(0.1, 1), dice(0.1, 1), low, low + 0.001));
    }
    holder.learn_from(events, 50);
    visits.push_back(holder.visits_for_each_of(events));
  }
  EXPECT_LT(visits[0], 60);
  EXPECT_LT(visits[1], 5 * visits[0]);
  EXPECT_LT(holder.trees.memory_bytes(), 200 * holder.held.size());
}

TEST(ConstantTrees, RareShapesShareTreesAndNeedOnlyTheirOwnAttributes) {
  constexpr std::size_t kSignals = 12;
  Holder holder;
  Dice dice;
  const auto name = [&] { return fmt::format("x{}", dice.below(kSignals)); };
  const auto events_with = [&](std::size_t in_ten) {
    std::vector<Event> events(100);
    for (Event& event : events)
      for (std::size_t signal = 0; signal < kSignals; ++signal)
        if (dice.below(10) < in_ten) event.set(fmt::format("x{}", signal), 50 + dice(-1, 1));
    return events;
  };
  for (const std::size_t in_ten : {10, 7, 3}) {
    for (int count = 0; count < 1500; ++count) {
      std::string sum = "0";
      double total = 0;
      for (std::size_t terms = 2 + dice.below(3); terms > 0; --terms) {
        const double weight = dice(1, 2);
        sum += fmt::format(" + {} * {}", weight, name());
        total += weight;
      }
      holder.add(fmt::format("{} > {}", sum, 50.8 * total));
      if (holder.held.size() > 1500) holder.remove(holder.held.begin()->first);
    }
    const std::vector<Event> events = events_with(in_ten);
    holder.learn_from(events, 100);
    const auto [hits, matches] = holder.expect_no_miss(events);
    EXPECT_LT(hits, 1.01 * matches);
    EXPECT_LT(holder.visits_for_each_of(events), 100);  // There are over 500 shapes.
  }
  while (!holder.held.empty()) holder.remove(holder.held.begin()->first);
  EXPECT_EQ(holder.trees.memory_bytes(), 0u);
}

TEST(ConstantTrees, ReportsOnlyEventsThatAreInTheRequiredBitmaps) {
  Holder holder;
  for (std::uint16_t link = 0; link < 100; ++link)
    holder.add(fmt::format("a * {}.5 > b", link), 0, {0, std::uint16_t(link % 3), 0, std::uint16_t(link < 50 ? 0 : 2)});
  holder.bitmaps = {UINT64_MAX, UINT64_MAX, /*1*/ 0b01, 0, /*2*/ 0, 0b10};
  const std::vector<Links> found = holder.find(std::vector(66, event_of(1, 0)));
  for (std::uint32_t link = 0; link < 100; ++link) {
    EXPECT_EQ(found[0].contains(link), link < 50 && link % 3 != 2) << link;
    EXPECT_EQ(found[1].contains(link), link < 50 && link % 3 == 0) << link;
    EXPECT_EQ(found[65].contains(link), link % 3 != 1) << link;
  }
}

TEST(ConstantTrees, StaysShallowWhenPointsComeInOrder) {
  Holder holder;
  for (int count = 0; count < 30'000; ++count) holder.add(fmt::format("a * 1.5 BETWEEN {0} AND {0}.5", count));
  for (const double a : {1.5, 10'000.1, 19'990.1}) {
    EXPECT_EQ(holder.find(event_of(a, 0)).size(), 1u);
    EXPECT_LE(holder.visits_for_each_of(std::vector{event_of(a, 0)}), 12);
  }
}

TEST(ConstantTrees, LearnsWhereEventsLieAndLearnsAgainWhenTheyMove) {
  Holder holder;
  Dice dice;
  const auto events_near = [&](double level) {
    std::vector<Event> events(200);
    for (Event& event : events) {
      const double common = level + dice(-100, 100);
      event = event_of(common + dice(-1, 1), common + dice(-1, 1), common + dice(-1, 1));
    }
    return events;
  };
  const auto subscribe_near = [&](double level) {
    const double of_b = dice(0, 1), of_c = 1 - of_b + dice(-0.002, 0.002);
    holder.add(fmt::format("a - {} * b - {} * c > {}", of_b, of_c, (1 - of_b - of_c) * level + dice(2, 3)));
  };
  for (const double level : {1e5, 3e5}) {
    for (int count = 0; count < 5000; ++count) {
      subscribe_near(level);
      if (holder.held.size() > 5000) holder.remove(holder.held.begin()->first);
    }
    const std::vector<Event> events = events_near(level);
    const double before = holder.visits_for_each_of(events);
    holder.learn_from(events, 300);
    EXPECT_GT(before, 50);
    EXPECT_LT(holder.visits_for_each_of(events), 5);
    holder.expect_no_miss(std::span(events).first(10));
  }
}

TEST(ConstantTrees, IsNotMisledByAFewWildEvents) {
  Holder holder;
  Dice dice;
  while (holder.held.size() < 5000)
    holder.add(fmt::format("{0} * a - b - {1} BETWEEN 0 AND 0.001", dice(0.1, 1), dice(-100, 0)));
  std::vector<Event> events(200);
  for (Event& event : events) event = event_of(dice(0, 100), dice(50, 150));
  std::vector<Event> with_wild = events;
  for (std::size_t at = 0; at < events.size(); at += 25) with_wild[at] = event_of(1e12, -1e15);
  for (int times = 0; times < 10; ++times) {
    holder.learn_from(with_wild, 100);
    EXPECT_LT(holder.visits_for_each_of(events), 60);
    EXPECT_LT(holder.search(events).size(), 50u);
  }
}

TEST(ConstantTrees, KeepsSmallValuesApartAmongLargeOnes) {
  Holder holder;
  Dice dice;
  while (holder.held.size() < 5000)
    holder.add(fmt::format("a BETWEEN b * {0} AND b * ({0} + 0.00002)", dice(0.9, 1.1)));
  std::vector<Event> events(500);
  for (Event& event : events) {
    const double level = std::pow(10, dice(-4, 5));
    event = event_of(level * dice(0.9, 1.1), level);
  }
  holder.learn_from(events, 300);
  const auto [hits, matches] = holder.expect_no_miss(std::span(events).first(100));
  EXPECT_LT(hits, 2 * matches);
  EXPECT_LT(holder.visits_for_each_of(events), 20);
}

TEST(ConstantTrees, ChargesWorkToTheLinksThatCauseItAndCanBeStopped) {
  Holder holder;
  for (int count = 0; count < 5000; ++count) holder.add(fmt::format("a * {}.5 + c * 7 < 0", count));
  for (int count = 0; count < 5000; ++count) holder.add(fmt::format("a * {}.5 + b * 7 > 0", count));
  const std::vector<Event> events(500, event_of(1, 1));
  std::array<Work, 2> charged{};
  holder.on_work = [&](std::uint32_t link, Work work) { return (charged[link / 5000] += work) > 0; };
  EXPECT_EQ(holder.search(events).size(), 5000 * events.size());
  EXPECT_GT(charged[1], 50 * (charged[0] + 1));
  EXPECT_TRUE(holder.is_complete);

  holder.on_work = [](std::uint32_t, Work) { return false; };
  EXPECT_LT(holder.search(events).size(), 100'000u);
  EXPECT_FALSE(holder.is_complete);
  holder.on_work = nullptr;
  EXPECT_EQ(holder.find(events.front()).size(), 5000u);
}

}  // namespace
}  // namespace weir::match
