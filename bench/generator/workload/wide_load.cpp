// Draws a load from the whole selector language. A condition is asked for with the share of events that it is to
// accept, and divides that share among its parts. Every test has attributes of its own, so the parts are independent.

#include <fmt/format.h>

#include <algorithm>

#include "bench/generator/workload/template_load.h"

namespace weir::bench::templates {
namespace {

/// A filter's value is this much likelier to be an event's than if all were equally popular.
constexpr double kAffinity = 1.3;
constexpr int kMostDistinct = 200'000, kDistinctTexts = 50'000, kDeepestNesting = 3;

/// A and B stand for attributes between 0 and 100, and between 50 and 150. Nearly all results lie within the bounds.
struct Formula {
  std::string_view text;
  double least, most;
};
constexpr Formula kFormulas[] = {{"A", 0, 100},
                                 {"A - B", -140, 40},
                                 {"A * {1.50..2.50} + {10..40}", 10, 270},
                                 {"{0.10..0.90} * A + {0.10..0.90} * B", 10, 170},
                                 {"{0.10..0.90} * A - {0.10..0.90} * B", -110, 60},
                                 {"(A - {1.0..30.0}) / B", -0.3, 1.2},
                                 {"A * B / {50..100}", 0, 190},
                                 {"(A + {0..50}) * (B - {0..40}) / 100", 0, 150},
                                 {"(A * {3..9} + B) % 50", 0, 50}};

class WideLoad {
 public:
  explicit WideLoad(std::uint64_t seed) : random_(seed, 'W') {}

  Load draw(double share) && {
    for (int left = random_.between(1, 3); left > 0; --left) load_.selectors.push_back(condition(share, 0));
    return std::move(load_);
  }

 private:
  std::string condition(double share, int depth) {
    constexpr double kBroad = 0.02;
    if (depth == kDeepestNesting || share > kBroad || random_.chance(0.15 + 0.2 * depth)) return test(share);
    const double kind = random_.uniform(), split = random_.uniform(0.25, 0.75), refused = random_.uniform(0.02, 0.2);
    // The parts are drawn in separate statements, since the order in which arguments are evaluated is not defined.
    if (kind < 0.5) {
      const std::string first = condition(std::pow(share, split), depth + 1);
      return first + " AND " + condition(std::pow(share, 1 - split), depth + 1);
    }
    if (kind < 0.7) {
      const std::string first = condition(share * split, depth + 1);
      return "(" + first + " OR " + condition(share * (1 - split), depth + 1) + ")";
    }
    if (kind < 0.8) {
      const int most = random_.between(2, 6);
      return fmt::format("([1..{}| OR |{}])", most, condition(2 * share / (1 + most), depth + 1));
    }
    const std::string first = condition(share / (1 - refused), depth + 1);
    return first + " AND NOT (" + test(refused) + ")";
  }

  std::string test(double share) {
    const double kind = random_.uniform();
    if (kind < 0.3) return list(share);
    if (kind < 0.55) return pattern(share);
    if (kind < 0.65) return range_of_codes(share);
    return kind < 0.92 ? band(share) : circle(share);
  }

  std::string list(double share) {
    constexpr std::string_view kStrings[] = {"{A*6}", "{x*32}", "org.example.orders.{a*6}.created", "GB29NWBK60{d*12}"};
    const int longest = std::clamp<int>(kMostDistinct * share / kAffinity, 1, random_.log_uniform(1, 100));
    const int count = values_for((1 + longest) / 2.0, share);
    const bool is_text = random_.chance(0.6);
    const std::string name = add(is_text ? text(next_name(), count, kStrings[random_.below(std::size(kStrings))])
                                         : identifier(next_name(), count, "81064793292{d*8}"));
    return fmt::format("{0} IN ([1..{1}|, |{2}{{{0}}}{2}])", name, longest, is_text ? "'" : "");
  }

  std::string pattern(double share) {
    const int kind = random_.below(4), words = random_.between(2, 5);
    const int count = kind == 0 ? values_for(words * words, share, 2) : values_for(kind == 1 ? words : 1, share);
    const std::string word = add(text(next_name(), count, "{a*7}").hidden());
    const auto line = [&](const std::string& of) { return add(text(next_name(), kDistinctTexts, of)); };
    const std::string sentence = fmt::format("[{0}..{0}| |{{{1}}}]", words, word);
    if (kind == 0) return fmt::format("{0} LIKE '%{{{1}}}%/%{{~{1}}}%'", line(sentence + "/" + sentence), word);
    if (kind == 1) return fmt::format("{} LIKE '%{{~{}}}%'", line(sentence), word);
    const std::string path = line("/srv/{d*3}/{" + word + "}/{x*6}.log");
    return fmt::format("{} LIKE '{}/{{{}}}/%.log'", path, kind == 2 ? "/srv/___" : "%", word);
  }

  std::string range_of_codes(double share) {
    const bool is_text = random_.chance(0.5);
    const std::string digits = "17999999999{10000000..50000000}";
    const std::string name = add(is_text ? text(next_name(), kDistinctTexts, "REF-" + digits)
                                         : identifier(next_name(), kDistinctTexts, digits));
    return fmt::format("{0} BETWEEN {1}17999999999{{n=10000000..50000000}}{2} AND {1}17999999999{{n+{3:.0f}}}{2}", name,
                       is_text ? "'REF-" : "", is_text ? "'" : "", 4e7 * share);
  }

  std::string band(double share) {
    const Formula& formula = kFormulas[random_.below(std::size(kFormulas))];
    const std::string a = add(real(next_name(), 0, 100)), b = add(real(next_name(), 50, 150));
    std::string subject;
    for (const char next : formula.text) subject += next == 'A' ? a : next == 'B' ? b : std::string(1, next);
    return fmt::format("{} BETWEEN {{n={:.8f}..{}}} AND {{n+{:.8f}}}", subject, formula.least, formula.most,
                       share * (formula.most - formula.least));
  }

  std::string circle(double share) {
    const std::string east = add(real(next_name(), 0, 100)), north = add(real(next_name(), 0, 100));
    return fmt::format("({0} - {{x=0.000..100}}) * ({0} - {{x}}) + ({1} - {{y=0.000..100}}) * ({1} - {{y}}) < {2:.6f}",
                       east, north, share * 100 * 100 / M_PI);
  }

  /// How many values there must be, if a filter has that many chances to guess `guesses` of them.
  static int values_for(double chances, double share, int guesses = 1) {
    return std::lround(kAffinity * std::pow(chances / share, 1.0 / guesses));
  }
  std::string next_name() const { return "f" + std::to_string(load_.attributes.size()); }
  std::string add(Attribute attribute) { return load_.attributes.emplace_back(std::move(attribute)).name; }

  Random random_;
  Load load_{.name = std::string(kWideShape)};
};

}  // namespace

Shape wide_shape(std::uint64_t seed, double fanout) {
  constexpr double kLeastFanOut = 2;  // Fewer matches would need too many distinct values.
  return shape_of(WideLoad(seed).draw(std::max(fanout, kLeastFanOut) / 2e6), seed, fanout);
}

}  // namespace weir::bench::templates
