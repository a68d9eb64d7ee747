#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/market.h"
#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

using Op = PlannedChange::Op;

template <class Visit>
void for_each_event(const Workload& workload, Visit visit) {
  std::vector<Datum> row(workload.columns.size());
  for (const PublisherPlan& plan : workload.publishers)
    for (const auto source = plan.events(); source->due() < workload.length;) {
      const Micros due = source->due();
      source->take(row);
      ASSERT_GE(source->due(), due);
      visit(plan, due, row);
    }
}

template <class Visit>
void for_each_change(const Workload& workload, Visit visit) {
  PlannedChange change;
  for (const SubscriberPlan& plan : workload.subscribers)
    for (const auto source = plan.changes(); source->due() < workload.length;) {
      const Micros due = source->due();
      source->take(change);
      ASSERT_GE(source->due(), due);
      visit(plan, due, change);
    }
}

TEST(Tidewater, EventsHaveTheRateTheBurstsAndTheSkew) {
  double events = 0, in_short_bursts = 0, in_site_0 = 0;
  std::map<std::string_view, double> by_symbol;
  for_each_event(*make_workload({.seed = 1, .seconds = 5, .scale = 0.04}), [&](const auto& plan, Micros due, Row row) {
    ++events;
    in_short_bursts += due % 250'000 >= 245'000;
    in_site_0 += plan.site == 0;
    ++by_symbol[row[0].text()];
  });
  EXPECT_NEAR(events, 100'000, 1'500);
  EXPECT_NEAR(in_short_bursts / events, 0.10, 0.005);
  EXPECT_NEAR(in_site_0 / events, 0.45, 0.01);
  EXPECT_NEAR(std::ranges::max_element(by_symbol, {}, [](auto& s) { return s.second; })->second / events, 0.031, 0.003);
}

TEST(Tidewater, ChangesHaveTheRateAndTheMix) {
  double standing = 0, changes = 0, modifies = 0, in_short_bursts = 0;
  for_each_change(*make_workload({.seed = 2, .seconds = 5, .scale = 0.02}), [&](auto&, Micros due, const auto& change) {
    if (due == kStanding) {
      ++standing;
      return;
    }
    ++changes;
    modifies += change.op == Op::modify;
    in_short_bursts += due % 250'000 >= 245'000;
  });
  EXPECT_EQ(standing, 40'000 + 20);
  EXPECT_NEAR(changes, 15'000, 600);
  EXPECT_NEAR(modifies / changes, 0.8, 0.02);
  EXPECT_NEAR(in_short_bursts / changes, 0.10, 0.015);
}

TEST(Market, PricesWanderByATenthOfAPercentInASecond) {
  const Market market(3, 20);
  for (const double seconds : {0.5, 3.0, 60.0}) {
    double variance = 0;
    for (int s = 0; s < Market::kSymbols; ++s)
      variance += std::pow(std::log(market.price(s, static_cast<Micros>(seconds * kSecond)) / market.price(s, 0)), 2);
    EXPECT_NEAR(std::sqrt(variance / Market::kSymbols / seconds), 1e-3, 1e-4) << seconds;
  }
}

TEST(Workloads, MakeOnlyValidChangesAndKeepToTheirAdvertisements) {
  std::vector<Recipe> recipes{{.scenario = "uncover", .uncover = "flap", .keyless = true, .holders = 3}};
  for (const std::string& shape : shape_names()) recipes.push_back({.shape = shape});
  for (const char* scenario : {"uncover", "race", "hot-symbol", "firm-remake", "slow"})
    recipes.push_back({.scenario = scenario});
  for (const char* scenario : {"hot-symbol", "remakes", "large-publisher", "large-firm", "large-session"})
    recipes.push_back({.shape = "spreads", .scenario = scenario});
  for (Recipe& recipe : recipes) {
    SCOPED_TRACE(recipe.shape + " " + recipe.scenario);
    recipe.scale = 0.002;
    recipe.seconds = 5;
    const Workload workload = *make_workload(recipe);
    std::set<std::pair<const SubscriberPlan*, std::int64_t>> live;
    for_each_change(workload, [&](const auto& plan, Micros, const PlannedChange& change) {
      ASSERT_EQ(live.erase({&plan, change.id}), change.op != Op::subscribe);
      if (change.op == Op::unsubscribe) return;
      live.insert({&plan, change.id});
      ASSERT_TRUE(Predicate::parse(change.selector, workload.columns)) << change.selector;
    });
    std::map<const PublisherPlan*, Predicate> advertised;
    for (const PublisherPlan& plan : workload.publishers)
      advertised[&plan] = *Predicate::parse(plan.advertisement ? plan.advertisement() : "", workload.columns);
    for_each_event(workload, [&](const auto& plan, Micros, Row row) { ASSERT_TRUE(advertised[&plan].accepts(row)); });
  }
}

TEST(HotSymbol, TakesAThirdOfAnUnchangedFeed) {
  const Recipe recipe{.seed = 4, .seconds = 10, .scale = 0.02, .scenario = "hot-symbol", .scenario_at = 5};
  const Market market(recipe.seed, recipe.fanout);
  double events = 0, hot = 0;
  for_each_event(*make_workload(recipe), [&](auto&, Micros due, Row row) {
    if (due >= 5 * kSecond) {
      ++events;
      hot += row[0].text() == market.name(Market::kSymbols - 1);
    }
  });
  EXPECT_NEAR(events, 50'000, 1'000);
  EXPECT_NEAR(hot / events, 0.333, 0.01);
}

class Trace : public testing::Test {
 protected:
  Trace() { std::filesystem::create_directories(folder_); }
  ~Trace() override { std::filesystem::remove_all(folder_); }

  Result<Workload> read(const std::string& event_lines) {
    std::ofstream(folder_ / "clients.tsv") << "role\tid\tfirm\tsite\npublisher\t0\t0\t2\nsubscriber\t0\t17\t1\n";
    std::ofstream(folder_ / "events.tsv") << "t_us\tpublisher\ta:string\tb:float\tc:int\tpayload:bytes\n"
                                          << event_lines;
    std::ofstream(folder_ / "changes.tsv")
        << "t_us\tsubscriber\tsubscription\top\tselector\n-1\t0\t4\tsubscribe\tc > 1\n90\t0\t4\tunsubscribe\t\n";
    return make_workload({.trace = folder_});
  }

  std::filesystem::path folder_ = testing::TempDir() + "weir-trace-" + std::to_string(::getpid());
};

TEST_F(Trace, IsPlayedAsWritten) {
  const auto workload = read("12\t0\tx\t\t-3\t40\n13\t0\ty\t1.5\t\t7");
  ASSERT_TRUE(workload) << workload.error().message;
  EXPECT_EQ(workload->length, 91);
  EXPECT_EQ(workload->publishers[0].advertisement(), "a IN ('x','y')");

  const auto events = workload->publishers[0].events();
  Datum row[3];
  EXPECT_EQ(events->due(), 12);
  EXPECT_EQ(events->take(row), 40);
  EXPECT_TRUE(Predicate::parse("a = 'x' AND b IS NULL AND c = -3", workload->columns)->accepts(row));
  EXPECT_EQ(events->take(row), 7);
  EXPECT_TRUE(Predicate::parse("a = 'y' AND b = 1.5 AND c IS NULL", workload->columns)->accepts(row));
  EXPECT_EQ(events->due(), kEndOfTime);

  std::vector<std::tuple<Micros, Op, std::string>> changes;
  for_each_change(*workload,
                  [&](auto&, Micros due, auto& change) { changes.emplace_back(due, change.op, change.selector); });
  EXPECT_THAT(changes,
              testing::ElementsAre(std::tuple(kStanding, Op::subscribe, "c > 1"), std::tuple(90, Op::unsubscribe, "")));
}

TEST_F(Trace, IsTheSameAsAnEditorSavesIt) {
  ASSERT_TRUE(read(""));
  std::ofstream(folder_ / "events.tsv")
      << "\ufeff\r\nt_us\tpublisher\ta:string\r\n12\t0\tx\r\n\t\t\r\n13\t0\ty\r\n\r\n";
  const auto workload = make_workload({.trace = folder_});
  ASSERT_TRUE(workload) << workload.error().message;
  EXPECT_EQ(workload->publishers[0].advertisement(), "a IN ('x','y')");
}

TEST_F(Trace, HasArraysOfStrings) {
  ASSERT_TRUE(read(""));
  const auto with_tags = [&](std::string_view tags) {
    std::ofstream(folder_ / "events.tsv")
        << "t_us\tpublisher\ttags:strings\tnote:string\n12\t0\t" << tags << "\t[\"a\"]\n";
    return make_workload({.trace = folder_});
  };
  for (const char* tags : {"a", "[", "[\"a\"", "[\"a\",]", "[\"a\"]]", "[1]", "[\"a\\n\"]", "[\"a\", \"b\"]"})
    EXPECT_FALSE(with_tags(tags)) << tags;
  EXPECT_TRUE(with_tags("[]"));

  const auto workload = with_tags(R"(["a","b,c"])");
  ASSERT_TRUE(workload) << workload.error().message;
  Datum row[2];
  workload->publishers[0].events()->take(row);
  const auto accepts = [&](const char* selector) {
    return Predicate::parse(selector, workload->columns)->accepts(row);
  };
  EXPECT_TRUE(accepts("'a' IN tags AND 'b,c' IN tags AND 'b' NOT IN tags AND ',' NOT IN tags AND tags LIKE '[%]'"));
  EXPECT_FALSE(accepts("'a' IN note OR 'a' NOT IN note OR 'a' IN other OR 'a' NOT IN other"));
}

TEST_F(Trace, NoRowPassesForTheHeader) {
  ASSERT_TRUE(read(""));
  for (const char* header : {"", "t_us\tsubscriber\tsubscription\top\tselector\r"}) {
    std::ofstream(folder_ / "changes.tsv") << header << "-1\t0\t4\tsubscribe\tc > 1\n";
    const auto workload = make_workload({.trace = folder_});
    ASSERT_FALSE(workload);
    EXPECT_THAT(workload.error().message, testing::HasSubstr("changes.tsv:1"));
  }
}

TEST_F(Trace, ABadLineIsNamed) {
  for (const std::string line : {"13\t0\tx\tone\t3\t4\n", "13\t1\tx\t1\t3\t4\n", "13\t0\tx\t1\t3\t4\t5\n"}) {
    const auto workload = read("12\t0\tx\t1\t3\t4\n" + line);
    ASSERT_FALSE(workload) << line;
    EXPECT_THAT(workload.error().message, testing::HasSubstr("events.tsv:3"));
  }
}

}  // namespace
}  // namespace weir::bench
