#include "core/tenant/widenings.h"

namespace weir {

namespace {

bool lies_within(const std::string& narrow, const std::string& wide) {
  const auto inner = Restriction::parse(narrow, SelectorOrigin::stored);
  const auto outer = Restriction::parse(wide, SelectorOrigin::stored);
  if (!inner || !outer) return false;
  // Nothing binds more loosely than OR.
  return wide.starts_with(narrow + " OR ") || wide.starts_with('(' + narrow + ") OR ") || outer->covers(*inner);
}

std::vector<Widening> with_versions(const Tenant& tenant) {
  std::vector<Widening> widenings = tenant.widenings;
  for (std::size_t index = 0; index < widenings.size() && widenings[index].next_version == 0; ++index)
    widenings[index].next_version = tenant.entitlement_version - (widenings.size() - 1 - index);
  return widenings;
}

}  // namespace

bool is_widening(const std::string& before, const std::string& after) {
  return before != after && lies_within(before, after);
}

bool may_admit_more(const std::string& before, const std::string& after) {
  return before != after && (lies_within(before, after) || !lies_within(after, before));
}

Error note_new_entitlement(Tenant& tenant, const std::string& before, const std::vector<Offset>& offsets) {
  tenant.widenings = with_versions(tenant);
  ++tenant.entitlement_version;
  const bool is_wider = is_widening(before, tenant.entitlement);
  tenant.widenings_in_a_row = is_wider ? tenant.widenings_in_a_row + 1 : 0;
  // The present entitlement applies to every event, and so will this one to earlier events, once it is widened.
  if (!is_wider && lies_within(tenant.entitlement, before)) return {};
  if (offsets.empty())
    return {Code::unavailable, "an entitlement that admits further events needs an answer from every stream"};
  if (tenant.widenings.size() == kMostWideningsKept) tenant.widenings.erase(tenant.widenings.begin());
  tenant.widenings.push_back({before, offsets, tenant.entitlement_version});
  return {};
}

EarlierEntitlements::EarlierEntitlements(const Tenant& tenant) {
  for (const auto& [before, at, next_version] : with_versions(tenant))
    oldest_first_.push_back(
        {next_version - 1,
         std::make_shared<const Result<Restriction>>(Restriction::parse(before, SelectorOrigin::stored)), at});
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
