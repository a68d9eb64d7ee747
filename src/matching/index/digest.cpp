#include "matching/index/digest.h"

#include <bit>
#include <cmath>

namespace weir::match {

void Digester::Usage::add(Test test, float share) {
  ++tests;
  passing += share;
  bins |= test.is_mask ? test.mask() : (2u << ((test.a + test.b) >> 4)) - (1u << (test.a >> 4));
  has_whole_bins &= test.is_mask || (test.b == 0 && test.a % 16 == 0);
}

// Each step gives bits to the column where they rule out most. A first bit rules out nothing, so it comes with others.
void Digester::share_out_bits(std::span<const Usage> columns) {
  const auto bins_of = [](const Usage& column) -> unsigned {
    return std::bit_width(column.bins) - std::countr_zero(column.bins);
  };
  const auto worth = [&](const Usage& column, unsigned bits) {
    if (bits == 0 || column.tests == 0) return 0.0F;
    if (column.has_whole_bins) bits = std::min(bits, bins_of(column));
    const float share = column.passing / column.tests;
    return -column.tests * std::log(share + (1 - share) / float(bits));
  };
  for (unsigned left = 8 * sizeof(Digest); left > 0;) {
    std::size_t best = 0;
    float most = 0;
    for (std::size_t c = 0; c < columns.size(); ++c) {
      const unsigned bits = fields_[c].bits, more = bits == 0 ? 2 : 1;
      const float gain = (worth(columns[c], bits + more) - worth(columns[c], bits)) / float(more);
      if (more > left || gain <= most) continue;
      most = gain;
      best = c;
    }
    if (most == 0) break;
    const unsigned more = fields_[best].bits == 0 ? 2 : 1;
    fields_[best].bits += more;
    left -= more;
  }
  for (std::size_t c = 0, first = 0; c < columns.size(); first += fields_[c++].bits) {
    if (fields_[c].bits == 0) continue;
    fields_[c].first = first;
    fields_[c].start = 16 * std::countr_zero(columns[c].bins);
    fields_[c].runs_in_65536 = int((fields_[c].bits << 12) / bins_of(columns[c]) + 1);
    if (columns[c].has_absence) fields_[c].if_zero = fields_[c].runs_of(0, UINT8_MAX) << first;
    columns_[count_++] = c;
  }
}

Digest Digester::of(std::size_t column, Test test) const {
  const Field field = fields_[column];
  if (field.bits == 0 || (field.if_zero && test.passes(0))) return 0;
  std::uint64_t passing = 0;
  if (test.is_mask) {
    for (unsigned bins = test.mask(); bins; bins &= bins - 1)
      passing |= field.runs_of(16 * std::countr_zero(bins), 16 * std::countr_zero(bins) + 15);
  } else {
    const unsigned last = test.a + test.b;
    passing = field.runs_of(test.a, std::min<unsigned>(last, UINT8_MAX));
    if (last > UINT8_MAX) passing |= field.runs_of(0, last % 256);
  }
  return (field.runs_of(0, UINT8_MAX) & ~passing) << field.first;
}

Digest Digester::of(const Row& row) const {
  Digest digest = 0;
  for (std::size_t i = 0; i < Row::kTests; ++i) digest |= of(row.column(i), row.test(i));
  return digest;
}

}  // namespace weir::match
