#include "core/broker/clients/deleted_ranks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/split_mix.h"
#include "ports/name_keys.h"

namespace weir {

std::string DeletedRanks::key_of(std::string_view tenant, std::string_view name) {
  // Every broker must choose the same key, so the hash has no secret. Collisions affect only the tenant that made them.
  std::uint64_t hash = 0;
  for (const unsigned char letter : name) hash = SplitMix::scramble(hash + letter);
  return fmt::format("{}{}/{}", kDeletedRankKeys, hash % kKeysForATenant, tenant);
}

wire::Rank DeletedRanks::rank_of(std::string_view name) const {
  const auto found = std::ranges::find(deletions, name, &Deletion::name);
  return found == deletions.end() ? wire::kNoRank : found->rank;
}

void DeletedRanks::note(std::string_view name, wire::Rank rank) {
  std::erase_if(deletions, [name](const Deletion& deletion) { return deletion.name == name; });
  if (deletions.size() >= kMostInAKey) {
    highest_dropped = std::max(highest_dropped, deletions.front().rank);
    deletions.erase(deletions.begin());
  }
  deletions.push_back({std::string(name), rank});
}

}  // namespace weir
