#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

/// Events favour the first values, and campaigns choose evenly.
struct Vocabulary {
  Vocabulary(std::string_view stem, int count)
      : words(numbered(count, [&](int i) { return fmt::format("{}{}", stem, i); })), use(zipf_shares(count, 0.8, 2)) {}

  Datum draw(Random& random) const { return Datum::of_text(words[use(random)]); }

  std::string list(Random& random, int most) const {
    std::string text;
    for (int left = random.between(1, most); left > 0; --left)
      text += fmt::format("'{}'{}", words[random.below(words.size())], left > 1 ? ", " : "");
    return text;
  }

  std::vector<std::string> words;
  Weighted use;
};

struct Exchange {
  Vocabulary countries{"C", 60}, topics{"iab-", 200}, formats{"banner-size-", 12}, devices{"dev", 4}, systems{"os", 6},
      languages{"l", 25}, sites{"www.publisher-", 20'000};
};

std::uint32_t auction(const Exchange& exchange, Random& random, std::span<Datum> row) {
  row[0] = exchange.countries.draw(random);
  row[1] = exchange.topics.draw(random);
  row[2] = exchange.formats.draw(random);
  row[3] = exchange.devices.draw(random);
  row[4] = sometimes(random, 0.9, exchange.systems.draw(random));
  row[5] = sometimes(random, 0.7, exchange.languages.draw(random));
  row[6] = sometimes(random, 0.6, exchange.sites.draw(random));
  row[7] = sometimes(random, 0.7, Datum::of_integer(random.between(16, 80)));
  row[8] = Datum::of_real(random.uniform(0, 10));
  return 64;
}

void campaign(const Exchange& exchange, Random identity, Micros when, std::string& out) {
  Random tuning(identity(), when);
  const auto target = [&](double probability, std::string_view test, const Vocabulary& values, int most) {
    if (identity.chance(probability)) out += fmt::format("{} ({}) AND ", test, values.list(identity, most));
  };
  target(1, "country IN", exchange.countries, 4);
  target(1, "topic IN", exchange.topics, 6);
  target(1, "format IN", exchange.formats, 3);
  target(0.7, "device IN", exchange.devices, 2);
  target(0.3, "os NOT IN", exchange.systems, 2);
  target(0.5, "language IN", exchange.languages, 2);
  target(0.2, "site NOT IN", exchange.sites, 4);
  if (const int age = identity.between(16, 60); identity.chance(0.6))
    out += fmt::format("age BETWEEN {} AND {} AND ", age, age + identity.between(5, 25));
  const double bid = identity.uniform(1, 9);
  out += fmt::format("floor < {:.2f}", bid + tuning.uniform(0, 0.5));
}

}  // namespace

Shape adverts() {
  const auto exchange = std::make_shared<const Exchange>();
  return {{"country", "topic", "format", "device", "os", "language", "site", "age", "floor"},
          [exchange](Random& random, Micros, std::span<Datum> row) { return auction(*exchange, random, row); },
          [exchange](Random identity, Micros when, std::string& out) { campaign(*exchange, identity, when, out); }};
}

}  // namespace weir::bench
