#include "matching/filter/event.h"

#include <gtest/gtest.h>

#include <cmath>

namespace weir {
namespace {

Code verdict(const Event& event) { return validate_event(event.bytes()).code; }

Event sample() {
  return Event().set("short", "abc").set("long", "more than seven").set("n", -3).set("r", 0.5).set("b", true);
}

TEST(Event, ACharacterIsAStringAndASmallIntegerIsNot) {
  EXPECT_EQ(Event().set("side", 'B').view().find("side"), Value("B"));
  EXPECT_EQ(Event().set("level", std::int8_t{66}).view().find("level"), Value(66));
  EXPECT_EQ(Event().set("level", std::uint8_t{66}).view().find("level"), Value(66));
}

TEST(Event, ReadsBackWhatWasSet) {
  const Event event = sample().set("longer", "and a second long one").set_payload("hello");
  const EventView view = event.view();
  EXPECT_EQ(verdict(event), Code::ok);
  EXPECT_EQ(view.find("short"), Value("abc"));
  EXPECT_EQ(view.find("longer"), Value("and a second long one"));
  EXPECT_EQ(view.find("n"), Value(-3));
  EXPECT_EQ(view.find("r"), Value(0.5));
  EXPECT_EQ(view.find("b"), Value(true));
  EXPECT_EQ(view.find("absent"), std::nullopt);
  EXPECT_EQ(view.payload(), "hello");

  Event copy = sample();
  copy.clear().set_payload("hello");
  for (const auto [name, value] : view) copy.set(name, value);
  EXPECT_EQ(copy.bytes(), event.bytes());
}

TEST(Event, RefusesNanAndBadNames) {
  EXPECT_EQ(verdict(Event()), Code::ok);
  EXPECT_EQ(validate_event(sample().set("x", std::nan("")).bytes()).message, "attribute 'x' is NaN");
  EXPECT_EQ(validate_event(sample().set("n", 1).bytes()).message, "attribute 'n' is given twice");
  EXPECT_EQ(verdict(sample().set("$payload", "forged")), Code::invalid_event);
  EXPECT_EQ(verdict(sample().set("", 1)), Code::invalid_event);
  EXPECT_EQ(verdict(sample().set(std::string(kMaxAttributeNameBytes + 2, 'n'), 1)), Code::invalid_event);
}

TEST(Event, HasRoomUpToItsLimitsAndNoMore) {
  Event event;
  for (std::size_t i = 0; i < kMaxAttributes; ++i) event.set(std::to_string(1000 + i) + std::string(251, 'n'), 1);
  EXPECT_EQ(verdict(event.set_payload(std::string(1 << 20, 'p'))), Code::ok);
  EXPECT_EQ(verdict(event.set("one more", 1)), Code::event_too_large);
  EXPECT_EQ(verdict(Event().set_payload(std::string(kMaxEventBytes, 'p'))), Code::event_too_large);
}

TEST(Event, RefusesEveryTruncation) {
  const std::string bytes(sample().bytes());
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_EQ(validate_event(bytes.substr(0, size)).code, Code::invalid_event) << size;
}

TEST(Event, WhateverIsValidHasOnlyOneEncoding) {
  const std::string original(sample().bytes());
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    std::string bytes = original;
    bytes[bit / 8] ^= 1 << bit % 8;
    Event copy;
    for (const auto [name, value] : EventView(bytes)) copy.set(name, value);
    copy.set_payload(EventView(bytes).payload());
    EXPECT_TRUE(validate_event(bytes).code != Code::ok || copy.bytes() == bytes) << bit;
  }
}

TEST(Event, RefusesAnInstructionThatCannotBeHonoured) {
  for (const Value& value : {Value(1), Value(0), Value(1.0), Value("true"), Value("")})
    EXPECT_EQ(verdict(sample().set("$delete", value)), Code::invalid_event);
  for (const char* name : {"$Delete", "$DELETE", " $delete", "$delete ", "$deleted", "$delete.now", "$Payload"})
    EXPECT_EQ(verdict(sample().set(name, true)), Code::invalid_event) << name;
  for (const char* name : {"\ufeff$delete", "\u200b$delete", "\u00a0$delete", "\uff04delete", "$d\u0435lete"})
    EXPECT_EQ(verdict(sample().set(name, true)), Code::invalid_event) << name;
  for (const char* name : {"$delete", "delete", "$schema", "$deleted_at", "leg.$delete", " ", "$", "\u20ac$delete"})
    EXPECT_EQ(verdict(sample().set(name, true)), Code::ok) << name;
  EXPECT_EQ(verdict(sample().set("$delete", "TRUE").set_second_value("$delete", true)), Code::ok);
  EXPECT_EQ(validate_event(sample().set("$delete", true).bytes(), /*may_have_key=*/false).code, Code::invalid_event);
  EXPECT_EQ(validate_event(sample().set("$delete", false).bytes(), /*may_have_key=*/false).code, Code::ok);
}

}  // namespace
}  // namespace weir
