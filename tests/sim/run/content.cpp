#include "tests/sim/run/content.h"

#include <limits>

namespace weir::sim {
namespace {

std::string draw_topic(Random& random) {
  return random.one_of({"oak", "oak", "oat", "ash", "asp", "elm", "a-longer-name"});
}

double draw_level(Random& random) { return random.between(0, 20) / 2.0; }

Clause draw_clause(Random& random) {
  Clause clause;
  if (random.percent(75)) {
    for (auto count = random.one_of({1, 1, 2, 3}); count > 0; --count) clause.topics.push_back(draw_topic(random));
    clause.topics_excluded = random.percent(8);
  } else if (random.percent(30)) {
    clause.topic_prefix = draw_topic(random).substr(0, 2);
  }
  if (random.percent(70)) clause.at_least = draw_level(random);
  if (random.percent(70)) clause.below = clause.at_least.value_or(0) + random.between(0, 10) / 2.0;
  if (random.percent(8)) clause.key = random.between(0, 2);
  if (random.percent(8)) clause.key_other_than = random.between(0, 2);
  clause.key_absent = random.percent(5);
  return clause;
}

}  // namespace

EventContent draw_content(Random& random) {
  EventContent content{draw_topic(random),
                       random.percent(1) ? std::numeric_limits<double>::quiet_NaN() : draw_level(random)};
  if (random.percent(30)) content.key = random.between(0, 2);
  if (random.percent(30)) content.payload_bytes = random.scaled(1, 2000);
  return content;
}

Predicate draw_filter(Random& random) {
  Predicate filter{{draw_clause(random)}};
  while (random.percent(15)) filter.any_of.push_back(draw_clause(random));
  return filter;
}

Predicate draw_successor(Random& random, Predicate filter) {
  if (random.percent(40)) return draw_filter(random);
  Clause& clause = random.pick(filter.any_of);
  std::optional<double>& bound = random.percent(50) ? clause.at_least : clause.below;
  bound = bound.value_or(5) + random.one_of({-0.5, 0.5, 0.001});
  return filter;
}

Predicate draw_advertisement(Random& random) {
  Clause clause;
  if (random.percent(70)) clause.topics = {draw_topic(random), draw_topic(random), draw_topic(random)};
  if (random.percent(40)) (random.percent(50) ? clause.at_least : clause.below) = 5;
  return {{clause}};
}

}  // namespace weir::sim
