#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/keyed_hash.h"

namespace weir {

/// Counts the different dimensions that some terms test, such as the numbers of one attribute or its prefixes of one
/// length. An index keeps an axis for each, however few filters use it, and may keep a table for each different
/// combination of them. A filter's own Cost cannot show that memory.
class DimensionCounts {
 public:
  using Hashes = boost::container::small_vector<std::uint64_t, 8>;
  static constexpr std::uint64_t kBytesOfADimension = 4096;

  /// A hash for each dimension of the terms, and one for each term's combination, without repeats.
  static Hashes hashes_of(Bytes encoded_terms);

  void add(const Hashes& dimensions);
  void remove(const Hashes& dimensions);
  /// What they take in one index, leaving out the first few, which are in use anyway.
  std::uint64_t bytes() const { return beyond_ordinary(all_bytes_); }
  /// By how much add() would raise bytes().
  std::uint64_t growth(const Hashes& dimensions) const;

 private:
  static std::uint64_t beyond_ordinary(std::uint64_t bytes);

  boost::unordered_flat_map<std::uint64_t, std::uint32_t, KeyedHash> uses_;
  std::uint64_t all_bytes_ = 0;
};

}  // namespace weir
