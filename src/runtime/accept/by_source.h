#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>

#include "runtime/os/socket.h"

namespace weir::accept {

/// Where a connection comes from, from the coarsest level to the finest: the port that it dialled, the client's network
/// (a /24 or a /48), and the client's host (an IPv4 address or a /64).
using Source = std::array<std::uint64_t, 3>;

Source source_of(std::uint64_t port, const os::Endpoint& remote);

/// A set of connections, grouped by source. It chooses which to serve next and which to drop first, so that one source
/// cannot starve another. Ports get equal shares, then the networks within a port, then the hosts within a network, so
/// an attacker gains nothing by using every address of its network.
///
/// The owner must number connections in order of arrival, and must not add one that is already present. It does no I/O.
class BySource {
 public:
  using Id = std::uint64_t;

  void add(const Source& source, Id id) { add(root_, source, 0, id); }
  /// Does nothing if the connection is not in the set.
  void remove(const Source& source, Id id);

  std::size_t size() const { return root_.ids.size(); }
  bool empty() const { return root_.ids.empty(); }

  /// The oldest connection of the source that has the most. The set must not be empty.
  Id first_to_drop() const;
  /// Returns the newest connection of the next source in round-robin order, and leaves it in the set. Under overload
  /// the newest is the one whose client is least likely to have given up.
  Id next_to_serve();
  /// Whether `one` would still have fewer connections than `other` if it had one more.
  bool has_clearly_fewer(const Source& one, const Source& other) const;

 private:
  /// The negated count, the oldest id, and the key. The part with the lowest rank loses a connection first.
  using Rank = std::tuple<std::int64_t, Id, std::uint64_t>;

  /// All the connections, or those of one port, network or host. Only the root is ever empty.
  struct Group {
    std::set<Id> ids;
    std::map<std::uint64_t, Group> parts;
    std::set<Rank> ranks;  ///< One for each part.
    std::uint64_t last_served = 0;
  };

  static Rank rank_of(const Group& part, std::uint64_t key);
  static void add(Group& group, const Source& source, std::size_t level, Id id);
  static void remove(Group& group, const Source& source, std::size_t level, Id id);

  Group root_;
};

}  // namespace weir::accept
