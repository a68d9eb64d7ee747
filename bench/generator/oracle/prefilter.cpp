#include <algorithm>
#include <cmath>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/oracle/program.h"

namespace weir::bench {
namespace {

using namespace program;

constexpr std::size_t kMaxOutlines = 32;

void bound(Prefilter& prefilter, Header header, double literal) {
  if ((header.detail & kLess) && (header.detail & kGreater)) return;
  auto range = std::ranges::find(prefilter.ranges, header.column, &Prefilter::Range::column);
  if (range == prefilter.ranges.end()) range = prefilter.ranges.insert(range, {header.column, -HUGE_VAL, HUGE_VAL});
  if (!(header.detail & kLess)) range->least = std::max(range->least, literal);
  if (!(header.detail & kGreater)) range->most = std::min(range->most, literal);
}

/// Adds the conditions that `node` requires. Leaving one out is always safe: it only means more candidates.
void narrow(Prefilters& prefilters, const Word* node) {
  const Header header = header_of(node);
  if (header.op == Op::all) {
    for (const Word* child = node + 1; child < end_of(node); child = end_of(child)) narrow(prefilters, child);
  } else if (header.op == Op::any) {
    Prefilters alternatives;
    for (const Word* child = node + 1; child < end_of(node); child = end_of(child)) {
      Prefilters branch = prefilters;
      narrow(branch, child);
      alternatives.insert(alternatives.end(), branch.begin(), branch.end());
      if (alternatives.size() > kMaxOutlines) return;
    }
    prefilters = std::move(alternatives);
  } else if (header.op == Op::constant && Truth{header.detail} != Truth::yes) {
    prefilters.clear();
  }
  for (Prefilter& prefilter : prefilters) {
    if (header.op == Op::among_texts) prefilter.keys.push_back({header.column, {node + 1, end_of(node)}});
    if (header.op == Op::compare_real) bound(prefilter, header, std::bit_cast<double>(node[1]));
    if (header.op == Op::compare_integer) bound(prefilter, header, static_cast<std::int64_t>(node[1]));
  }
}

}  // namespace

Prefilters Predicate::prefilters() const {
  Prefilters prefilters(1);
  narrow(prefilters, program_.get());
  return prefilters;
}

}  // namespace weir::bench
