#include "core/edge/filters/edge_indexes.h"

namespace weir {

const EdgeIndexes::Tenant* EdgeIndexes::find(const Account* account) const {
  const auto found = std::ranges::find(tenants_, account, &Tenant::account);
  return found == tenants_.end() ? nullptr : &*found;
}

IndexUpdater& EdgeIndexes::for_new_filters_of(const Account* account) {
  const Tenant* const tenant = find(account);
  return all_[tenant && !tenant->is_returning ? tenant->index : 0];
}

IndexUpdater& EdgeIndexes::holding(FilterVersion version) {
  for (std::size_t index = 1; index < all_.size(); ++index)
    if (all_[index].has(version)) return all_[index];
  return all_.front();
}

/// An index that is used again may still have versions of its last tenant, but only ones that match nothing.
std::size_t EdgeIndexes::least_used_index() {
  std::size_t least = 1;
  for (std::size_t index = 2; index <= kMostSeparate; ++index)
    if (tenants_in(index) < tenants_in(least)) least = index;
  if (least == all_.size()) all_.emplace_back(clock_, marker_);
  return least;
}

bool EdgeIndexes::separate(Account& account, Instant now) {
  const bool is_new = !find(&account);
  Tenant& tenant = is_new ? tenants_.emplace_back(Tenant{&account, least_used_index()}) : *find_to_change(&account);
  tenant.costly_at = now;
  if (std::exchange(tenant.is_returning, false) || is_new) tenant.next_to_move = 0;
  return is_new;
}

void EdgeIndexes::review(Instant now) {
  for (Tenant& tenant : tenants_) {
    if (!tenant.account->time.has_time_for_events(now) && !tenant.is_returning) tenant.costly_at = now;
    if (tenant.is_returning || now - tenant.costly_at < kCalmBeforeReturning) continue;
    tenant.is_returning = true;
    tenant.next_to_move = 0;
  }
  std::erase_if(tenants_,
                [](const Tenant& tenant) { return tenant.is_returning && tenant.next_to_move == kNoVersion; });
}

void EdgeIndexes::note_live(const Account* account) {
  if (Tenant* const tenant = find_to_change(account)) tenant->may_be_live = true;
}

void EdgeIndexes::note_all_behind(const Account* account) {
  if (Tenant* const tenant = find_to_change(account)) tenant->may_be_live = false;
}

std::vector<const Account*> EdgeIndexes::take_those_beside_one_behind() {
  Sources with_one_behind = 0;
  for (const Tenant& tenant : tenants_)
    if (!tenant.may_be_live) with_one_behind |= source_of(tenant.index);
  std::vector<const Account*> accounts;
  for (Tenant& tenant : tenants_)
    if (with_one_behind & source_of(tenant.index) && std::exchange(tenant.may_be_live, false))
      accounts.push_back(tenant.account);
  return accounts;
}

EdgeIndexes::Sources EdgeIndexes::sources_of(const Account* account) const {
  const Tenant* const tenant = find(account);
  if (!tenant) return BorrowedIndexes::kOwn;
  return source_of(tenant->index) | (tenant->is_in_shared_index() ? BorrowedIndexes::kOwn : 0);
}

EdgeIndexes::Sources EdgeIndexes::sources_for_live_events() const {
  Sources sources = BorrowedIndexes::kOwn;
  for (const Tenant& tenant : tenants_)
    if (tenant.may_be_live) sources |= source_of(tenant.index);
  return sources;
}

}  // namespace weir
