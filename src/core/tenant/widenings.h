#pragma once

#include "core/tenant/tenant.h"
#include "matching/filter/restriction.h"

// A wider entitlement takes effect at one offset of each stream, and the tenant's sessions go on. They reconnect, and
// their filters are compiled under the new entitlement. Their fence then puts all live events beyond those offsets, so
// only a replay has to apply the earlier entitlements.

namespace weir {

/// True only if `after` differs from `before`, and accepts every event that it does. It may err toward false.
bool is_widening(const std::string& before, const std::string& after);

/// Call it when the tenant's entitlement has changed. A widening needs the streams' present offsets.
[[nodiscard]] Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets);

/// A tenant's widenings, compiled. It never changes, so any thread may use it.
class EarlierEntitlements {
 public:
  explicit EarlierEntitlements(const std::vector<Widening>& widenings);

  bool accept(std::size_t stream, Offset offset, EventView event) const;

 private:
  struct Earlier {
    Result<Restriction> entitlement;
    std::vector<Offset> until;
  };

  std::vector<Earlier> oldest_first_;
};

}  // namespace weir
