// A run of terms, as a neighbour's summary might send: all that decode can be shown, merged and indexed.

#include "matching/filter/term.h"

#include "fuzz.h"
#include "matching/index/index.h"
#include "samples.h"
#include "tests/support/bare_bit_table.h"

void weir::fuzz(Bytes input) {
  Index index;
  std::vector<Term> terms;
  std::vector<Index::Handle> handles;
  Term term;
  for (Reader in(input); terms.size() < 100 && decode_term(in, term);) {
    WEIR_CHECK(!to_text(term).empty() && covers(term, term));
    if (!terms.empty()) WEIR_CHECK(covers(hull(term, terms.back()), term));
    handles.push_back(index.add(term, terms.size()));
    terms.push_back(term);
  }
  if (terms.empty()) return;
  // They may also be the alternatives of one entry.
  Index of_all;
  const std::optional<Filter> any = Filter::decode(input);
  if (any) of_all.add(*any, 0);
  match::BareBitTable bits;
  if (any) bits.put(0, *any);
  for (const Event& event : events_near(terms.back())) {
    std::vector<std::uint32_t> found, expected;
    index.match(event.bytes(), found);
    std::sort(found.begin(), found.end());
    for (std::uint32_t tag = 0; tag < terms.size(); ++tag)
      if (terms[tag].accepts(event.view())) expected.push_back(tag);
    WEIR_CHECK(found == expected);
    if (!found.empty()) WEIR_CHECK(overlaps(terms[found.front()], terms[found.back()]));
    found.clear();
    of_all.match(event.bytes(), found);
    WEIR_CHECK(!any || found.size() == !expected.empty());
    WEIR_CHECK(bits.first_disagreement({std::string(event.bytes())}).empty());
  }
  for (const Index::Handle handle : handles) index.remove(handle);
}
