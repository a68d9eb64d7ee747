#include "bench/generator/workload/template_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/check.h"

namespace weir::bench::templates {
namespace {

/// Filters favour popular values less than events do.
constexpr double kSkewOfFilters = 1.25;
/// How far a modify may move a number, as a share of its range.
constexpr double kNudge = 0.01;

double number_in(std::string_view text) {
  double number = 0;
  WEIR_CHECK(std::from_chars(text.begin(), text.end(), number).ec == std::errc{});
  return number;
}

int decimals_in(std::string_view number) {
  const std::size_t point = number.find('.');
  return point == number.npos ? 0 : number.size() - point - 1;
}

bool skip(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

/// Takes the text before the first `end` that is not within square brackets, or else all of it, and drops the `end`.
std::string_view take_until(std::string_view& text, char end) {
  std::size_t length = 0;
  for (int depth = 0; length < text.size() && (depth > 0 || text[length] != end); ++length)
    depth += (text[length] == '[') - (text[length] == ']');
  const std::string_view taken = text.substr(0, length);
  text.remove_prefix(std::min(length + 1, text.size()));
  return taken;
}

std::string_view alphabet_of(char letter) {
  if (letter == 'a') return "abcdefghijklmnopqrstuvwxyz";
  if (letter == 'A') return "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  return letter == 'd' ? "0123456789" : "0123456789abcdef";
}

class Expansion {
 public:
  Expansion(const Vocabulary& vocabulary, Random identity, Random version, std::string& out)
      : vocabulary_(vocabulary), identity_(identity), version_(version), out_(out) {}

  void write(std::string_view pattern, int number, std::string_view value = {}) {
    while (!pattern.empty()) {
      const char next = pattern.front();
      pattern.remove_prefix(1);
      if (next == '[')
        group(take_until(pattern, ']'), number);
      else if (next != '{')
        out_ += next;
      else if (skip(pattern, "#}"))
        out_ += std::to_string(number);
      else if (skip(pattern, "@}"))
        out_ += value;
      else
        field(take_until(pattern, '}'));
    }
  }

 private:
  void group(std::string_view text, int number) {
    if (skip(text, "?")) {
      std::vector<std::string_view> choices;
      while (!text.empty()) choices.push_back(take_until(text, '|'));
      return write(choices[identity_.below(choices.size())], number);
    }
    const std::string_view head = take_until(text, '|'), separator = take_until(text, '|');
    if (const std::size_t dots = head.find(".."); dots != head.npos) {
      const int times = identity_.between(number_in(head.substr(0, dots)), number_in(head.substr(dots + 2)));
      for (int i = 0; i < times; ++i) {
        if (i > 0) out_ += separator;
        write(text, i);
      }
      return;
    }
    const std::vector<std::string>& values = vocabulary_.values.at(head);
    const int spared = identity_.below(values.size());
    for (int i = 0; i + 1 < std::ssize(values); ++i) {
      if (i > 0) out_ += separator;
      write(text, i, values[i + (i >= spared)]);
    }
  }

  void field(std::string_view text) {
    Random& random = skip(text, "~") ? version_ : identity_;
    if (text.size() < 2 || text[1] != '=') return draw(text, random);
    const std::size_t start = out_.size();
    draw(text.substr(2), random);
    variable(text[0]) = out_.substr(start);
  }

  void draw(std::string_view text, Random& random) {
    if (text.size() == 1) {
      out_ += variable(text[0]);
    } else if (text[1] == '+') {
      const std::string& base = variable(text[0]);
      print(number_in(base) + constant(text.substr(2)), decimals_in(base));
    } else if (text[1] == '*') {
      const std::string_view alphabet = alphabet_of(text[0]);
      for (int left = number_in(text.substr(2)); left > 0; --left) out_ += alphabet[random.below(alphabet.size())];
    } else if (text.ends_with('?')) {
      print(constant(text), decimals_in(text));
    } else if (text.find("..") != text.npos) {
      draw_number(text, random);
    } else {
      const std::vector<std::string>& values = vocabulary_.values.at(take_until(text, ':'));
      const std::string_view value = values[skewed_rank(random, values.size(), kSkewOfFilters)];
      const std::size_t from = text.empty() ? 0 : static_cast<std::size_t>(number_in(take_until(text, ':')));
      out_ += value.substr(from, text.empty() ? value.size() : static_cast<std::size_t>(number_in(text)));
    }
  }

  void draw_number(std::string_view range, Random& random) {
    const bool is_logarithmic = skip(range, "log ");
    const std::string_view first = range.substr(0, range.find(".."));
    const double least = number_in(first), most = number_in(range.substr(first.size() + 2));
    const double place = (1 - kNudge) * random.uniform() + kNudge * version_.uniform();
    print(is_logarithmic ? least * std::pow(most / least, place) : least + place * (most - least), decimals_in(first));
  }

  double constant(std::string_view text) const {
    return number_in(text) * (text.ends_with('?') ? vocabulary_.looseness : 1);
  }
  void print(double number, int decimals) { fmt::format_to(std::back_inserter(out_), "{:.{}f}", number, decimals); }
  std::string& variable(char letter) { return variables_.at(letter - 'a'); }

  const Vocabulary& vocabulary_;
  Random identity_, version_;
  std::string& out_;
  std::array<std::string, 26> variables_;
};

}  // namespace

void expand(std::string_view pattern, const Vocabulary& vocabulary, Random identity, Random version, int number,
            std::string& out) {
  Expansion(vocabulary, identity, version, out).write(pattern, number);
}

}  // namespace weir::bench::templates
