#include "core/edge/sessions/conflation_queue.h"

#include <gmock/gmock.h>

#include "matching/filter/untyped.h"
#include "protocol/source.h"

namespace weir {
namespace {

TEST(ConflationQueue, ConflatesJustTheFormsThatAreOneKey) {
  Event cell;
  set_untyped(cell, "k", "700");
  std::string room;
  const std::string source(wire::Source::write(room, "feed", 1, wire::Source::Kind::value, Bytes("\0", 1)));
  ConflationQueue queue;
  std::uint64_t number = 0;
  for (const Event& event : {cell, Event().set("k", 700), Event().set("k", "700")})
    queue.push({.source = source, .number = ++number, .event = std::string(event.bytes()), .ids = {1}});
  const std::size_t bytes = queue.bytes();
  ConflationQueue last_two;
  for (const Event& event : {Event().set("k", 700), Event().set("k", "701")})
    last_two.push({.source = source, .event = std::string(event.bytes()), .ids = {1}});
  EXPECT_EQ(bytes, last_two.bytes());
}

TEST(ConflationQueue, AValueOfANewKeyLeavesTheDeletionOfAnOldOne) {
  using enum wire::Source::Kind;
  for (const auto& [attribute, left] : {std::pair("old", 1u), std::pair("new", 2u)}) {
    ConflationQueue queue;
    for (const auto& [kind, name] : {std::pair(deletion, "old"), std::pair(value, attribute)}) {
      std::string room;
      queue.push({.source = std::string(wire::Source::write(room, "feed", 1, kind, Bytes("\0", 1))),
                  .event = std::string(Event().set(name, "X").bytes()),
                  .ids = {1}});
    }
    EXPECT_EQ(queue.take_all_but({}).size(), left);
  }
}

}  // namespace
}  // namespace weir
