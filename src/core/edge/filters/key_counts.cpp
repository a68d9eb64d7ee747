#include "core/edge/filters/key_counts.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "matching/summary/tuning.h"

namespace weir {
namespace {

/// The charge for a key that occurs in so many terms. It follows the number of boxes that a merged summary allows under
/// one value.
std::int64_t bytes_of_key(std::size_t terms) {
  static const std::vector<std::uint8_t> kBoxes = [] {
    constexpr summary::Tuning kTuning;
    std::vector<std::uint8_t> boxes = {0};
    while (boxes.back() < kTuning.max_boxes)
      boxes.push_back(std::min<std::size_t>(boxes.size(), std::ceil(kTuning.boxes_per_root * std::sqrt(boxes.size()))));
    return boxes;
  }();
  return KeyCounts::kBytesOfAnEntry * kBoxes[std::min(terms, kBoxes.size() - 1)];
}

}  // namespace

std::int64_t KeyCounts::growth(const FilterKeys& keys, const Counted* replaced) const {
  if (has_same_keys(replaced, keys)) return 0;
  const auto sorted = [](std::span<const std::uint64_t> hashes) {
    std::vector<std::uint64_t> copy(hashes.begin(), hashes.end());
    if (!std::ranges::is_sorted(copy)) std::ranges::sort(copy);
    return copy;
  };
  const std::vector<std::uint64_t> coming = sorted(keys.hashes),
                                   going = replaced ? sorted(replaced->keys()) : sorted({});
  std::int64_t bytes = 0;
  for (auto comes = coming.begin(), goes = going.begin(); comes != coming.end() || goes != going.end();) {
    const std::uint64_t key = goes == going.end() || (comes != coming.end() && *comes < *goes) ? *comes : *goes;
    std::int64_t change = 0;
    for (; comes != coming.end() && *comes == key; ++comes) ++change;
    for (; goes != going.end() && *goes == key; ++goes) --change;
    const std::int64_t uses = uses_.of(key);
    bytes += bytes_of_key(uses + change) - bytes_of_key(uses);
  }
  return bytes;
}

KeyCounts::Counted KeyCounts::add(Account& account, const FilterKeys& coming, Counted* replaced) {
  if (has_same_keys(replaced, coming)) return std::exchange(*replaced, {.share = replaced->share});
  std::uint64_t bytes = 0;
  for (const std::uint64_t key : coming.hashes) {
    const std::uint32_t uses = uses_.add(key);
    bytes += bytes_of_key(uses) - bytes_of_key(uses - 1);
  }
  account.summary_bytes += bytes;
  account.here.filter_bytes += bytes;
  Counted counted{.digest = coming.digest, .count = std::uint32_t(coming.hashes.size()), .share = std::uint32_t(bytes)};
  if (counted.count > 1) {
    counted.several = std::make_unique_for_overwrite<std::uint64_t[]>(counted.count);
    std::ranges::copy(coming.hashes, counted.several.get());
  }
  return counted;
}

void KeyCounts::remove(Account& account, Counted& counted) {
  prefetch(counted.keys());
  std::uint64_t bytes = 0;
  for (const std::uint64_t key : counted.keys()) {
    const std::uint32_t uses = uses_.remove(key);
    bytes += bytes_of_key(uses + 1) - bytes_of_key(uses);
  }
  counted = {};
  WEIR_CHECK(account.summary_bytes >= bytes);
  account.summary_bytes -= bytes;
  account.here.filter_bytes -= bytes;
}

void KeyCounts::prefetch(std::span<const std::uint64_t> keys) const {
  constexpr std::size_t kMost = 64;
  for (const std::uint64_t key : keys.first(std::min(keys.size(), kMost))) uses_.prefetch(key);
}

}  // namespace weir
