#include "core/tenant/widenings.h"

namespace weir {

bool is_widening(const std::string& before, const std::string& after) {
  const auto narrow = Restriction::parse(before, SelectorOrigin::stored), wide = Restriction::parse(after);
  if (before == after || !narrow || !wide) return false;
  // Nothing binds more loosely than OR.
  return wide->covers(*narrow) || after.starts_with(before + " OR ") || after.starts_with('(' + before + ") OR ");
}

Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets) {
  // Older events are judged by the oldest that is kept. That is wider than theirs, and never wider than today's.
  constexpr std::size_t kMostKept = 16;
  ++tenant.entitlement_version;
  if (!is_widening(before, tenant.entitlement)) {
    tenant.widenings_in_a_row = 0;
    tenant.widenings.clear();
    return {};
  }
  if (offsets.empty())
    return {Code::unavailable, "nothing was changed, because a wider entitlement needs an answer from every stream"};
  ++tenant.widenings_in_a_row;
  if (tenant.widenings.size() == kMostKept) tenant.widenings.erase(tenant.widenings.begin());
  tenant.widenings.push_back({before, offsets});
  return {};
}

EarlierEntitlements::EarlierEntitlements(const std::vector<Widening>& widenings) {
  for (const auto& [before, at] : widenings)
    oldest_first_.push_back({Restriction::parse(before, SelectorOrigin::stored), at});
}

bool EarlierEntitlements::accept(std::size_t stream, Offset offset, EventView event) const {
  for (const auto& [entitlement, until] : oldest_first_)
    if (stream < until.size() && offset <= until[stream]) return entitlement && entitlement->accepts(event);
  return true;
}

}  // namespace weir
