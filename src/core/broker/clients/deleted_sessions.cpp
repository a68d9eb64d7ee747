#include "core/broker/clients/deleted_sessions.h"

#include <algorithm>

#include "core/broker/clients/deleted_ranks.h"
#include "ports/name_keys.h"

namespace weir {

std::string DeletedSessions::key_of(std::string_view name, bool is_secure) {
  const std::string_view tenant = name.substr(0, is_secure ? name.find('/') : 0);
  return DeletedRanks::key_of(tenant, name).replace(0, kDeletedRankKeys.size(), kDeletedSessionKeys);
}

Directory::Revision DeletedSessions::binding_of(std::string_view name) const {
  const auto found = std::ranges::find(tombstones, name, &Tombstone::name);
  return found == tombstones.end() ? 0 : found->binding;
}

void DeletedSessions::add(const Tombstone& tombstone) {
  if (binding_of(tombstone.name) >= tombstone.binding) return;
  std::erase_if(tombstones, [&](const Tombstone& listed) { return listed.name == tombstone.name; });
  if (tombstones.size() >= kMostInAKey) tombstones.erase(tombstones.begin());
  tombstones.push_back(tombstone);
}

}  // namespace weir
