#include "core/transit/stream/last_values.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "core/transit/stream/value_scan.h"
#include "matching/filter/untyped.h"
#include "tests/support/known_issue.h"

namespace weir {
namespace {

class LastValuesTest : public testing::Test {
 protected:
  /// Applies an entry with one event, whose first attribute is its key. Its number is its offset.
  void put(Bytes publisher, const Event& event, wire::Source::Kind kind = wire::Source::Kind::value) {
    std::string source;
    values.advance_to(++offset * 100'000'000);
    values.apply(offset, {wire::Source::write(source, publisher, 1, kind, Bytes("\0", 1)), offset, event.bytes()});
  }
  ValueScan scan_of(const Filter& filter) const {
    Buffer filters;
    filters.append_varint(filter.encoded_terms().size());
    filters.append(filter.encoded_terms());
    return {offset, filters.view()};
  }
  static std::multiset<std::uint64_t> numbers_in(const Buffer& rows, const Filter& filter) {
    std::multiset<std::uint64_t> numbers;
    for (Reader in(rows.view()); !in.empty();) {
      in.varint();
      const auto row = wire::Publication::read(in.sized_bytes());
      if (filter.accepts(row.event)) numbers.insert(row.number);
    }
    return numbers;
  }

  LastValues values;
  Offset offset = 0;
};

TEST_F(LastValuesTest, AScanInSlicesAgreesWithACopyTakenAtItsOffset) {
  std::mt19937 random(1);
  std::map<std::pair<std::string, int>, std::pair<Offset, Event>> model;
  const auto change_one = [&] {
    const std::string publisher = random() % 2 ? "typed" : "untyped";
    const int key = random() % 60;
    Event event;
    if (key % 3 == 0)
      event.set("k", fmt::format("a long name {}", key));
    else if (publisher == "untyped")
      set_untyped(event, "k", std::to_string(key));
    else
      event.set("k", random() % 2 ? Value(std::int64_t{key}) : Value(1.0 * key));
    event.set("v", std::int64_t(random() % 10)).set_payload(std::string(key < 30 ? 2000 : random() % 1200, 'x'));
    const bool deletes = random() % 4 == 0;
    put(publisher, event, deletes ? wire::Source::Kind::deletion : wire::Source::Kind::value);
    model[{publisher, key}] = {offset, event};
    if (deletes) model.erase({publisher, key});
  };
  for (int round = 0; round < 60; ++round) {
    for (const char* selector :
         {"v > 3", "k IN (1, 2, 7) OR k = 2 AND v = 1", "k IN ('4', 'a long name 6')", "k = 5 OR v = 0"}) {
      const Filter filter = *Filter::parse(selector);
      std::multiset<std::uint64_t> expected;
      for (const auto& [key, value] : model)
        if (filter.accepts(value.second.view())) expected.insert(value.first);
      ValueScan scan = scan_of(filter);
      values.pin({offset});
      Buffer rows;
      for (std::int64_t budget = 1; !scan.run(values, rows, SIZE_MAX, budget); budget = 1) change_one();
      ASSERT_EQ(numbers_in(rows, filter), expected) << selector;
      change_one();
    }
  }
  EXPECT_FALSE(values.can_read_at(1));
}

TEST_F(LastValuesTest, SlowReadersKeepOnlyTheValuesAtTheirOffsets) {
  const Filter filter = *Filter::parse("k > 0");
  put("gone", Event().set("k", 1));
  put("feed", Event().set("k", 1));
  ValueScan first = scan_of(filter);
  put("gone", Event().set("k", 1), wire::Source::Kind::deletion);
  put("feed", Event().set("k", 1));
  put("feed", Event().set("k", 2));
  ValueScan second = scan_of(filter);
  values.pin({first.at(), second.at()});
  const Event large = Event().set("k", 1).set_payload(std::string(500'000, 'x'));
  for (int update = 0; update < 600; ++update) put("feed", large);
  EXPECT_LT(values.bytes_held(), 20u << 20);
  const auto expect_rows = [&](ValueScan& scan, const std::multiset<std::uint64_t>& expected) {
    ASSERT_TRUE(values.can_read_at(scan.at()));
    Buffer rows;
    std::int64_t budget = 1'000'000;
    EXPECT_TRUE(scan.run(values, rows, SIZE_MAX, budget));
    EXPECT_EQ(numbers_in(rows, filter), expected);
  };
  expect_rows(first, {1, 2});
  values.pin({second.at(), 3});
  put("feed", large);
  EXPECT_FALSE(values.can_read_at(first.at()) || values.can_read_at(3));
  EXPECT_FALSE(values.tables().contains("gone"));
  expect_rows(second, {4, 5});
}

TEST_F(LastValuesTest, AReaderOutlastsTheReplacementOfAWholeLargeTable) {
  for (std::int64_t key = 0; key < 300; ++key)
    put("feed", Event().set("k", key).set_payload(std::string(1 << 20, 'x')));
  const Offset at = offset;
  values.pin({at});
  for (std::int64_t key = 0; key < 330; ++key) put("feed", Event().set("k", key));
  EXPECT_TRUE(values.can_read_at(at));
}

TEST_F(LastValuesTest, AnOffsetIsLateBeforeItIsForgotten) {
  for (int update = 0; update < 100; ++update) put("feed", Event().set("k", 1).set_payload(std::string(10'000, 'x')));
  EXPECT_FALSE(values.is_late(offset) || values.is_late(offset - 10));
  EXPECT_TRUE(values.is_late(offset - 15) && values.can_read_at(offset - 15));
  EXPECT_TRUE(values.is_late(offset - 30) && !values.can_read_at(offset - 30));
}

TEST_F(LastValuesTest, ALongHistoryIsReadInSlices) {
  const Filter filter = *Filter::parse("k >= 0");
  values.lengthen_history(1 << 20);
  for (std::int64_t key = 0; key < 2; ++key) put("feed", Event().set("k", key));
  ValueScan scan = scan_of(filter);
  for (std::int64_t update = 0; update < 4000; ++update) put("feed", Event().set("k", update % 2));
  ASSERT_TRUE(values.can_read_at(scan.at()));
  Buffer rows;
  for (const bool is_last : {false, false, true}) {
    std::int64_t budget = 100'000;
    EXPECT_EQ(scan.run(values, rows, SIZE_MAX, budget), is_last);
  }
  EXPECT_EQ(numbers_in(rows, filter), (std::multiset<std::uint64_t>{1, 2}));
}

TEST_F(LastValuesTest, AFilterThatNamesItsKeyReadsNoOthers) {
  for (std::int64_t key = 0; key < 10'000; ++key) put("feed", Event().set("k", key));
  const Filter filter = *Filter::parse("k = 77");
  Buffer rows;
  std::int64_t budget = 10'000;
  EXPECT_TRUE(scan_of(filter).run(values, rows, SIZE_MAX, budget));
  EXPECT_EQ(numbers_in(rows, filter), std::multiset<std::uint64_t>{78});
}

TEST_F(LastValuesTest, AScanFindsTheValuesOfANameThatHasTakenAnotherKey) {
  put("feed", Event().set("k", 1));
  put("feed", Event().set("k", 1), wire::Source::Kind::deletion);
  put("feed", Event().set("j", 5).set("k", 2));
  const Filter filter = *Filter::parse("k = 2");
  Buffer rows;
  std::int64_t budget = 10'000;
  EXPECT_TRUE(scan_of(filter).run(values, rows, SIZE_MAX, budget));
  EXPECT_EQ(numbers_in(rows, filter), std::multiset<std::uint64_t>{3});
}

TEST_F(LastValuesTest, DeletedKeysTakeNoMemoryOnceTheirHistoryIsForgotten) {
  for (const auto kind : {wire::Source::Kind::value, wire::Source::Kind::deletion})
    for (std::int64_t key = 0; key < 1000; ++key) put("gone", Event().set("k", key), kind);
  EXPECT_EQ(values.bytes(), 0u);
  for (int entry = 0; entry < 2000; ++entry) put("feed", Event().set("k", 1));
  EXPECT_FALSE(values.tables().contains("gone"));
}

Event untyped_key(Bytes text) {
  Event event;
  set_untyped(event, "k", text);
  return event;
}

TEST_F(LastValuesTest, UntypedTextIsTheSameKeyAsItsStringAndAsItsNumber) {
  const auto typed = [](Value value) { return Event().set("k", value); };
  const std::tuple<Event, Event, bool> pairs[] = {{untyped_key("700"), typed(700), true},
                                                  {untyped_key("700"), typed("700"), true},
                                                  {untyped_key("700"), typed(700.0), true},
                                                  {untyped_key("700.0"), typed(700), true},
                                                  {untyped_key("700.0"), untyped_key("700"), false},
                                                  {untyped_key("True"), untyped_key("true"), false},
                                                  {untyped_key("1.10"), typed(1.1), true},
                                                  {untyped_key("1.10"), typed("1.10"), true},
                                                  {untyped_key("True"), typed(true), true},
                                                  {untyped_key("9007199254740993"), typed(9007199254740993), true},
                                                  {untyped_key("9007199254740993"), typed(9007199254740992), false},
                                                  {typed("700"), typed(700), false},
                                                  {typed("700"), typed("700.0"), false},
                                                  {typed("true"), typed(true), false},
                                                  {untyped_key("007"), untyped_key("7"), false},
                                                  {untyped_key("1E3"), untyped_key("10E2"), false},
                                                  {untyped_key("1.10"), untyped_key("1.1"), false}};
  for (const auto& [one, other, are_same] : pairs)
    for (const auto& events : {std::array{one, other}, std::array{other, one}}) {
      SCOPED_TRACE(offset);
      values.drop("feed");
      for (const Event& event : events) put("feed", event);
      for (const char* selector : {"TRUE", "k = 700", "k = '700'", "k = '700.0'", "k = 1.1", "k = '1.10'", "k = TRUE",
                                   "k = 7", "k = 9007199254740993", "k = '9007199254740993'"}) {
        const Filter filter = *Filter::parse(selector);
        std::multiset<std::uint64_t> expected;
        if (!are_same && filter.accepts(events[0].view())) expected.insert(offset - 1);
        if (filter.accepts(events[1].view())) expected.insert(offset);
        Buffer rows;
        std::int64_t budget = INT32_MAX;
        scan_of(filter).run(values, rows, SIZE_MAX, budget);
        EXPECT_EQ(numbers_in(rows, filter), expected) << selector;
      }
    }
}

TEST_F(LastValuesTest, OnlyTheLaterFormOfAKeyIsRestored) {
  for (const std::uint64_t first : {1, 3}) {
    values.drop("feed");
    std::string source;
    const Bytes feed = wire::Source::write(source, "feed", 1, wire::Source::Kind::value, Bytes("\0", 1));
    values.restore({feed, first, untyped_key("700").bytes()}, {});
    values.restore({feed, 2, Event().set("k", 700).bytes()}, {});
    const auto& kept = values.tables().at("feed").values;
    ASSERT_EQ(kept.size(), 1u);
    EXPECT_EQ(wire::Publication::read(kept.begin()->second.stored).number, std::max<std::uint64_t>(first, 2));
  }
}

TEST_F(LastValuesTest, AnOldNumberReplacesNeitherOfTwoTextsThatItEquals) {
  const Event events[] = {untyped_key("1.1"), untyped_key("1.10"), Event().set("k", 1.1)};
  std::string source;
  const Bytes feed = wire::Source::write(source, "feed", 1, wire::Source::Kind::value, Bytes("\0", 1));
  std::array<std::uint64_t, 3> order = {1, 2, 3};
  do {
    for (const std::uint64_t number : order) values.restore({feed, number, events[number - 1].bytes()}, {});
    EXPECT_EQ(values.tables().at("feed").values.size(), 3u);
    values = {};
  } while (std::ranges::next_permutation(order).found);

  for (const Event& event : events) put("feed", event);
  for (const auto& [key, value] : values.tables().at("feed").values) EXPECT_FALSE(value.stored.empty());
}

}  // namespace
}  // namespace weir
