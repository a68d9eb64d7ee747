#pragma once

#include <array>

#include "base/split_mix.h"
#include "tests/support/random_selectors.h"

namespace weir {

/// Filters of a few random forms, as programs write them, so that plans have tables of every kind.
class FilterFamilies {
 public:
  explicit FilterFamilies(std::uint64_t seed) : random_(seed) {
    for (std::int64_t& count : values_) count = std::int64_t{2} << random_.below(12);
    for (std::uint64_t& form : forms_) form = random_.below(1 << 30);
  }

  std::string selector() {
    SplitMix form(forms_[random_.below(forms_.size())]);
    std::string text = test(form);
    for (auto left = form.next() % 5; left > 0; --left) {
      const std::string first = test(form);
      text += " AND " + (form.next() % 5 ? first : fmt::format("({} OR {})", first, test(form)));
    }
    return text;
  }

  Event event() {
    Event event;
    for (std::size_t i = 0; i < values_.size(); ++i) {
      if (random_.below(16))
        event.set(fmt::format("x{}", i), random_.below(2) ? Value(value(i)) : Value(value(i) + 0.5));
      if (random_.below(16)) event.set(fmt::format("s{}", i), text(i));
      if (random_.below(16)) event.set(fmt::format("id{}", i), kFirstId + value(i));
    }
    return event;
  }

 private:
  static constexpr std::int64_t kFirstId = std::int64_t{1} << 60;

  std::int64_t value(std::size_t i) { return random_.below(values_[i]); }
  std::string text(std::size_t i) { return fmt::format("{}<{}>", i % 2 ? "a longer one " : "", value(i)); }

  std::string test(SplitMix& form) {
    const std::size_t i = form.next() % values_.size(), other = (i + 1) % values_.size();
    const std::int64_t low = value(i), high = low + random_.below(2 + (values_[i] >> form.next() % 8));
    const char* const kTests[] = {"x{0} BETWEEN {2} AND {3}",
                                  "x{0} >= {2} AND x{0} < {3}",
                                  "x{0} > {2} AND x{0} <= {3}.5",
                                  "x{0} NOT BETWEEN {2} AND {3}",
                                  "x{0} > {2}",
                                  "x{0} <= {2}",
                                  "x{0} IN ({2}, {3})",
                                  "x{0} <> {2}",
                                  "s{0} = '{4}'",
                                  "s{0} IN ('{4}', '{5}')",
                                  "s{0} NOT IN ('{4}', '{5}')",
                                  "s{0} LIKE '%<{2}%'",
                                  "s{0} LIKE '%{2}>'",
                                  "s{0} IS NOT NULL",
                                  "id{0} = {6}",
                                  "x{0} BETWEEN x{1} + {2} AND x{1} + {3}.5",
                                  "x{0} - x{1} BETWEEN {2} AND {3}",
                                  "x{0} > x{1} * 1.{2}",
                                  "x{0} * 1.25 - x{1} > {2} AND x{0} * 1.25 - x{1} <= {3}",
                                  "0.{2}1 * x{0} + x{1} < {3}"};
    const std::string first = text(i);
    return fmt::format(fmt::runtime(kTests[form.next() % std::size(kTests)]), i, other, low, high, first, text(i),
                       kFirstId + low);
  }

  RandomSelectors random_;
  std::array<std::int64_t, 4> values_;
  std::array<std::uint64_t, 5> forms_;
};

}  // namespace weir
