#pragma once

#include <string>
#include <vector>

#include "protocol/client/opening.h"

namespace weir {

/// The directory's record of the gateways' sessions that were last deleted. A session's own rank is
/// deleted with it, so only this can stop a late request of a lower rank from creating the session again.
///
/// A tenant's names are spread over a fixed number of keys, each of which keeps its latest deletions. So the directory
/// does not grow with the number of deletions, and nothing has to be cleaned up. A rank that is older than a deletion
/// which its key has dropped may create no session, since that deletion may have been of the same name.
struct DeletedRanks {
  static constexpr std::size_t kKeysForATenant = 64, kMostInAKey = 32;

  struct Deletion {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    wire::Rank rank = wire::kNoRank;
  };

  static constexpr int kFieldNumbers[] = {1, 2};
  std::vector<Deletion> deletions;  ///< The oldest is first.
  wire::Rank highest_dropped = wire::kNoRank;

  /// The key that would list this session. `tenant` is empty in a cluster without security.
  static std::string key_of(std::string_view tenant, std::string_view name);

  /// Returns kNoRank if the name is not listed.
  wire::Rank rank_of(std::string_view name) const;
  void note(std::string_view name, wire::Rank rank);
};

}  // namespace weir
