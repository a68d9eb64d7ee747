#include "matching/constants/shape.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "matching/filter/loosening.h"

// A shape's name has, for each test, whether it is a band and the number of its terms. Each term has its size and the
// number of its products. Each product has whether it is negative and the number of its factors, and each factor its
// size. All of these but the sizes are single bytes.

namespace weir::match::constants {
namespace {

/// No more are read, so that a long selector takes no long time.
constexpr std::size_t kMostInequalities = 2 * Layout::kMaxTests;

/// A product or a term, encoded.
struct Weighted {
  std::string encoded;
  double weight;
};
using WeightedList = boost::container::small_vector<Weighted, 6>;

void append_sized(std::string& out, Bytes bytes) {
  char size[kMaxVarintBytes];
  out.append(size, store_varint(size, bytes.size())).append(bytes);
}

}  // namespace

bool Layout::add(std::size_t terms, bool is_band) {
  const std::size_t tests = (std::bit_width(tests_) + 7) / 8;
  if (tests == kMaxTests || dimensions() + terms + 1 + is_band > kMaxDimensions) return false;
  tests_ |= (terms + 128 * is_band) << 8 * tests;
  return true;
}

bool ShapeReader::read(std::span<const Step> tests) {
  tests_.swap(last_tests_);
  tests_.clear();
  tests_.release_spare();
  for (const Step& test : tests) test.write(tests_, [&] { tests_.append(test.operand); });
  if (tests_.view() != last_tests_.view()) read_afresh(tests);
  return !point_.empty();
}

void ShapeReader::read_afresh(std::span<const Step> tests) {
  multiplier_.clear();
  sums_.clear();
  Inequalities inequalities;
  for (const Step& test : tests)
    if (is_expression(test.attribute) && !is_shared_expression(test.attribute) &&
        inequalities.size() < kMostInequalities)
      multiplier_.read(test, inequalities);
  for (const Inequality& inequality : inequalities) add(sum_of(inequality));
  // Bands come first, since they rule out most. The sign keeps apart the two sides of `x BETWEEN a * y AND b * y`.
  std::ranges::sort(sums_, {},
                    [](const Sum& sum) { return std::tuple(!sum.high, Bytes(sum.terms), sum.weights[0] < 0); });

  name_.clear();
  point_.clear();
  Layout layout;
  for (const Sum& sum : sums_) {
    if (!layout.add(sum.weights.size(), sum.high.has_value())) continue;
    name_.append_fixed<std::uint8_t>(sum.high.has_value());
    name_.append_fixed<std::uint8_t>(sum.weights.size());
    name_.append(sum.terms);
    point_.insert(point_.end(), sum.weights.begin(), sum.weights.end());
    point_.push_back(sum.low);
    if (sum.high) point_.push_back(*sum.high);
  }
}

std::string ShapeReader::encode_product(const Monomial& monomial) const {
  boost::container::static_vector<Bytes, Monomial::kMaxFactors> factors;
  for (std::uint32_t rest = monomial.factors; rest; rest >>= 8) {
    const Bytes factor = multiplier_.factor(rest % 256);
    factors.insert(std::ranges::upper_bound(factors, factor), factor);
  }
  std::string encoded(1, char(factors.size()));
  for (const Bytes factor : factors) append_sized(encoded, factor);
  return encoded;
}

// Bare monomials become one term. That saves dimensions, and what cancels among them does so in doubles.
ShapeReader::Sum ShapeReader::sum_of(const Inequality& inequality) const {
  WeightedList terms, bare;
  for (const Monomial& each : inequality.monomials) {
    if (each.is_bare)
      bare.push_back({encode_product(each), each.coefficient});
    else
      terms.push_back({std::string{1, false} + encode_product(each), each.coefficient});
  }
  if (!bare.empty()) {
    std::ranges::sort(bare, {}, &Weighted::encoded);
    Weighted& all = terms.emplace_back(Weighted{std::string(1, char(bare.size())), bare.front().weight});
    for (const auto& [encoded, weight] : bare) all.encoded.append(1, weight != all.weight).append(encoded);
  }
  std::ranges::sort(terms, {}, &Weighted::encoded);
  Sum sum{.low = inequality.bound};
  for (const auto& [encoded, weight] : terms) {
    append_sized(sum.terms, encoded);
    sum.weights.push_back(weight);
  }
  return sum;
}

void ShapeReader::add(Sum sum) {
  const auto opposite = std::ranges::find_if(sums_, [&](const Sum& other) {
    return !other.high && other.terms == sum.terms && std::ranges::equal(other.weights, sum.weights, {}, std::negate());
  });
  if (opposite == sums_.end()) return sums_.push_back(std::move(sum));
  if (opposite->weights[0] < 0) std::swap(*opposite, sum);
  opposite->high = -sum.low;
}

Term::Term(Bytes encoded) {
  Reader in(encoded);
  products.resize(in.fixed<std::uint8_t>());
  for (Product& product : products) {
    product.sign = in.fixed<std::uint8_t>() ? -1 : 1;
    product.factors.resize(in.fixed<std::uint8_t>());
    for (Factor& factor : product.factors) {
      const Bytes bytes = in.sized_bytes();
      factor = {Role(bytes.front()), std::string(bytes.substr(1))};
    }
  }
  const std::vector<Factor>& factors = products.front().factors;
  is_attribute = products.size() == 1 && factors.size() == 1 && factors[0].role == Role::multiplies &&
                 !is_expression(factors[0].attribute);
}

Shape::Shape(Bytes encoded, Registry<Term>& all_terms) {
  for (Reader in(encoded); !in.empty();) {
    const bool is_band = in.fixed<std::uint8_t>();
    const std::size_t count = in.fixed<std::uint8_t>();
    layout.add(count, is_band);
    for (std::size_t left = count; left > 0; --left) {
      const Bytes term = in.sized_bytes();
      terms.push_back(&all_terms.acquire(term, term));
    }
  }
}

// Each term is counted as if no other shape had it.
std::size_t Shape::memory_bytes() const {
  return sizeof(Shape) + 3 * name.size() + terms.size() * (sizeof(Term) + sizeof(Term::Product) + sizeof(Term::Factor));
}

std::optional<std::size_t> Shape::terms_lacking_for(const Shape& guest) const {
  if (!can_share() || !guest.can_share() || layout.begins_with_band() != guest.layout.begins_with_band())
    return std::nullopt;
  std::size_t lacking = 0;
  for (const Term* term : guest.terms) lacking += std::ranges::count(terms, term) == 0;
  return terms.size() + lacking <= kMostTermsOfAHost ? std::optional(lacking) : std::nullopt;
}

std::string Shape::name_of_union(const Shape& guest) const {
  std::vector<Term*> both;
  std::ranges::set_union(terms, guest.terms, std::back_inserter(both), {}, &Term::name, &Term::name);
  std::string encoded{layout.begins_with_band(), char(both.size())};
  for (const Term* term : both) append_sized(encoded, term->name);
  return encoded;
}

std::uint16_t Shape::widen(const Shape& guest, Point& point) const {
  if (&guest == this) return UINT16_MAX;
  std::uint16_t used = 0;
  for (std::size_t term = 0, next = 0; term < terms.size(); ++term) {
    const bool is_used = next < guest.terms.size() && guest.terms[next] == terms[term];
    if (!is_used) point.insert(point.begin() + term, 0);
    used |= is_used << term;
    next += is_used;
  }
  return used;
}

}  // namespace weir::match::constants
