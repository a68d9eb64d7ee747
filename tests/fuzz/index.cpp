// The input is the seed of a load. An index that plans, moves its filters and plans again must agree with a scan.

#include "matching/index/index.h"

#include "base/keyed_hash.h"
#include "fuzz.h"
#include "matching/index/kernels.h"
#include "tests/support/filter_families.h"

void weir::fuzz(Bytes input) {
  RandomSelectors random(keyed_hash(input));
  FilterFamilies families(keyed_hash(input));
  const bool has_families = random.below(3) > 0;
  const std::size_t most = std::size_t{100} << random.below(3);
  Index index(match::usable_kernels()[random.below(match::usable_kernels().size())]);
  Index::Scratch scratch;
  Matches matches;
  std::vector<std::pair<Index::Handle, Filter>> held;
  for (std::size_t step = 1; step <= 3 * most; ++step) {
    const Filter filter = *Filter::parse(has_families ? families.selector() : random.selector(2).text);
    if (const std::size_t tag = random.below(most); held.size() == most)
      index.remove(std::exchange(held[tag], {index.add_beside(held[tag].first, filter, tag), filter}).first);
    else
      held.emplace_back(index.add(filter, held.size()), filter);
    if (step % (most / 2) != 0) continue;

    std::vector<std::string> events(1 + random.below(Matches::kMaxEvents));
    for (std::string& event : events) event = (has_families ? families.event() : random.event()).bytes();
    // The same events are matched again until the index has sampled enough of them to plan by.
    for (int left = step == most && has_families ? 100 : 1; left > 0; --left) {
      index.absorb(scratch);
      index.match(std::vector<Bytes>(events.begin(), events.end()), matches, scratch);
    }
    for (std::size_t event = 0; event < events.size(); event += 4) {
      std::vector<std::uint32_t> found(matches[event].begin(), matches[event].end()), expected;
      std::ranges::sort(found);
      for (std::uint32_t tag = 0; tag < held.size(); ++tag)
        if (held[tag].second.accepts(EventView(events[event]))) expected.push_back(tag);
      WEIR_CHECK(found == expected);
    }
  }
  for (const auto& [handle, filter] : held) index.remove(handle);
}
