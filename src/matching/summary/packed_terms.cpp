// Each constraint is a byte of the flags below, its axis, and then either a varint count of keys and the keys, or those
// ends of the interval that are finite. A constraint for which there was no axis is its flag and
// then its encoding with the attribute's name. A zero ends the term.

#include "matching/summary/packed_terms.h"

#include "matching/filter/constraint_view.h"

namespace weir::summary {
namespace {

constexpr char kEnd = 0, kPresent = 1, kIsSet = 2, kHasLow = 4, kHasHigh = 8, kIsNamed = 16;

void pack(Buffer& out, const ConstraintView& view, Axes& axes) {
  const AxisId axis = axes.intern(view.attribute, view.facet, view.length);
  if (axis == kNoAxis) {
    out.append_fixed(kIsNamed);
    return view.encode(out);
  }
  const bool is_set = !view.keys.empty(), has_low = !is_set && view.interval.low != Interval{}.low,
             has_high = !is_set && view.interval.high != Interval{}.high;
  char* to = out.room(1 + sizeof axis + sizeof(Interval) + view.keys.size());
  *to++ = kPresent | is_set * kIsSet | has_low * kHasLow | has_high * kHasHigh;
  store(to, axis);
  to += sizeof axis;
  if (has_low) {
    store(to, view.interval.low);
    to += sizeof(double);
  }
  if (has_high) {
    store(to, view.interval.high);
    to += sizeof(double);
  }
  if (is_set) to = std::copy(view.keys.begin(), view.keys.end(), store_varint(to, view.keys.size() / sizeof(Key)));
  out.commit_to(to);
}

AxisConstraint unpack(Reader& in, char form) {
  AxisConstraint constraint{in.fixed<AxisId>()};
  if (form & kHasLow) constraint.interval.low = in.fixed<double>();
  if (form & kHasHigh) constraint.interval.high = in.fixed<double>();
  if (form & kIsSet) constraint.keys = {in.bytes(in.varint() * sizeof(Key))};
  return constraint;
}

}  // namespace

PackedTerms::PackedTerms(const Filter& filter, Axes& axes, Buffer& scratch) {
  scratch.clear();
  for (Reader in(filter.encoded_terms()); !in.empty(); scratch.append_fixed(kEnd))
    for (std::uint64_t count = in.varint(); count > 0; --count) pack(scratch, ConstraintView::read(in), axes);
  keep(scratch.view());
}

PackedTerms::PackedTerms(const Term& term, Axes& axes, Buffer& scratch) {
  scratch.clear();
  for (const Constraint& constraint : term.constraints) pack(scratch, ConstraintView::of(constraint), axes);
  scratch.append_fixed(kEnd);
  keep(scratch.view());
}

void PackedTerms::keep(Bytes bytes) {
  size_ = bytes.size();
  char* to = inline_.data();
  if (!is_inline()) {
    to = new char[size_];
    store(inline_.data(), to);
  }
  store_bytes(to, bytes);
}

PackedTerms PackedTerms::with_more_axes(Axes& axes, Buffer& scratch) const {
  scratch.clear();
  for (Reader in(bytes()); !in.empty();) {
    const Bytes from = in.rest();
    const char form = in.fixed<char>();
    if (form == kIsNamed) {
      pack(scratch, ConstraintView::read(in), axes);
      continue;
    }
    if (form != kEnd) unpack(in, form);
    scratch.append(from.substr(0, from.size() - in.rest().size()));
  }
  PackedTerms packed;
  packed.keep(scratch.view());
  return packed;
}

bool PackedTerms::read_term(Bytes& bytes, AxisConstraints& term) {
  term.clear();
  bool is_whole = true;
  Reader in(bytes);
  while (const char form = in.fixed<char>()) {
    if (form == kIsNamed) {
      ConstraintView::read(in);
      is_whole = false;
    } else {
      term.push_back(unpack(in, form));
    }
  }
  bytes = in.rest();
  return is_whole;
}

}  // namespace weir::summary
