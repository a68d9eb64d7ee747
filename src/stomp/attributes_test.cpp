#include "stomp/attributes.h"

#include <gtest/gtest.h>

namespace weir::stomp {
namespace {

std::string headers_of(const Event& event) {
  std::string out;
  write_attributes(out, Version::v1_2, event.view());
  return out;
}

TEST(Attributes, AHeaderIsANumberIfJsonWouldReadOne) {
  EXPECT_EQ(read_value("-42"), Value(std::int64_t{-42}));
  EXPECT_EQ(read_value("101.50"), Value(101.5));
  EXPECT_EQ(read_value("1E+3"), Value(1000.0));
  EXPECT_EQ(read_value("false"), Value(false));
  for (const Bytes text :
       {"", "-", "007", "+44", ".5", "5.", "1e", " 1", "0x10", "nan", "inf", "1e999", "9223372036854775808", "True"})
    EXPECT_EQ(read_value(text), Value(text)) << text;
}

TEST(Attributes, EverySpellingComesBackAsItWasSent) {
  Frame send{"SEND"};
  std::string expected;
  for (const char* text : {"1.50", "007", "1.5", "-0", "1e3", "100.0", "true", "0.1000000000000000001", "1e+16", "x"}) {
    send.headers.push_back({"h" + std::to_string(send.headers.size()), text});
    expected += send.headers.back().name + ":" + text + "\n";
  }
  Event event;
  make_event(send, event);
  EXPECT_EQ(headers_of(event), expected);
}

TEST(Attributes, UsualSpellingsAndTheFramesOwnHeadersAddNothingToTheEvent) {
  Event event;
  make_event({"SEND", {{"destination", "12"}, {"receipt", "r"}, {"content-length", "2"}, {"x", "2.25"}}, "hi"}, event);
  EXPECT_EQ(event.bytes(), Event().set("destination", "12").set("x", 2.25).set_payload("hi").bytes());
}

TEST(Attributes, APublisherCannotShowOneValueAndBeFilteredByAnother) {
  EXPECT_EQ(
      headers_of(Event().set("x", 1.5).set("y", 2.5).set(kSpellings, "0=9.00 1=2.50").set("message-id", "forged")),
      "x:1.5\ny:2.50\n");
}

}  // namespace
}  // namespace weir::stomp
