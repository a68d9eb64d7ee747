#include "matching/summary/exclusions.h"

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "matching/filter/program.h"

namespace weir::summary {
namespace {

/// Parents test exclusions for other tenants' events too, so they are kept cheap.
constexpr std::size_t kMostExclusionBytes = 1024;

/// An attribute whose name has anything else in it is rare, and an expression would have to be checked before it is
/// run.
bool is_plain_name(Bytes name) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~'; };
  return !name.empty() && name.size() <= kMaxAttributeNameBytes && std::ranges::all_of(name, is_plain);
}

bool is_exclusion(const Step& step) {
  return step.op == Op::member && step.negated && step.type != Facet::boolean && is_plain_name(step.attribute);
}

}  // namespace

void write_exclusions(Buffer& out, const Filter& filter) {
  const std::size_t most = out.size() + kMostExclusionBytes;
  for (Bytes steps = filter.remainder(); !steps.empty();) {
    const Step step = Step::take(steps);
    if (!is_exclusion(step) || step.operand.size() > 4 * kMostExclusionBytes) continue;
    const std::size_t before = out.size();
    const Members members(step);
    encode(out, step.attribute);
    out.append_fixed(static_cast<std::uint8_t>(step.type));
    out.append_varint(members.size());
    bool are_exact = true;
    for (std::size_t index = 0; index < members.size(); ++index) {
      const Literal value = members[index];
      are_exact &= value.residual == 0 && !value.is_large();
      if (step.type == Facet::text)
        encode(out, value.text);
      else
        out.append_fixed(value.nearest);
    }
    if (!are_exact || out.size() > most) out.shrink_to(before);
  }
}

std::optional<Filter> filter_of(const SummaryEntry& entry) {
  const Bytes exclusions = entry.exclusions;
  if (exclusions.size() > kMostExclusionBytes) return std::nullopt;
  Buffer program;
  std::vector<Literal> values;
  for (Reader in(exclusions); !in.empty();) {
    const Bytes attribute = in.sized_bytes();
    const Step step{Op::member, /*negated=*/true, static_cast<Facet>(in.fixed<std::uint8_t>()), attribute};
    values.clear();
    for (std::uint64_t count = in.varint(); count > 0 && in.ok(); --count) {
      values.push_back(step.type == Facet::text ? Literal{.text = in.sized_bytes()}
                                                : Literal{Facet::number, in.fixed<double>()});
      if (std::isnan(values.back().nearest)) return std::nullopt;
    }
    if (!in.ok() || values.empty() || step.type > Facet::text || !is_exclusion(step)) return std::nullopt;
    const std::size_t opened = step.open(program);
    Members::write(program, values);
    Step::close(program, opened);
  }
  if (entry.alternatives.empty()) return Filter::of(entry, program.view());
  return Filter::decode(entry.alternatives, program.view());
}

}  // namespace weir::summary
