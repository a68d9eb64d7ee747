#pragma once

#include <string>
#include <vector>

#include "ports/directory.h"

namespace weir {

/// The directory's tombstones for the sessions that were last deleted, which it keeps once it has been rebuilt.
///
/// A rebuild may have missed a session group that later returns. If one of its names has been made again meanwhile, the
/// later binding shows that its record is out of date. Once that session is deleted, only the tombstone shows it.
///
/// As with DeletedRanks, a tenant's names are spread over a fixed number of keys, each of which keeps its latest.
struct DeletedSessions {
  static constexpr std::size_t kMostInAKey = 64;

  struct Tombstone {
    static constexpr int kFieldNumbers[] = {1, 2};
    std::string name;
    Directory::Revision binding = 0;
  };

  static constexpr int kFieldNumbers[] = {1};
  std::vector<Tombstone> tombstones;  ///< The oldest is first.

  /// The key that would list this session. In a secure cluster, its name begins with "TENANT/".
  static std::string key_of(std::string_view name, bool is_secure);

  /// The revision of the binding of the last session of that name that was deleted, or zero if none is listed.
  Directory::Revision binding_of(std::string_view name) const;
  void add(const Tombstone& tombstone);
};

}  // namespace weir
