#include "core/tenant/widenings.h"

namespace weir {

bool is_widening(const std::string& before, const std::string& after) {
  const auto narrow = Restriction::parse(before, SelectorOrigin::stored), wide = Restriction::parse(after);
  if (before == after || !narrow || !wide) return false;
  // Nothing binds more loosely than OR.
  return wide->covers(*narrow) || after.starts_with(before + " OR ") || after.starts_with('(' + before + ") OR ");
}

Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets) {
  ++tenant.entitlement_version;
  if (!is_widening(before, tenant.entitlement)) {
    tenant.widenings_in_a_row = 0;
    tenant.widenings.clear();
    return {};
  }
  if (offsets.empty()) return {Code::unavailable, "a wider entitlement needs an answer from every stream"};
  ++tenant.widenings_in_a_row;
  if (tenant.widenings.size() == kMostWideningsKept) tenant.widenings.erase(tenant.widenings.begin());
  tenant.widenings.push_back({before, offsets});
  return {};
}

EarlierEntitlements::EarlierEntitlements(const Tenant& tenant) {
  std::uint64_t version = tenant.entitlement_version - tenant.widenings.size();
  for (const auto& [before, at] : tenant.widenings)
    oldest_first_.push_back(
        {version++, std::make_shared<const Result<Restriction>>(Restriction::parse(before, SelectorOrigin::stored)),
         at});
}

EarlierEntitlements::EarlierEntitlements(EarlierEntitlements of_tenant, const std::vector<WideningPoint>& points)
    : oldest_first_(std::move(of_tenant.oldest_first_)) {
  for (const WideningPoint& point : points) {
    const auto earlier = std::ranges::lower_bound(oldest_first_, point.version, {}, &Earlier::version);
    if (earlier == oldest_first_.end()) continue;
    for (std::size_t stream = 0; stream < std::min(earlier->until.size(), point.until.size()); ++stream)
      earlier->until[stream] = std::max(earlier->until[stream], point.until[stream]);
  }
}

bool EarlierEntitlements::accept(std::size_t stream, Offset offset, EventView event) const {
  for (const auto& [version, entitlement, until] : oldest_first_)
    if (stream < until.size() && offset <= until[stream]) return *entitlement && (*entitlement)->accepts(event);
  return true;
}

}  // namespace weir
