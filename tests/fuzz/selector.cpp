// Any text is either refused or compiled, and then its program, its terms, the index and the bit table all agree.

#include "fuzz.h"
#include "matching/filter/filter.h"
#include "matching/filter/parser.h"
#include "matching/filter/program.h"
#include "matching/index/index.h"
#include "samples.h"
#include "tests/support/bare_bit_table.h"

void weir::fuzz(Bytes input) {
  const Result<Filter> filter = Filter::parse(input);
  if (!filter) return WEIR_CHECK(!filter.error().message.empty());
  Buffer program;
  WEIR_CHECK(parse_selector(input, program).code == Code::ok);
  Index index;
  const Index::Handle handle = index.add(*filter, 0);
  index.replace(handle, *filter);
  std::vector<std::string> events;
  for (const Term& term : filter->terms()) {
    Buffer encoded;
    encode_term(encoded, term);
    Reader in(encoded.view());
    Term decoded;
    WEIR_CHECK(decode_term(in, decoded) && decoded == term);
    for (const Event& event : events_near(term)) {
      const bool expected = run_program(program.view(), event.view());
      std::vector<std::uint32_t> tags;
      index.match(event.bytes(), tags);
      WEIR_CHECK(filter->accepts(event.view()) == expected && tags.size() == expected);
      if (events.size() < Matches::kMaxEvents) events.emplace_back(event.bytes());
    }
  }
  index.remove(handle);
  match::BareBitTable bits;
  bits.put(0, *filter);
  WEIR_CHECK(events.empty() || bits.first_disagreement(events).empty());
  bits.clear();
  WEIR_CHECK(bits.holds_nothing());
}
