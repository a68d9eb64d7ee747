// A selector, a zero byte, and pairs of a distance and a byte with which to spoil the remainder of its summary entry.
// Unspoilt, the entry accepts all that the filter does. Spoilt, it is refused, or the index runs it as it runs itself.

#include "matching/summary/remainder.h"

#include "fuzz.h"
#include "matching/index/index.h"
#include "samples.h"

void weir::fuzz(Bytes input) {
  const Bytes selector = input.substr(0, input.find('\0'));
  const Result<Filter> filter = Filter::parse(selector);
  if (!filter || filter->terms().empty()) return;
  Buffer remainder;
  summary::write_remainder(remainder, *filter, filter->terms());
  SummaryEntry entry{.alternatives = std::string(filter->encoded_terms()), .remainder = std::string(remainder.view())};
  const std::optional<Filter> whole = summary::filter_of(entry);
  WEIR_CHECK(whole);
  for (std::size_t at = selector.size() + 1, place = 0; at + 1 < input.size() && !remainder.empty(); at += 2) {
    place = (place + static_cast<std::uint8_t>(input[at])) % remainder.size();
    entry.remainder[place] = input[at + 1];
  }
  const Filter spoilt = summary::filter_of(entry).value_or(Filter());
  Index index;
  const Index::Handle handle = index.add(spoilt, 0);
  for (const Event& event : events_near(filter->terms().front())) {
    WEIR_CHECK(whole->accepts(event.view()) || !filter->accepts(event.view()));
    std::vector<std::uint32_t> tags;
    index.match(event.bytes(), tags);
    WEIR_CHECK(tags.size() == spoilt.accepts(event.view()));
  }
  index.remove(handle);
}
