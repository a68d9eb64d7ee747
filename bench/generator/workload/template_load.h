#pragma once

// Loads that are defined by a few lines each: a list of attributes, and templates of selectors.
//
// A template is text in which these are replaced:
//   {name}                A value of that attribute or vocabulary, without quotes. Popular ones are likelier.
//   {name:3:5}            Five bytes of such a value, from the fourth on.
//   {1.00..2.00}          A number with as many decimals as the first bound. A modify nudges it.
//   {log 10..1000}        The same, spread evenly over the orders of magnitude.
//   {a*5} {A*5} {d*5} {x*5}  Five small letters, capitals, digits or hexadecimal digits.
//   {v=...}, {v}          Any of those, and then the same again. A variable's name is one letter.
//   {v+0.5}               The number in a variable, plus a constant.
//   {v+0.5?}, {0.5?}      The constant is multiplied by the load's looseness.
//   {~...}                A modify draws this afresh.
//   {#}                   The number of the repetition, or of the value that is being made.
//   [?this|that|other]    One of them.
//   [2..5|, |body]        The body two to five times, with that separator.
//   [name|, |body]        The body for every value of the attribute but one. In the body, {@} is the value.

#include "bench/generator/workload/shape.h"

namespace weir::bench::templates {

struct Attribute {
  enum class Kind : std::uint8_t { text, identifier, real, whole, amount, flag };

  /// The number of values is divided by the load's looseness.
  Attribute tuned() const { return with(&Attribute::is_tuned, true); }
  /// A vocabulary, which events do not have as an attribute.
  Attribute hidden() const { return with(&Attribute::is_hidden, true); }
  Attribute in_share(double of_events) const { return with(&Attribute::presence, of_events); }
  /// That many attributes, whose names end in 0, 1 and so on.
  Attribute repeated(int times) const { return with(&Attribute::copies, times); }
  /// What is drawn is added to an earlier attribute, or multiplied by it.
  Attribute plus(std::string_view other) const { return with(&Attribute::addend, other); }
  Attribute times(std::string_view other) const { return with(&Attribute::factor, other); }

  std::string name;
  Kind kind = Kind::real;
  int count = 0;
  std::string pattern;
  double least = 0, most = 0, presence = 1;
  int copies = 0;
  std::string_view addend, factor;
  bool is_tuned = false, is_hidden = false;

 private:
  template <class Field>
  Attribute with(Field Attribute::*field, Field value) const {
    Attribute changed = *this;
    changed.*field = value;
    return changed;
  }
};

/// `count` strings that are made from a template. The busiest hundredth of them is in a tenth of the events.
Attribute text(std::string_view name, int count, std::string_view pattern);
/// The same for integers.
Attribute identifier(std::string_view name, int count, std::string_view pattern);
/// The same for the strings in a list such as "BUY SELL".
Attribute one_of(std::string_view name, std::string_view words);
/// A double or an integer that is likeliest in the middle of its range.
Attribute real(std::string_view name, double least, double most);
Attribute whole(std::string_view name, double least, double most);
/// A double that is spread evenly over the orders of magnitude.
Attribute amount(std::string_view name, double least, double most);
Attribute flag(std::string_view name);

struct Load {
  std::string name;
  /// Measured, so that two million filters accept an event about 20 times. Every selector has one part that follows it.
  double looseness = 1;
  std::vector<Attribute> attributes;
  std::vector<std::string> selectors;  ///< Templates, which are equally likely.
};

/// For each form of selector that the index must check, a load in which only that form tells the filters apart.
/// Each comes alone, and with a busy key.
std::vector<Load> form_loads();
/// Filters as the people of some industry write them.
std::vector<Load> industry_loads();

/// Both kinds.
const std::vector<Load>& loads();
/// Null if there is none.
const Load* find_load(std::string_view name);

/// The fan-out is for two million filters. One that is far from 20 is met only roughly.
Shape shape_of(const Load& load, std::uint64_t seed, double fanout);

inline constexpr std::string_view kWideShape = "random-wide";
/// A load that is drawn from the seed, and may use all of the selector language.
Shape wide_shape(std::uint64_t seed, double fanout);

}  // namespace weir::bench::templates
