#include "match/split.h"

#include <algorithm>
#include <numeric>

namespace weir::match {
namespace {

constexpr std::size_t kRows = std::tuple_size_v<Overflow>, kSmallestPart = 6;

using Order = std::array<std::uint8_t, kRows>;
using Costs = std::array<double, kRows>;

/// Counts ranks, which for so few rows is quicker than sorting, having no branch to mispredict.
Order order_by(const Overflow& rows, std::size_t column) {
  std::array<float, kRows> bounds;
  for (std::size_t i = 0; i < kRows; ++i) bounds[i] = rows[i].row.rounded[column];
  Order order;
  for (std::size_t i = 0; i < kRows; ++i) {
    std::size_t rank = 0;
    for (std::size_t j = 0; j < i; ++j) rank += bounds[j] <= bounds[i];
    for (std::size_t j = i + 1; j < kRows; ++j) rank += bounds[j] < bounds[i];
    order[rank] = i;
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
    for (std::size_t size = kSmallestPart; size <= kRows - kSmallestPart; ++size)
      if (const double cost = front[size] + back[kRows - size]; cost < best_cost)
        best_cost = cost, best_order = order, best_size = size;
  }
  unsigned part = 0;
  for (std::size_t i = best_size; i < kRows; ++i) part |= 1u << best_order[i];
  // Moving a row costs a cache miss.
  return 2 * best_size > kRows ? part : part ^ ((1u << kRows) - 1);
}

}  // namespace weir::match
