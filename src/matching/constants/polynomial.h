#pragma once

// However a subscriber writes a formula, multiplying it out gives a sum of constants times products of the event's
// values. A test on the formula then says that such a sum is not negative.

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>
#include <vector>

#include "matching/filter/expression.h"
#include "matching/filter/program.h"

namespace weir::match::constants {

/// What a *factor* does to a product. A factor is encoded as its role, followed by a name or an expression.
enum class Role : char {
  multiplies,
  divides,
  /// It stands for the fraction that a division drops: anything between -1 and 1, or zero if its value is a double.
  truncates,
};

struct Monomial {
  static constexpr std::size_t kMaxFactors = 4;

  /// A byte for each factor, which holds its number. The greatest is in the lowest byte. It is zero in a constant.
  std::uint32_t factors = 0;
  bool is_bare = false;  ///< No constant was written with it, so its coefficient is 1 or -1.
  double coefficient = 0;
  double weight = 0;  ///< The coefficient as it would be if nothing had cancelled. Rounding is in proportion to this.
};

/// No two of its monomials have the same factors.
using Polynomial = boost::container::small_vector<Monomial, 6>;

/// Says that the monomials add up to at least `bound`. An event that passes the test from which it came would pass this
/// too, if each monomial were increased by kRelativeError of its size. For bare ones, kErrorOfBareMonomials is enough.
/// That holds while no factor is beyond kLargestFactor.
struct Inequality {
  Polynomial monomials;  ///< None is a constant.
  double bound = 0;
};

inline constexpr double kRelativeError = 0x1p-32, kErrorOfBareMonomials = 0x1p-46, kLargestFactor = 0x1p100;
inline constexpr std::size_t kMaxMonomials = 40;

using Inequalities = boost::container::small_vector<Inequality, 4>;

/// Multiplies out the tests of one filter, and numbers their factors from one.
class Multiplier {
 public:
  /// Appends an inequality for each of the test's bounds. It appends none if the formula is too large or too odd.
  void read(const Step& test, Inequalities& inequalities);
  Bytes factor(std::uint8_t number) const { return factors_[number - 1]; }
  void clear() { factors_.clear(); }

 private:
  /// The denominator is empty, which stands for one, unless a divisor has constants of its own.
  struct Fraction {
    Polynomial numerator, denominator;
  };

  /// `is_summand` is false directly under a product.
  Fraction expand(ExpressionNode node, bool is_summand);
  Fraction expand_sum(ExpressionNode node);
  Fraction expand_quotient(ExpressionNode node);
  Polynomial of_factor(Role role, ExpressionNode node);

  void add(Polynomial& sum, Monomial added);
  void add(Fraction& sum, double sign, const Fraction& added);
  /// An empty polynomial stands for one here.
  Polynomial times(const Polynomial& left, const Polynomial& right);
  std::optional<Inequality> at_least(const Fraction& value, double sign, double bound, std::size_t nodes);

  std::vector<std::string> factors_;
  bool has_failed_ = false;  ///< On the test that is being read.
};

}  // namespace weir::match::constants
