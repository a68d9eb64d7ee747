#include "matching/index/column_arithmetic.h"

#include <gtest/gtest.h>

#include <random>

#include "matching/index/event_reader.h"

namespace weir::match {
namespace {

SmallBytes random_node(std::mt19937& random, int depth) {
  if (depth == 0)
    return random() % 5 ? ExpressionNode::of_name(random() % 2 ? "a" : "b", Opcode::attribute)
                        : ExpressionNode::of_constant(random() % 2 ? Value(std::int64_t{3}) : Value(0.5));
  const auto opcode = Opcode(int(Opcode::add) + random() % (int(Opcode::real_magnitude) - int(Opcode::add) + 1));
  const SmallBytes left = random_node(random, random() % depth);
  return ExpressionNode::of(opcode, left, random_node(random, random() % depth));
}

TEST(ColumnArithmetic, GivesAGroupOfEventsTheResultsThatEachHasAlone) {
  const Value values[] = {2.5,
                          -7.0,
                          1e308,
                          -0.0,
                          double{INFINITY},
                          std::int64_t{7},
                          std::int64_t{-2},
                          std::int64_t{0},
                          std::int64_t{3'037'000'500},
                          (std::int64_t{1} << 53) + 1,
                          INT64_MIN,
                          Bytes("x"),
                          Bytes("y"),
                          true};
  std::mt19937 random(1);
  Pool pool;
  Catalog catalog(pool);
  EventReader reader(catalog);
  for (int round = 0; round < 20'000; ++round) {
    Holder<Attribute> holder(catalog);
    const Attribute& expression = holder.acquire(expression_of(random_node(random, 3)));
    std::vector<Event> events(1 + random() % 5);
    for (const char* name : {"a", "b"})
      for (const std::size_t first = random() % std::size(values); Event & event : events)
        if (const std::size_t at = first + random() % 3; at < std::size(values)) event.set(name, values[at]);
    std::vector<Bytes> bytes;
    for (const Event& event : events) bytes.push_back(event.bytes());
    reader.read(bytes);
    for (std::size_t i = 0; i < events.size(); ++i) {
      const std::optional<Value> alone = evaluate_expression(expression.name, events[i].view());
      ASSERT_EQ(reader.keys(EventReader::source(expression.id, Facet::number))[i],
                alone ? *key_of(*alone, Facet::number, 0) : kAbsentKey)
          << attribute_text(expression.name) << " in round " << round;
    }
    reader.clear();
  }
}

}  // namespace
}  // namespace weir::match
