// Any text is either refused or compiled, and then its program, its terms and the index all agree.

#include "fuzz.h"
#include "matching/filter/filter.h"
#include "matching/filter/parser.h"
#include "matching/filter/program.h"
#include "matching/index/index.h"
#include "samples.h"

void weir::fuzz(Bytes input) {
  const Result<Filter> filter = Filter::parse(input);
  if (!filter) return WEIR_CHECK(!filter.error().message.empty());
  Buffer program;
  WEIR_CHECK(parse_selector(input, program).code == Code::ok);
  Index index;
  const Index::Handle handle = index.add(*filter, 0);
  index.replace(handle, *filter);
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
    }
  }
  index.remove(handle);
}
