#include "matching/filter/expression.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>

#include "matching/filter/filter.h"
#include "matching/filter/restriction.h"
#include "matching/filter/untyped.h"

namespace weir {
namespace {

using testing::HasSubstr;

Event sample() {
  Event event;
  event.set("seven", 7).set("two", 2).set("half", 0.5).set("zero", 0).set("name", "ab").set("other", "b");
  event.set("yes", true).set("no", false).set("most", INT64_MAX).set("least", INT64_MIN).set("endless", HUGE_VAL);
  set_untyped(event, "header", "007");
  set_untyped(event, "same", "7.0");
  return event;
}

/// "true", "false" or "unknown".
std::string truth_of(const std::string& selector) {
  const auto filter = Filter::parse(selector), negation = Filter::parse("NOT (" + selector + ")");
  if (!filter || !negation) return (filter ? negation : filter).error().message;
  const Event event = sample();
  if (filter->accepts(event.view())) return negation->accepts(event.view()) ? "both" : "true";
  return negation->accepts(event.view()) ? "false" : "unknown";
}

void expect_all(Bytes truth, std::initializer_list<const char*> selectors) {
  for (const char* selector : selectors) EXPECT_EQ(truth_of(selector), truth) << selector;
}

TEST(Expression, FollowsJavasPrecedenceAndPromotion) {
  expect_all("true", {"seven + two * 3 = 13", "(seven + two) * 3 = 27", "seven - two - 1 = 4", "seven-1=6",
                      "seven -1 = 6",         "seven - -1 = 8",         "-seven = - (+7)",     "-two * -two = 4",
                      "seven / two = 3",      "-seven / two = -3",      "seven / 2.0 = 3.5",   "seven / 2d = 3.5",
                      "seven * half = 3.5",   "seven % two = 1",        "-seven % 4 = -3",     "seven % 2.5 = 2",
                      "24 / two / 3 = 4",     "most - 1 < most",        "least % -1 = 0",      "7 / 2 = 3"});
}

TEST(Expression, HasNoValueAfterOverflowOrDivisionByZero) {
  expect_all("unknown",
             {"most + 1 > 0", "least - 1 < 0", "most * two > 0", "-least > 0", "least / -1 > 0", "seven / zero > 0",
              "seven % zero = 0", "half / zero > 0", "half * 1e308 * 4 > 0", "endless - 1 > 0", "1 / endless = 0",
              "1 / 0 = 0", "absent + 1 > 0", "name + 1 > 0", "-yes < 0"});
  expect_all("true", {"most + 1.0 > 0", "endless > most", "(seven / zero) IS NULL", "seven / zero > 0 OR yes"});
}

TEST(Expression, ComparesAttributesOfOneKind) {
  expect_all("true", {"two < seven", "half <> two", "name < other", "name = name", "yes <> no", "yes != no",
                      "seven BETWEEN two AND two * 4", "two + 1 BETWEEN 2 AND seven", "seven NOT BETWEEN zero AND two",
                      "seven IN (two, two + 5)", "7 IN (name, seven)", "most < most + 0.0"});
  expect_all("unknown", {"name = seven", "name <> seven", "yes > no", "absent = absent", "seven BETWEEN absent AND 8"});
  expect_all("false", {"seven BETWEEN absent AND 6", "seven = two"});
  EXPECT_TRUE(Filter::parse("name IN (1, 'ab')")->accepts(sample().view()));
}

TEST(Expression, TakesUntypedTextAsANumberWhereItCan) {
  expect_all("true", {"header / 2 = 3", "header = same", "header = seven", "header < name"});
}

TEST(Expression, ABooleanOrALiteralIsACondition) {
  expect_all("true", {"yes", "NOT no", "(yes) AND (TRUE)", "1 = 1", "1 < 1.5", "'a' < 'b'", "TRUE <> FALSE",
                      "NULL OR yes", "2 BETWEEN 1 AND 3", "'ab' LIKE 'a_'", "'a' IN ('b', 'a')", "1 IS NOT NULL",
                      "(two > 1) = yes", "(two > 9) = (seven > 9)", "FALSE = (two > 9)", "(absent > 1) IS NULL",
                      "(name > 1 AND no) IS NOT NULL", "(1 = 'a') IS NULL"});
  expect_all("unknown", {"absent", "seven", "1 = 'a'", "NULL", "NULL AND yes", "(absent > 1) = yes", "(1 = 'a') = no"});
}

TEST(Expression, ReadsJavasNumbers) {
  expect_all("true", {"seven = 7L", "seven = 0x7", "0XfF = 255l", "seven = 0b111", "1_000__000 = 1e6", "half = .5f",
                      "half = 5E-1D", "half = 0x1p-1", "0x1.8p1f = 3", "0xFFFF_FFFF_FFFF_FFFF = -1", "0x1e+1 = 31",
                      "least = -9223372036854775808L", "010 = 10", "0.1f = 0.1", "0L = 0"});
}

TEST(Expression, WhatIsNotSupportedSaysSo) {
  for (const char* selector : {"REGEX('a', name)", "abs(seven) > 1", "XPATH '/a/b'", "xquery 'a'", "seven = 007L"})
    EXPECT_THAT(truth_of(selector), HasSubstr("not supported")) << selector;
}

TEST(Expression, TheEmptySelectorTakesEverythingButIsNoEntitlement) {
  for (const Bytes selector : {"", " \n"}) EXPECT_TRUE(Filter::parse(selector)->accepts(Event().view()));
  EXPECT_FALSE(Restriction::parse(" "));
  EXPECT_FALSE(Restriction::parse("seven = 1")->confine("")->accepts(sample().view()));
}

TEST(Expression, ASmallSelectorCannotMakeALargeProgram) {
  std::string sum = "x", nested = "x > 1", list = "y";
  for (std::size_t i = 0; i < kMaxTestOperators; ++i) sum += "+x";
  for (int i = 0; i < 30; ++i) nested = "(" + nested + ") IS NULL";
  for (int i = 0; i < 1000; ++i) list += ",y";
  EXPECT_TRUE(Filter::parse(sum + " > 1"));
  for (const std::string& selector :
       {sum + "+x > 1", "(" + sum + ")*2 > 1", fmt::format("{:->100000} > 1", "x"), nested, sum + " IN (" + list + ")"})
    EXPECT_EQ(Filter::parse(selector).error().code, Code::filter_too_large) << selector.substr(0, 40);
}

TEST(Expression, AMalformedOneIsNotDecoded) {
  Term term = Filter::parse("a - b > 0")->terms()[0];
  const std::string whole = term.constraints[0].dimension.attribute;
  for (std::size_t size = kExpressionMark.size(); size <= whole.size() + 1; ++size) {
    term.constraints[0].dimension.attribute = (whole + '\0').substr(0, size);
    Buffer encoded;
    encode_term(encoded, term);
    Reader in(encoded.view());
    Term decoded;
    EXPECT_EQ(decode_term(in, decoded), size == whole.size());
  }
}

TEST(Operands, APlusSignCannotOverflow) {
  const Event least = Event().set("x", INT64_MIN).set("name", "a");
  EXPECT_TRUE(Filter::parse("+x < 0 AND ++x = x AND (+name) IS NULL")->accepts(least.view()));
}

TEST(Operands, ComparingWhatIsComputedWithNullIsRefusedUnlessItIsStored) {
  for (const Bytes selector : {"reply-to <> NULL", "NULL = ask - bid", "(x > 1) = NULL", "a - b BETWEEN 1 AND NULL",
                               "a - b IN (NULL)", "a - b NOT IN (1, NULL)"}) {
    EXPECT_FALSE(Filter::parse(selector)) << selector;
    EXPECT_TRUE(Filter::parse(selector, SelectorOrigin::stored)) << selector;
  }
  EXPECT_TRUE(Filter::parse("a - b IN (1, NULL) OR x BETWEEN 5 AND 1"));
}

TEST(Operands, ConditionsShareOneAllowanceEvenIfTheyAreThenDropped) {
  std::string doubled = "a = '" + std::string(1800, 'x') + "'", selector = "z = 1";
  for (int level = 0; level < 10; ++level) doubled = "(" + doubled + ") = b";
  for (int count = 0; count < 100; ++count) selector += " OR NULL IN ((" + doubled + "), 1)";
  for (const SelectorOrigin origin : {SelectorOrigin::offered, SelectorOrigin::stored}) {
    const Result<Filter> filter = Filter::parse(selector, origin);
    ASSERT_FALSE(filter);
    EXPECT_EQ(filter.error().code, Code::filter_too_large);
  }
}

TEST(Operands, ArithmeticMayBeInAListThatHasStringsToo) {
  const Event event = Event().set("x", 1).set("y", 3);
  for (const Bytes selector : {"(x + y) IN (4, '1')", "(x + 2) IN (y, 'a')", "((x + y) IN (2.5, '4')) IS NULL"}) {
    const Result<Filter> filter = Filter::parse(selector);
    EXPECT_TRUE(filter && filter->accepts(event.view())) << selector;
  }
  for (const Bytes selector : {"reply-to IN ('a', TRUE)", "(x + y) NOT IN (2.5, '1')"})
    EXPECT_FALSE(Filter::parse(selector)) << selector;
}

TEST(Operands, OnlyATestThatCanNeverBeTrueIsRefusedAsSuch) {
  const Event event = Event().set("x", 1).set("y", 3);
  for (const Bytes selector :
       {"NOT (x IN (1, 'a') AND y = 2)", "NOT (y = 2 AND x IN (1, 'a'))", "NOT ((x IN (1, 'a')) IS NULL)",
        "x IN (1, NULL)", "x NOT BETWEEN 2 AND NULL", "NOT (x NOT IN (1, NULL))"}) {
    const Result<Filter> filter = Filter::parse(selector);
    EXPECT_TRUE(filter && filter->accepts(event.view())) << selector;
  }
  for (const Bytes selector : {"NOT (x IN (1, 'a'))", "y = 3 AND NOT x IN (1, NULL)", "x NOT BETWEEN NULL AND NULL"})
    EXPECT_FALSE(Filter::parse(selector)) << selector;
}

}  // namespace
}  // namespace weir
