#pragma once

#include <cstdint>

namespace weir {

/// How far a missing key in the directory proves that a name or a log never existed. Each member is a generation of the
/// directory, so all are zero until etcd is first rebuilt.
struct NameListing {
  // The Guard sets these six.
  std::uint64_t remembered_since = 0;  ///< Every later rebuild has put back all that any broker remembered.
  std::uint64_t generation = 0;
  std::uint64_t intact_since = 0;  ///< The directory is known to have kept all that was written in this one and since.
  std::uint64_t lost_writes_in = 0, emptied_in = 0;  ///< See directory::Root.
  std::uint64_t placed_since = 0;  ///< Every log that was first placed in this one or since still has a placement.

  /// The latest in which every session group, and every stream, has put its names back. ListingWatcher sets them.
  std::uint64_t groups_listed_in = 0, streams_listed_in = 0;

  bool has_all_sessions() const { return groups_listed_in == generation; }
  bool has_all_publishers() const { return streams_listed_in == generation; }
};

}  // namespace weir
