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

/// A widening is kept for as long as any event from before it is. The last few are kept in any case, since a backup or
/// a session's WideningPoint may be a little behind. One that would go beyond the limits is refused.
inline constexpr std::size_t kLeastWideningsKept = 16, kMostWideningsKept = 256, kMostBytesOfWidenings = 1 << 20;

/// `trimmed` has an offset for each stream, or none.
void forget_trimmed_widenings(Tenant& tenant, const std::vector<Offset>& trimmed);

/// Call it when the tenant's entitlement has changed. One that may admit more needs the streams' present offsets.
[[nodiscard]] Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets);

/// One session stayed under that version of its tenant's entitlement up to these offsets.
struct WideningPoint {
  std::uint64_t version = 0;
  std::vector<Offset> until;
};

/// A tenant's widenings, compiled. It never changes, so any thread may use it.
class EarlierEntitlements {
 public:
  explicit EarlierEntitlements(const Tenant& tenant);
  /// The same, as they applied to one session.
  EarlierEntitlements(const EarlierEntitlements& of_tenant, std::vector<WideningPoint> points)
      : oldest_first_(of_tenant.oldest_first_), points_(std::move(points)) {}

  bool accept(std::size_t stream, Offset offset, EventView event) const;

 private:
  struct Earlier {
    std::uint64_t version;
    Result<Restriction> entitlement;
    std::vector<Offset> until;
  };

  std::shared_ptr<const std::vector<Earlier>> oldest_first_;
  std::vector<WideningPoint> points_;
};

}  // namespace weir
