#include "matching/filter/misleading.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "matching/filter/restriction.h"
#include "matching/filter/untyped.h"

namespace weir {
namespace {

using testing::HasSubstr;

std::string refusal_of(const std::string& selector) {
  const auto filter = Filter::parse(selector);
  EXPECT_EQ(bool(filter), bool(Restriction::parse(selector))) << selector;
  return filter ? "" : filter.error().message;
}

TEST(MisleadingSelector, AnInvisibleCharacterIsRefusedByNameEverywhere) {
  const std::pair<Bytes, const char*> characters[] = {
      {"\u200b", "U+200B"},      {"\ufeff", "U+FEFF"}, {"\u00ad", "U+00AD"}, {"\u202c", "U+202C"},
      {"\u2069", "U+2069"},      {"\u200d", "U+200D"}, {"\u200e", "U+200E"}, {"\u3164", "U+3164"},
      {"\U000e0041", "U+E0041"}, {"\xa0", "0xA0"},     {"\xc0\x80", "0xC0"}};
  for (const auto& [character, name] : characters)
    for (const Bytes form : {"{}secret IS NULL", "se{}cret = 1", "x = 1{}", "x = 1 {}", "x = {}1", "x <> 'yes{}'",
                             "\"{}x\" IS NULL", "x IN ('a',{} 'b')", "x NOT LIKE '{}a%'", "x = -{}1", "{}"})
      EXPECT_THAT(refusal_of(fmt::format(fmt::runtime(form), character)), HasSubstr(name)) << form;
}

TEST(MisleadingSelector, WhatPassesForSyntaxIsRefusedByNameOutsideQuotes) {
  const std::pair<std::string, const char*> cases[] = {
      {"NOT\u00a0floor = 4", "U+00A0"},       {"floor\u3000= 3", "U+3000"},   {"\u201cx\u201d IS NULL", "U+201C"},
      {"x = \u2018a\u2019", "U+2018"},        {"x > \u22125", "U+2212"},      {"x\uff1c= 3", "U+FF1C"},
      {"a\u2013b IS NULL", "U+2013"},         {"x\u2260y IS NULL", "U+2260"}, {"s\u0435cret IS NULL", "U+0435"},
      {"con\ufb01dential IS NULL", "U+FB01"}, {"x = 1\u202f000", "U+202F"}};
  for (const auto& [selector, name] : cases) {
    EXPECT_THAT(refusal_of(selector), HasSubstr(name));
    EXPECT_EQ(refusal_of(fmt::format("\"{0}\" = '{0}'", selector)), "");
  }
}

TEST(MisleadingSelector, OtherScriptsAreNot) {
  for (const char* selector : {"größe > 1", "цена_usd > 1", "価格 > 1 AND 人々 = 'データー'", "ΔT > 1", "मूल्य = 1",
                               "m² = 1", "x = 'می\u200cخواهم'", "x = '👩\u200d💻 1\ufe0f\u20e3'"})
    EXPECT_EQ(refusal_of(selector), "");
}

TEST(MisleadingSelector, ANumberThatCannotBeKeptIsRefused) {
  for (const std::string number : {"89990000000000000001", "9223372036854775808", "-9223372036854775809"})
    EXPECT_THAT(refusal_of("x > " + number), HasSubstr("64-bit"));
  for (const std::string number : {"89990000000000000001.0", "9007199254740993.0", "9007199254740993e0",
                                   "1.0000000000000001", "0.1000000000000000001", "1.2345678e-320"})
    EXPECT_THAT(refusal_of("x > " + number), HasSubstr("digits")) << number;
  for (const std::string number : {"1e309", "1e-400"}) EXPECT_THAT(refusal_of("x > " + number), HasSubstr("range"));
  for (const char* selector : {"x = 8.999e19", "x NOT IN (1, 8.999e19)", "8.999e19 <> x"})
    EXPECT_THAT(refusal_of(selector), HasSubstr("64-bit"));
  for (const char* selector : {"x = 9223372036854775807", "x = -9223372036854775808", "x < 1e20", "x = -0.0", "x = 0e9",
                               "x = 0.10000000000000000000000", "x = 9007199254740992.0"})
    EXPECT_EQ(refusal_of(selector), "");
}

TEST(MisleadingSelector, NoDoubleThatAProgramPrintsIsRefused) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    const double number = round % 2 ? std::bit_cast<double>(random()) : std::ldexp(random(), -55);
    if (!std::isfinite(number)) continue;
    ASSERT_EQ(refusal_of(fmt::format("a > {0} AND b > {0:.17g} AND c > {0:.30e} AND d > {0:.6f}", number)), "");
  }
}

TEST(MisleadingSelector, AStoredFilterKeepsItsMeaning) {
  Event event;
  set_untyped(event, "card", "89990000000000000001");
  event.set("unit\u00a0price", 3);
  for (const Bytes selector : {"card = 89990000000000000001", "unit\u00a0price = 3 OR x = 1"}) {
    const auto filter = Restriction::parse("card IS NOT NULL")->confine(selector, SelectorOrigin::stored);
    ASSERT_TRUE(filter);
    EXPECT_TRUE(filter->accepts(event.view()));
    EXPECT_FALSE(filter->accepts(Event().set("card", 7).set("unit price", 3).view()));
  }
}

TEST(MisleadingSelector, AStoredEntitlementAdmitsNeitherMoreThanItDidNorMoreThanItSeemsTo) {
  const auto entitlement = Restriction::parse("floor = 3 AND \ufeffsecret\u00a0 IS NULL", SelectorOrigin::stored);
  ASSERT_TRUE(entitlement);
  const Filter everything = *entitlement->confine("TRUE");
  EXPECT_TRUE(everything.accepts(Event().set("floor", 3).view()));
  EXPECT_FALSE(everything.accepts(Event().set("floor", 4).view()));
  EXPECT_FALSE(everything.accepts(Event().set("floor", 3).set("secret", 1).view()));
  EXPECT_FALSE(everything.accepts(Event().set("floor", 3).set("\ufeffsecret\u00a0", 1).view()));
  EXPECT_FALSE(Restriction::parse("floor\u200b = 3", SelectorOrigin::stored)->accepts(Event().set("floor", 3).view()));
}

}  // namespace
}  // namespace weir
