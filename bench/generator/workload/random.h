#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <boost/random/normal_distribution.hpp>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/split_mix.h"

namespace weir::bench {

inline std::uint64_t scramble(std::uint64_t bits) { return SplitMix::scramble(bits); }

/// A generator that costs nothing to seed, so that each filter and each client can have a sequence of its own.
class Random {
 public:
  using result_type = std::uint64_t;

  /// Different paths under one seed give unrelated sequences.
  template <class... Path>
  explicit Random(std::uint64_t seed, Path... path) : state_(scramble(seed + kStep)) {
    ((state_ = scramble(state_ + kStep * (1 + static_cast<std::uint64_t>(path)))), ...);
  }

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return ~result_type{0}; }
  result_type operator()() { return scramble(state_ += kStep); }

  double uniform() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double uniform(double least, double most) { return least + uniform() * (most - least); }
  double log_uniform(double least, double most) { return least * std::exp(uniform() * std::log(most / least)); }
  double normal() { return boost::random::normal_distribution<>()(*this); }
  double exponential() { return -std::log1p(-uniform()); }
  bool chance(double probability) { return uniform() < probability; }
  int below(std::size_t count) { return static_cast<int>((((*this)() >> 32) * count) >> 32); }
  int between(int least, int most) { return least + below(most - least + 1); }

 private:
  static constexpr std::uint64_t kStep = SplitMix::kStep;
  std::uint64_t state_;
};

/// Draws an index with given weights, in constant time.
using Weighted = boost::random::discrete_distribution<int, double>;

/// Shares that add up to one and fall off as a power of the rank, flattened at the head by `offset`.
inline std::vector<double> zipf_shares(int count, double exponent, double offset) {
  std::vector<double> shares(count);
  double total = 0;
  for (int rank = 0; rank < count; ++rank) {
    shares[rank] = std::pow(rank + 1 + offset, -exponent);
    total += shares[rank];
  }
  for (double& share : shares) share /= total;
  return shares;
}

}  // namespace weir::bench
