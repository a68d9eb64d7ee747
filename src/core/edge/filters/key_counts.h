#pragma once

#include "core/edge/filters/use_counts.h"
#include "core/edge/sessions/compiled_filter.h"
#include "matching/summary/tuning.h"

namespace weir {

/// Charges each tenant for the summary entries that its filters at one edge can cause. A summary has entries for each
/// different value that filters name, and each entry is held again by every relay and primary upstream. So a value that
/// one filter names costs ten times as much as a value that a thousand share, which a filter's own Cost cannot show.
///
/// Each tenant is counted as if it were alone, so that its charge tells it nothing of the others. The FilterTable owns
/// this, and keeps a Counted for each filter.
class KeyCounts {
 public:
  static constexpr std::uint64_t kBytesOfAnEntry = summary::kBytesOfAnEntry;

  struct Counted {
    std::uint64_t digest = 0;
    std::unique_ptr<std::uint64_t[]> several;  ///< Null if there is at most one key.
    std::uint32_t count = 0;
    /// What the filter added to the charge when it came, or the share of the one that it replaced if their keys are the
    /// same. A session that is away counts for the shares of its filters.
    std::uint32_t share = 0;

    std::span<const std::uint64_t> keys() const { return {several ? several.get() : &digest, count}; }
  };

  /// By how much the tenant's charge would rise if a filter with those keys took the place of `replaced`, if any.
  std::int64_t growth(const FilterKeys& coming, const Counted* replaced) const;
  /// At least growth(), without reading any count.
  static std::uint64_t most_growth(const FilterKeys& coming) { return kBytesOfAnEntry * coming.hashes.size(); }

  /// These two keep the account's `summary_bytes` and `here.filter_bytes` up to date. Most modifies move only bounds.
  /// The new filter then takes over the keys of the one that it replaces, and nothing is counted.
  Counted add(Account& account, const FilterKeys& coming, Counted* replaced);
  void remove(Account& account, Counted& counted);
  void prefetch(std::span<const std::uint64_t> keys) const;
  /// Fetches the first of what remove() will read.
  void prefetch(const Counted& counted) const {
    if (counted.several)
      weir::prefetch(counted.several.get(), std::min<std::size_t>(counted.count * sizeof(std::uint64_t), 256));
    if (counted.count == 1) uses_.prefetch(counted.digest);
  }

  static bool has_same_keys(const Counted* replaced, const FilterKeys& coming) {
    return replaced && replaced->digest == coming.digest;
  }

 private:
  UseCounts uses_;
};

}  // namespace weir
