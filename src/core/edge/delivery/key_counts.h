#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/sparse_array.h"
#include "core/tenant/account.h"
#include "matching/filter/filter.h"

namespace weir {

/// Charges each tenant for the summary entries that its filters at one edge can cause. A summary has entries for each
/// different value that filters name, and each entry is held again by every relay and primary upstream. So a value that
/// one filter names costs ten times as much as a value that a thousand share, which a filter's own Cost cannot show.
///
/// A *key* here is one value in terms of one form. A term with no set has its bounds as its key. Each tenant is counted
/// as if it were alone, so that its charge tells it nothing of the others. The FilterTable owns this, and numbers the
/// filters.
class KeyCounts {
 public:
  /// The memory for one entry at a broker that is the edge, a relay and a primary at once.
  /// journal/filter-costs.md has the measurements.
  static constexpr std::uint64_t kBytesOfAnEntry = 1536;
  static constexpr std::uint32_t kNoFilter = UINT32_MAX;

  /// By how much the tenant's charge would rise if `filter` took the place of the filter numbered `replaced`.
  std::int64_t growth(const Account& account, const Filter& filter, std::uint32_t replaced = kNoFilter) const;

  /// These two keep the account's `summary_bytes` and `here.filter_bytes` up to date.
  void add(std::uint32_t number, Account& account, const Filter& filter, std::uint32_t replaced = kNoFilter);
  void remove(std::uint32_t number, Account& account);

  /// What a filter added to the charge when it came, or the share of the one that it replaced if their keys are the
  /// same. A session that is away counts for the shares of its filters.
  std::uint64_t share(std::uint32_t number) const { return number < filters_.end() ? filters_[number].share : 0; }
  std::size_t spare_bytes() const { return filters_.spare_bytes(); }

 private:
  using Keys = boost::container::small_vector<std::uint64_t, 1>;  ///< Hashes, ascending.
  using Uses = boost::unordered_flat_map<std::uint64_t, std::uint32_t>;

  struct Counted {
    Keys keys;
    std::uint64_t share = 0;
  };

  static Keys keys_of(const Account& account, const Filter& filter);

  boost::unordered_flat_map<const Account*, Uses> tenants_;
  SparseArray<Counted> filters_;  ///< A filter without keys has no place.
};

}  // namespace weir
