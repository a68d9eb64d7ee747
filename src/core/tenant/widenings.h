#pragma once

#include "core/tenant/tenant.h"
#include "matching/filter/restriction.h"

// A wider entitlement takes effect at one offset of each stream, and the tenant's sessions go on. They reconnect, and
// their filters are compiled under the new entitlement. Their fence then puts all live events beyond those offsets, so
// only a replay has to apply the earlier entitlements.

namespace weir {

/// True only if `after` differs from `before`, and accepts every event that it does. It may err toward false.
bool is_widening(const std::string& before, const std::string& after);

/// False only if `before` accepts every event that `after` does, and the change is no widening.
bool may_admit_more(const std::string& before, const std::string& after);

/// Call it when the tenant's entitlement has changed. One that may admit more needs the streams' present offsets.
[[nodiscard]] Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets);

/// One session stayed under that version of its tenant's entitlement up to these offsets.
struct WideningPoint {
  std::uint64_t version = 0;
  std::vector<Offset> until;
};

/// Older events are judged by the oldest that is kept. That is wider than theirs, and never wider than today's.
inline constexpr std::size_t kMostWideningsKept = 16;

/// A tenant's widenings, compiled. It never changes, so any thread may use it.
class EarlierEntitlements {
 public:
  explicit EarlierEntitlements(const Tenant& tenant);
  /// The same, as they applied to one session.
  EarlierEntitlements(EarlierEntitlements of_tenant, const std::vector<WideningPoint>& points);

  bool accept(std::size_t stream, Offset offset, EventView event) const;

 private:
  struct Earlier {
    std::uint64_t version;
    std::shared_ptr<const Result<Restriction>> entitlement;
    std::vector<Offset> until;
  };

  std::vector<Earlier> oldest_first_;
};

}  // namespace weir
