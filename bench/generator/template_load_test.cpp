// The index and the generator's own evaluator agree on every load that is defined by templates.

#include "bench/generator/workload/template_load.h"
#include "bench/generator/workload/attributes.h"

#include <gtest/gtest.h>

#include "bench/generator/oracle/predicate.h"
#include "matching/filter/filter.h"
#include "matching/index/index.h"
#include "weir/event.h"

namespace weir::bench::templates {
namespace {

Event event_of(const ColumnNames& columns, Row row) {
  Event event;
  set_attributes(event, columns, row);
  return event;
}

constexpr int kFilters = 700, kEvents = 700;
constexpr double kFanOut = 100, kExpected = kFanOut / 2e6 * kFilters * kEvents;

/// Modifies a filter before each event.
void expect_right_matches(const Shape& shape) {
  Index index;
  std::vector<Index::Handle> handles(kFilters);
  std::vector<Predicate> predicates(kFilters);
  const auto write = [&](std::uint32_t place, Micros when) {
    std::string selector;
    shape.write_filter(Random(2, place), when, selector);
    const auto filter = Filter::parse(selector);
    const auto predicate = Predicate::parse(selector, shape.columns);
    ASSERT_TRUE(filter && predicate) << selector;
    if (when == 0)
      handles[place] = index.add(*filter, place);
    else
      index.replace(handles[place], *filter);
    predicates[place] = *predicate;
  };
  for (int place = 0; place < kFilters; ++place) ASSERT_NO_FATAL_FAILURE(write(place, 0));

  Random random(3);
  std::vector<Datum> row(shape.columns.size());
  std::size_t matches = 0;
  for (Micros when = 1; when <= kEvents; ++when) {
    ASSERT_NO_FATAL_FAILURE(write(random.below(kFilters), when));
    shape.write_event(random, when, row);
    std::vector<std::uint32_t> expected, found;
    for (int place = 0; place < kFilters; ++place)
      if (predicates[place].accepts(row)) expected.push_back(place);
    index.match(event_of(shape.columns, row).bytes(), found);
    std::ranges::sort(found);
    ASSERT_EQ(found, expected);
    matches += found.size();
  }
  EXPECT_GT(matches, kExpected / 3);
  EXPECT_LT(matches, kExpected * 3);
}

TEST(TemplateLoads, MatchAsTheOracleSaysAndAboutAsOftenAsAsked) {
  for (const Load& load : loads()) {
    SCOPED_TRACE(load.name);
    expect_right_matches(shape_of(load, 1, kFanOut));
  }
}

TEST(WideLoads, MatchAsTheOracleSaysAndAboutAsOftenAsAsked) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Shape shape = wide_shape(seed, kFanOut);
    SCOPED_TRACE(shape.description);
    expect_right_matches(shape);
  }
}

TEST(WideLoads, AreDecidedByTheirSeeds) {
  EXPECT_EQ(wide_shape(5, kFanOut).description, wide_shape(5, kFanOut).description);
  EXPECT_NE(wide_shape(5, kFanOut).description, wide_shape(6, kFanOut).description);
}

}  // namespace
}  // namespace weir::bench::templates
