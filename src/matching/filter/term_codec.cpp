// A term is a varint count of constraints. Each has: a byte for the length of the attribute's name; the name; a byte
// with the facet and the flags below; for facets from `prefix` on, a byte of length; and then either a varint count of
// eight-byte keys, or those ends of the interval that are finite.

#include <algorithm>
#include <cmath>

#include "matching/filter/constraint_view.h"
#include "matching/filter/expression.h"
#include "matching/filter/term.h"

namespace weir {
namespace {

/// No selector yields this many. The limit is needed because each takes a hundred bytes decoded, and as few as three
/// encoded.
constexpr std::size_t kMaxDecodedConstraints = 16'384;

/// The index places a short string by its bytes alone, so a key with anything after them would pass for that string.
bool is_key_of_some_text(Key key) {
  const auto text = text_of(key);
  return !text || text_key(*text) == key;
}

bool is_valid(const Constraint& constraint) {
  const auto& [attribute, facet, length] = constraint.dimension;
  const Keys& keys = constraint.keys;
  if (attribute.empty()) return false;
  if (is_expression(attribute) && (facet != Facet::number || !is_well_formed(attribute))) return false;
  if (!constraint.is_set())
    return (facet == Facet::number || facet == Facet::order) && constraint.interval.low <= constraint.interval.high;
  if (std::adjacent_find(keys.begin(), keys.end(), std::greater_equal{}) != keys.end()) return false;
  switch (facet) {
    case Facet::number:
      return std::none_of(keys.begin(), keys.end(),
                          [](Key key) { return std::isnan(number_of(key)) || number_key(number_of(key)) != key; });
    case Facet::boolean:
    case Facet::presence:
      return keys.back() <= 1;
    default:
      return facet != Facet::order && (facet == Facet::text || length > 0) &&
             std::ranges::all_of(keys, is_key_of_some_text);
  }
}

}  // namespace

[[gnu::flatten]] void ConstraintView::encode(Buffer& out) const {
  const bool is_set = !keys.empty(), has_low = !is_set && interval.low != Interval{}.low,
             has_high = !is_set && interval.high != Interval{}.high;
  char* to = out.room(3 + attribute.size() + 2 * sizeof(double) + keys.size());
  *to++ = static_cast<char>(attribute.size());
  to = store_short_bytes(to, attribute);
  *to++ = static_cast<char>(static_cast<int>(facet) | is_set * kIsSet | has_low * kHasLow | has_high * kHasHigh);
  if (has_length()) *to++ = static_cast<char>(length);
  if (has_low) {
    store(to, interval.low);
    to += sizeof(double);
  }
  if (has_high) {
    store(to, interval.high);
    to += sizeof(double);
  }
  if (is_set) to = store_short_bytes(store_varint(to, keys.size() / sizeof(Key)), keys);
  out.commit_to(to);
}

void encode_term(Buffer& out, const Term& term) {
  out.append_varint(term.constraints.size());
  for (const Constraint& constraint : term.constraints) ConstraintView::of(constraint).encode(out);
}

void read_term(Reader& in, Term& term) {
  const std::uint64_t count = in.varint();
  if (count > std::min(kMaxDecodedConstraints, in.rest().size())) return in.fail();
  term.constraints.resize(count);
  for (auto& [dimension, keys, interval] : term.constraints) {
    const ConstraintView view = ConstraintView::read(in);
    if (dimension.attribute != view.attribute) dimension.attribute = view.attribute;
    dimension.facet = view.facet;
    dimension.length = view.length;
    interval = view.interval;
    keys.resize(view.keys.size() / sizeof(Key), boost::container::default_init);
    for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = load<Key>(view.keys.data() + i * sizeof(Key));
  }
}

bool decode_term(Reader& in, Term& term) {
  read_term(in, term);
  const auto& constraints = term.constraints;
  if (!std::ranges::all_of(constraints, is_valid) ||
      std::ranges::adjacent_find(constraints, std::greater_equal{}, &Constraint::dimension) != constraints.end())
    in.fail();
  return in.ok();
}

}  // namespace weir
