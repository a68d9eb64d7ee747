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

bool has_too_many_widenings(const Tenant& tenant) {
  std::size_t bytes = tenant.entitlement.size();
  for (const Widening& widening : tenant.widenings)
    bytes += widening.before.size() + widening.at.size() * sizeof(Offset);
  return tenant.widenings.size() > (bytes > kMostBytesOfWidenings ? kLeastWideningsKept : kMostWideningsKept);
}

}  // namespace

bool is_widening(const std::string& before, const std::string& after) {
  return before != after && lies_within(before, after);
}

bool may_admit_more(const std::string& before, const std::string& after) {
  return before != after && (lies_within(before, after) || !lies_within(after, before));
}

void forget_trimmed_widenings(Tenant& tenant, const std::vector<Offset>& trimmed) {
  std::vector<Widening>& widenings = tenant.widenings;
  while (widenings.size() >= kLeastWideningsKept &&
         std::ranges::equal(widenings.front().at, trimmed, std::less_equal()))
    widenings.erase(widenings.begin());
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
  tenant.widenings.push_back({before, offsets, tenant.entitlement_version});
  if (!has_too_many_widenings(tenant)) return {};
  return {Code::quota_exceeded,
          "nothing was changed: the streams still keep events from before too many widenings of this entitlement. "
          "Repeat this once they are trimmed, which takes as long as `keep`, or as any session stays away"};
}

EarlierEntitlements::EarlierEntitlements(const Tenant& tenant) {
  std::vector<Earlier> all;
  for (const auto& [before, at, next_version] : with_versions(tenant))
    all.push_back({next_version - 1, Restriction::parse(before, SelectorOrigin::stored), at});
  oldest_first_ = std::make_shared<const std::vector<Earlier>>(std::move(all));
}

bool EarlierEntitlements::accept(std::size_t stream, Offset offset, EventView event) const {
  const auto reaches = [&](const std::vector<Offset>& until) {
    return stream < until.size() && offset <= until[stream];
  };
  const auto point = std::ranges::find_if(points_, reaches, &WideningPoint::until);
  for (const auto& [version, entitlement, until] : *oldest_first_)
    if (reaches(until) || (point != points_.end() && version >= point->version))
      return entitlement && entitlement->accepts(event);
  return true;
}

}  // namespace weir
