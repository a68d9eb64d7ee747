#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "jsonl/write.h"

namespace weir::jsonl {
namespace {

std::string there_and_back(std::string_view line) {
  EventReader reader;
  const auto event = reader.read(line);
  if (!event) return std::string(weir::name_of(event.error().code));
  std::string out;
  write_attributes(out, *event);
  return out;
}

TEST(Events, ComeBackAsTheyWentIn) {
  for (const std::string line : {
           R"({})",
           R"({"a": 1e999, "b": -1e999})",
           R"({"a": 9223372036854775807, "b": -9223372036854775808, "c": -9007199254740993})",
           R"({"a": 0.30000000000000004, "b": -1.5e-300, "c": 5e-324, "d": 100.0, "e": -0.0})",
           R"({"a": true, "b": false, "c": "", "é": "é€😀 \"\\\t\n\u0000\u001f", "$payload": "hello"})",
       }) {
    EXPECT_EQ(there_and_back(line), line);
  }
  EXPECT_EQ(there_and_back(" {\"a\":\"\\ud83d\\ude00\",\"b\":1E2}\r"), R"({"a": "😀", "b": 100.0})");
}

TEST(Events, KeepEveryByteOfAPayload) {
  std::string line;
  write_attributes(line, Event().set("a", 1).set_payload("\x08\x96\x01").view());
  EXPECT_EQ(line, R"({"a": 1, "$payload": {"hex": "089601"}})");
  EXPECT_EQ(there_and_back(line), line);
  for (const std::string payload : {"{}", R"({"hex": "0"})", R"({"hex": "0g"})", R"({"hex": 12})", R"({"a": "00"})",
                                    R"({"hex": "00", "a": 1})", R"({"hex": {"a": 1}})"})
    EXPECT_EQ(there_and_back(R"({"$payload": )" + payload + "}"), "invalid_event") << payload;
}

TEST(Events, KeepEveryBitOfAnyDouble) {
  std::mt19937_64 random(1);
  EventReader reader;
  for (int count = 0; count < 50'000; ++count) {
    const double number = std::bit_cast<double>(random());
    if (!std::isfinite(number)) continue;
    std::string line;
    write_attributes(line, Event().set("x", number).view());
    ASSERT_EQ(reader.read(line)->find("x"), Value(number)) << line;
  }
}

TEST(Events, AreRefusedRatherThanAltered) {
  for (const char* line : {"",
                           "nonsense",
                           "7",
                           "\"a\"",
                           "[1, 2]",
                           R"({"a": 1)",
                           R"({"a": 1} 2)",
                           R"({"a": [1e400]})",
                           "null",
                           R"({"$payload": {"b": 1}})",
                           R"({"a": NaN})",
                           R"({"a": 1e998})",
                           R"({"a": -2e999})",
                           R"({"a": 9223372036854775808})",
                           R"({"a": 9007199254740993.0})",
                           R"({"a": 1e-400})",
                           R"({"a": 1700000000123456800.0})",
                           R"({"a": 1700000000123456800e0})",
                           R"({"a": 1.700000000123456800e18})",
                           R"({"a": 123456789012345678901234})",
                           "{\"a\": \"\xff\"}",
                           R"({"$payload": 1})",
                           R"({"$payload": "a", "$payload": "b"})"}) {
    EXPECT_EQ(there_and_back(line), "invalid_event") << line;
  }
}

TEST(Events, NullIsAbsentAndNestedObjectsGiveDottedNames) {
  EXPECT_EQ(EventReader().read(R"({"a": null, "b": {"c": 1, "d": {"e": true}, "f": {}, "g": null}, "h": 2})")->bytes(),
            Event().set("b.c", 1).set("b.d.e", true).set("h", 2).bytes());
}

TEST(Events, ABadLineLeavesNothingBehind) {
  EventReader reader;
  EXPECT_FALSE(reader.read(R"({"a": 1, "b": "unfinished\n)"));
  EXPECT_EQ(reader.read(R"({"c": 2.5})")->bytes(), Event().set("c", 2.5).bytes());
}

TEST(Strings, AreValidJsonWhateverTheBytes) {
  std::string out;
  write_string(out, "a\xff\xc0\x80\xed\xa0\x80\xe2\x82");
  EXPECT_EQ(out, R"("a\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd\ufffd")");
}

std::string answer_to(std::string_view line) {
  std::string out;
  write_line(out, read_change(line));
  return out;
}

TEST(Changes, AreAnsweredWithAsMuchAsWasUnderstood) {
  EXPECT_EQ(read_change(R"({"op": "modify", "id": 1, "filter": "x > 1"})").filter, "x > 1");
  EXPECT_EQ(answer_to(R"({"op": "unsubscribe", "id": -7})"),
            "{\"type\": \"ack\", \"op\": \"unsubscribe\", \"id\": -7}\n");
  EXPECT_TRUE(answer_to(R"({"op": "modify", "id": 7})").starts_with(R"({"type": "error", "op": "modify", "id": 7, )"));
  EXPECT_TRUE(answer_to(R"({"op": "dance", "id": 1.5})").starts_with(R"({"type": "error", "code": "invalid_request")"));
}

TEST(Deliveries, HaveTheDocumentedShape) {
  const SubscriptionId ids[] = {7, 9};
  std::string out;
  write_line(out, Delivery{"feed1", 42, Event().set("x", 1.25).view(), ids});
  EXPECT_EQ(out, R"({"type": "event", "id": "feed1:42", "subscriptions": [7, 9], "attributes": {"x": 1.25}, )"
                 R"("time": "1970-01-01T00:00:00.000000+00:00"})"
                 "\n");
}

TEST(Events, KeepEveryByteOfAnAttribute) {
  const Event event = Event().set("a", "\xe9").set("\xe8", 1).set("$hex:e8", 2).set("$hex", "e9").set("b.$hex", "e9");
  std::string line;
  write_attributes(line, event.view());
  EXPECT_EQ(line, R"({"a": {"$hex": "e9"}, "$hex:e8": 1, "$hex:246865783a6538": 2, "$hex": "e9", "b.$hex": "e9"})");
  EXPECT_EQ(EventReader().read(line)->bytes(), event.bytes());
  for (const char* bad : {R"({"a": {"$hex": "e"}})", R"({"a": {"$hex": 12}})", R"({"$hex:g0": 1})"})
    EXPECT_EQ(there_and_back(bad), "invalid_event") << bad;
}

TEST(Changes, AFieldThatWouldBeIgnoredIsRefused) {
  for (const char* line :
       {R"({"op": "subscribe", "id": 1, "filter": "", "Snapshot": true})",
        R"({"op": "modify", "id": 1, "filter": "", "conflate": 5})",
        R"({"op": "modify", "id": 1, "filter": "x = 1", "filter": ""})", R"({"op": "unsubscribe", "id": 1, "id": 2})",
        R"({"op": "unsubscribe", "id": 1, "leaves": true})"})
    EXPECT_EQ(read_change(line).error.code, Code::invalid_request) << line;
  EXPECT_EQ(read_change(R"({"op": "modify", "id": 1, "filter": "\"a:\" = '\\:\\'"})").error.code, Code::ok);
  EXPECT_EQ(read_change(R"({"op": "unsubscribe", "id": 1, "filter": "", "leaves": false})").error.code, Code::ok);
}

}  // namespace
}  // namespace weir::jsonl
