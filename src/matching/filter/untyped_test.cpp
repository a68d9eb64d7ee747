#include "matching/filter/untyped.h"

#include <gtest/gtest.h>

#include "matching/filter/event.h"
#include "matching/filter/filter.h"

namespace weir {
namespace {

Event with_text(Bytes text) {
  Event event;
  set_untyped(event, "x", text);
  return event.set("last", "a long string").set_payload("payload");
}

TEST(Untyped, TextReadsAsASelectorWouldReadIt) {
  const std::pair<Bytes, Value> readings[] = {
      {"-42", -42}, {"007", 7},       {"+44", 44},      {"101.50", 101.5}, {".5", 0.5},
      {"5.", 5.0},  {"1E+3", 1000.0}, {"false", false}, {"True", true},    {"9223372036854775808", 0x1p63}};
  for (const auto& [text, value] : readings) EXPECT_EQ(read_untyped(text), value) << text;
  for (const Bytes text : {"", "-", ".", "+-1", "1e", " 1", "1 ", "0x10", "nan", "-inf", "1e999", "1,000", "yes"})
    EXPECT_EQ(read_untyped(text), std::nullopt) << text;
}

TEST(Untyped, ApplicationsAreShownOneValueAndCanAskForTheText) {
  const std::pair<Bytes, Value> shown[] = {{"7203", 7203},
                                           {"-0", "-0"},
                                           {"101.5000000", 101.5},
                                           {"1e3", "1e3"},
                                           {"1e+3", 1000.0},
                                           {"1.5E-03", 0.0015},
                                           {"1.0E10", 1e10},
                                           {"92343E102", "92343E102"},
                                           {"12E-34", "12E-34"},
                                           {"0.10000000000000001", 0.1},
                                           {"0.1234567890123456789012", "0.1234567890123456789012"},
                                           {"12345678901234567.5", "12345678901234567.5"},
                                           {"98765432109876543210.00", "98765432109876543210.00"},
                                           {"1700000000123456800.0", "1700000000123456800.0"},
                                           {"1700000000123456768.0", 1700000000123456768.0},
                                           {"true", true},
                                           {"007", "007"},
                                           {"+44", "+44"},
                                           {".5", ".5"},
                                           {"5.", "5."},
                                           {"TRUE", "TRUE"},
                                           {"9223372036854775808", "9223372036854775808"}};
  for (const auto& [text, value] : shown) {
    const Event event = with_text(text);
    const EventView view = event.view();
    EXPECT_EQ(validate_event(event.bytes()).code, Code::ok) << text;
    EXPECT_EQ(view.find("x"), value) << text;
    EXPECT_EQ(view.find_text("x"), text);
    EXPECT_EQ(view.size(), 2u);
    EXPECT_EQ((++view.begin()).name(), "last");
    EXPECT_EQ(view.payload(), "payload");
  }
}

TEST(Untyped, SecondValuesDoNotCountAsAttributes) {
  Event event;
  for (std::size_t n = 0; n < kMaxAttributes; ++n) set_untyped(event, std::to_string(n), "1");
  EXPECT_EQ(validate_event(event.bytes()).code, Code::ok);
  EXPECT_EQ(validate_event(event.set("one more", 1).bytes()).code, Code::event_too_large);
}

TEST(Untyped, APublisherCannotShowOneValueAndBeFilteredByAnother) {
  for (const Event& forged :
       {Event().set("x", 1.5).set_second_value("x", "9.00"), Event().set("x", "north").set_second_value("x", 1),
        Event().set("x", "1").set_second_value("x", "1"), Event().set("x", 1).set_second_value("x", 1),
        Event().set("x", 1).set_second_value("y", "1"), Event().set("x", 1).set("y", 2).set_second_value("x", "1"),
        Event().set("x", 1).set_second_value("x", "1").set_second_value("x", "01"), Event().set_second_value("x", "1")})
    EXPECT_EQ(validate_event(forged.bytes()).code, Code::invalid_event);
}

TEST(Untyped, ATermOnTheTextOverlapsATermOnItsReading) {
  const auto term = [](Bytes selector) { return Filter::parse(selector)->terms().at(0); };
  EXPECT_TRUE(overlaps(term("x = '7203'"), term("x > 7000")));
  EXPECT_TRUE(overlaps(term("x = TRUE"), term("x LIKE 't%'")));
  EXPECT_FALSE(overlaps(term("x = TRUE"), term("x = 1")));
}

}  // namespace
}  // namespace weir
