#pragma once

// What the loads share: uneven draws, made-up names, and a way to write text.

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <string>

#include "bench/generator/workload/random.h"

namespace weir::bench::traces {

class Text {
 public:
  template <class... Values>
  void operator()(fmt::format_string<Values...> format, Values&&... values) {
    fmt::format_to(fmt::appender(buffer_), format, std::forward<Values>(values)...);
  }
  /// Calls `item` so many times, with `separator` between the calls.
  template <class Item>
  void join(int count, std::string_view separator, Item item) {
    for (int i = 0; i < count; ++i) {
      if (i > 0) buffer_.append(separator);
      item();
    }
  }
  std::string_view view() const { return {buffer_.data(), buffer_.size()}; }

 private:
  fmt::memory_buffer buffer_;
};

/// A rank below `count`, whose chance falls as (rank + head) to the power of -skew. A larger head flattens the top.
inline int skewed(Random& dice, int count, double skew, double head = 1) {
  const double share = dice.uniform(), power = 1 - skew, end = count + head;
  const double at = skew == 1 ? head * std::pow(end / head, share)
                              : std::pow(std::lerp(std::pow(head, power), std::pow(end, power), share), 1 / power);
  return std::clamp(static_cast<int>(at - head), 0, count - 1);
}

/// A count from 1 to `most` with a long tail. Half are under `median`.
inline int long_tailed(Random& dice, double median, double spread, int most) {
  return static_cast<int>(std::clamp(median * std::exp(spread * dice.normal()) + 0.5, 1.0, 1.0 * most));
}

template <std::size_t N>
const char* one_of(Random& dice, const char* const (&choices)[N], double skew = 1) {
  return choices[skewed(dice, N, skew)];
}

/// The lasting facts about one thing, such as a shop's town. They are the same under every seed.
template <class... Path>
Random facts(Path... path) {
  return Random(0, path...);
}

/// The number of the period of that length which contains the moment.
inline int period(double seconds, double length) { return static_cast<int>(std::max(0.0, seconds) / length); }

/// A word that can be pronounced. Low ranks are short, as common words are.
inline std::string word(int rank) {
  Random dice = facts(rank);
  const int size = (rank < 50 ? 3 : rank < 2000 ? 5 : 7) + dice.below(4);
  std::string text;
  for (int i = 0; i < size; ++i) text += i % 3 == 1 ? "aeiou"[dice.below(5)] : "bcdfghklmnprstvwyz"[dice.below(18)];
  return text;
}

inline std::string hex(std::uint64_t id, std::size_t digits) {
  Random dice = facts(id, digits);
  std::string text(digits, '0');
  for (char& digit : text) digit = "0123456789abcdef"[dice.below(16)];
  return text;
}

inline std::string uuid(std::uint64_t id) {
  std::string text = hex(id, 36);
  for (const int at : {8, 13, 18, 23}) text[at] = '-';
  return text;
}

}  // namespace weir::bench::traces
