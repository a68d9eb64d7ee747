// What one firm can make every event cost an edge, with filters that are chosen to be dear and a given quota of bytes.
//
//     build/bench/dear_filters/dear_filters_bench

#include <fmt/format.h>

#include <ctime>
#include <functional>

#include "firm/usage.h"
#include "match/index.h"

namespace weir {
namespace {

using Selector = std::function<std::string(int number)>;

std::string joined(int count, std::string_view between, const Selector& part) {
  std::string text = part(0);
  for (int number = 1; number < count; ++number) text.append(between).append(part(number));
  return text;
}

/// Prints the processor time that matching one event takes.
void measure(std::string_view name, std::size_t text_bytes, const Selector& selector) {
  Event event;
  event.set("note", std::string(text_bytes, 'a')).set("size", std::int64_t{-1});
  for (const std::size_t quota : {1 << 20, 64 << 20}) {
    Index index;
    for (std::size_t used = 0;;) {
      const std::string text = selector(index.size());
      if ((used += text.size() + kBytesOfASubscription) > quota) break;
      index.add(*Filter::parse(text), 0);
    }
    std::vector<std::uint32_t> tags;
    int events = 0;
    const std::clock_t began = std::clock();
    for (; std::clock() - began < CLOCKS_PER_SEC / 2; ++events) tags.clear(), index.match(event.bytes(), tags);
    fmt::print("{:44} {:4} B of text {:3} MiB {:7} filters {:12.1f} us an event\n", name, text_bytes, quota >> 20,
               index.size(), 1e6 * (std::clock() - began) / CLOCKS_PER_SEC / events);
  }
}

}  // namespace
}  // namespace weir

int main() {
  using namespace weir;
  const Selector like = [](int n) { return fmt::format("note LIKE '%x{}%'", n); };
  measure("ordinary ranges", 32, [](int n) { return fmt::format("size BETWEEN {} AND {}", n, n + 10); });
  measure("sets of 30,000", 32, [](int n) {
    return "size IN (" + joined(30'000, ",", [n](int member) { return std::to_string(n + 2 * member); }) + ")";
  });
  measure("one LIKE each", 32, like);
  measure("ranges that all match", 32, [](int n) { return fmt::format("size < {}", n); });
  measure("one NOT each", 32, [](int n) { return fmt::format("NOT (size = {})", n); });
  measure("4,000 LIKEs each", 32, [&](int) { return joined(4000, " OR ", like); });
  measure("one NOT LIKE each, with 100 wildcards", 1024,
          [](int n) { return fmt::format("note NOT LIKE '%{}{}%'", std::string(100, '_'), n); });
}
