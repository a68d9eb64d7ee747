#include "gateway/stomp/selector.h"

#include <gtest/gtest.h>

#include "gateway/stomp/attributes.h"
#include "matching/filter/filter.h"

namespace weir::stomp {
namespace {

/// Those of the `values` that pass when each is sent as this header.
std::string passing(Bytes destination, Bytes selector, const std::string& header, std::vector<std::string> values) {
  const Filter filter = *Filter::parse(*filter_for(destination, selector));
  std::string passed;
  for (const std::string& value : values) {
    Event event;
    make_event({"SEND", {{header, value}, {"one", "1"}}}, event);
    if (filter.accepts(event.view())) passed += (passed.empty() ? "" : " ") + value;
  }
  return passed;
}

std::string taken_by(Bytes selector) { return passing("*", selector, "x", {"7", "007", "8", "abc", "true"}); }

std::string reached_by(Bytes destination) {
  return passing(destination, "", "destination",
                 {"/topic/a", "/topic/ab", "/topic/a.b", "/topic/a.b.c", "/topic/a.x.y.c", "/topic/it's_%", "a.b"});
}

TEST(Selector, AQuotedNumberFindsTheHeaderThatLooksLikeIt) {
  EXPECT_EQ(taken_by("x = 7"), "7 007");
  EXPECT_EQ(taken_by("x = '7'"), "7");
  EXPECT_EQ(taken_by("'7'=\"x\""), "7");
  EXPECT_EQ(taken_by("x = '007'"), "007");
  EXPECT_EQ(taken_by("x IN ('8', 'abc', 'true')"), "8 abc true");
  EXPECT_EQ(taken_by("one BETWEEN 0 AND 2 AND (x = '8' OR x = '7')"), "7 8");
}

TEST(Selector, AndSoDoesItsNegation) {
  for (const Bytes selector : {"x <> '7'", "x NOT IN ('7')", "NOT x = '7'", "NOT (one = 2 OR (x = '7'))",
                               "NOT NOT x <> '7'", "NOT one = 2 AND x <> '7'", "NOT (NOT (one = 1) OR x IN ('7'))"})
    EXPECT_EQ(taken_by(selector), "007 8 abc true") << selector;
  EXPECT_EQ(taken_by("NOT x <> '7'"), "7");
}

bool takes(Bytes selector, std::vector<Header> headers) {
  Event event;
  make_event({"SEND", std::move(headers)}, event);
  return Filter::parse(*filter_for("*", selector))->accepts(event.view());
}

TEST(Selector, JmsFieldsAreTheHeadersThatCarryThem) {
  const std::vector<Header> headers{{"priority", "7"},      {"type", "12"},     {"correlation-id", "007"},
                                    {"persistent", "true"}, {"expires", "900"}, {"timestamp", "800"}};
  for (const Bytes selector :
       {"JMSPriority > 4", "6<JMSPriority", "JMSType = '12'", "JMSCorrelationID LIKE '00%'",
        "JMSDeliveryMode = 'PERSISTENT'", "JMSExpiration BETWEEN 1 AND 900 AND(JMSTimestamp IN (800))",
        "\"JMSType\" IS NULL", "type <> 'JMSType' AND TRUE"}) {
    EXPECT_TRUE(takes(selector, headers)) << selector;
    EXPECT_FALSE(takes("NOT (" + std::string(selector) + ")", headers)) << selector;
  }
}

TEST(Selector, JmsFieldsHaveTheirDefaultsUnderNotToo) {
  for (const Bytes selector :
       {"JMSPriority = 4", "JMSPriority NOT BETWEEN 5 AND 9", "JMSPriority IS NOT NULL", "NOT JMSPriority > 4",
        "JMSExpiration = 0", "JMSDeliveryMode <> 'PERSISTENT'", "JMSDeliveryMode LIKE '%ENT'", "JMSType IS NULL"}) {
    EXPECT_TRUE(takes(selector, {})) << selector;
    EXPECT_FALSE(takes("NOT (" + std::string(selector) + ")", {})) << selector;
  }
  EXPECT_FALSE(takes("JMSPriority = 4", {{"priority", "5"}}));
  EXPECT_TRUE(takes("JMSDeliveryMode = 'NON_PERSISTENT'", {{"persistent", "false"}}));
  EXPECT_FALSE(takes("JMSType = 'a' OR NOT JMSType = 'a'", {}));
}

TEST(Selector, AHeaderOfAnotherKindLeavesAJmsFieldItsDefault) {
  for (const std::string text : {"", "no", "high"})
    for (const std::string selector : {"JMSDeliveryMode = 'NON_PERSISTENT'", "JMSPriority = 4", "NOT JMSPriority > 4",
                                       "JMSExpiration = 0", "JMSPriority > JMSExpiration"}) {
      const std::vector<Header> headers{{"persistent", text}, {"priority", text}, {"expires", text}};
      EXPECT_TRUE(takes(selector, headers)) << selector;
      EXPECT_FALSE(takes("NOT (" + selector + ")", headers)) << selector;
    }
}

TEST(Selector, JmsFieldsMayStandInArithmeticAndBesideOtherNames) {
  const std::vector<Header> with{{"priority", "7"}, {"persistent", "true"}, {"x", "5"}, {"mode", "PERSISTENT"}};
  const std::vector<Header> without{{"x", "5"}, {"mode", "PERSISTENT"}};
  for (const std::string selector :
       {"JMSPriority > x", "(JMSPriority + 1) * 2 = 16", "x BETWEEN JMSExpiration AND JMSPriority",
        "JMSDeliveryMode = mode", "(JMSPriority > 4) = TRUE", "(JMSPriority / (JMSPriority - 4) > 0) IS NOT NULL",
        "7 IN (1, JMSPriority)"}) {
    EXPECT_TRUE(takes(selector, with)) << selector;
    EXPECT_FALSE(takes("NOT (" + selector + ")", with)) << selector;
    EXPECT_FALSE(takes(selector, without)) << selector;
    EXPECT_TRUE(takes("NOT (" + selector + ")", without)) << selector;
  }
}

TEST(Selector, ANumericJmsFieldIsNeverComparedWithAnotherHeadersText) {
  const std::vector<Header> headers{{"priority", "4"}, {"expires", "4"}, {"x", "none"}};
  for (const std::string selector :
       {"JMSPriority < x", "x <> JMSExpiration", "x NOT IN (JMSPriority)", "JMSPriority BETWEEN x AND x"})
    EXPECT_FALSE(takes(selector, headers) || takes("NOT (" + selector + ")", headers)) << selector;
  EXPECT_FALSE(Filter::parse(*filter_for("*", "JMSPriority NOT IN (x, 'a')")));
}

TEST(Selector, ATestThatHasNoResultForAFieldsDefaultIsAccepted) {
  for (const std::string selector : {"100 / JMSExpiration > 1", "x / JMSExpiration > 1"}) {
    ASSERT_TRUE(filter_for("*", selector)) << selector;
    EXPECT_TRUE(takes(selector, {{"expires", "10"}, {"x", "100"}}));
    EXPECT_FALSE(takes(selector, {{"x", "100"}}) || takes("NOT (" + selector + ")", {{"x", "100"}}));
  }
}

TEST(Selector, JmsFieldsThatNoHeaderCarriesAreRefused) {
  for (const Bytes selector : {"JMSMessageID = 'a'", "x = 1 OR JMSRedelivered = TRUE", "JMSDeliveryMode = 2",
                               "NOT (JMSRedelivered)", "1 + JMSXDeliveryCount > 2"})
    EXPECT_EQ(filter_for("*", selector).error().code, Code::invalid_filter) << selector;
}

TEST(Selector, WildcardsStandForWholeSegments) {
  EXPECT_EQ(reached_by("/topic/a"), "/topic/a");
  EXPECT_EQ(reached_by("/topic/it's_%"), "/topic/it's_%");
  EXPECT_EQ(reached_by("/topic/*"), "/topic/a /topic/ab /topic/it's_%");
  EXPECT_EQ(reached_by("/topic/a.*.c"), "/topic/a.b.c");
  EXPECT_EQ(reached_by("/topic/a.>"), "/topic/a /topic/a.b /topic/a.b.c /topic/a.x.y.c");
  EXPECT_EQ(reached_by("/topic/_.>"), "");
  EXPECT_EQ(*filter_for("/topic/>", " "), "TRUE");
}

TEST(Selector, WhatCannotBeHonouredIsRefused) {
  for (const Bytes destination : {"", "/queue/a", "/topic/a,/topic/b", "/topic/>.a", "/topic/*.>", "/topic/\xff.*"})
    EXPECT_EQ(filter_for(destination, "").error().code, Code::invalid_request) << destination;
  EXPECT_EQ(filter_for("/topic/a", "x = 1) OR (x = 2").error().code, Code::invalid_filter);
}

TEST(Selector, OtherBrokersWildcardsAreHonouredOrRefused) {
  for (const std::string tail : {"#", "**"}) {
    EXPECT_EQ(reached_by("/topic/a." + tail), reached_by("/topic/a.>"));
    EXPECT_EQ(*filter_for("/topic/" + tail, ""), "TRUE");
  }
  for (const Bytes destination : {"/topic/#.c", "/topic/a*", "/topic/a/*", "/topic/a/+/c", "/topic/a/#", "a/>",
                                  "/topic/I*M", "/topic/a.{[0-9]+}", "/topic/{a|b}.c"})
    EXPECT_EQ(filter_for(destination, "").error().code, Code::invalid_request) << destination;
  for (const std::string name : {"/topic/c#", "/topic/c++", "/topic/a>b", "/topic/{6f96-19ff}"})
    EXPECT_EQ(passing(name, "", "destination", {name, "/topic/c"}), name);
}

TEST(Selector, WhatTheGatewayAddsDoesNotCountTowardTheLimits) {
  std::string largest(kMaxSelectorDepth, '(');
  for (std::size_t n = 1; n < kMaxSelectorComparisons; ++n) largest += "JMSDeliveryMode<'O'AND ";
  largest += "JMSPriority=4" + std::string(kMaxSelectorDepth, ')');
  largest.resize(kMaxSelectorBytes, ' ');
  for (const Bytes destination : {"*", "/topic/a", "/topic/*", "/topic/a.>"}) {
    EXPECT_EQ(passing(destination, largest, "destination", {"/topic/a"}), "/topic/a");
    EXPECT_EQ(filter_for(destination, largest + ' ').error().code, Code::filter_too_large);
  }
  EXPECT_EQ(passing("/topic/b", largest, "destination", {"/topic/a"}), "");
}

TEST(Selector, AFieldsDefaultNeverGetsASelectorRefusedAsNeverTrue) {
  for (const std::string selector : {"100 / JMSExpiration > x", "x BETWEEN 1 AND 100 / JMSExpiration",
                                     "x NOT IN (1, 7 % (JMSPriority - 4))", "(100 / JMSExpiration > x) = TRUE"}) {
    ASSERT_TRUE(Filter::parse(*filter_for("/topic/a", selector))) << selector;
    EXPECT_TRUE(takes(selector, {{"expires", "10"}, {"priority", "6"}, {"x", "5"}})) << selector;
    EXPECT_FALSE(takes(selector, {{"x", "5"}}) || takes("NOT (" + selector + ")", {{"x", "5"}})) << selector;
  }
}

}  // namespace
}  // namespace weir::stomp
