#include "matching/filter/dimension_counts.h"

#include <algorithm>

#include "base/shrink.h"
#include "matching/filter/constraint_view.h"

namespace weir {
namespace {

/// The hash of a dimension is odd, and that of a combination even.
std::uint64_t bytes_for_hash(std::uint64_t hash) {
  constexpr std::uint64_t kBytesOfACombination = 1024;
  return hash % 2 ? DimensionCounts::kBytesOfADimension : kBytesOfACombination;
}

}  // namespace

DimensionCounts::Hashes DimensionCounts::hashes_of(Bytes encoded_terms) {
  Hashes hashes;
  for (Reader in(encoded_terms); !in.empty();) {
    std::uint64_t combination = 0;
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      const ConstraintView constraint = ConstraintView::read(in);
      const std::uint64_t kind =
          constraint.length << 16 | static_cast<int>(constraint.facet) << 8 | constraint.keys.empty();
      const Bytes name = constraint.attribute;
      hashes.push_back(keyed_hash(name.size() <= kMaxPlainKeyBytes ? text_key(name) : keyed_hash(name), kind) | 1);
      combination += hashes.back();
    }
    hashes.push_back(2 * combination);
  }
  std::sort(hashes.begin(), hashes.end());
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

void DimensionCounts::add(const Hashes& dimensions) {
  for (const std::uint64_t dimension : dimensions)
    if (uses_[dimension]++ == 0) all_bytes_ += bytes_for_hash(dimension);
}

void DimensionCounts::remove(const Hashes& dimensions) {
  for (const std::uint64_t dimension : dimensions) {
    if (--uses_.at(dimension) > 0) continue;
    uses_.erase(dimension);
    all_bytes_ -= bytes_for_hash(dimension);
  }
  shrink_if_sparse(uses_);
}

std::uint64_t DimensionCounts::growth(const Hashes& dimensions) const {
  std::uint64_t after = all_bytes_;
  for (const std::uint64_t dimension : dimensions)
    if (!uses_.contains(dimension)) after += bytes_for_hash(dimension);
  return beyond_ordinary(after) - bytes();
}

std::uint64_t DimensionCounts::beyond_ordinary(std::uint64_t bytes) {
  constexpr std::uint64_t kOrdinaryBytes = 512 << 10;
  return bytes - std::min(bytes, kOrdinaryBytes);
}

}  // namespace weir
