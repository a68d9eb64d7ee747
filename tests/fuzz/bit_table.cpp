// The input is the seed of a load. Under churn, the bit table must pass all that its filters accept, and no more where
// it claims to be exact.

#include "base/keyed_hash.h"
#include "fuzz.h"
#include "tests/support/bare_bit_table.h"
#include "tests/support/filter_families.h"

void weir::fuzz(Bytes input) {
  RandomSelectors random(keyed_hash(input));
  FilterFamilies families(keyed_hash(input));
  const bool has_families = random.below(2) > 0;
  const std::size_t most = std::size_t{20} << random.below(5), depth = random.below(4);
  match::BareBitTable table(match::usable_kernels()[random.below(match::usable_kernels().size())]);
  for (std::size_t step = 1; step <= 3 * most; ++step) {
    table.put(random.below(most), has_families ? families.selector() : random.selector(depth).text);
    if (step % most != 0) continue;
    std::vector<std::string> events(1 + random.below(std::size_t{4} << random.below(8)));
    for (std::string& event : events) event = (has_families ? families.event() : random.event()).bytes();
    WEIR_CHECK(table.first_disagreement(events).empty());
    if (random.below(2)) table.learn(events);
  }
  table.clear();
  WEIR_CHECK(table.holds_nothing());
}
