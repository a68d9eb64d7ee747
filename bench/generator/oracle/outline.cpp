#include <algorithm>
#include <cmath>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/oracle/program.h"

namespace weir::bench {
namespace {

using namespace program;

constexpr std::size_t kMostOutlines = 32;

void bound(Outline& outline, Header header, double literal) {
  if ((header.detail & kLess) && (header.detail & kGreater)) return;
  auto range = std::ranges::find(outline.ranges, header.column, &Outline::Range::column);
  if (range == outline.ranges.end()) range = outline.ranges.insert(range, {header.column, -HUGE_VAL, HUGE_VAL});
  if (!(header.detail & kLess)) range->least = std::max(range->least, literal);
  if (!(header.detail & kGreater)) range->most = std::min(range->most, literal);
}

/// Adds what `node` demands. Leaving a demand out is always safe: it only means more candidates.
void narrow(Outlines& outlines, const Word* node) {
  const Header header = header_of(node);
  if (header.op == Op::all) {
    for (const Word* child = node + 1; child < end_of(node); child = end_of(child)) narrow(outlines, child);
  } else if (header.op == Op::any) {
    Outlines alternatives;
    for (const Word* child = node + 1; child < end_of(node); child = end_of(child)) {
      Outlines branch = outlines;
      narrow(branch, child);
      alternatives.insert(alternatives.end(), branch.begin(), branch.end());
      if (alternatives.size() > kMostOutlines) return;
    }
    outlines = std::move(alternatives);
  } else if (header.op == Op::constant && Truth{header.detail} != Truth::yes) {
    outlines.clear();
  }
  for (Outline& outline : outlines) {
    if (header.op == Op::among_texts) outline.keys.push_back({header.column, {node + 1, end_of(node)}});
    if (header.op == Op::compare_real) bound(outline, header, std::bit_cast<double>(node[1]));
    if (header.op == Op::compare_integer) bound(outline, header, static_cast<std::int64_t>(node[1]));
  }
}

}  // namespace

Outlines Predicate::outlines() const {
  Outlines outlines(1);
  narrow(outlines, program_.get());
  return outlines;
}

}  // namespace weir::bench
