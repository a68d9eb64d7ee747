#include "matching/index/split.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace weir::match {
namespace {

constexpr std::size_t kRows = std::tuple_size_v<Overflow>, kSmallestPart = 6;

/// The most even sizes come first, so that they win ties.
constexpr std::size_t kSizes[] = {8, 9, 7, 10, kSmallestPart, kRows - kSmallestPart};

using Order = std::array<std::uint8_t, kRows>;
using Costs = std::array<double, kRows>;

/// Counts ranks, which for so few rows is quicker than sorting, having no branch to mispredict.
Order order_by(const Overflow& rows, std::size_t side) {
  std::array<Word, kRows> words;
  for (std::size_t i = 0; i < kRows; ++i) words[i] = rows[i].box[side];
  Order order;
  for (int i = 0; i < int{kRows}; ++i) {
    unsigned rank = words.back() < words[i];
    for (int other = 0; other < int{kFanout}; ++other)
      rank += (words[other] < words[i]) | ((words[other] == words[i]) & (other < i));
    order[rank] = i;
  }
  return order;
}

/// For each size that a part may have, the cost of a part made of that many rows from `next` on.
template <class Iterator>
Costs part_costs(const Overflow& rows, Iterator next, const Selectivity& selectivity) {
  Costs costs;
  Box hull = rows[*next].box;
  for (std::size_t size = 2; size <= kRows - kSmallestPart; ++size) {
    hull = united(hull, rows[*++next].box);
    if (size >= kSmallestPart) costs[size] = selectivity.of(hull) * size;
  }
  return costs;
}

}  // namespace

unsigned choose_split(const Overflow& rows, const Selectivity& selectivity) {
  Order best_order;
  std::iota(best_order.begin(), best_order.end(), 0);
  std::size_t best_size = kRows / 2;
  double best_cost = INFINITY;
  for (std::size_t side = 0; side < selectivity.sides; ++side) {
    const Order order = order_by(rows, side);
    const Costs front = part_costs(rows, order.begin(), selectivity),
                back = part_costs(rows, order.rbegin(), selectivity);
    for (const std::size_t size : kSizes)
      if (const double cost = front[size] + back[kRows - size]; cost < best_cost) {
        best_cost = cost;
        best_order = order;
        best_size = size;
      }
  }
  unsigned part = 0;
  for (std::size_t i = best_size; i < kRows; ++i) part |= 1u << best_order[i];
  // The smaller part moves, because moving a row costs a cache miss.
  return 2 * best_size > kRows ? part : part ^ ((1u << kRows) - 1);
}

}  // namespace weir::match
