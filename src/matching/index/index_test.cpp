#include "matching/index/index.h"

#include <gmock/gmock.h>

#include <thread>

#include "matching/filter/restriction.h"
#include "matching/filter/untyped.h"
#include "matching/index/kernels.h"
#include "tests/support/filter_families.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Tags = std::vector<std::uint32_t>;

Tags matches(Index& index, Bytes event) {
  Tags tags;
  index.match(event, tags);
  return tags;
}

Tags sorted(Tags tags) {
  std::ranges::sort(tags);
  return tags;
}

bool accepts_headers(const std::string& selector, Bytes x, Bytes y = "") {
  Event event;
  set_untyped(event, "x", x);
  set_untyped(event, "y", y);
  const Filter filter = *Filter::parse(selector, SelectorOrigin::stored);
  Index index;
  index.add(filter, 1);
  EXPECT_EQ(matches(index, event.bytes()).size(), filter.accepts(event.view())) << selector;
  return filter.accepts(event.view());
}

TEST(LongWholeHeaders, AreComparedWithABoundByAllTheirDigits) {
  const std::vector<std::pair<std::string, std::vector<Bytes>>> around_bounds{
      {"1e19", {"9999999999999999999", "10000000000000000000", "10000000000000000001"}},
      {"9223372036854775808.0", {"9223372036854775807", "9223372036854775808", "9223372036854775809"}},
      {"-9.223372036854776e18", {"-9223372036854776001", "-9223372036854776000", "-9223372036854775999"}},
      {"-9223372036854775808", {"-9223372036854775809", "-9223372036854775808", "-9223372036854775807"}},
      {"1e23", {"99999999999999999999999", "100000000000000000000000", "100000000000000000000001"}},
      {"-8.999e19", {"-89990000000000000001", "-089990000000000000000", "-89989999999999999999"}},
      {"18446744073709551616.0", {"18446744073709551615", "+18446744073709551616", "18446744073709551617"}}};
  for (const auto& [bound, headers] : around_bounds) {
    for (int side = -1; side <= 1; ++side) {
      const Bytes header = headers[side + 1];
      EXPECT_EQ(accepts_headers("x < " + bound, header), side < 0) << header;
      EXPECT_EQ(accepts_headers("NOT (x <= " + bound + ")", header), side > 0) << header;
      EXPECT_EQ(accepts_headers("x BETWEEN " + bound + " AND " + bound, header), side == 0) << header;
      EXPECT_EQ(accepts_headers("x = y", header, headers[1]), side == 0) << header;
      EXPECT_EQ(accepts_headers("x <> y", header, headers[1]), side != 0) << header;
      EXPECT_EQ(accepts_headers("x > y", header, headers[1]), side > 0) << header;
    }
  }
}

TEST(LongWholeHeaders, EqualAComputedBoundInEitherOfItsForms) {
  for (const Bytes header : {"-100000000000000000000000", "-99999999999999991611392"})
    EXPECT_TRUE(accepts_headers("x BETWEEN -(1e23) AND -1e23 * 1", header)) << header;
  EXPECT_TRUE(accepts_headers("x < -(1e23)", "-100000000000000000000001"));
}

TEST(ALargeDouble, EscapesNoRestrictionByBeingWrittenInAnotherForm) {
  const Restriction restriction = *Restriction::parse("x > 9.9999999999999992e22");
  EXPECT_FALSE(restriction.confine("x >= 1e23")->accepts(Event().set("x", 1e23).view()));
}

TEST(LongWholeHeaders, DoNotEqualALiteralThatIsOnlyTheirNearestDouble) {
  for (const std::size_t zeros : {40, 100, 308}) {
    const std::string selector = "x = 1e" + std::to_string(zeros);
    EXPECT_FALSE(accepts_headers(selector, '1' + std::string(zeros - 1, '0') + '1'));
    EXPECT_TRUE(accepts_headers(selector, '1' + std::string(zeros, '0')));
  }
}

TEST(LongWholeHeaders, MeetAComputedBoundAtTheEdgeOfTheIntegers) {
  EXPECT_TRUE(accepts_headers("x >= -(9.223372036854776e18)", "-9223372036854776000"));
}

/// Numbers that crowd around a few doubles, in rising order, each as a header and as a selector may give it.
const std::vector<std::pair<std::string, std::string>> kCrowdedNumbers{
    {"-100000000000000000000001", "-1.00000000000000000000001e23"},
    {"-100000000000000000000000", "-(1e23)"},
    {"-99999999999999992000000", "-9.9999999999999992e22"},
    {"-9223372036854776000", "-9.223372036854776e18"},
    {"-9223372036854775809", "-9223372036854775809"},
    {"-9223372036854775808", "-9223372036854775808"},
    {"-9223372036854775807", "-9223372036854775807"},
    {"7", "7"},
    {"9223372036854775807", "9223372036854775807"},
    {"9223372036854775808", "0x1p63"},
    {"9223372036854775900", "9223372036854775900"},
    {"9223372036854776000", "9.223372036854776e18"},
    {"99999999999999991611392", "1e23 * 1"},
    {"99999999999999991700000", "99999999999999991700000"},
    {"99999999999999992000000", "9.9999999999999992e22"},
    {"99999999999999995000000", "0.099999999999999995e24"},
    {"100000000000000000000000", "+(1e23)"},
    {"100000000000000000000001", "100000000000000000000001"}};

TEST(LongWholeHeaders, AreComparedExactlyHoweverTheLiteralIsWritten) {
  const std::size_t count = kCrowdedNumbers.size();
  std::string odd_ones = "0";
  for (std::size_t i = 1; i < count; i += 2) odd_ones += ", " + kCrowdedNumbers[i].second;
  for (std::size_t i = 0; i < count; ++i) {
    const std::string& header = kCrowdedNumbers[i].first;
    if (header == std::to_string(INT64_MIN)) continue;  // It is no long number. See the next test.
    EXPECT_EQ(accepts_headers("x IN (" + odd_ones + ")", header), i % 2 == 1) << header;
    for (std::size_t j = 0; j < count; ++j) {
      const std::string& literal = kCrowdedNumbers[j].second;
      EXPECT_EQ(accepts_headers("x = " + literal, header), i == j) << header << ' ' << literal;
      EXPECT_EQ(accepts_headers("x <> " + literal, header), i != j) << header << ' ' << literal;
      EXPECT_EQ(accepts_headers("x < " + literal, header), i < j) << header << ' ' << literal;
      EXPECT_EQ(accepts_headers("x <= " + literal, header), i <= j) << header << ' ' << literal;
    }
  }
}

TEST(LongWholeHeaders, DoNotIncludeTheLeastInteger) {
  const Event native = Event().set("x", INT64_MIN);
  for (const auto& [header, literal] : kCrowdedNumbers)
    for (const char* test : {"x = ", "x <> ", "x < ", "x <= "})
      EXPECT_EQ(accepts_headers(test + literal, std::to_string(INT64_MIN)),
                Filter::parse(test + literal, SelectorOrigin::stored)->accepts(native.view()))
          << test << literal;
}

TEST(ALargeDouble, ThatIsComputedTakesNoMoreRoomThanASmallOne) {
  const auto bytes = [](const std::string& bound) { return Filter::parse("x <> " + bound)->remainder().size(); };
  for (const char* bound : {"1e308 / 2", "-(1e308 * 1)", "0x1p1000"}) EXPECT_EQ(bytes(bound), bytes("1")) << bound;
  std::string selector = "z = 1";
  for (int count = 0; count < 40; ++count) selector += " OR (x<1e308/2)=b";
  EXPECT_TRUE(Filter::parse(selector));
}

TEST(LongWholeHeaders, EscapeNoRestrictionBetweenTwoSpellingsOfADouble) {
  std::vector<std::string> selectors;
  std::vector<Event> events;
  for (const auto& [header, literal] : kCrowdedNumbers) {
    for (const char* test : {"x = ", "x <> ", "x < ", "x <= ", "x >= "}) selectors.push_back(test + literal);
    set_untyped(events.emplace_back(), "x", header);
    events.push_back(Event().set("x", std::stod(header)));
  }
  for (const std::string& entitlement : selectors) {
    const Restriction restriction = *Restriction::parse(entitlement, SelectorOrigin::stored);
    EXPECT_TRUE(Restriction::parse("y = 1 OR " + entitlement, SelectorOrigin::stored)->covers(restriction));
    for (const std::string& selector : selectors) {
      const Filter alone = *Filter::parse(selector, SelectorOrigin::stored);
      const Filter confined = *restriction.confine(selector, SelectorOrigin::stored);
      for (const Event& event : events)
        ASSERT_EQ(confined.accepts(event.view()), alone.accepts(event.view()) && restriction.accepts(event.view()))
            << selector << " within " << entitlement;
    }
  }
}

TEST(ALargeDouble, EqualsItsLiteralInEveryKindOfTest) {
  for (const std::string text :
       {"1e40", "-1e300", "1.7976931348623157e308", "3.4028234663852886e40", "9.223372036854776e18"}) {
    const Event event = Event().set("x", std::stod(text));
    const std::pair<std::string, bool> cases[] = {{"x = " + text, true},
                                                  {"x IN (1, " + text + ")", true},
                                                  {"NOT (" + text + " <> x)", true},
                                                  {"x + 0 = " + text, true},
                                                  {"x * 1 >= " + text, true},
                                                  {"x BETWEEN " + text + " AND " + text, true},
                                                  {"x <> " + text, false},
                                                  {"x NOT IN (1, " + text + ")", false},
                                                  {"x < " + text, false},
                                                  {"x > " + text, false}};
    for (const auto& [selector, is_true] : cases) {
      const Filter filter = *Filter::parse(selector);
      Index index;
      index.add(filter, 1);
      EXPECT_EQ(filter.accepts(event.view()), is_true) << selector;
      EXPECT_EQ(matches(index, event.bytes()).size(), is_true) << selector;
    }
  }
}

TEST(LongWholeHeaders, LeavePrintedDoublesAndStoredBoundsAsTheyWere) {
  EXPECT_TRUE(accepts_headers("x BETWEEN 1e23 AND 1e23", "9.9999999999999992e+22"));
  EXPECT_TRUE(accepts_headers("x = 1e40 AND 1e23 = 9.9999999999999992e22", "1e+40"));
  EXPECT_TRUE(accepts_headers("x BETWEEN 89990000000000000001 AND 89990000000000000001", "89990000000000000001"));
}

/// Puts an index for each instruction set, and a linear scan, through the same changes.
class DifferentialTest {
 public:
  explicit DifferentialTest(std::uint64_t seed) : random(seed) {
    for (const match::Kernels& kernels : match::usable_kernels()) indexes_.emplace_back(kernels);
  }

  /// Grows to `peak` filters, churns, and shrinks to nothing, matching events all the way.
  void run(std::size_t peak, std::function<std::string()> next_selector, std::function<Event()> next_event) {
    for (std::size_t step = 0; step < 4 * peak || !held_.empty(); ++step) {
      const std::size_t adds_in_ten = step < peak ? 10 : step < 4 * peak ? 4 : 0, draw = random.below(10);
      if (held_.empty() || draw < adds_in_ten)
        put(std::nullopt, next_selector());
      else if (draw < adds_in_ten + 2)
        put(random.below(held_.size()), next_selector());
      else
        remove(random.below(held_.size()));
      if (step % (1 + peak / 300) == 0) compare(next_event());
      if (step == 3 * peak) plan_at_peak = indexes_[0].describe_plan();
      if (testing::Test::HasFailure()) return;
    }
    EXPECT_GT(matched_, fewest_matches);
  }

  RandomSelectors random;
  bool leaves_trees_sparse = false;
  std::size_t fewest_matches = 1000;
  std::string plan_at_peak;

 private:
  struct Held {
    Index::Handle handle;
    std::uint32_t tag;
    Filter filter;
    std::string text;
  };

  void put(std::optional<std::size_t> replaced, const std::string& selector) {
    const Filter filter = *Filter::parse(selector);
    const std::vector<Term> terms = filter.terms();
    const bool as_term = !terms.empty() && random.below(4) == 0;
    Held& held = replaced ? held_[*replaced] : held_.emplace_back(Held{.tag = next_tag_++});
    held.filter = as_term ? Filter::of(terms[0]) : filter;
    held.text = as_term ? to_text(terms[0]) : selector;
    for (Index& index : indexes_) {
      if (replaced && as_term)
        index.replace(held.handle, terms[0]);
      else if (replaced)
        index.replace(held.handle, filter);
      else if (!as_term && held_.size() > 1 && held.tag % 2)
        held.handle = index.add_beside(held_[held.tag % (held_.size() - 1)].handle, filter, held.tag);
      else
        held.handle = as_term ? index.add(terms[0], held.tag) : index.add(filter, held.tag);
    }
  }

  void remove(std::size_t place) {
    for (Index& index : indexes_) {
      index.prefetch(std::array{held_[place].handle, next_tag_ % 500, UINT32_MAX});
      if (leaves_trees_sparse && held_[place].tag % 16 != 0)
        index.remove_one_of_many(held_[place].handle);
      else
        index.remove(held_[place].handle);
    }
    held_[place] = held_.back();
    held_.pop_back();
  }

  void compare(const Event& event) {
    Tags expected;
    for (const Held& held : held_)
      if (held.filter.accepts(event.view())) expected.push_back(held.tag);
    matched_ += expected.size();
    Tags found = matches(indexes_[0], event.bytes());
    for (Index& index : std::span(indexes_).subspan(1)) {
      ASSERT_EQ(index.size(), held_.size());
      ASSERT_EQ(matches(index, event.bytes()), found) << "the order must not depend on the processor";
    }
    std::ranges::sort(found);
    std::ranges::sort(expected);
    if (found == expected) return;
    for (const Held& held : held_)
      EXPECT_EQ(std::ranges::count(found, held.tag), std::ranges::count(expected, held.tag)) << held.text;
    FAIL() << "on " << testing::PrintToString(event.bytes());
  }

  std::vector<Index> indexes_;
  std::vector<Held> held_;
  std::uint32_t next_tag_ = 0;
  std::size_t matched_ = 0;
};

TEST(Index, AgreesWithALinearScanOnEveryShapeOfFilter) {
  DifferentialTest test(1);
  auto& random = test.random;
  test.run(
      1500, [&] { return random.selector(random.below(4)).text; }, [&] { return random.event(); });
}

TEST(Index, AgreesWithALinearScanWhenTreesAreDeep) {
  DifferentialTest test(2);
  const auto any = [&](std::size_t limit) { return static_cast<std::int64_t>(test.random.below(limit)); };
  test.run(
      8000,
      [&] {
        const auto low = any(200) - 100;
        return fmt::format("k IN ({}, {}) AND v IN ('{}', '{}') AND x BETWEEN {} AND {} AND y {} {}", any(2), any(3),
                           any(2), any(2), low, low + any(10), any(8) ? ">" : "<=", any(50));
      },
      [&] {
        return Event().set("k", any(3)).set("v", any(2) ? "0" : "1").set("x", any(400) / 2.0 - 100).set("y", any(50));
      });
}

TEST(Index, AgreesWithALinearScanWhenRemovalsLeaveTreesSparse) {
  DifferentialTest test(12);
  test.leaves_trees_sparse = true;
  const auto any = [&] { return static_cast<std::int64_t>(test.random.below(100)); };
  test.run(
      2000,
      [&] {
        const std::string bound = std::to_string(any());
        return any() < 50 ? "x > " + bound : "k IN (1, 2) AND y < " + bound;
      },
      [&] { return Event().set("k", 1).set("x", any()).set("y", any()); });
}

TEST(Index, AgreesWithALinearScanWhenKeysAreMany) {
  DifferentialTest test(3);
  const auto key = [&] { return fmt::format("key-{}", test.random.below(4000)); };
  test.run(
      4000, [&] { return fmt::format("k IN ('{}', '{}'){}", key(), key(), test.random.below(3) ? "" : " AND x > 0"); },
      [&] { return Event().set("k", key()).set("x", 1); });
}

TEST(Index, AgreesWithALinearScanWhenOneKeyHasFiltersOfManyForms) {
  DifferentialTest test(5);
  const auto any = [&](std::size_t limit) { return static_cast<std::int64_t>(test.random.below(limit)); };
  constexpr int kAttributes = 150;  // More than a table has columns for.
  const char* tests[] = {"> 5", "< 5", "BETWEEN 3 AND 6", "IS NULL", "IN (1, 2, 7)", "<> 4"};
  test.run(
      1500,
      [&] {
        std::string selector = fmt::format("k = {}", any(3));
        for (auto left = any(4); left > 0; --left)
          selector += fmt::format(" AND x{} {}", any(any(2) ? 6 : kAttributes), tests[any(std::size(tests))]);
        return selector;
      },
      [&] {
        Event event;
        for (int i = 0; i < kAttributes; ++i)
          if (any(2)) event.set(fmt::format("x{}", i), any(10));
        return event.set("k", any(3));
      });
}

TEST(Index, AgreesWithALinearScanOnFiltersWithManySets) {
  DifferentialTest test(6);
  const auto any = [&](std::size_t limit) { return static_cast<std::int64_t>(test.random.below(limit)); };
  const std::size_t values[] = {2, 3, 5, 8, 30, 40, 100};  // Some have more values than a mask has bins.
  test.run(
      2500,
      [&] {
        std::string selector = fmt::format("x > {}", any(5));
        for (std::size_t i = 0; i < std::size(values); ++i) {
          if (any(2)) continue;
          selector += fmt::format(" AND s{} IN (", i);
          for (auto left = any(values[i] / 2 + 1); left >= 0; --left)
            selector +=
                fmt::format(fmt::runtime(i % 2 ? "{}{}" : "'a long one {}'{}"), any(values[i]), left ? "," : ")");
        }
        return selector;
      },
      [&] {
        Event event;
        for (std::size_t i = 0; i < std::size(values); ++i) {
          const std::string name = fmt::format("s{}", i), text = fmt::format("a long one {}", any(values[i] + 1));
          if (any(8)) event.set(name, i % 2 ? Value(any(values[i] + 1)) : Value(text));
        }
        return event.set("x", any(10));
      });
}

TEST(Index, AgreesWithALinearScanOnHugeBoundsAndManyAttributes) {
  DifferentialTest test(4);
  const double values[] = {-1.7e308, -1e39, -1e-320, 0, 1e-46, 16777217, 1e39, 1.7e308, INFINITY, -INFINITY};
  test.run(
      1000,
      [&] {
        std::string selector = "TRUE";
        for (std::size_t i = 0, count = test.random.below(4) ? 2 : 20; i < count; ++i)
          selector += fmt::format(" AND x{} >= {}", i, values[test.random.below(i < 2 ? 8 : 1)]);
        return selector + (test.random.below(2) ? "" : " AND x0 <= 1.7e308");
      },
      [&] {
        Event event;
        for (int i = 0; i < 20; ++i) event.set(fmt::format("x{}", i), values[test.random.below(10)]);
        return event;
      });
}

TEST(Index, AgreesWithALinearScanOnBoundsThatFloatsCannotTellApart) {
  DifferentialTest test(8);
  const double places[] = {0, 0.1, -3, 16777216, 1.7e15, 1.71e15, -1.7e15, 4e9, 5e12, 1e-39, 3.4028235e38};
  const auto near = [&](double place) {
    const double step = test.random.below(2) ? std::nextafter(place, INFINITY) - place : std::abs(place) * 0x1p-26;
    return place + step * (test.random.below(9) - 4.0);
  };
  const auto any_place = [&] { return places[test.random.below(std::size(places))]; };
  test.run(
      2000,
      [&] {
        const double place = any_place();
        return fmt::format("x {} {:.17e} AND x {} {:.17e} AND y >= {:.17e}",
                           test.random.below(2) ? ">" : ">=", near(place),
                           test.random.below(2) ? "<" : "<=", near(place), near(any_place()));
      },
      [&] { return Event().set("x", near(any_place())).set("y", near(any_place())); });
}

TEST(Index, TellsTiesFromValuesThatOnlyRoundToTheBound) {
  Index index;
  index.add(*Filter::parse("x <= 5"), 1);
  EXPECT_THAT(matches(index, Event().set("x", 5).bytes()), ElementsAre(1));
  EXPECT_THAT(matches(index, Event().set("x", 5.0000000001).bytes()), IsEmpty());
  index.add(*Filter::parse("x < 5"), 2);
  EXPECT_THAT(matches(index, Event().set("x", 5).bytes()), ElementsAre(1));
}

TEST(Index, TellsShortStringsApartInASecondSet) {
  using namespace std::string_literals;
  const std::string texts[] = {"",  "\0"s,  "\0\0"s,   "\0\0\0"s,      "\0\0\0\0"s,
                               "a", "a\0"s, "\0\0\1"s, "\xff\xff\xff", "abcdef"};
  Index index;
  // With so many keys, `a` is the anchor and `b` is held in columns.
  for (std::uint32_t tag = 0; tag < std::size(texts); ++tag)
    for (int a = 0; a < 100; ++a)
      index.add(Term().set({{"a", Facet::number}, {number_key(a)}}).set({{"b", Facet::text}, {text_key(texts[tag])}}),
                tag);
  for (std::uint32_t tag = 0; tag < std::size(texts); ++tag)
    EXPECT_THAT(matches(index, Event().set("a", 50).set("b", texts[tag]).bytes()), ElementsAre(tag));
}

TEST(Index, ComputesAnExpressionForEventsOfManyShapesAtOnce) {
  Index index;
  for (std::uint32_t tag = 0; const char* selector : {"a - b = 3", "a - b = -1", "a - b = 0.5", "a - b > -100"})
    index.add(*Filter::parse(selector), tag++);
  const std::string expression = Filter::parse("a - b > 0")->terms()[0].constraints[0].dimension.attribute;
  const Event events[] = {Event().set("a", 5).set("b", 2), Event().set("a", 1).set("b", 2),
                          Event().set("b", 1).set("a", 1.5), Event().set("a", 5), Event().set(expression, 1)};
  std::vector<Bytes> bytes;
  for (const Event& event : events) bytes.push_back(event.bytes());
  Matches found;
  Index::Scratch scratch;
  index.match(bytes, found, scratch);
  std::vector<Tags> tags;
  for (std::size_t i = 0; i < bytes.size(); ++i) tags.push_back(sorted({found[i].begin(), found[i].end()}));
  EXPECT_EQ(tags, (std::vector<Tags>{{0, 3}, {1, 3}, {2, 3}, {}, {}}));
}

TEST(Index, TakesAnyNumberAsATag) {
  Index index;
  const Index::Handle handle = index.add(*Filter::parse("x > 1"), UINT32_MAX);
  index.replace(handle, *Filter::parse("x > 2"));
  EXPECT_THAT(matches(index, Event().set("x", 3).bytes()), ElementsAre(UINT32_MAX));
}

TEST(Index, AgreesWithALinearScanWhenOnlyBoundsMove) {
  DifferentialTest test(7);
  const auto any = [&](std::size_t limit) { return static_cast<std::int64_t>(test.random.below(limit)); };
  test.run(
      3000,
      [&] {
        const auto low = any(10);
        return fmt::format(
            "k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9) AND (x BETWEEN {} AND {} OR x BETWEEN {} AND 30) AND y > {}", low,
            low + 5 + any(5), 20 + any(5), any(5));
      },
      [&] { return Event().set("k", any(11)).set("x", any(32)).set("y", any(7)); });
}

TEST(Index, ReportsEachHandleOnceHoweverManyWaysItMatches) {
  Index index;
  index.add(*Filter::parse("x > 1 OR k = 'abab'"), 7);
  index.add(*Filter::parse("k LIKE '%ab%' OR k LIKE '%ba%'"), 7);
  EXPECT_THAT(matches(index, Event().set("x", 2).set("k", "abab").bytes()), ElementsAre(7, 7));
}

TEST(Index, HoldsFiltersThatAcceptEverythingOrNothing) {
  Index index;
  const Index::Handle all = index.add(Filter::everything(), 1), none = index.add(Filter(), 2);
  EXPECT_THAT(matches(index, Event().bytes()), ElementsAre(1));
  index.remove(all);
  index.remove(none);
  EXPECT_THAT(matches(index, Event().bytes()), IsEmpty());
}

TEST(Index, HoldsSetsOfTenThousand) {
  std::string selector = "x IN (0";
  for (int member = 1; member < 10'000; ++member) selector += fmt::format(",{}", member);
  Index index;
  std::vector<Index::Handle> handles;
  for (std::uint32_t tag = 0; tag < 20; ++tag) handles.push_back(index.add(*Filter::parse(selector + ")"), 100 + tag));
  for (std::size_t i = 1; i < handles.size(); ++i) index.remove(handles[i]);
  for (int x = 0; x < 10'000; ++x) ASSERT_THAT(matches(index, Event().set("x", x).bytes()), ElementsAre(100));
  index.remove(handles[0]);
  EXPECT_THAT(matches(index, Event().set("x", 5).bytes()), IsEmpty());
}

TEST(Index, ForgetsAttributesThatNoFilterUses) {
  Index index;
  index.remove(index.add(Filter::everything(), 0));
  const std::size_t idle = index.memory_bytes();
  for (int i = 0; i < 1000; ++i) index.remove(index.add(*Filter::parse(fmt::format("a{0} = 1 AND b{0} > 1", i)), 0));
  EXPECT_EQ(index.memory_bytes(), idle);
}

TEST(Index, GivesBackTheMemoryOfFiltersThatHaveGone) {
  Index index;
  index.add(*Filter::parse("x = -1"), 7);
  for (int round = 0; round < 3; ++round) {
    std::vector<Index::Handle> handles;
    for (int i = 0; i < 100'000; ++i)
      handles.push_back(index.add(*Filter::parse(fmt::format("x = {} AND y > 1{}", i, i % 2 ? " AND z < 1" : "")), i));
    const std::size_t most = index.memory_bytes();
    std::vector<std::uint32_t> tags;
    index.match(Event().set("x", 500).set("y", 2).view().bytes(), tags);
    index.match(Event().set("x", -1).view().bytes(), tags);
    EXPECT_EQ(tags, (std::vector<std::uint32_t>{500, 7}));
    std::ranges::shuffle(handles, std::mt19937(round));
    for (const Index::Handle handle : handles) index.remove(handle);
    EXPECT_LT(index.spare_bytes(), most / 4);
    EXPECT_EQ(index.vacant_bytes(), 64 * handles.size());
  }
}

TEST(Index, MatchesABatchAsItWouldEachEvent) {
  RandomSelectors random(6);
  Index index;
  for (std::uint32_t tag = 0; tag < 1000; ++tag) index.add(*Filter::parse(random.selector(2).text), tag);
  std::vector<std::string> events;
  Matches together;
  Index::Scratch scratch;
  for (std::size_t count = 0; count <= Matches::kMaxEvents; ++count) {
    if (count > 128 && (count + 1) % 64 > 2) continue;  // Larger batches are tried at the ends of a bitmap's words.
    // Runs of one shape are read together.
    events.resize(count);
    for (std::size_t i = 0; i < count; ++i)
      events[i] = i > 0 && random.below(3) ? events[i - 1] : random.event().bytes();
    index.match(std::vector<Bytes>(events.begin(), events.end()), together, scratch);
    for (std::size_t i = 0; i < count; ++i)
      ASSERT_EQ(sorted({together[i].begin(), together[i].end()}), sorted(matches(index, events[i])));
  }
}

TEST(Index, DoesNotTakeANameForAShorterOneThatItEndsWith) {
  Index index;
  index.add(*Filter::parse("x > 0"), 7);
  std::vector<std::uint32_t> found;
  index.match(Event().set("\x01x", Bytes("text")).bytes(), found);
  index.match(Event().set("x", 1.5).bytes(), found);
  EXPECT_EQ(found, std::vector<std::uint32_t>{7});
}

TEST(Index, MatchesOnSeveralThreadsAtOnceBetweenChanges) {
  RandomSelectors random(9);
  Index index;
  std::vector<Filter> filters;
  std::array<Index::Scratch, 4> scratches;
  for (int round = 0; round < 10; ++round) {
    for (int added = 0; added < 100; ++added) {
      filters.push_back(*Filter::parse(random.selector(2).text));
      index.add(filters.back(), filters.size() - 1);
    }
    std::vector<std::string> events(64);
    std::vector<Tags> expected(events.size());
    for (std::size_t i = 0; i < events.size(); ++i) {
      events[i] = random.event().bytes();
      for (std::uint32_t tag = 0; tag < filters.size(); ++tag)
        if (filters[tag].accepts(EventView(events[i]))) expected[i].push_back(tag);
    }
    std::vector<std::jthread> threads;
    for (Index::Scratch& scratch : scratches)
      threads.emplace_back([&, &shared = std::as_const(index)] {
        Matches found;
        shared.match(std::vector<Bytes>(events.begin(), events.end()), found, scratch);
        for (std::size_t i = 0; i < events.size(); ++i) {
          Tags tags(found[i].begin(), found[i].end());
          std::ranges::sort(tags);
          EXPECT_EQ(tags, expected[i]);
        }
      });
    threads.clear();
    for (Index::Scratch& scratch : scratches) index.absorb(scratch);
  }
}

/// Loads an index, lets it adapt to the events, and counts the work of matching. Every answer is compared with a scan,
/// also while filters are being moved.
class Load {
 public:
  void add(std::size_t filters, const std::function<std::string()>& next_selector) {
    for (; filters > 0; --filters) {
      filters_.push_back(*Filter::parse(next_selector()));
      index.add(filters_.back(), filters_.size() - 1);
    }
  }

  /// Returns the visits and checks for each event, once the index has adapted.
  double settle(const std::function<Event()>& next_event, int groups = 100) {
    for (int group = 0; group < groups || index.is_adapting(); ++group) match(next_event);
    const MatchCounts before = scratch_.counts();
    for (int group = 0; group < 8; ++group) match(next_event);
    const MatchCounts after = scratch_.counts();
    checks = after.checks - before.checks;
    return double(after.visits + after.checks - before.visits - before.checks) / (after.events - before.events);
  }

  std::int64_t any(std::size_t limit) { return random_.below(limit); }
  double share() { return (any(1'000'000) + 0.5) / 1e6; }

  Index index;
  std::uint64_t checks = 0;  ///< In the events that settle() last counted.

 private:
  void match(const std::function<Event()>& next_event) {
    std::vector<std::string> events(Matches::kMaxEvents);
    for (std::string& event : events) event = next_event().bytes();
    index.match(std::vector<Bytes>(events.begin(), events.end()), found_, scratch_);
    const std::size_t event = any(events.size());
    Tags expected;
    for (std::uint32_t tag = 0; tag < filters_.size(); ++tag)
      if (filters_[tag].accepts(EventView(events[event]))) expected.push_back(tag);
    EXPECT_EQ(sorted({found_[event].begin(), found_[event].end()}), expected);
    index.absorb(scratch_);
    index.adapt();
  }

  RandomSelectors random_{11};
  std::vector<Filter> filters_;
  Index::Scratch scratch_;
  Matches found_;
};

TEST(IndexPlan, JoinsKeysThatAreWeakAlone) {
  Load load;
  load.add(10'000,
           [&] { return fmt::format("a = {} AND b = {} AND c = {}", load.any(20), load.any(20), load.any(20)); });
  EXPECT_LT(load.settle([&] { return Event().set("a", load.any(20)).set("b", load.any(20)).set("c", load.any(20)); }),
            6);
}

TEST(IndexPlan, LearnsFromEventsWhichKeyIsSelective) {
  Load load;
  load.add(10'000, [&] {
    return fmt::format("a IN (0, {}) AND b IN ({}, {})", load.any(1e6), load.any(9000), load.any(9000));
  });
  EXPECT_LT(load.settle([&] { return Event().set("a", 0).set("b", load.any(9000)); }), 6);
  EXPECT_THAT(load.index.describe_plan(), testing::HasSubstr("rows by b"));
}

TEST(IndexPlan, ChangesItsKeyWhenTheEventsShift) {
  Load load;
  load.add(3000, [&] {
    return fmt::format("a IN (0, {}, {}) AND b IN (0, {}, {})", load.any(1e6), load.any(1e6), load.any(1e6),
                       load.any(1e6));
  });
  load.settle([&] { return Event().set("a", 0).set("b", load.any(1e6)); }, 300);
  EXPECT_LT(load.settle([&] { return Event().set("a", load.any(1e6)).set("b", 0); }, 400), 3);
}

TEST(IndexPlan, SharesTreesAmongTheManyFormsOfOneKey) {
  Load load;
  load.add(10'000, [&] {
    std::string selector = fmt::format("k = {}", load.any(50));
    for (const auto first = load.any(12), step = 1 + load.any(3); const int test : {0, 1, 2})
      selector += fmt::format(" AND x{0} BETWEEN {1} AND {1} + 10", (first + test * step) % 12, load.any(90));
    return selector;
  });
  const auto event = [&] {
    Event event;
    for (int x = 0; x < 12; ++x) event.set(fmt::format("x{}", x), load.any(100));
    return event.set("k", load.any(50));
  };
  EXPECT_LT(load.settle(event), 25) << "each key has 36 forms";
}

TEST(IndexPlan, IsNotMisledByLongTails) {
  const auto work_with = [](auto curve) {
    Load load;
    load.add(10'000, [&] {
      std::string selector = "TRUE";
      for (const char* name : {"w", "x", "y", "z"}) {
        const double from = 0.9 * load.share();
        selector += fmt::format(" AND {} BETWEEN {:.9e} AND {:.9e}", name, curve(from), curve(from + 0.1));
      }
      return selector;
    });
    return load.settle([&] {
      Event event;
      for (const char* name : {"w", "x", "y", "z"}) event.set(name, curve(load.share()));
      return event;
    });
  };
  EXPECT_LT(work_with([](double q) { return std::pow(q / (1 - q), 2); }), 3 * work_with([](double q) { return q; }));
}

TEST(IndexPlan, TellsApartNarrowBandsFarFromZero) {
  constexpr std::int64_t kNow = 1'800'000'000'000'000;
  Load load;
  load.add(10'000, [&] {
    const std::int64_t from = kNow + load.any(10'000'000);
    return fmt::format("t BETWEEN {} AND {}", from, from + 1000);
  });
  EXPECT_LT(load.settle([&] { return Event().set("t", kNow + load.any(10'000'000)); }), 8);
}

TEST(IndexPlan, TakesInAFormThatItHasNeverSeen) {
  Load load;
  const auto event = [&] {
    return Event().set("k", load.any(5000)).set("side", load.any(2)).set("user", load.any(5000));
  };
  load.add(10'000, [&] { return fmt::format("k = {}", load.any(5000)); });
  const double before = load.settle(event);
  load.add(3000, [&] { return fmt::format("side = {} AND user = {}", load.any(2), load.any(5000)); });
  EXPECT_LT(load.settle(event), before + 3);
}

TEST(IndexPlan, AgreesWithALinearScanUnderPlansOfEveryKind) {
  std::string plans;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    FilterFamilies families(seed);
    DifferentialTest test(seed);
    test.fewest_matches = 0;
    test.run(
        1200, [&] { return families.selector(); }, [&] { return families.event(); });
    plans += test.plan_at_peak;
  }
  EXPECT_THAT(plans, testing::AllOf(testing::ContainsRegex("x./[0-9]"), testing::ContainsRegex("x.>"),
                                    testing::HasSubstr("!"), testing::HasSubstr("infix"), testing::HasSubstr(" id")));
}

TEST(IndexPlan, CutsBySeveralBandsThatAreWeakAlone) {
  Load load;
  load.add(20'000, [&] {
    std::string selector = "TRUE";
    for (int x = 0; x < 5; ++x) selector += fmt::format(" AND x{0} BETWEEN {1} AND {1} + 100", x, load.any(900));
    return selector;
  });
  const auto event = [&] {
    Event event;
    for (int x = 0; x < 5; ++x) event.set(fmt::format("x{}", x), load.any(1000));
    return event;
  };
  EXPECT_LT(load.settle(event), 40);
}

TEST(IndexPlan, FindsPairsOfThresholdsThatAreWeakAlone) {
  Load load;
  load.add(10'000, [&] { return fmt::format("bid <= {0} AND ask >= {0}", load.any(100'000)); });
  const auto event = [&] {
    const std::int64_t bid = load.any(100'000);
    return Event().set("bid", bid).set("ask", bid + 5);
  };
  EXPECT_LT(load.settle(event), 8);
}

TEST(IndexPlan, BoxesAllOfManyThresholdsThatAreWeakAlone) {
  Load load;
  load.add(20'000, [&] {
    std::string selector = "TRUE";
    for (int x = 0; x < 8; ++x) selector += fmt::format(" AND x{} < {}", x, 200 + load.any(300));
    return selector;
  });
  const auto event = [&] {
    Event event;
    for (int x = 0; x < 8; ++x) event.set(fmt::format("x{}", x), load.any(1000));
    return event;
  };
  EXPECT_LT(load.settle(event), 12);
  EXPECT_EQ(load.checks, 0u);
}

TEST(IndexPlan, NeedsNoCheckForAPriceThatEqualsABound) {
  Load load;
  load.add(20'000, [&] {
    const std::int64_t cents = 10'000 + load.any(300);
    return fmt::format("symbol = {} AND price >= {:.2f} AND price < {:.2f} AND size > {}", load.any(20), cents / 100.0,
                       (cents + 2) / 100.0, load.any(5));
  });
  load.settle([&] {
    const double price = (10'000 + load.any(300)) / 100.0;
    return Event()
        .set("symbol", load.any(20))
        .set("price", std::nextafter(price, price + load.any(3) - 1))
        .set("size", load.any(5));
  });
  EXPECT_EQ(load.checks, 0u) << load.index.describe_plan();
}

TEST(IndexPlan, DoesNotMultiplyRowsByAlternativesThatRuleOutLittle) {
  const auto memory_with = [](std::string_view alternatives) {
    Load load;
    load.add(10'000, [&] {
      return fmt::format("a = {} AND b = {} AND c = {} AND x <> 0{}", load.any(200), load.any(200), load.any(200),
                         alternatives);
    });
    load.settle([&] {
      Event event;
      for (const char* name : {"a", "b", "c", "u", "v", "w", "x", "y", "z"}) event.set(name, load.any(200));
      return event;
    });
    return load.index.memory_bytes();
  };
  EXPECT_LT(memory_with(" AND (u > 99 OR v > 99) AND (w > 99 OR x > 99) AND (y > 99 OR z > 99)"),
            1.7 * memory_with(""));
}

TEST(IndexPlan, AdaptsInSpareTimeWithoutEventsOrChanges) {
  Index index;
  for (std::uint32_t tag = 0; !index.is_adapting(); ++tag)
    index.add(*Filter::parse(fmt::format("a = {} AND b = {}", tag % 7, tag % 11)), tag);
  EXPECT_THAT(index.describe_plan(), testing::Not(testing::HasSubstr("a b")));
  while (index.is_adapting()) index.adapt();
  EXPECT_THAT(index.describe_plan(), testing::EndsWith(fmt::format("{} rows by a b\n", index.size())));
}

TEST(IndexPlan, IndexesAnyExpressionThatManyFiltersHave) {
  Load load;
  load.add(5000, [&] { return fmt::format("1.0375 * a * a - 17 * b BETWEEN {0} AND {0} + 2", load.any(10'000)); });
  EXPECT_LT(load.settle([&] { return Event().set("a", 100 * load.share()).set("b", load.any(10)); }), 8);
}

TEST(IndexPlan, IndexesAveragesWithWeightsOfTheirOwn) {
  Load load;
  load.add(5000, [&] {
    const double weight = load.share();
    return fmt::format("{0} * bid + {1} * ask BETWEEN {2} AND {2} + 1", weight, 1 - weight, load.any(10'000));
  });
  const auto event = [&] {
    const std::int64_t bid = load.any(10'000);
    return Event().set("bid", bid).set("ask", bid + 2);
  };
  EXPECT_LT(load.settle(event), 12);
}

TEST(IndexPlan, KeepsTheTestsOfAlternativesThatLookedWeakBeforeAnyEvent) {
  Load load;
  load.add(5000, [&] { return fmt::format("k = {} AND (status >= 500 OR millis > 90)", load.any(500)); });
  EXPECT_LT(load.settle([&] { return Event().set("k", load.any(500)).set("status", 200).set("millis", load.any(91)); }),
            5);
}

TEST(IndexPlan, TellsApartIdentifiersThatDoublesCannot) {
  constexpr std::int64_t kFirst = std::int64_t{1} << 62;
  Load load;
  load.add(2000, [&] { return fmt::format("id = {}", kFirst + load.any(2000)); });
  EXPECT_LT(load.settle([&] { return Event().set("id", kFirst + load.any(2000)); }), 3);
}

TEST(Index, SurvivesDamagedEvents) {
  RandomSelectors random(5);
  Index index;
  for (std::uint32_t tag = 0; tag < 300; ++tag) index.add(*Filter::parse(random.selector(2).text), tag);
  const Event sound = random.event();
  const Tags before = matches(index, sound.bytes());
  for (int round = 0; round < 5000; ++round) {
    std::string bytes(random.event().bytes());
    bytes[random.below(bytes.size())] = static_cast<char>(random.below(256));
    const std::vector<char> exact(bytes.begin(), bytes.end() - (round % 2 ? 0 : random.below(bytes.size() + 1)));
    matches(index, Bytes(exact.data(), exact.size()));
  }
  EXPECT_THAT(matches(index, sound.bytes()), testing::UnorderedElementsAreArray(before));
}

TEST(Index, NarrowBandsDoNotGiveEachFilterOfAFormATreeOfItsOwn) {
  struct Walked : CheckObserver {
    bool on_check(std::uint32_t, Work, std::size_t) override { return true; }
    void on_walk(std::uint32_t, Work more) override { work += more; }
    Verdict run_long_check(std::uint32_t, const LongCheck&, std::size_t) override { return Verdict::stop; }
    bool wants(std::uint32_t) const override { return true; }
    Work work = 0;
  } walked;
  const char* const bands[] = {"10 AND 10.000001", "100 AND 100.00001", "1000 AND 1000.0001", "10000 AND 10000.001",
                               "1 AND 2"};
  Index index;
  constexpr std::uint32_t kFilters = 5 * 5 * 5 * 5 * 5 * 5;
  for (std::uint32_t tag = 0; tag < kFilters; ++tag) {
    std::string selector = "k = 'HOT'";
    for (std::uint32_t n = 0, digits = tag; n < 6; ++n, digits /= 5)
      selector += " AND a" + std::to_string(n) + " BETWEEN " + bands[digits % 5];
    index.add(*Filter::parse(selector), tag);
  }
  Event event;
  event.set("k", "HOT");
  for (int n = 0; n < 6; ++n) event.set("a" + std::to_string(n), 50);
  const Bytes bytes = event.bytes();
  Matches found;
  Index::Scratch scratch;
  for (int n = 0; n < 10'000; ++n) index.match({&bytes, 1}, found, scratch, &walked);
  EXPECT_THAT(walked.work / 10'000, testing::AllOf(testing::Gt(0u), testing::Lt(kFilters / 2)));

  event.clear().set("k", "HOT");
  for (int n = 0; n < 6; ++n) event.set("a" + std::to_string(n), 10000.0005);
  EXPECT_THAT(matches(index, event.bytes()), ElementsAre(kFilters / 4 * 3));
  event.clear().set("k", "HOT");
  for (int n = 0; n < 6; ++n) event.set("a" + std::to_string(n), n == 0 ? 10000.0011 : 10000.0005);
  EXPECT_THAT(matches(index, event.bytes()), IsEmpty());
}

TEST(SharedRestriction, IsAppliedToEveryFilterThatRefersToIt) {
  RandomSelectors random(3);
  Index index;
  std::vector<Filter> copying;
  for (std::uint32_t tag = 0; tag < 2000; ++tag) {
    const Restriction restriction = *Restriction::parse(random.selector(tag % 3).text);
    const std::string selector = random.selector(tag / 3 % 3).text;
    index.add(*restriction.confine_by_reference(selector, SelectorOrigin::stored), tag);
    copying.push_back(*restriction.confine(selector));
  }
  for (int count = 0; count < 300; ++count) {
    const Event event = random.event();
    std::vector<std::uint32_t> found, expected;
    index.match(event.bytes(), found);
    std::ranges::sort(found);
    for (std::uint32_t tag = 0; tag < copying.size(); ++tag)
      if (copying[tag].accepts(event.view())) expected.push_back(tag);
    ASSERT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace weir
