#pragma once

// A filter's tests are split into a *shape*, which says what is computed from an event, and a *point*, which has the
// filter's own constants. Each test becomes a weighted sum of *terms* with one bound or two. A term is a product of
// factors, or a sum of those that were written without constants, such as `received - sent`.

#include <span>

#include "base/registry.h"
#include "matching/constants/polynomial.h"

namespace weir::match::constants {

/// Says what each dimension of a shape's points is. A test has one for the weight of each term, one for its lower
/// bound, and in a band one for its upper bound.
class Layout {
 public:
  static constexpr std::size_t kMaxTests = 8, kMaxDimensions = 64;

  struct Test {
    std::size_t first, terms;
    bool is_band;

    /// The dimension of the lower bound.
    std::size_t bound() const { return first + terms; }
    std::size_t end() const { return bound() + 1 + is_band; }
  };

  /// Returns false if there is no room.
  bool add(std::size_t terms, bool is_band);
  [[gnu::always_inline]] void for_each_test(auto visit) const {
    std::size_t first = 0;
    for (std::uint64_t rest = tests_; rest; rest >>= 8) {
      const Test test{first, rest % 128, rest % 256 >= 128};
      visit(test);
      first = test.end();
    }
  }
  bool has_one_test() const { return tests_ < 256; }
  bool begins_with_band() const { return tests_ % 256 >= 128; }
  std::size_t dimensions() const {
    std::size_t end = 0;
    for_each_test([&](Test test) { end = test.end(); });
    return end;
  }

 private:
  std::uint64_t tests_ = 0;  ///< A byte for each.
};

using Point = boost::container::small_vector<double, 5>;

/// Turns a filter's tests into a shape and a point. Formulas that differ only in their constants, in the order of their
/// parts or in how those are bracketed get the same shape.
class ShapeReader {
 public:
  /// Returns false if no test has constants of its own that it can use. It is quick if the tests are the same as last
  /// time, as they are for each value of a filter's list.
  bool read(std::span<const Step> tests);

  /// The shape's name, from which it can be made.
  Bytes name() const { return name_.view(); }
  const Point& point() const { return point_; }

 private:
  /// An inequality as it goes into a shape, or two that differ only in their bounds.
  struct Sum {
    std::string terms;  ///< Encoded.
    Point weights;
    double low = 0;
    std::optional<double> high;
  };

  void read_afresh(std::span<const Step> tests);
  Sum sum_of(const Inequality& inequality) const;
  std::string encode_product(const Monomial& monomial) const;
  void add(Sum sum);

  Multiplier multiplier_;
  std::vector<Sum> sums_;
  Buffer name_, tests_, last_tests_;
  Point point_;
};

/// An event's value of a term is worked out once, however many shapes have it.
struct Term : Registered {
  struct Factor {
    Role role;
    std::string attribute;  ///< A name or an expression.
  };
  struct Product {
    double sign = 1;
    std::vector<Factor> factors;
  };

  explicit Term(Bytes encoded);

  std::vector<Product> products;
  bool is_attribute;  ///< It is nothing but one name.
};

struct Shape : Registered {
  /// A shape that has one test can take the points of those that have fewer terms, by giving the others no weight.
  static constexpr std::size_t kMostTermsOfAHost = 16;

  Shape(Bytes encoded, Registry<Term>& all_terms);
  std::size_t memory_bytes() const;

  bool can_share() const { return terms.size() <= kMostTermsOfAHost && layout.has_one_test(); }
  /// How many terms it would have to gain to take the other's points, if it could.
  std::optional<std::size_t> terms_lacking_for(const Shape& guest) const;
  /// The name of the shape that has the terms of both.
  std::string name_of_union(const Shape& guest) const;
  /// Turns a guest's point into one of this shape. Returns a bit for each term that the guest has.
  std::uint16_t widen(const Shape& guest, Point& point) const;

  Layout layout;
  boost::container::small_vector<Term*, 6> terms;  ///< Of one test after another, each ascending by name.
};

}  // namespace weir::match::constants
