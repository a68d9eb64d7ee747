// Compares the cost model (src/matching/filter/cost.h) with what filters really take, for as many of each kind as a new
// tenant's quotas admit. The event is chosen to reach as many of them as it can.
//
//     build/bench/dear_filters/dear_filters_bench

#include <fmt/format.h>
#include <malloc.h>

#include <ctime>
#include <functional>

#include "core/tenant/tenant.h"
#include "matching/index/index.h"
#include "matching/summary/summary.h"

namespace weir {
namespace {

using Selector = std::function<std::string(int number)>;

std::string joined(int count, std::string_view between, const Selector& part) {
  std::string text = part(0);
  for (int number = 1; number < count; ++number) text.append(between).append(part(number));
  return text;
}

double heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }
double seconds_since(std::clock_t start) { return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC; }

void measure(std::string_view name, std::size_t string_bytes, const Selector& selector) {
  Event event;
  event.set("note", std::string(string_bytes, 'a')).set("size", std::int64_t{-1});
  const double heap_before = heap_bytes();
  Index index;
  const auto summary = make_summary("unmerged");
  Cost total;
  Work work_if_all_are_reached = 0, work_to_load = 0;
  double loading = 0;
  for (;;) {
    const std::string text = selector(index.size());
    const std::clock_t began = std::clock();
    const Filter filter = *Filter::parse(text);
    const Cost cost = filter.footprint().cost(text.size());
    if (cost.work > kMaxWorkOfAFilter || total.work + cost.work > kDefaultQuotas.most.filter_work ||
        total.bytes + cost.bytes > kDefaultQuotas.most.filter_bytes)
      break;
    total += cost;
    work_to_load += cost.work_to_load();
    work_if_all_are_reached +=
        filter.terms_are_exact() ? kWorkOfAMatch : filter.footprint().work_to_check(string_bytes);
    index.add(filter, 0);
    summary->add(filter);
    loading += seconds_since(began);
  }
  std::vector<std::uint32_t> tags;
  int events = 0;
  const double heap = heap_bytes() - heap_before;
  const std::clock_t began = std::clock();
  for (; seconds_since(began) < 0.3; ++events) {
    tags.clear();
    index.match(event.bytes(), tags);
  }
  fmt::print("{:34} {:6} {:8} {:7} {:7.0f} {:7.2f} {:7.2f} {:11.1f} {:11.1f}\n", name, string_bytes, index.size(),
             total.bytes >> 20, heap / (1 << 20), work_to_load / 1e9, loading, work_if_all_are_reached / 1e3,
             1e6 * seconds_since(began) / events);
}

}  // namespace
}  // namespace weir

int main() {
  using namespace weir;
  fmt::print("{:34} {:>6} {:>8} {:>15} {:>15} {:>23}\n", "", "string", "admitted", "MiB", "s to load", "us an event");
  fmt::print("{:50} {:>7} {:>7} {:>7} {:>7} {:>11} {:>11}\n", "", "model", "real", "model", "real", "model", "real");
  const auto set_of = [](int size, int first) {
    return "size IN (" + joined(size, ",", [=](int member) { return std::to_string(first + member); }) + ")";
  };
  measure("a key, a band and a floor", 32, [](int n) {
    return fmt::format("note IN ('k{}','k{}') AND size BETWEEN {} AND {} AND weight > {}", n % 9973, n % 7919, n,
                       n + 10, n);
  });
  measure("a key of its own each", 32, [](int n) { return fmt::format("size = {}", n); });
  measure("sets of 30,000 new keys", 32, [&](int n) { return set_of(30'000, 30'000 * n); });
  measure("32 alternatives times 1,900", 32, [&](int n) {
    return "(a=1 OR b=1) AND (c=1 OR d=1) AND (e=1 OR f=1) AND (g=1 OR h=1) AND (i=1 OR j=1) AND " + set_of(1900, n);
  });
  measure("300 pairs of alternatives", 32,
          [](int) { return joined(300, " AND ", [](int n) { return fmt::format("(a{0} < 1 OR b{0} > 1)", n); }); });
  measure("one LIKE each", 32, [](int n) { return fmt::format("note LIKE '%x{}%'", n); });
  measure("ranges that all match", 32, [](int n) { return fmt::format("size < {}", n); });
  measure("one NOT each", 32, [](int n) { return fmt::format("NOT (size = {})", n); });
  measure("a range that passes, and a NOT", 32, [](int n) { return fmt::format("size < {} AND note <> 'b'", n); });
  for (const int count : {200, 4000}) {
    measure(fmt::format("{} LIKEs each", count), 32, [=](int) {
      return joined(count, " OR ", [](int n) { return fmt::format("note LIKE '%{}%'", std::string(33 + n % 3, '_')); });
    });
  }
  for (const std::size_t string_bytes : {1 << 10, 64 << 10}) {
    measure("one NOT LIKE with 100 wildcards", string_bytes,
            [](int n) { return fmt::format("note NOT LIKE '%{}{}%'", std::string(100, '_'), n); });
  }
}
