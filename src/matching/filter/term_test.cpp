#include "matching/filter/term.h"

#include <gtest/gtest.h>

#include "matching/filter/filter.h"
#include "tests/support/random_selectors.h"

namespace weir {
namespace {

Term term(Bytes selector) { return Filter::parse(selector)->terms().at(0); }

Term random_term(RandomSelectors& random) {
  for (;;)
    if (const auto terms = Filter::parse(random.selector(random.below(2)).text)->terms(); !terms.empty())
      return terms.back();
}

bool decodes(const Term& term) {
  Buffer out;
  encode_term(out, term);
  Reader in(out.view());
  Term decoded;
  return decode_term(in, decoded) && in.empty() && decoded == term;
}

TEST(Term, NoEventContradictsCoversOverlapsOrHull) {
  RandomSelectors random(2);
  std::vector<Event> events;
  for (int i = 0; i < 200; ++i) events.push_back(random.event());
  std::size_t covered = 0, apart = 0;
  for (int round = 0; round < 5000; ++round) {
    const Term a = random_term(random), b = random_term(random), both = hull(a, b);
    SCOPED_TRACE(to_text(a) + " against " + to_text(b));
    ASSERT_TRUE(covers(both, a) && covers(both, b));
    ASSERT_TRUE(decodes(a) && decodes(both));
    const bool a_covers = covers(a, b), overlap = overlaps(a, b);
    ASSERT_EQ(may_overlap_any({&a, 1}, b), overlap);
    covered += a_covers;
    apart += !overlap;
    const Filter filter = Filter::of(both);
    for (const Event& event : events) {
      const bool in_a = a.accepts(event.view()), in_b = b.accepts(event.view());
      ASSERT_FALSE(a_covers && in_b && !in_a);
      ASSERT_FALSE(!overlap && in_a && in_b);
      ASSERT_FALSE((in_a || in_b) && !filter.accepts(event.view()));
    }
  }
  EXPECT_GT(covered, 50u);
  EXPECT_GT(apart, 50u);
}

TEST(Term, SeesAcrossTheFacetsOfOneAttribute) {
  EXPECT_TRUE(covers(term("k LIKE 'A%'"), term("k IN ('AB', 'AC') AND x > 1")));
  EXPECT_TRUE(covers(term("x IS NOT NULL"), term("x > 1")));
  EXPECT_FALSE(overlaps(term("k BETWEEN 'A' AND 'F'"), term("k = 'K'")));
  EXPECT_FALSE(overlaps(term("x = 'one'"), term("x > 1")));
  EXPECT_FALSE(overlaps(term("x > 1"), term("x <= 1")));
}

TEST(Term, LargeRegionsAreSearchedButNeverReadThrough) {
  std::string list = "k IN ('a'";
  for (int n = 0; n < 30'000; ++n) list += ",'a" + std::to_string(n) + "'";
  const std::vector<Term> regions(4, term(list + ")"));
  EXPECT_TRUE(may_overlap_any(regions, term("k = 'a77'")));
  EXPECT_FALSE(may_overlap_any(regions, term("k = 'b'")));
  EXPECT_FALSE(overlaps(regions[0], term("k > 1")));
  EXPECT_TRUE(may_overlap_any(regions, term("k > 1"))) << "only reading every key could rule that out";
  EXPECT_TRUE(may_overlap_any(std::vector(1000, term("k = 'a'")), term("k = 'b'")));
  EXPECT_FALSE(may_overlap_any({}, Term{}));
}

TEST(Term, RefusesInvalidBytes) {
  const Dimension x{"x"}, y{"y"};
  EXPECT_FALSE(decodes({{{y}, {x}}}));
  EXPECT_FALSE(decodes({{{x}, {x}}}));
  EXPECT_FALSE(decodes({{{x, {2, 1}}}}));
  EXPECT_FALSE(decodes({{{x, {}, {2, 1}}}}));
  EXPECT_FALSE(decodes({{{x, {number_key(NAN)}}}}));
  EXPECT_TRUE(decodes({{{{"x", Facet::text}, {text_key("a")}}}}));
  EXPECT_FALSE(decodes({{{{"x", Facet::text}, {text_key("a") | Key{1} << 32}}}}));
  EXPECT_FALSE(decodes({{{{"x", Facet::text}}}}));

  Buffer out;
  encode_term(out, term("k = 'a' AND x > 1"));
  for (std::size_t size = 0; size < out.size(); ++size) {
    Reader in(out.view().substr(0, size));
    Term decoded;
    EXPECT_FALSE(decode_term(in, decoded));
  }
}

}  // namespace
}  // namespace weir
