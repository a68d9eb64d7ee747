#include <algorithm>
#include <cmath>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/oracle/program.h"

namespace weir::bench {
namespace {

using namespace program;

Truth truth(bool so) { return so ? Truth::yes : Truth::no; }

template <class T>
Truth relate(T attribute, std::uint8_t relation, T literal) {
  return truth(relation & (kLess << ((attribute >= literal) + (attribute > literal))));
}

/// A binary search with no branch that depends on the data.
bool holds(const Word* sorted, std::size_t count, Word wanted) {
  while (count > 1) {
    const std::size_t half = count / 2;
    sorted += sorted[half] <= wanted ? half : 0;
    count -= half;
  }
  return *sorted == wanted;
}

std::string_view after_first_character(std::string_view text) {
  do text.remove_prefix(1);
  while (!text.empty() && (text.front() & 0xc0) == 0x80);  // The rest of a UTF-8 sequence.
  return text;
}

bool is_like(std::string_view text, std::string_view pattern, char escape) {
  while (!pattern.empty()) {
    const bool escaped = escape && pattern.front() == escape && pattern.size() > 1;
    const char wanted = pattern[escaped];
    pattern.remove_prefix(1 + escaped);
    if (wanted == '%' && !escaped) {
      if (pattern.empty()) return true;
      const auto is_special = [escape](char next) { return next == '%' || next == '_' || (escape && next == escape); };
      const std::string_view plain(pattern.begin(), std::ranges::find_if(pattern, is_special));
      if (plain.size() == pattern.size()) return text.ends_with(plain);
      for (;; text = after_first_character(text)) {
        const std::size_t at = text.find(plain);
        if (at == text.npos) return false;
        text.remove_prefix(at);
        if (is_like(text.substr(plain.size()), pattern.substr(plain.size()), escape)) return true;
        if (text.empty()) return false;
      }
    }
    const bool any = wanted == '_' && !escaped;
    if (text.empty() || (!any && text.front() != wanted)) return false;
    text = any ? after_first_character(text) : text.substr(1);
  }
  return text.empty();
}

Truth has_element(const Datum& array, std::string_view wanted) {
  if (!array.is_array) return Truth::unknown;
  bool is_found = false;
  for_each_element(array.text(), [&](std::string_view element) { is_found |= element == wanted; });
  return truth(is_found);
}

[[gnu::always_inline]] inline Truth test(const Word* node, const Datum& value) {
  using Kind = Datum::Kind;
  const Header header = header_of(node);
  switch (header.op) {
    case Op::is_null:
      return truth(value.kind == Kind::absent);
    case Op::compare_integer: {
      const auto literal = static_cast<std::int64_t>(node[1]);
      if (value.kind == Kind::integer) return relate(value.integer(), header.detail, literal);
      return value.is_number() ? relate<long double>(value.exact(), header.detail, literal) : Truth::unknown;
    }
    case Op::compare_real: {
      const auto literal = std::bit_cast<double>(node[1]);
      if (value.kind == Kind::real) return relate(value.real(), header.detail, literal);
      return value.is_number() ? relate<long double>(value.exact(), header.detail, literal) : Truth::unknown;
    }
    case Op::compare_boolean:
      return value.kind == Kind::boolean ? relate(value.bits, header.detail, node[1]) : Truth::unknown;
    default:
      break;
  }
  if (value.kind != Kind::text) return Truth::unknown;
  if (header.op == Op::among_texts) return truth(holds(node + 1, header.words - 1, value.bits));
  if (header.op == Op::has_element) return has_element(value, text_of(node));
  if (header.op == Op::like) return truth(is_like(value.text(), text_of(node), static_cast<char>(header.detail)));
  return relate(value.text(), header.detail, text_of(node));
}

Truth combine(const Word* node, Row event);

[[gnu::always_inline]] inline Truth evaluate(const Word* node, Row event) {
  const Header header = header_of(node);
  return header.op >= Op::is_null ? test(node, event[header.column]) : combine(node, event);
}

Datum calculate(Op op, const Datum& left, const Datum& right) {
  if (!left.is_number() || !right.is_number()) return {};
  if (left.kind == Datum::Kind::integer && right.kind == Datum::Kind::integer) {
    const __int128 a = left.integer(), b = right.integer();
    if (op >= Op::divide && b == 0) return {};
    const __int128 exact = op == Op::add        ? a + b
                           : op == Op::subtract ? a - b
                           : op == Op::multiply ? a * b
                           : op == Op::divide   ? a / b
                                                : a % b;
    return exact >= INT64_MIN && exact <= INT64_MAX ? Datum::of_integer(static_cast<std::int64_t>(exact)) : Datum{};
  }
  const double a = left.rounded(), b = right.rounded();
  if (std::isinf(a) || std::isinf(b)) return {};
  const double result = op == Op::add        ? a + b
                        : op == Op::subtract ? a - b
                        : op == Op::multiply ? a * b
                        : op == Op::divide   ? a / b
                                             : std::fmod(a, b);
  return std::isfinite(result) ? Datum::of_real(result) : Datum{};
}

Datum value_of(const Word* node, Row event) {
  const Header header = header_of(node);
  if (header.op == Op::column) return event[header.column];
  if (header.op == Op::literal) return literal_of(node);
  if (header.op >= Op::add && header.op <= Op::modulo)
    return calculate(header.op, value_of(node + 1, event), value_of(end_of(node + 1), event));
  const Truth result = evaluate(node, event);
  return result == Truth::unknown ? Datum{} : Datum::of_boolean(result == Truth::yes);
}

Truth compare(const Datum& left, std::uint8_t relation, const Datum& right) {
  if (left.is_number() && right.is_number()) return relate(left.exact(), relation, right.exact());
  if (left.kind != right.kind || left.kind == Datum::Kind::absent) return Truth::unknown;
  if (left.kind == Datum::Kind::text) return relate(left.text(), relation, right.text());
  const bool asks_for_order = !(relation & kLess) != !(relation & kGreater);
  return asks_for_order ? Truth::unknown : relate(left.bits, relation, right.bits);
}

Truth combine(const Word* node, Row event) {
  const Header header = header_of(node);
  switch (header.op) {
    case Op::all: {
      Truth result = Truth::yes;
      for (const Word* child = node + 1; child < end_of(node) && result != Truth::no; child = end_of(child))
        result = std::min(result, evaluate(child, event));
      return result;
    }
    case Op::any: {
      Truth result = Truth::no;
      for (const Word* child = node + 1; child < end_of(node) && result != Truth::yes; child = end_of(child))
        result = std::max(result, evaluate(child, event));
      return result;
    }
    case Op::negation: {
      const Truth inner = evaluate(node + 1, event);
      return inner == Truth::unknown ? inner : truth(inner == Truth::no);
    }
    case Op::constant:
      return Truth{header.detail};
    case Op::compare:
      return compare(value_of(node + 1, event), header.detail, value_of(end_of(node + 1), event));
    case Op::lacks:
      return truth(value_of(node + 1, event).kind == Datum::Kind::absent);
    case Op::is_like: {
      const Datum value = value_of(node + 1, event), pattern = literal_of(end_of(node + 1));
      if (value.kind != Datum::Kind::text) return Truth::unknown;
      return truth(is_like(value.text(), pattern.text(), static_cast<char>(header.detail)));
    }
    default:
      return compare(value_of(node, event), kEqual, Datum::of_boolean(true));
  }
}

/// A fast path for the commonest tests in a conjunction, which skips three-valued logic.
[[gnu::always_inline]] inline bool is_true(const Word* node, Row event) {
  const Header header = header_of(node);
  if (header.op < Op::is_null) return combine(node, event) == Truth::yes;
  const Datum& value = event[header.column];
  if (header.op == Op::compare_real && value.kind == Datum::Kind::real)
    return relate(value.real(), header.detail, std::bit_cast<double>(node[1])) == Truth::yes;
  if (header.op == Op::compare_integer && value.kind == Datum::Kind::integer)
    return relate(value.integer(), header.detail, static_cast<std::int64_t>(node[1])) == Truth::yes;
  if (header.op == Op::among_texts)
    return value.kind == Datum::Kind::text && holds(node + 1, header.words - 1, value.bits);
  return test(node, value) == Truth::yes;
}

}  // namespace

bool Predicate::accepts(Row event) const {
  const Word *node = program_.get(), *const end = end_of(node);
  for (node += header_of(node).op == Op::all; node < end; node = end_of(node))
    if (!is_true(node, event)) return false;
  return true;
}

}  // namespace weir::bench
