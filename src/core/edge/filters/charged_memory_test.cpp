// Compares what a tenant is charged for its filters with what an edge and a relay allocate for them.

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include <random>

#include "core/edge/filters/form_counts.h"
#include "core/edge/filters/key_counts.h"
#include "matching/index/index.h"
#include "matching/summary/remainder.h"
#include "matching/summary/unmerged.h"

namespace weir {
namespace {

/// It stays zero under a sanitizer, which has an allocator of its own.
std::int64_t allocated_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

/// Filters that are made alike, in a way that the seed chooses.
class Shape {
 public:
  explicit Shape(std::uint64_t seed) : random_(seed) {}

  std::string selector() {
    std::vector<std::string> alternatives;
    while (alternatives.size() < alternatives_) {
      std::vector<std::string> tests;
      while (tests.size() < tests_) tests.push_back(test(tests.size()));
      alternatives.push_back(fmt::format("{}", fmt::join(tests, " AND ")));
    }
    return fmt::format("{}", fmt::join(alternatives, " OR "));
  }

  /// An index moves filters to other tables once it has seen some events.
  void let_adapt(Index& index) {
    std::vector<std::uint32_t> tags;
    for (int count = 0; count < 500; ++count) {
      Event event;
      for (std::size_t place = 0; place < tests_; ++place)
        event.set(fmt::format("n{}_{}", place, random_() % names_), std::int64_t(random_() % values_));
      tags.clear();
      index.match(event.bytes(), tags);
    }
    while (index.is_adapting()) index.adapt();
  }

 private:
  std::size_t one_of(std::initializer_list<std::size_t> options) { return options.begin()[random_() % options.size()]; }

  std::string test(std::size_t place) {
    static constexpr const char* kTests[] = {"{} > {}",          "{0} BETWEEN {1} AND {1}.5",
                                             "{0} IN ({2})",     "{0} IN ({2})",
                                             "{} = 'v{}'",       "{} = 'a long value {}'",
                                             "{0} NOT IN ({2})", "{} LIKE '{}%'",
                                             "{} LIKE '%{}%'",   "{} IS NULL"};
    std::vector<std::size_t> members(members_);
    for (std::size_t& member : members) member = random_() % values_;
    const std::string name = fmt::format("n{}_{}", place, random_() % names_);
    return fmt::format(fmt::runtime(kTests[(first_kind_ + place % kinds_) % std::size(kTests)]), name, members.front(),
                       fmt::join(members, ","));
  }

  std::mt19937_64 random_;
  const std::size_t alternatives_ = one_of({1, 1, 2, 6}), tests_ = one_of({1, 2, 3, 5, 24}),
                    members_ = one_of({2, 3, 6, 20}), names_ = one_of({1, 1, 8, 1'000'000}),
                    values_ = one_of({30, 1000, 1'000'000}), kinds_ = one_of({1, 1, 3, 10}),
                    first_kind_ = random_() % 10;
};

TEST(ChargedMemory, IsAboutWhatFiltersOfAnyShapeTake) {
  constexpr std::int64_t kChargedForAShape = 6 << 20, kFixedBytes = 3 << 20;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Shape shape(seed);
    SCOPED_TRACE(fmt::format("seed {}: {:.200}", seed, shape.selector()));
    const std::int64_t at_first = allocated_bytes();
    Account account;
    FormCounts forms;
    KeyCounts keys;
    std::vector<KeyCounts::Counted> counted;
    Index of_edge, of_relay;
    summary::UnmergedSummary summary;
    while (std::cmp_less(account.here.filter_bytes, kChargedForAShape)) {
      CompiledFilter compiled;
      ASSERT_EQ(FilterCompiler(&account).compile(shape.selector(), compiled).code, Code::ok);
      account.here.filter_bytes += compiled.cost.bytes;
      forms.add(account, compiled.form, compiled.filter);
      counted.push_back(keys.add(account, compiled.keys, nullptr));
      of_edge.add(compiled.filter, 0);
      summary.add(compiled.filter);
    }
    shape.let_adapt(of_edge);
    const std::int64_t at_edge = allocated_bytes() - at_first;
    EXPECT_LT(std::max<std::int64_t>(at_edge, of_edge.memory_bytes() + of_edge.axis_bytes()),
              kChargedForAShape * 3 / 2 + kFixedBytes);

    summary.take_changes(
        [&](Summary::EntryId, const SummaryEntry& entry) { of_relay.add(*summary::filter_of(entry), 0); },
        [](Summary::EntryId) {});
    EXPECT_LT(allocated_bytes() - at_first - at_edge, std::int64_t(summary.unbounded_bytes()) * 3 / 2 + kFixedBytes);
  }
}

// Many such filters share their values, so that the charge for summaries no longer hides what their rows take.
TEST(ChargedMemory, CoversTheRowsThatSeveralListsMultiplyInto) {
  std::mt19937 random(1);
  const auto value = [&] { return std::int64_t(random() % 300); };
  Index index;
  std::uint64_t charged = 0, beside_index = 0;
  std::vector<std::uint32_t> tags;
  for (int count = 0; count < 20'000; ++count) {
    std::vector<std::int64_t> first(8), second(8);
    std::ranges::generate(first, value);
    std::ranges::generate(second, value);
    const std::string selector = fmt::format("a IN ({}) AND b IN ({})", fmt::join(first, ","), fmt::join(second, ","));
    const Filter filter = *Filter::parse(selector);
    charged += filter.footprint().cost(selector.size()).bytes;
    beside_index += cost_of_text(selector.size()).bytes + filter.encoded_terms().size();
    index.add(filter, 0);
    tags.clear();
    index.match(Event().set("a", value()).set("b", value()).bytes(), tags);
  }
  while (index.is_adapting()) index.adapt();
  EXPECT_LT(index.memory_bytes() + beside_index, charged);
}

}  // namespace
}  // namespace weir
