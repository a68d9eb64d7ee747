#pragma once

// Generates random selectors of every shape, each with a naive reference evaluator, and random events. Both draw on the
// same few values, so that most events lie on some bound.

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "weir/event.h"

namespace weir {

class RandomSelectors {
 public:
  using Truth = std::optional<bool>;  ///< Empty is unknown.
  struct Selector {
    std::string text;
    std::function<Truth(EventView)> truth;
  };

  explicit RandomSelectors(std::uint64_t seed) : random_(seed) {}

  std::size_t below(std::size_t limit) { return random_() % limit; }

  Event event() {
    Event event;
    for (std::size_t i = 0, first = below(2); i < kAttributes; ++i)
      if (const std::size_t attribute = (first + i) % kAttributes; below(6))
        event.set(name(attribute), value(type_for(attribute)));
    return event.set_payload("payload");
  }

  Selector selector(int depth = 3) {
    const std::size_t shape = depth == 0 ? 0 : below(8);
    if (shape < 2) return below(5) ? test() : test_of_operands(depth);
    if (shape == 2) {
      const Selector inner = selector(depth - 1);
      return {"NOT (" + inner.text + ")", negation(inner.truth)};
    }
    const bool is_or = shape >= 6;
    Selector all = selector(depth - 1);
    for (std::size_t more = 1 + below(3); more > 0; --more) {
      const Selector next = selector(depth - 1);
      all.text = fmt::format("({} {} {})", all.text, is_or ? "OR" : "and", next.text);
      all.truth = joined(is_or, all.truth, next.truth);
    }
    return all;
  }

 private:
  using Test = std::function<Truth(EventView)>;
  using Maybe = std::optional<Value>;
  struct Operand {
    std::string text;
    std::function<Maybe(EventView)> value;
  };
  enum Kind { kText, kNumber, kBoolean };
  static constexpr std::size_t kAttributes = 7;

  static std::string name(std::size_t attribute) {
    return attribute == 1 ? "a.rather_long$attribute_name" : fmt::format("a{}", attribute);
  }
  Kind type_for(std::size_t attribute) {
    return below(12) == 0 ? Kind(below(3)) : attribute == 6 ? kBoolean : attribute % 2 ? kText : kNumber;
  }
  static Kind kind_of(const Value& value) {
    return value.index() == 0 ? kText : value.index() == 3 ? kBoolean : kNumber;
  }

  template <class T>
  T one_of(std::initializer_list<T> options) {
    return options.begin()[below(options.size())];
  }

  Value value(Kind kind) {
    constexpr std::int64_t kBig = std::int64_t{1} << 53;
    if (kind == kBoolean) return below(2) == 0;
    if (kind == kText)
      return one_of<std::string_view>({"",
                                       "a",
                                       "ab",
                                       "abc",
                                       "b",
                                       "ba",
                                       "it's",
                                       "a%b",
                                       "abcdef",
                                       "abcdefg",
                                       "abcdefgh",
                                       "abcdefghi",
                                       "abcdefghijklmnopqrstuvwxyz",
                                       "abababab",
                                       {"a\0", 2}});
    if (below(4)) return below(2) ? Value(std::int64_t(below(9)) - 2) : Value(double(below(16)) / 2 - 2);
    return one_of<Value>({kBig - 1, kBig, kBig + 1, kBig + 2, -kBig - 1, 0x1p53, -0x1p53, INT64_MAX, INT64_MIN, 0x1p63,
                          -0.0, 1e300, 0.1, 5e-324});
  }

  static std::string text_of(const Value& value) {
    if (const auto* text = std::get_if<std::string_view>(&value)) {
      std::string quoted = "'";
      for (const char c : *text) quoted.append(c == '\'' ? 2 : 1, c);
      return quoted + "'";
    }
    if (const auto* real = std::get_if<double>(&value)) return fmt::format("{:.17e}", *real);
    return std::visit([](auto held) { return fmt::format("{}", held); }, value);
  }

  /// On x86-64 a long double holds every integer and every double exactly.
  static std::partial_ordering compare(const Value& a, const Value& b) {
    const auto exactly = [](const Value& v) -> long double {
      if (v.index() == 1) return std::get<std::int64_t>(v);
      return std::get<double>(v);
    };
    return kind_of(a) == kNumber ? exactly(a) <=> exactly(b) : a <=> b;
  }

  static Test negation(Test inner) {
    return [inner](EventView event) -> Truth {
      const Truth truth = inner(event);
      return truth ? Truth(!*truth) : truth;
    };
  }

  static Test joined(bool is_or, Test left, Test right) {
    return [=](EventView event) -> Truth {
      const Truth a = left(event), b = right(event);
      return a == is_or || b == is_or ? Truth(is_or) : a && b ? Truth(!is_or) : std::nullopt;
    };
  }

  static Test typed(std::string name, Kind kind, std::function<bool(const Value&)> holds) {
    return [=](EventView event) -> Truth {
      const std::optional<Value> found = event.find(name);
      return found && kind_of(*found) == kind ? Truth(holds(*found)) : std::nullopt;
    };
  }

  static bool fits(std::string_view text, std::string_view pattern) {
    if (pattern.empty()) return text.empty();
    if (pattern[0] == '%') return fits(text, pattern.substr(1)) || (!text.empty() && fits(text.substr(1), pattern));
    const std::size_t escaped = pattern[0] == '!';
    return !text.empty() && (pattern[0] == '_' || pattern[escaped] == text[0]) &&
           fits(text.substr(1), pattern.substr(1 + escaped));
  }

  Selector test() {
    const std::size_t attribute = below(kAttributes), shape = below(12);
    const Kind kind = type_for(attribute);
    const std::string subject = name(attribute);
    if (shape < 5) return comparison(subject, kind);
    const bool negated = below(4) == 0;
    Selector plain = shape == 5                      ? Selector{"NULL", [=](EventView e) { return !e.find(subject); }}
                     : shape < 8 && kind != kBoolean ? between(subject, kind)
                     : shape < 10 && kind == kText   ? like(subject)
                                                     : in(subject, kind);
    return {fmt::format("{}{} {}{}", subject, shape == 5 ? " IS" : "", negated ? "NOT " : "", plain.text),
            negated ? negation(plain.truth) : plain.truth};
  }

  Selector comparison(const std::string& subject, Kind kind) {
    const auto sign = kind == kBoolean ? one_of<std::string>({"=", "<>"})
                                       : one_of<std::string>({"=", "=", "<>", "<", "<=", ">", ">="});
    const Value literal = value(kind);
    const bool swapped = below(5) == 0;
    return {swapped ? text_of(literal) + sign + subject : subject + sign + text_of(literal),
            typed(subject, kind, [=](const Value& found) {
              const auto order = swapped ? compare(literal, found) : compare(found, literal);
              return sign.find(order < 0 ? '<' : order > 0 ? '>' : '=') != sign.npos;
            })};
  }

  Selector between(const std::string& subject, Kind kind) {
    Value low = value(kind), high = value(kind);
    if (compare(low, high) > 0 && below(8)) std::swap(low, high);
    return {"BETWEEN " + text_of(low) + " AND " + text_of(high),
            typed(subject, kind, [=](const Value& v) { return compare(v, low) >= 0 && compare(v, high) <= 0; })};
  }

  Selector in(const std::string& subject, Kind kind) {
    std::vector<Value> members;
    std::string list;
    for (std::size_t count = 1 + below(below(4) ? 3 : 20); count > 0; --count)
      list += (list.empty() ? "" : ", ") + text_of(members.emplace_back(value(kind)));
    return {"IN (" + list + ")", typed(subject, kind, [=](const Value& found) {
              return std::ranges::any_of(members, [&](const Value& member) { return compare(found, member) == 0; });
            })};
  }

  Selector like(const std::string& subject) {
    std::string pattern;
    for (std::size_t count = 1 + below(4); count > 0; --count)
      pattern +=
          one_of<const char*>({"%", "%", "%", "%", "_", "a", "b", "ab", "c", "!%", "abcdefgh", "bcdefghijklmnopqrst"});
    return {"LIKE '" + pattern + "' ESCAPE '!'",
            typed(subject, kText, [=](const Value& found) { return fits(std::get<0>(found), pattern); })};
  }

  static Maybe calculate(char sign, const Maybe& left, const Maybe& right) {
    if (!left || !right || kind_of(*left) != kNumber || kind_of(*right) != kNumber) return std::nullopt;
    if (left->index() == 1 && right->index() == 1) {
      const __int128 a = std::get<1>(*left), b = std::get<1>(*right);
      if (b == 0 && (sign == '/' || sign == '%')) return std::nullopt;
      const __int128 exact = sign == '+'   ? a + b
                             : sign == '-' ? a - b
                             : sign == '*' ? a * b
                             : sign == '/' ? a / b
                                           : a % b;
      return exact == static_cast<std::int64_t>(exact) ? Maybe(static_cast<std::int64_t>(exact)) : std::nullopt;
    }
    const auto real = [](const Value& v) {
      return v.index() == 1 ? static_cast<double>(std::get<1>(v)) : std::get<2>(v);
    };
    const double a = real(*left), b = real(*right);
    const double result = sign == '+'   ? a + b
                          : sign == '-' ? a - b
                          : sign == '*' ? a * b
                          : sign == '/' ? a / b
                                        : std::fmod(a, b);
    return std::isfinite(a) && std::isfinite(b) && std::isfinite(result) ? Maybe(result) : std::nullopt;
  }

  static Operand attribute(std::size_t number) {
    return {name(number), [subject = name(number)](EventView event) { return event.find(subject); }};
  }

  /// Only the small constants are safe everywhere: = refuses some large ones, and constants alone must have a result.
  Operand small_constant() {
    const Value number = below(2) ? Value(std::int64_t(below(7)) - 2) : Value(double(below(16)) / 2 - 2);
    return {text_of(number), [=](EventView) { return number; }};
  }

  /// It always has an attribute in it.
  Operand arithmetic(int depth) {
    if (depth == 0 || below(4) == 0) return attribute(2 * below(3));
    Operand left = arithmetic(depth - 1), right = below(2) ? arithmetic(depth - 1) : small_constant();
    if (below(10) == 0)
      return {"-(" + left.text + ")",
              [of = left.value](EventView e) { return calculate('-', std::int64_t{0}, of(e)); }};
    if (const Value number = value(kNumber); below(6) == 0)
      right = {text_of(number), [=](EventView) { return number; }};
    if (below(4) == 0) std::swap(left, right);
    const char sign = one_of({'+', '-', '-', '*', '*', '/', '/', '%'});
    return {fmt::format("({}{}{})", left.text, sign, right.text),
            [sign, a = left.value, b = right.value](EventView e) { return calculate(sign, a(e), b(e)); }};
  }

  Operand condition(int depth) {
    const Selector inner = selector(std::max(depth - 1, 0));
    return {"(" + inner.text + " AND TRUE)", [truth = inner.truth](EventView event) -> Maybe {
              const Truth result = truth(event);
              return result ? Maybe(*result) : std::nullopt;
            }};
  }

  static Selector compared(const Operand& left, const std::string& sign, const Operand& right) {
    return {left.text + sign + right.text, [sign, of_a = left.value, of_b = right.value](EventView event) -> Truth {
              const Maybe a = of_a(event), b = of_b(event);
              const bool is_equality = sign == "=" || sign == "<>" || sign == "!=";
              if (!a || !b || kind_of(*a) != kind_of(*b) || (kind_of(*a) == kBoolean && !is_equality))
                return std::nullopt;
              const auto order = compare(*a, *b);
              return sign == "!=" ? order != 0 : sign.find(order < 0 ? '<' : order > 0 ? '>' : '=') != sign.npos;
            }};
  }

  /// A test that is more than an attribute and literals.
  Selector test_of_operands(int depth) {
    const auto sign = one_of<std::string>({"=", "<>", "!=", "<", "<=", ">", ">=", "<", ">"});
    const std::size_t shape = below(12);
    const Operand yes{"TRUE", [](EventView) { return true; }};
    if (shape == 0) return {name(6), compared(attribute(6), "=", yes).truth};
    if (shape == 1) return compared(attribute(below(kAttributes)), sign, attribute(below(kAttributes)));
    if (shape == 2) return compared(small_constant(), sign, small_constant());
    if (shape == 3 && depth > 0)
      return compared(condition(depth), below(2) ? "=" : "<>", below(2) ? attribute(6) : below(2) ? yes : condition(0));
    const Operand subject = shape == 4 && depth > 0 ? condition(depth) : arithmetic(2);
    if (shape == 4)
      return {"(" + subject.text + ") IS NULL", [of = subject.value](EventView event) { return !of(event); }};
    const auto bound = [&] { return below(2) ? arithmetic(1) : small_constant(); };
    const Operand first = bound(), second = bound();
    if (shape > 7) return compared(subject, sign, first);
    const bool is_list = shape == 5;
    return {is_list ? fmt::format("{} IN ({}, {})", subject.text, first.text, second.text)
                    : fmt::format("{} BETWEEN {} AND {}", subject.text, first.text, second.text),
            joined(is_list, compared(subject, is_list ? "=" : ">=", first).truth,
                   compared(subject, is_list ? "=" : "<=", second).truth)};
  }

  std::mt19937_64 random_;
};

}  // namespace weir
