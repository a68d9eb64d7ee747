#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "matching/filter/arrays.h"
#include "matching/filter/expression.h"
#include "matching/filter/program.h"
#include "matching/filter/term.h"

namespace weir {
namespace {

constexpr std::size_t kMaxKeysShown = 20;

std::string escaped(Bytes text) {
  std::string shown;
  for (const char c : text) {
    if (c < ' ' || c > '~')
      shown += fmt::format("\\x{:02x}", static_cast<std::uint8_t>(c));
    else
      shown.append(c == '\'' ? 2 : 1, c);
  }
  return shown;
}

std::string hash_text(const Key& key) { return fmt::format("#{:014x}", key << 8 >> 8); }

std::string key_text(Facet facet, const Key& key) {
  if (facet == Facet::number) return fmt::to_string(number_of(key));
  if (facet == Facet::boolean) return key ? "TRUE" : "FALSE";
  if (facet == Facet::presence) return key ? "NOT NULL" : "NULL";
  const std::optional<Bytes> text = text_of(key);
  const bool open_front = facet == Facet::suffix || facet == Facet::infix;
  const bool open_back = facet == Facet::prefix || facet == Facet::infix;
  return fmt::format("'{}{}{}'", open_front ? "%" : "", text ? escaped(*text) : hash_text(key), open_back ? "%" : "");
}

std::string set_text(const Constraint& constraint) {
  const std::string attribute = attribute_text(constraint.dimension.attribute);
  const Facet facet = constraint.dimension.facet;
  const std::size_t count = constraint.keys.size();
  std::vector<std::string> shown;
  for (std::size_t i = 0; i < std::min(count, kMaxKeysShown); ++i) shown.push_back(key_text(facet, constraint.keys[i]));
  if (count > kMaxKeysShown) shown.push_back(fmt::format("and {} more", count - kMaxKeysShown));
  const char* verb = facet == Facet::presence ? "IS" : facet >= Facet::prefix ? "LIKE" : count == 1 ? "=" : "IN";
  if (count == 1) return fmt::format("{} {} {}", attribute, verb, shown[0]);
  return fmt::format("{} {} ({})", attribute, verb, fmt::join(shown, ", "));
}

/// Adds the members that the program seeks, and that end with the piece that has this key.
void find_members(Bytes steps, const Dimension& dimension, const Key& key, std::vector<std::string>& found) {
  while (!steps.empty()) {
    const Step step = Step::take(steps);
    if (step.op == Op::all || step.op == Op::any) find_members(step.operand, dimension, key, found);
    if (step.op != Op::like || step.negated || step.attribute != dimension.attribute) continue;
    const Bytes piece = step.operand.substr(1, step.operand.size() - 2);
    if (piece.size() >= dimension.length && text_key(piece.substr(piece.size() - dimension.length)) == key)
      found.push_back(member_text(piece));
  }
}

/// For a constraint on an array's string of members.
std::string members_text(const Constraint& constraint, Bytes remainder) {
  const Dimension& dimension = constraint.dimension;
  const Bytes array = Bytes(dimension.attribute).substr(0, dimension.attribute.size() - kMembersSuffix.size());
  if (dimension.facet == Facet::presence && constraint.keys.size() == 1)
    return fmt::format("{} IS {}", array, key_text(Facet::presence, constraint.keys[0]));
  if (dimension.facet != Facet::infix) return fmt::format("{} IS ARRAY", array);
  std::vector<std::string> shown;
  const std::size_t count = constraint.keys.size();
  for (std::size_t i = 0; i < std::min(count, kMaxKeysShown); ++i) {
    const Key& key = constraint.keys[i];
    const std::size_t before = shown.size();
    find_members(remainder, dimension, key, shown);
    if (shown.size() == before) shown.push_back(text_of(key) ? member_text(*text_of(key)) : "'" + hash_text(key) + "'");
  }
  if (shown.size() == 1) return fmt::format("{} IN {}", shown[0], array);
  const std::string more = count > kMaxKeysShown ? fmt::format(", and {} more", count - kMaxKeysShown) : "";
  return fmt::format("one of ({}{}) IN {}", fmt::join(shown, ", "), more, array);
}

/// Prefers `> 5` to `>= 5.000000000000001`.
std::string bound_text(const Dimension& dimension, char sign, double bound) {
  if (dimension.facet == Facet::order) {
    const auto bytes = static_cast<std::uint64_t>(std::clamp(bound, 0.0, 0x1p48 - 1));
    std::string text;
    for (int shift = 8 * (kOrderBytes - 1); shift >= 0; shift -= 8) text += static_cast<char>(bytes >> shift);
    text.erase(text.find_last_not_of('\0') + 1);
    return fmt::format("{} {}= '{}{}...'", dimension.attribute, sign, std::string(dimension.length, '_'),
                       escaped(text));
  }
  const std::string attribute = attribute_text(dimension.attribute), closed = fmt::to_string(bound);
  const std::string open = fmt::to_string(std::nextafter(bound, sign == '>' ? -INFINITY : INFINITY) + 0.0);
  return open.size() + 3 < closed.size() ? fmt::format("{} {} {}", attribute, sign, open)
                                         : fmt::format("{} {}= {}", attribute, sign, closed);
}

}  // namespace

std::string to_text(const Term& term, Bytes remainder) {
  std::vector<std::string> parts;
  for (const Constraint& constraint : term.constraints) {
    const auto& [dimension, keys, interval] = constraint;
    if (dimension.attribute.ends_with(kMembersSuffix)) {
      parts.push_back(members_text(constraint, remainder));
    } else if (constraint.is_set()) {
      parts.push_back(set_text(constraint));
    } else if (interval == Interval{}) {
      parts.push_back(attribute_text(dimension.attribute) +
                      (dimension.facet == Facet::number ? " IS NUMBER" : " IS STRING"));
    } else {
      if (interval.low != Interval{}.low) parts.push_back(bound_text(dimension, '>', interval.low));
      if (interval.high != Interval{}.high) parts.push_back(bound_text(dimension, '<', interval.high));
    }
  }
  return parts.empty() ? "TRUE" : fmt::format("{}", fmt::join(parts, " AND "));
}

}  // namespace weir
