#include "matching/index/bit_table.h"

#include <gmock/gmock.h>

#include "matching/filter/untyped.h"
#include "matching/index/index.h"
#include "tests/support/bare_bit_table.h"
#include "tests/support/filter_families.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

using match::BareBitTable;

std::vector<std::string> events_from(auto& source, std::size_t count) {
  std::vector<std::string> events(count);
  for (std::string& event : events) event = source.event().bytes();
  return events;
}

/// Replaces filters at random, and now and then compares a group of some size with a scan.
void churn(BareBitTable& table, std::size_t most, std::size_t steps, auto next_selector, auto& source_of_events) {
  std::mt19937_64 random(most);
  for (std::size_t step = 1; step <= steps; ++step) {
    table.put(random() % most, next_selector());
    if (step % (steps / 6) != 0) continue;
    const std::vector<std::string> events = events_from(source_of_events, 1 + random() % (4 << random() % 8));
    ASSERT_EQ(table.first_disagreement(events), "");
    if (step > steps / 3) table.learn(events);
  }
  table.clear();
  EXPECT_TRUE(table.holds_nothing());
}

TEST(BitTable, PassesWhatAnySelectorAcceptsAndNothingElseWhereItClaimsToBeExact) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    RandomSelectors random(seed);
    BareBitTable table(match::usable_kernels()[seed % match::usable_kernels().size()]);
    churn(
        table, 40 * seed, 120 * seed, [&] { return random.selector(seed % 4).text; }, random);
  }
}

TEST(BitTable, AgreesWithAScanOnFamiliesOfFilters) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    FilterFamilies families(seed);
    BareBitTable table(match::usable_kernels()[seed % match::usable_kernels().size()]);
    churn(
        table, 1500, 4200, [&] { return families.selector(); }, families);
  }
}

/// Short strings over a few characters of one to three bytes, and patterns that are likely to fit them.
struct Texts {
  std::string of(std::span<const Bytes> parts, std::size_t most) {
    std::string text;
    for (std::size_t left = random() % (most + 1); left > 0; --left) text += parts[random() % parts.size()];
    return text;
  }
  Event event() { return Event().set("t", of(std::array<Bytes, 5>{"a", "b", "é", "€", "aaaabbbb"}, 5)); }
  std::string selector() {
    const std::string pattern = of(std::array<Bytes, 9>{"a", "b", "é", "€", "aaaabbbb", "%", "%", "_", "_"}, 5);
    return fmt::format("t {}LIKE '{}'", random() % 3 ? "" : "NOT ", pattern);
  }

  std::mt19937_64 random;
};

TEST(BitTable, StepsOverCharactersAsPatternsDo) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Texts texts{std::mt19937_64(seed)};
    BareBitTable table;
    churn(
        table, 60 * seed, 1200, [&] { return texts.selector(); }, texts);
  }
}

TEST(BitTable, ANegationPassesNoEventThatLacksAValueOfItsType) {
  BareBitTable table;
  for (std::size_t place = 0; const char* selector : {"x <> 1", "x NOT IN ('a', 'a long string')", "x NOT LIKE '%b%'",
                                                      "x IS NULL", "NOT x", "x <> 9007199254740993"})
    EXPECT_TRUE(table.put(place++, selector).is_exact) << selector;
  std::vector<std::string> events{std::string(Event().set("y", 3).bytes())};
  for (const Value value : std::initializer_list<Value>{std::int64_t{1}, 1.5, Bytes("a"), Bytes("a long string"), false,
                                                        Bytes("abc"), std::int64_t{9007199254740993}, 0x1p53})
    events.emplace_back(Event().set("x", value).bytes());
  for (const Bytes text : {"1", "false", "b"}) {
    Event event;
    set_untyped(event, "x", text);
    events.emplace_back(event.bytes());
  }
  EXPECT_EQ(table.first_disagreement(events), "");
}

TEST(BitTable, NeedsNoCheckForAlternativesThatTheTermsCouldNotExpress) {
  std::string pairs = "(store = 0 AND item = 0)", clauses = "region = 'north'";
  for (int n = 1; n < 40; ++n) pairs += fmt::format(" OR (store = {0} AND item = {0})", n);
  for (int n = 0; n < 3; ++n) clauses += fmt::format(" AND (a{0} = 1 OR b{0} = 1 OR c{0} = 1)", n);
  BareBitTable table;
  EXPECT_TRUE(table.put(0, pairs).is_exact);
  EXPECT_TRUE(table.put(1, clauses).is_exact);
  EXPECT_TRUE(table.put(2, "title LIKE '%a long word%' OR title LIKE '%another one%'").is_exact);
  table.put(3, "store IN (1, 2) AND (" + pairs + ")");
  std::vector<std::string> events;
  for (const int n : {1, 3, 39, 40}) events.emplace_back(Event().set("store", n).set("item", n).bytes());
  events.emplace_back(Event().set("store", 1).set("item", 2).set("title", "another on word").bytes());
  EXPECT_EQ(table.first_disagreement(events), "");
}

TEST(BitTable, DividesALongOrEvenIfItsValuesAreAllThatItsColumnHasSeen) {
  std::string selector = "text LIKE '%<0>%'";
  for (int n = 1; n < 200; ++n) selector += fmt::format(" OR text LIKE '%<{}>%'", n);
  BareBitTable table;
  table.put(0, selector);
  EXPECT_EQ(table.first_disagreement({std::string(Event().set("text", "<200>").bytes())}), "");
  EXPECT_EQ(table.candidates(), 0u);
}

TEST(BitTable, DividesAHugeFilterIntoOnlySoManyPrograms) {
  std::string selector = "0.31 * x - 0.27 * y > 5";
  for (const char name : {'a', 'b', 'c', 'd', 'e', 'f'}) {
    selector += " AND (";
    for (int n = 0; n < (name < 'c' ? 66 : 300); ++n)
      selector += fmt::format("{0}({1} = {2} AND {1}2 = {2})", n ? " OR " : "", name, n);
    selector += ")";
  }
  BareBitTable table;
  for (std::uint32_t number = 0; number < 4; ++number) table.put(number, selector);
  EXPECT_LT(table.programs(), 4 * 200);
  Event event = Event().set("x", 100).set("y", 0);
  for (const std::string name : {"a", "b", "c", "d", "e", "f"}) event.set(name, 65).set(name + "2", 65);
  EXPECT_EQ(table.first_disagreement({std::string(event.bytes())}), "");
}

TEST(BitTable, LooksForOnlyAFewLengthsOfPiecesThatBeginAlike) {
  BareBitTable table;
  for (std::size_t bytes = 64; bytes > 6; --bytes)
    table.put(bytes, fmt::format("s {}LIKE '%{}%'", bytes % 2 ? "NOT " : "", std::string(bytes, 'a')));
  EXPECT_LT(table.tests(), 32);
  std::vector<std::string> events;
  for (std::size_t bytes = 0; bytes <= 65; ++bytes)
    events.emplace_back(Event().set("s", std::string(bytes, 'a')).bytes());
  EXPECT_EQ(table.first_disagreement(events), "");
}

TEST(BitTable, GoesOnWhenValuesOutnumberItsBitmaps) {
  constexpr std::size_t kFilters = 6000, kMembers = 12, kValues = kFilters * kMembers;
  BareBitTable table;
  for (std::size_t place = 0; place < kFilters; ++place) {
    std::string members;
    for (std::size_t i = 0; i < kMembers; ++i) members += fmt::format("{}{}", i ? ", " : "", place * kMembers + i);
    table.put(place, fmt::format("v{} {}IN ({})", place % 3, place % 500 == 499 ? "NOT " : "", members));
  }
  std::mt19937_64 random(1);
  std::vector<std::string> events(256);
  for (std::string& event : events)
    event = Event().set(fmt::format("v{}", random() % 3), std::int64_t(random() % kValues)).bytes();
  EXPECT_EQ(table.first_disagreement(events), "");
  EXPECT_LT(table.candidates(), 8 * events.size());
  table.clear();
  EXPECT_TRUE(table.holds_nothing());
}

TEST(BitTable, KeepsBitmapsForNewAttributesWhenOthersWouldTakeThemAll) {
  BareBitTable table;
  std::uint32_t place = 0;
  for (; place < 60'000; ++place) table.put(place, fmt::format("old{} = {}", place % 3, place));
  for (int attribute = 0; attribute < 100; ++attribute)
    for (int value = 0; value < 200; ++value) table.put(place++, fmt::format("more{} = {}", attribute, value));
  EXPECT_TRUE(table.put(place, "fresh <> 1 AND other > 5").is_exact);
}

TEST(BitTable, EdgesFollowBoundsThatDrift) {
  constexpr std::size_t kFilters = 4000, kSteps = 20 * kFilters;
  BareBitTable table;
  for (std::size_t step = 0; step < kSteps; ++step) table.put(step % kFilters, fmt::format("time > {}", step));
  const std::vector<std::string> events{std::string(Event().set("time", std::int64_t(kSteps - kFilters / 2)).bytes())};
  EXPECT_EQ(table.first_disagreement(events), "");
  EXPECT_LT(table.candidates(), kFilters / 2 + kFilters / 20);
  EXPECT_LT(table.tests(), 200);
}

/// Loads whose filters the other tables can hardly tell apart. Each accepts about one event in 20,000.
struct DearLoad {
  const char* name;
  std::function<std::string(std::mt19937_64&)> selector;
};

Event dear_event(std::mt19937_64& random) {
  Event event;
  std::string text;
  for (int field = 0; field < 15; ++field) {
    event.set(fmt::format("f{}", field), std::int64_t(random() % 32));
    event.set(fmt::format("s{}", field), random() % 2 ? "up" : "down");
    text += fmt::format("<{}>", random() % 600);
  }
  return event.set("text", text).set("a", random() % 1'000'000 / 1e4).set("b", random() % 1'000'000 / 1e4);
}

std::string joined(int count, Bytes separator, auto part) {
  std::string text;
  for (int i = 0; i < count; ++i) text += (i ? std::string(separator) : "") + part(i);
  return text;
}

const DearLoad kDearLoads[] = {
    {"clauses",
     [](auto& random) {
       return joined(4, " AND ", [&](int clause) {
         return '(' + joined(3, " OR ", [&](int i) { return fmt::format("f{} = {}", 3 * clause + i, random() % 32); }) +
                ')';
       });
     }},
    {"negations",
     [](auto& random) {
       return joined(14, " AND ", [&](int i) { return fmt::format("s{} <> '{}'", i, random() % 2 ? "up" : "down"); });
     }},
    {"keywords",
     [](auto& random) {
       return joined(3, " AND ", [&](int) { return fmt::format("text LIKE '%<{}>%'", 100 + random() % 500); });
     }},
    {"weights", [](auto& random) {
       const double low = random() % 40'000 / 1e3 - 20;
       return fmt::format("0.{} * a - 0.{} * b BETWEEN {} AND {}", 100 + random() % 900, 100 + random() % 900, low,
                          low + 0.004);
     }}};

/// An index, with what it takes to compare it with a scan.
class LoadedIndex {
 public:
  void fill(std::size_t filters, const auto& selector) {
    for (std::uint32_t tag = 0; tag < filters; ++tag) {
      const Filter filter = *Filter::parse(selector(random_));
      if (tag < held_.size())
        index.replace(held_[tag].first, held_[tag].second = filter);
      else
        held_.emplace_back(index.add(filter, tag), filter);
    }
  }
  /// Returns the work that the group took.
  MatchCounts match_a_group(auto next_event) {
    std::vector<std::string> events(Matches::kMaxEvents);
    for (std::string& event : events) event = next_event(random_).bytes();
    Index::Scratch scratch;
    Matches matches;
    index.match(std::vector<Bytes>(events.begin(), events.end()), matches, scratch);
    for (std::size_t event = 5; event < events.size(); event += 127) {
      std::vector<std::uint32_t> expected;
      for (std::uint32_t tag = 0; tag < held_.size(); ++tag)
        if (held_[tag].second.accepts(EventView(events[event]))) expected.push_back(tag);
      EXPECT_THAT(matches[event], testing::UnorderedElementsAreArray(expected));
    }
    index.absorb(scratch);
    return scratch.counts();
  }
  void settle(auto next_event) {
    for (int group = 0; group < 16; ++group) match_a_group(next_event);
    while (index.is_adapting()) index.adapt();
  }
  /// Nothing is urgent about leaving the bit table, which waits for a routine plan.
  void renew_sample(const Event& event) {
    const std::vector<Bytes> group(Matches::kMaxEvents, event.bytes());
    Index::Scratch scratch;
    Matches matches;
    for (int left = 17'000; left > 0; --left) {
      index.match(group, matches, scratch);
      index.absorb(scratch);
      while (index.is_adapting()) index.adapt();
    }
  }
  bool has_bit_table() const { return index.describe_plan().find("bit table") != std::string::npos; }

  Index index;

 private:
  std::mt19937_64 random_{1};
  std::vector<std::pair<Index::Handle, Filter>> held_;
};

TEST(DearFilters, AreFoundOutWhileTheyAreLoadedAndTakeFewChecksFromTheFirstEvent) {
  for (const auto& [name, selector] : kDearLoads) {
    LoadedIndex loaded;
    loaded.fill(12'000, selector);
    const MatchCounts first = loaded.match_a_group(dear_event);
    EXPECT_LT(first.checks, 10 * first.events) << name;
    EXPECT_LT(first.visits, 10 * first.events) << name;
  }
}

TEST(DearFilters, AreCheckedOnlyIfBothTheirFormulaAndTheirOtherTestsPass) {
  LoadedIndex loaded;
  loaded.fill(12'000, [](auto& random) {
    const double low = random() % 40'000 / 1e3 - 20;
    return fmt::format("s0 = 'up' AND f0 = {} AND f1 > {} AND f2 < {} AND 0.{} * a - 0.{} * b BETWEEN {} AND {}",
                       random() % 32, 8 + random() % 16, 8 + random() % 16, 100 + random() % 900, 100 + random() % 900,
                       low, low + 2);
  });
  for (int round = 0; round < 2; ++round) loaded.settle(dear_event);
  const MatchCounts counts = loaded.match_a_group(dear_event);
  EXPECT_LT(counts.checks, 2 * counts.matches);
}

TEST(DearFilters, LeaveNoBitTableBehindOnceCheapOnesHaveReplacedThem) {
  LoadedIndex loaded;
  loaded.fill(4000, kDearLoads[1].selector);
  loaded.settle(dear_event);
  EXPECT_TRUE(loaded.has_bit_table());
  loaded.fill(4000, [](auto& random) { return fmt::format("f0 = {} AND f1 = {}", random() % 32, random() % 32); });
  loaded.renew_sample(Event().set("f0", std::int64_t{1}).set("f1", std::int64_t{99}));
  EXPECT_FALSE(loaded.has_bit_table()) << loaded.index.describe_plan();
}

TEST(DearFilters, MoveWhenEventsMakeThemDearAndBackWhenEventsMakeThemCheap) {
  const auto with_key = [](std::uint64_t keys) {
    return [keys](std::mt19937_64& random) { return dear_event(random).set("key", std::int64_t(random() % keys)); };
  };
  LoadedIndex loaded;
  // Half of the filters have the one key that is sometimes busy.
  loaded.fill(6000, [](auto& random) {
    const std::uint64_t key = random() % 2 ? 0 : random() % 100'000;
    return fmt::format("key = {} AND {}", key, kDearLoads[1].selector(random));
  });
  for (int round = 0; round < 2; ++round) loaded.settle(with_key(100'000'000));
  EXPECT_FALSE(loaded.has_bit_table());
  for (int round = 0; round < 3; ++round) loaded.settle(with_key(1));
  EXPECT_TRUE(loaded.has_bit_table());
  const MatchCounts counts = loaded.match_a_group(with_key(1));
  EXPECT_LT(counts.checks, 3 * counts.events);

  loaded.renew_sample(Event().set("key", std::int64_t{100'001}));
  EXPECT_FALSE(loaded.has_bit_table()) << loaded.index.describe_plan();
}

TEST(DearFilters, GetTheTestsThatTheirProgramsLackedWhenEventsShift) {
  const auto with_flags = [](std::uint64_t one_in) {
    return [one_in](std::mt19937_64& random) {
      Event event = dear_event(random);
      for (int flag = 0; flag < 8; ++flag) event.set(fmt::format("g{}", flag), std::int64_t(random() % one_in));
      return event;
    };
  };
  const auto selector = [](auto& random) {
    return joined(8, " AND ", [](int flag) { return fmt::format("g{} < 0.5", flag); }) + " AND " +
           kDearLoads[1].selector(random);
  };
  LoadedIndex loaded;
  loaded.fill(3000, [](auto& random) { return kDearLoads[1].selector(random); });
  loaded.settle(with_flags(20));
  loaded.fill(3000, selector);
  EXPECT_GT(loaded.match_a_group(with_flags(1)).bit_checks, 100 * Matches::kMaxEvents);
  for (int round = 0; round < 2; ++round) loaded.settle(with_flags(1));
  EXPECT_LT(loaded.match_a_group(with_flags(1)).checks, 3 * Matches::kMaxEvents);
}

TEST(AnIndex, SaysHowItWouldStoreAFilterAndKeepsNothingOfIt) {
  LoadedIndex loaded;
  const auto describe = [&](Bytes selector) { return loaded.index.describe(*Filter::parse(selector)); };
  EXPECT_EQ(describe("room IN ('lab', 'hall')"), "looked up by room, in 2 rows");
  EXPECT_EQ(describe("TRUE"), "read for every event");
  loaded.fill(4000, kDearLoads[1].selector);
  const std::size_t bytes = loaded.index.memory_bytes();
  EXPECT_EQ(describe("s0 <> 'a' AND s1 <> 'b'"), "tested on many events at once, by 1 program over 2 shared tests");
  EXPECT_EQ(describe("0.31 * a - 0.27 * b BETWEEN 5 AND 5.1"), "looked up by its own constants, in a tree");
  EXPECT_EQ(describe("(0.31 * a - b) IS NULL"), "checked against every event");
  EXPECT_EQ(loaded.index.memory_bytes(), bytes);
}

TEST(DearFilters, AreMatchedAgainstFewEventsAtOnceIfThoseHaveVeryLongStrings) {
  struct Idle final : CheckObserver {
    bool on_check(std::uint32_t, Work, std::size_t) override { return true; }
    void on_walk(std::uint32_t, Work) override {}
    Verdict run_long_check(std::uint32_t, const LongCheck&, std::size_t) override { return Verdict::reject; }
    bool wants(std::uint32_t) const override { return true; }
  } observer;
  LoadedIndex loaded;
  loaded.fill(4000, kDearLoads[2].selector);
  const auto matched_of = [&](const Event& event) {
    Index::Scratch scratch;
    Matches matches;
    loaded.index.match(std::vector<Bytes>(100, event.bytes()), matches, scratch, &observer);
    return matches.events();
  };
  EXPECT_EQ(matched_of(Event().set("text", std::string(300'000, 'a'))), 2u);
  EXPECT_EQ(matched_of(Event().set("text", "a").set_payload(std::string(300'000, 'a'))), 100u);
}

TEST(CheapFilters, StayInRowsThoughTheyNeedManyTablesThatMostEventsSkip) {
  const auto word = [](std::uint64_t number) { return std::string(4 + number % 17, 'w') + std::to_string(number); };
  LoadedIndex loaded;
  loaded.fill(20'000, [&](auto& random) {
    const char* const forms[] = {"path LIKE '{}/%'", "host LIKE '%.{}'", "message LIKE '%<{}>%'"};
    return fmt::format(fmt::runtime(forms[random() % 3]), word(random() % 50'000)) + " AND level = 'ERROR'";
  });
  for (int round = 0; round < 2; ++round)
    loaded.settle([&](std::mt19937_64& random) {
      const std::string some = word(random() % 50'000);
      Event event = Event().set("path", some + "/x").set("host", "x." + some).set("message", '<' + some + '>');
      return event.set("level", random() % 50 ? "INFO" : "ERROR");
    });
  EXPECT_FALSE(loaded.has_bit_table()) << loaded.index.describe_plan();
}

TEST(CheapFilters, StayInRowsBeforeAnyEventIfTwoThresholdsDecideThem) {
  LoadedIndex loaded;
  loaded.fill(12'000, [](auto& random) { return fmt::format("low <= {0}.5 AND high >= {0}.5", random() % 100'000); });
  const MatchCounts first = loaded.match_a_group([](std::mt19937_64& random) {
    const auto low = std::int64_t(random() % 100'000);
    return Event().set("low", low).set("high", low + 1);
  });
  EXPECT_LT(first.checks, first.events);
}

TEST(CheapFilters, StayInRowsBeforeAnyEventIfOneThresholdDecidesThem) {
  LoadedIndex loaded;
  loaded.fill(6000, [](auto& random) { return fmt::format("a > {}", random() % 100'000); });
  EXPECT_FALSE(loaded.has_bit_table());
}

TEST(CheapFilters, StayInRowsBeforeAnyEventIfTheyListKeysOfWhichSomeAreBusy) {
  const auto id = [](auto& random) { return (std::int64_t{1} << 60) + random() % (random() % 4 ? 1'000'000 : 50); };
  LoadedIndex loaded;
  loaded.fill(6000, [&](auto& random) {
    const std::size_t members = random() % 50 ? 6 : 300;
    return fmt::format("channel IN ({}) AND author <> 'somebody else' AND (kind IS NULL OR kind <> 'join')",
                       joined(members, ", ", [&](int) { return std::to_string(id(random)); }));
  });
  EXPECT_FALSE(loaded.has_bit_table()) << loaded.index.describe_plan();
  // These integers are too large for doubles to tell apart, and yet their keys leave nothing of a list to be searched.
  const MatchCounts first = loaded.match_a_group(
      [&](std::mt19937_64& random) { return Event().set("channel", std::int64_t(id(random))).set("author", "me"); });
  EXPECT_LT(first.checks, first.matches + first.matches / 10);
  EXPECT_EQ(first.filters_run, 0u);
}

TEST(CheapFilters, KeepTheirAlternativesAsKeysBeforeAnyEventBesideNegations) {
  LoadedIndex loaded;
  loaded.fill(6000, [](auto& random) {
    const auto model = [&](int) {
      const auto number = random() % 2000;
      return fmt::format("(make = {} AND model = {})", number % 40, number);
    };
    const std::string models = joined(3, " OR ", model);
    const auto east = random() % 900;
    return fmt::format("({}) AND east BETWEEN {} AND {} AND title <> 'salvage' AND fuel <> 'diesel'", models, east,
                       east + 100);
  });
  const MatchCounts first = loaded.match_a_group([](std::mt19937_64& random) {
    const int model = random() % 2000, east = random() % 1000;
    return Event().set("make", model % 40).set("model", model).set("east", east).set("title", "ok").set("fuel", "gas");
  });
  EXPECT_LT(first.checks, 3 * first.matches) << loaded.index.describe_plan();
}

TEST(ListsOfLargeIntegers, AgreeWithAScanBesideOtherTestsAndAlternatives) {
  const auto id = [](auto& random) {
    const auto number = std::int64_t(random() % 8 ? (1ull << 60) + random() % 600 : random() % 20);
    return random() % 8 ? number : -number;
  };
  const auto selector = [&](auto& random) {
    const auto list = [&] {
      return "id IN (" +
             joined(1 + random() % (2 << random() % 9), ", ", [&](int) { return std::to_string(id(random)); }) + ")";
    };
    const std::string others[] = {"TRUE",
                                  list(),
                                  fmt::format("id > {}", id(random)),
                                  "id IN (1, 2, 3, 4, 5, 6, 7)",
                                  "(kind IS NULL OR kind <> 1)",
                                  "(kind = 1 OR size > 1)",
                                  "(size = 1 OR " + list() + ")"};
    return list() + " AND " + others[random() % std::size(others)] + " AND " + others[random() % std::size(others)];
  };
  const auto event = [&](std::mt19937_64& random) {
    Event made = Event().set("id", random() % 4 ? Value(id(random)) : Value(double(id(random))));
    for (const char* name : {"kind", "size"})
      if (random() % 4) made.set(name, std::int64_t(random() % 3));
    return made;
  };
  LoadedIndex loaded;
  for (const std::size_t filters : {50, 300, 300}) {
    loaded.fill(filters, selector);
    loaded.settle(event);
  }
}

TEST(DearFilters, AreFoundOutIfAnOrOfPiecesIsBesideAnotherPieceOfTheSameText) {
  LoadedIndex loaded;
  loaded.fill(12'000, [](auto& random) {
    const auto word = [&](int) { return fmt::format("text LIKE '%<{}>%'", 100 + random() % 500); };
    return word(0) + " AND (" + joined(2, " OR ", word) + ')';
  });
  const MatchCounts first = loaded.match_a_group(dear_event);
  EXPECT_LT(first.checks, 2 * first.matches);
}

TEST(DearFilters, WithMoreAlternativesThanTermsAreNotTakenForTheirShortFellows) {
  LoadedIndex loaded;
  std::size_t count = 0;
  loaded.fill(20'000, [&](auto& random) {
    const auto band = [&](int) {
      return fmt::format("a BETWEEN {0}.{1}0 AND {0}.{1}2", random() % 100, 100 + random() % 900);
    };
    return '(' + joined(++count > 19'990 ? 40 : 2, " OR ", band) + ") AND (text LIKE '%<%' OR text NOT LIKE '%x_y%')";
  });
  const MatchCounts counts = loaded.match_a_group(dear_event);
  EXPECT_LT(counts.checks, counts.matches + counts.events / 2);
}

TEST(DearFilters, TooFewForASampleStillGoToTheBitTable) {
  LoadedIndex loaded;
  std::size_t count = 0;
  loaded.fill(30'000, [&](auto& random) {
    return ++count > 29'950 ? kDearLoads[1].selector(random) : fmt::format("id = {}", random() % 100'000);
  });
  const MatchCounts counts = loaded.match_a_group(dear_event);
  EXPECT_LT(counts.checks, counts.events / 8);
}

}  // namespace
}  // namespace weir
