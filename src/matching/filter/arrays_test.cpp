#include "matching/filter/arrays.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "matching/filter/event.h"
#include "matching/filter/filter.h"
#include "weir/array.h"

namespace weir {
namespace {

using testing::HasSubstr;

std::string with_array(Bytes json) {
  return std::string(Event().set("n", 1).set_array("a", json).set("note", "a long string").set_payload("p").bytes());
}

bool is_accepted(Bytes selector, Bytes json) {
  const Result<Filter> filter = Filter::parse(selector);
  EXPECT_TRUE(filter) << selector << ": " << filter.error().message;
  EXPECT_EQ(validate_event(with_array(json)).message, "");
  return filter && filter->accepts(EventView(with_array(json)));
}

std::string repeated(Bytes element, std::size_t times) {
  return fmt::format("[{}]", fmt::join(std::vector(times, element), ","));
}

TEST(Arrays, ATermShowsItsTestOfAMemberAsTheSelectorHasIt) {
  for (const Bytes selector : {"'x' IN a", "'' IN a", "'halt' IN a", "'it''s a long member, and été' IN a[0].tags",
                               "0 IN a", "300 IN a", "-7 IN a", "1.5 IN a", "TRUE IN a", "FALSE IN a"}) {
    const Filter filter = *Filter::parse(selector);
    EXPECT_EQ(to_text(filter.terms().front(), filter.remainder()), selector);
  }
  EXPECT_EQ(to_text(Filter::parse("'halt' IN a")->terms().front()), "'...halt' IN a");
  EXPECT_EQ(to_text(Filter::parse("'halt' NOT IN a")->terms().front()), "a IS ARRAY");
}

TEST(Arrays, HaveMembersOfEachKindByExactValue) {
  constexpr Bytes kArray = R"(["halt", "", "3", 4, 2.5, 7.0, true, null, ["inner"], {"k": "field"}, 9007199254740993])";
  for (const Bytes member : {"'halt'", "''", "'3'", "4", "4.0", "2.5", "7", "TRUE", "9007199254740993", "2 + 2"}) {
    EXPECT_TRUE(is_accepted(fmt::format("{} IN a", member), kArray)) << member;
    EXPECT_FALSE(is_accepted(fmt::format("{} NOT IN a", member), kArray)) << member;
  }
  for (const Bytes other : {"'hal'", "'%'", "'h_lt'", "3", "'4'", "'t'", "FALSE", "1", "'inner'", "'field'", "'k'",
                            "9007199254740992", "9007199254740992.0"}) {
    EXPECT_FALSE(is_accepted(fmt::format("{} IN a", other), kArray)) << other;
    EXPECT_TRUE(is_accepted(fmt::format("NOT {} IN a", other), kArray)) << other;
  }
  EXPECT_TRUE(is_accepted("'inner' IN a[8]", kArray));
  EXPECT_TRUE(is_accepted("'' NOT IN a", "[]"));
  EXPECT_TRUE(is_accepted("'\xf0\x9f\x93\x88\n\xc3\xa9' IN a", R"(["\ud83d\udcc8\n\u00e9"])"));
}

TEST(Arrays, MembershipOfAnythingElseIsUnknown) {
  for (const Bytes name : {"absent", "note", "a[0]", "a[1]", "a[2]"})
    for (const Bytes test : {"IN", "NOT IN"})
      EXPECT_FALSE(is_accepted(fmt::format("'x' {} {}", test, name), R"(["x", {"x": "x"}])")) << test << name;
}

TEST(Arrays, HavePositions) {
  constexpr Bytes kBook =
      R"([[101.5, 3], [101, 8], {"side": "buy", "legs": [{"size": 2}], "of": {"desk": 4}}, null, []])";
  for (const Bytes selector :
       {"a[0][0] > 100", "a[0][0] - a[1][0] = 0.5", "a[2].side LIKE 'b%'", "a[2].legs[0].size = 2", "a[2].of.desk = 4",
        "a[3] IS NULL", "a[5] IS NULL", "a[0][2] IS NULL", "a[4] IS NOT NULL", "a[2] IS NOT NULL", "a IS NOT NULL",
        "a[1][1] IS NOT NULL AND n = 1", R"("a[1][1]" IN (7, 8))"}) {
    EXPECT_TRUE(is_accepted(selector, kBook)) << selector;
    EXPECT_FALSE(is_accepted(fmt::format("NOT ({})", selector), kBook)) << selector;
  }
  for (const Bytes unknown : {"a[9] = 1", "a[9] <> 1", "a[0] <> 1", "a[2] <> TRUE", "a[2].side[0] <> 'b'"})
    EXPECT_FALSE(is_accepted(unknown, kBook)) << unknown;
}

TEST(Arrays, ASelectorThatMisspellsThemIsRefused) {
  for (const Bytes selector : {"a[] = 1", "a[-1] = 1", "a[01] = 1", "a[n] = 1", "a[*] = 1", "a[0 = 1", "a [0] = 1",
                               "a[0]. = 1", "a[0]b = 1", R"("a"[0] = 1)", "n IN a", "NULL IN a", "'x' IN 'a'"})
    EXPECT_EQ(Filter::parse(selector).error().code, Code::invalid_filter) << selector;
}

TEST(Arrays, AreStringsToAReaderThatKnowsNothingOfThem) {
  const std::string bytes = with_array("[1, 2]");
  const EventView event(bytes);
  EXPECT_EQ(event.size(), 3u);
  EXPECT_EQ(event.find("a"), Value("[1, 2]"));
  EXPECT_EQ(event.find("note"), Value("a long string"));
  EXPECT_EQ(event.payload(), "p");
  EXPECT_TRUE(event.is_array("a"));
  EXPECT_FALSE(event.is_array("note"));
}

TEST(Arrays, ThatAreMalformedAreRefused) {
  for (const Bytes json : {"",
                           "1",
                           "{}",
                           "[",
                           "[1,]",
                           "[,]",
                           "[1 2]",
                           "[1]x",
                           "[1,\n2]",
                           "[01]",
                           "[1.]",
                           "[+1]",
                           "[nan]",
                           "[1e400]",
                           "[9223372036854775808]",
                           "[tru]",
                           R"(["\x"])",
                           R"(["\ud83d"])",
                           R"(["\udcc8"])",
                           R"(["\u+123"])",
                           "[\"\xff\"]",
                           "[\"\t\"]",
                           R"([{1: 2}])",
                           R"([{"a"}])",
                           R"(["open)"})
    EXPECT_EQ(validate_event(with_array(json)).code, Code::invalid_event) << json;
}

TEST(Arrays, MayNotGiveTwoThingsOneName) {
  for (const Bytes json : {R"([{"k": 1, "k": 2}])", R"([{"k.j": 1, "k": {"j": 2}}])", R"([{"k[0]": 1, "k": [2]}])"})
    EXPECT_THAT(validate_event(with_array(json)).message, HasSubstr("given twice")) << json;
  for (const Bytes name : {"a", "a[0]", "a[*]"})
    EXPECT_THAT(validate_event(Event().set(name, 1).set_array("a", "[2]").bytes()).message, HasSubstr("given twice"));
}

TEST(Arrays, HaveLimits) {
  EXPECT_TRUE(is_accepted(fmt::format("a[{}] = 7", kMaxArrayElements - 1), repeated("7", kMaxArrayElements)));
  EXPECT_EQ(validate_event(with_array(repeated("7", kMaxArrayElements + 1))).code, Code::event_too_large);
  const auto nested = [](std::size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_EQ(validate_event(with_array(nested(kMaxArrayDepth))).code, Code::ok);
  for (const std::size_t depth : {kMaxArrayDepth + 1, std::size_t{100'000}})
    EXPECT_THAT(validate_event(with_array(nested(depth))).message, HasSubstr("too deeply"));
  EXPECT_THAT(validate_event(Event().set_array(std::string(200, 'a'), repeated("7", 1000)).bytes()).message,
              HasSubstr("names of its arrays"));

  Event widest;
  for (std::size_t n = 0; n < kMaxAttributes; ++n) widest.set_array(fmt::format("a{}", n), repeated("7", 13));
  EXPECT_EQ(validate_event(widest.bytes()).message, "");
  EXPECT_TRUE(Filter::parse("a255[12] = 7 AND 7 IN a0")->accepts(widest.view()));
}

TEST(Arrays, AMarkMustNameAString) {
  const std::string good(Event().set("n", 1).set_array("a", "[2]").bytes());
  const std::size_t mark = EventView(good).shape().size() + 2 * event_format::kCellBytes;
  for (const char index : {0, 2, 3, -1}) {
    std::string bad = good;
    bad[mark] = index;
    EXPECT_EQ(validate_event(bad).code, Code::invalid_event) << int{index};
  }
}

TEST(AnArrayWriter, WritesWhatIsRead) {
  constexpr Bytes kJson = R"([1,-2.5,1e+30,3.0,1e999,"q\"\\\n\u0001:",true,null,[],{},{"k":[{"j":"["}],"":0}])";
  ArrayWriter writer;
  EXPECT_STREQ(read_array(kJson, writer), nullptr);
  EXPECT_EQ(writer.json(), kJson);
}

}  // namespace
}  // namespace weir
