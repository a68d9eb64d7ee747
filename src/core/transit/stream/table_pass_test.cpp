#include "core/transit/stream/table_pass.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"
#include "core/transit/stream/value_scan.h"

namespace weir {
namespace {

class TablePassTest : public testing::Test {
 protected:
  static constexpr std::size_t kPageBytes = 2000;
  using Rows = std::multiset<std::pair<std::uint64_t, std::uint64_t>>;  ///< A filter's place, and an event's number.

  struct Snapshot {
    std::vector<Filter> filters;
    ValueScan scan;
    Rows expected, got;
    int reads_every = 1;  ///< So many turns.
    bool is_done = false;
  };

  void put(const std::string& publisher, std::int64_t key, std::optional<std::int64_t> value) {
    const Event event = Event().set("k", key).set("v", value.value_or(0));
    const auto kind = value ? wire::Source::Kind::value : wire::Source::Kind::deletion;
    std::string source;
    values.advance_to(++offset * 1'000'000);
    values.apply(offset, {wire::Source::write(source, publisher, 1, kind, Bytes("\0", 1)), offset, event.bytes()});
    model[{publisher, key}] = {offset, event};
    if (!value) model.erase({publisher, key});
  }
  void fill(int keys) {
    for (int key = 0; key < keys; ++key) put(key % 3 ? "feed" : "other", key, key % 1000);
  }

  Snapshot& ask(const std::vector<std::string>& selectors) {
    std::vector<Filter> filters;
    Buffer encoded;
    Rows expected;
    for (const std::string& selector : selectors) {
      for (const Filter filter = *Filter::parse(selector); const auto& [key, value] : model)
        if (filter.accepts(value.second.view())) expected.emplace(filters.size(), value.first);
      encode(encoded, filters.emplace_back(*Filter::parse(selector)).encoded_terms());
    }
    snapshots.push_back({std::move(filters), {offset, encoded.view(), &passes}, std::move(expected)});
    pin();
    return snapshots.back();
  }
  void pin() {
    std::set<Offset> offsets;
    for (const Snapshot& snapshot : snapshots)
      if (!snapshot.is_done) offsets.insert(snapshot.scan.at());
    values.pin(std::move(offsets));
  }

  /// Returns whether any snapshot is left.
  bool take_turn(std::int64_t budget_of_passes = 250'000) {
    now += 1ms;
    ++turns;
    bool is_any_left = false;
    for (Snapshot& snapshot : snapshots) {
      if (snapshot.is_done) continue;
      is_any_left = true;
      if (turns % snapshot.reads_every != 0) continue;
      Buffer rows;
      std::int64_t budget = 1'000'000;
      snapshot.is_done = snapshot.scan.run(values, rows, kPageBytes, budget);
      for (Reader in(rows.view()); !in.empty();) {
        const std::uint64_t filter = in.varint();
        const auto row = wire::Publication::read(in.sized_bytes());
        if (snapshot.filters.at(filter).accepts(row.event)) snapshot.got.emplace(filter, row.number);
      }
    }
    passes.run(values, budget_of_passes, now);
    pin();
    return is_any_left;
  }
  int turns_until_done(const Snapshot& snapshot) {
    const int before = turns;
    while (!snapshot.is_done) take_turn();
    return turns - before;
  }

  void TearDown() override {
    for (Snapshot& snapshot : snapshots) snapshot.reads_every = 1;
    while (take_turn()) continue;
    for (const Snapshot& snapshot : snapshots) ASSERT_EQ(snapshot.got, snapshot.expected);
    EXPECT_TRUE(passes.empty());
  }

  LastValues values;
  TablePasses passes{kPageBytes};
  std::map<std::pair<std::string, std::int64_t>, std::pair<Offset, Event>> model;
  std::list<Snapshot> snapshots;
  Offset offset = 0;
  Instant now;
  int turns = 0;
};

TEST_F(TablePassTest, SnapshotsThatJoinAnywhereEachAgreeWithACopyTakenAtTheirOffset) {
  std::mt19937 random(1);
  const auto change_one = [&] {
    put(fmt::format("feed{}", random() % 4), random() % 200,
        random() % 4 ? std::optional<std::int64_t>(random() % 10) : std::nullopt);
  };
  for (int change = 0; change < 1000; ++change) change_one();
  for (int turn = 0; turn < 6000; ++turn) {
    for (int changes = random() % 8; changes > 0; --changes) change_one();
    if (random() % 25 == 0) {
      Snapshot& snapshot = ask({fmt::format("v > {}", random() % 10), fmt::format("k = {}", random() % 200),
                                fmt::format("v = {} OR k < 3", random() % 10)});
      snapshot.reads_every = random() % 8 == 0 ? 400 : 1;
    }
    if (random() % 200 == 0 && !snapshots.empty()) snapshots.pop_back();
    take_turn(/*budget_of_passes=*/5000);
  }
  EXPECT_FALSE(values.can_read_at(1));
}

TEST_F(TablePassTest, AThousandSnapshotsTakeLittleMoreWorkThanOne) {
  fill(100'000);
  const int alone = turns_until_done(ask({"v = 0"}));
  model.clear();  // Working out what each expects would take long.
  for (int number = 1; number < 1000; ++number) ask({fmt::format("v = {}", 1000 + number)});
  EXPECT_LT(turns_until_done(snapshots.back()), 2 * alone);
}

TEST_F(TablePassTest, AReaderThatDoesNotReadHoldsTheOthersUpOnlyForAMoment) {
  fill(30'000);
  const int alone = turns_until_done(ask({"v = 1"}));
  Snapshot& stalled = ask({"v > 0"});
  ask({"v = 3"});
  take_turn();
  stalled.reads_every = 1'000'000;
  EXPECT_LT(turns_until_done(snapshots.back()), 2 * alone + 210);
}

TEST_F(TablePassTest, AReaderWithVeryManyRowsGetsAPassOfItsOwn) {
  fill(10'000);
  const int alone = turns_until_done(ask({"v = 1"}));
  ask(std::vector<std::string>(100, "v < 200"));
  EXPECT_LT(turns_until_done(ask({"v = 3"})), 2 * alone + 300);
}

TEST_F(TablePassTest, AFilterThatNamesItsKeyWaitsForNoPass) {
  fill(10'000);
  EXPECT_EQ(turns_until_done(ask({"k IN (7, 9) AND v > 0"})), 1);
}

}  // namespace
}  // namespace weir
