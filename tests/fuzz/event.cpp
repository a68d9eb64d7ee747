// Any bytes can be read and matched. Those that are valid encode back to themselves, and match as a scan says.

#include "matching/filter/event.h"

#include "fuzz.h"
#include "matching/filter/filter.h"
#include "matching/index/index.h"

void weir::fuzz(Bytes input) {
  static Index index;
  static const std::vector<Filter> filters = [] {
    std::vector<Filter> all;
    for (const Bytes selector :
         {"k IN ('a', 'abcdefghij') AND x > 1", "x BETWEEN 0 AND 9007199254740993", "k IS NULL", "k LIKE '%b_d%'",
          "k LIKE 'a%j' OR b = TRUE", "k > 'ab' AND x <> 2", "b = FALSE", "'a' IN k", "x[0] > 1 OR k[1].x IS NULL"}) {
      index.add(*Filter::parse(selector), all.size());
      all.push_back(*Filter::parse(selector));
    }
    return all;
  }();

  std::vector<std::uint32_t> found, expected;
  index.match(input, found);
  for (std::uint32_t tag = 0; tag < filters.size(); ++tag)
    if (filters[tag].accepts(input)) expected.push_back(tag);
  Event copy;
  const ArrayIndexes arrays = EventView(input).arrays();
  for (auto at = EventView(input).begin_values(); at != std::default_sentinel; ++at) {
    if (arrays.has(at.index())) {
      copy.set_array(at.name(), EventView(input).text(at.index()));
    } else if (at.is_second_value()) {
      copy.set_second_value(at.name(), (*at).value);
    } else {
      copy.set(at.name(), (*at).value);
    }
  }
  copy.set_payload(EventView(input).payload());

  if (validate_event(input).code != Code::ok) return;
  std::sort(found.begin(), found.end());
  WEIR_CHECK(found == expected && copy.bytes() == input);
}
