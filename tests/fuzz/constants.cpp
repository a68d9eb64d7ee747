// The input is the seed of some formulas. Trees of their constants must find every filter that accepts an event, down
// to the last bit of a value, whatever frames they have learnt.

#include "base/keyed_hash.h"
#include "fuzz.h"
#include "tests/support/awkward_numbers.h"
#include "tests/support/held_trees.h"

namespace weir {
namespace {

/// Each `#` stands for a constant.
std::string formula(SplitMix& random, int depth) {
  constexpr const char *kLeaves[] = {"a", "a", "b", "c", "#", "#"},
                       *kSigns[] = {"+", "+", "-", "-", "*", "*", "*", "/"};
  if (depth == 0 || random.next() % 6 == 0) return kLeaves[random.next() % std::size(kLeaves)];
  const std::string left = formula(random, depth - 1);
  if (const std::size_t choice = random.next() % 30; choice < 2)
    return choice ? "(-" + left + ")" : "(" + left + " % 7)";
  const std::string right = formula(random, depth - 1);
  return fmt::format("({} {} {})", left, kSigns[random.next() % std::size(kSigns)], right);
}

std::string form(SplitMix& random) {
  const std::string left = formula(random, 1 + random.next() % 4), right = formula(random, random.next() % 3);
  return fmt::format(fmt::runtime(std::array{"{0} + a >= {1}", "{0} * a < {1}", "{0} - a BETWEEN # AND #",
                                             "{0} / a <= # AND a >= {1} * #"}[random.next() % 4]),
                     left, right);
}

}  // namespace

void fuzz(Bytes input) {
  SplitMix random(keyed_hash(input));
  AwkwardNumbers awkward(random.next());
  const std::size_t oddness = random.next() % 4;
  const double level = std::ldexp(1, int(random.next() % 50) - 5);
  const auto number = [&]() -> Value {
    if (random.next() % 4 < oddness) return awkward.any();
    const std::int64_t small = std::int64_t(random.next() % 201) - 100;
    return random.next() % 3 ? Value(level + small / 7.0) : Value(small);
  };
  const auto constant = [&] {
    if (random.next() % 8 < oddness) return awkward.constant();
    return fmt::format("({}{})", int(random.next() % 41) - 20, random.next() % 3 ? ".37" : "");
  };
  const auto event_with = [](const Value& a, const Value& b, const Value& c) {
    return Event().set("a", a).set("b", b).set("c", c);
  };

  match::HeldTrees trees(match::constants::Vectors(random.next() % (int(match::constants::widest_vectors()) + 1)));
  std::vector<std::string> forms(1 << random.next() % 6);
  for (std::string& each : forms) each = form(random);
  for (int step = 0; step < 400; ++step) {
    std::string selector;
    for (const char letter : forms[random.next() % forms.size()])
      selector += letter == '#' ? constant() : std::string{letter};
    if (Buffer unused; parse_selector(selector, unused).code == Code::ok) trees.add(selector);
    if (const auto gone = trees.held.lower_bound(random.next() % 1600); gone != trees.held.end())
      trees.remove(gone->first);
  }
  std::vector<Event> usual(64);
  for (Event& event : usual) event = event_with(number(), number(), number());
  trees.search(usual, 0, random.next() % 2 * 100);
  trees.trees.absorb(trees.scratch);
  trees.trees.adapt(random.next() % 400'000);

  for (const auto& [link, filter] : trees.held) {
    const Value b = number(), c = number(), first = number();
    const auto accepts = [&, &parsed = filter.parsed](const Value& a) { return parsed.accepts(event_with(a, b, c)); };
    for (const Value& a : {first, last_accepted(first, number(), random.next() % 2, accepts).value_or(b)})
      WEIR_CHECK(!accepts(a) || std::ranges::count(trees.search(std::vector{event_with(a, b, c)}), link,
                                                   &match::ConstantTrees::Hit::link) == 1);
  }
  while (!trees.held.empty()) trees.remove(trees.held.begin()->first);
  WEIR_CHECK(trees.trees.memory_bytes() == 0);
}

}  // namespace weir
