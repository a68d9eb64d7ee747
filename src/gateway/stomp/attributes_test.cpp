#include "gateway/stomp/attributes.h"

#include <gtest/gtest.h>

namespace weir::stomp {
namespace {

std::string headers_of(const Event& event) {
  std::string out;
  write_attributes(out, Version::v1_2, event.view());
  return out;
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

TEST(Attributes, TheFramesOwnHeadersAddNothingToTheEvent) {
  Event event;
  make_event({"SEND", {{"destination", "12"}, {"receipt", "r"}, {"content-length", "2"}, {"x", "a"}}, "hi"}, event);
  EXPECT_EQ(event.bytes(), Event().set("destination", "12").set("x", "a").set_payload("hi").bytes());
}

TEST(Attributes, TypedValuesAreSpelledOutAndCannotForgeTheFramesOwnHeaders) {
  EXPECT_EQ(headers_of(Event().set("x", 1.5).set("y", 2.0).set("n", -2).set("b", true).set("message-id", "forged")),
            "x:1.5\ny:2.0\nn:-2\nb:true\nweir-attributes:message-id=forged\n");
}

TEST(Attributes, BlankOnesAreLeftOutOnlyInVersionOne) {
  Event event;
  make_event({"SEND", {{"destination", ""}, {"a", " "}, {" ", "b"}, {"c", "d"}}}, event);
  std::string first, later;
  EXPECT_FALSE(write_attributes(first, Version::v1_0, event.view()));
  EXPECT_EQ(first, "c:d\nweir-attributes:destination=&a=%20&%20=b\n");
  EXPECT_TRUE(write_attributes(later, Version::v1_1, event.view()));
  EXPECT_EQ(std::ranges::count(later, '\n'), 4);
}

TEST(Attributes, APaddedNameCannotPassForAnother) {
  EXPECT_EQ(headers_of(Event().set("destination ", "a").set("\tweir-type", "b").set("x ", 1).set("x", 2).set("y ", 3)),
            "x:2\ny :3\nweir-attributes:destination%20=a&%09weir-type=b&x%20=1\n");
}

TEST(Attributes, WhatAHeaderCannotCarryIsAlsoGivenExactly) {
  EXPECT_EQ(headers_of(Event().set("x", Bytes("a\0&", 3)).set("weir-attributes", "ack=1")),
            "x:a\uFFFD&\nweir-attributes:x=a%00%26&weir-attributes=ack%3D1\n");
}

}  // namespace
}  // namespace weir::stomp
