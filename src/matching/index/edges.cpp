#include "matching/index/edges.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace weir::match {

// It is only roughly one, and has the number's sign.
double Edges::logarithm(double number) {
  return std::copysign(double(std::bit_cast<std::int64_t>(std::abs(number))), number + 0.0);
}

void Edges::insert(std::size_t at, double edge) {
  edges_.insert(edges_.begin() + at, edge);
  ++size_;
  rebuild();
}

void Edges::erase(std::size_t at) {
  edges_.erase(edges_.begin() + at);
  --size_;
  rebuild();
}

// The ends are left out of the scale, since they may lie far from the rest.
std::size_t Edges::fill_slots(bool is_logarithmic) {
  is_logarithmic_ = is_logarithmic;
  const auto scaled = [&](std::size_t at) { return is_logarithmic ? logarithm(edges_[at]) : edges_[at]; };
  const std::size_t spared = std::min<std::size_t>(size_ / 8, 2);
  origin_ = scaled(spared);
  scale_ = (kSlots - 2) / (scaled(size_ - 1 - spared) - origin_);
  if (!std::isnormal(scale_) || !std::isfinite(origin_)) origin_ = scale_ = 0;
  in_earlier_slots_.assign(kSlots, 0);
  for (const double edge : all()) ++in_earlier_slots_[slot_of(edge)];
  const std::size_t most = std::ranges::max(in_earlier_slots_);
  for (std::uint16_t sum = 0; std::uint16_t & count : in_earlier_slots_) sum += std::exchange(count, sum);
  return most;
}

void Edges::rebuild() {
  constexpr std::size_t kFewInASlot = 3;
  edges_.resize(size_);
  if (size_ == 0) return;
  std::size_t most = fill_slots(false);
  if (most > kFewInASlot) {
    const std::size_t if_logarithmic = fill_slots(true);
    most = if_logarithmic < most ? if_logarithmic : fill_slots(false);
  }
  first_step_ = std::bit_floor(most);
  edges_.resize(size_ + 2 * first_step_, NAN);
}

// All the numbers take each step together, so that none waits for its own last load.
void Edges::place(std::span<const double> numbers, std::uint16_t* counts) const {
  const double* const edges = edges_.data();
  for (std::size_t i = 0; i < numbers.size(); ++i)
    counts[i] = in_earlier_slots_[slot_of(numbers[i])] * !std::isnan(numbers[i]);
  for (std::size_t step = first_step_; step > 0; step /= 2)
    for (std::size_t i = 0; i < numbers.size(); ++i)
      counts[i] += step & -std::size_t{edges[counts[i] + step - 1] <= numbers[i]};
}

}  // namespace weir::match
