#include "matching/index/split.h"

#include <algorithm>
#include <numeric>

namespace weir::match {
namespace {

constexpr std::size_t kRows = std::tuple_size_v<Overflow>, kSmallestPart = 6;

/// The most even sizes come first, so that they win ties.
constexpr std::size_t kSizes[] = {8, 9, 7, 10, kSmallestPart, kRows - kSmallestPart};

using Order = std::array<std::uint8_t, kRows>;
using Costs = std::array<double, kRows>;

/// Counts ranks, which for so few rows is quicker than sorting, having no branch to mispredict.
Order order_by(const Overflow& rows, std::size_t column) {
  std::array<float, kRows> bounds;
  for (std::size_t i = 0; i < kRows; ++i) bounds[i] = rows[i].row.rounded[column];
  Order order;
  for (std::size_t i = 0; i < kRows; ++i) {
    unsigned below = 0, equal = 0;
    for (std::size_t first = 0; first < kFanout; first += 4) {
      const __m128 others = _mm_loadu_ps(&bounds[first]), own = _mm_set1_ps(bounds[i]);
      below |= _mm_movemask_ps(_mm_cmplt_ps(others, own)) << first;
      equal |= _mm_movemask_ps(_mm_cmpeq_ps(others, own)) << first;
    }
    order[count_slots(below | (equal & ((1u << i) - 1))) + (bounds.back() < bounds[i])] = i;
  }
  return order;
}

/// For each size that a part may have, the cost of a part made of that many rows from `next` on.
template <class Iterator>
Costs part_costs(const Overflow& rows, Iterator next, const Odds& odds) {
  Costs costs;
  Row least = rows[*next].row.rounded;
  for (std::size_t size = 2; size <= kRows - kSmallestPart; ++size) {
    const Row& row = rows[*++next].row.rounded;
    for (std::size_t c = 0; c < odds.geometry.bounded(); ++c) least[c] = std::min(least[c], row[c]);
    if (size >= kSmallestPart) costs[size] = odds.of(least) * size;
  }
  return costs;
}

}  // namespace

unsigned choose_split(const Overflow& rows, const Odds& odds) {
  Order best_order;
  std::iota(best_order.begin(), best_order.end(), 0);
  std::size_t best_size = kRows / 2;
  double best_cost = kInfinity;
  for (std::size_t column = 0; column < odds.geometry.bounded(); ++column) {
    const Order order = order_by(rows, column);
    const Costs front = part_costs(rows, order.begin(), odds), back = part_costs(rows, order.rbegin(), odds);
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
