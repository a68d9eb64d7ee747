#pragma once

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <random>

#include "matching/filter/program.h"

namespace weir {

/// Integers and doubles of every size, with those at which arithmetic changes its ways among them.
class AwkwardNumbers {
 public:
  explicit AwkwardNumbers(std::uint64_t seed = 1) : random_(seed) {}

  Value any() {
    constexpr double kSpecial[] = {0, 5e-324, 1e-310, 1e-100, 0x1p53, 0x1p62, 0x1p63, 1.7e308, HUGE_VAL};
    const int sign = random_() % 4 ? 1 : -1;
    switch (random_() % 6) {
      case 0:
        return sign * kSpecial[random_() % std::size(kSpecial)];
      case 1:
        return sign * std::ldexp(fraction(), static_cast<int>(random_() % 2090) - 1070);
      case 2:
        return sign * static_cast<std::int64_t>(random_() >> (1 + random_() % 63));
      default:
        return sign * std::ldexp(fraction(), static_cast<int>(random_() % 80) - 15);
    }
  }

  std::string constant() {
    for (;;)
      if (const Value value = any(); value.index() == 1)
        return fmt::format("({})", std::get<1>(value) >> random_() % 50);
      else if (std::isfinite(std::get<2>(value)))
        return fmt::format("({:.17e})", std::get<2>(value));
  }

 private:
  double fraction() { return 1 + static_cast<double>(random_() >> 12) * 0x1p-52; }
  std::mt19937_64 random_;
};

/// The very last value that is accepted on the way from one of the two to the other, if just one of them is. That is
/// where a bound that is too tight shows.
inline std::optional<Value> last_accepted(const Value& first, const Value& second, bool is_whole, auto accepts) {
  const auto rank_of = [&](const Value& value) {
    const double real = Literal::of(value).nearest;
    if (is_whole) return static_cast<std::int64_t>(std::clamp(real, -9e18, 9e18));
    return std::bit_cast<std::int64_t>(std::abs(real)) * (real < 0 ? -1 : 1);
  };
  const auto at = [&](std::int64_t rank) {
    return is_whole ? Value(rank) : Value(std::bit_cast<double>(rank < 0 ? INT64_MIN - rank : rank));
  };
  std::int64_t inside = rank_of(first), outside = rank_of(second);
  if (accepts(at(outside))) std::swap(inside, outside);
  if (!accepts(at(inside)) || accepts(at(outside))) return std::nullopt;
  for (std::int64_t middle; (middle = std::midpoint(inside, outside)) != inside;)
    (accepts(at(middle)) ? inside : outside) = middle;
  return at(inside);
}

}  // namespace weir
