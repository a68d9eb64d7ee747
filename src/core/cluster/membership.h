#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/ids.h"
#include "core/cluster/history.h"

namespace weir {

struct Member {
  static constexpr int kFieldNumbers[] = {1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13,
                                          14, 15, 16, 17, 18, 30, 31, 32, 40, 33, 34, 19};
  std::string name;
  std::uint32_t site = 0;
  std::string peer_address;    ///< HOST:PORT at which other brokers reach it.
  std::string client_address;  ///< HOST:PORT at which clients reach it.
  std::string http_address;
  bool draining = false;  ///< It is given no roles, and hands over those that it has.
  bool retired = false;   ///< Drained and gone for good: it no longer counts as down.
  /// Brokers with the same name here run on one machine, and so may fail together. Empty: it has a machine to itself.
  std::string machine;
  /// Rises whenever the name passes to a process at another address. It is the name's fencing token: a process of an
  /// earlier tenure has been replaced, and nobody may deal with it.
  std::uint32_t tenure = 0;
  std::vector<std::string> former_addresses;  ///< The peer addresses of the name's earlier holders.
  /// A process that has lost the name asks for it again. If the holder is alive, it or a peer refuses by clearing this.
  bool is_challenged = false;
  std::uint64_t joined_in_generation = 0;  ///< How many times etcd had been rebuilt when the name was added.
  /// An operator has recorded that this retired broker is stopped, so it need not confirm a revocation. A process that
  /// runs under the name clears this before it admits anybody.
  bool is_stopped = false;
  std::vector<std::string> stopped_addresses;  ///< Those of `former_addresses` whose process is recorded as stopped.
  bool asks_for_two_sites = false;             ///< Its setting `copies` is two-sites.
  /// To each site, or zero where it is not known. Only the one broker of a site that measures them has any.
  std::vector<std::uint32_t> round_trips_us = {};
  std::string site_name = {};  ///< See Membership::name_of_site().
  /// For each of its session groups, the broker that it has been given to. It is empty if none has been given away.
  std::vector<std::uint32_t> group_homes = {};
  /// Every rank that it had listed in DeletedRanks when an operator last retired it is below this.
  std::uint64_t deleted_ranks_below = 0;
  bool has_handed_on = false;  ///< It has been retired ever since that was set.
  /// An earlier machine with its present address may still be running. See directory::HolderRecord.
  bool has_former_machine_here = false;
  /// The data folder that holds the name, once some machine has been replaced at its present address. Otherwise zero.
  std::uint64_t folder = 0;
  std::uint64_t drill = 0;  ///< The mark that `weir restore --drill` last left in its folder, or zero.
  /// Another member's mark has begun a drill, so this one's next mark belongs to the same, and draws no branch.
  bool is_awaited_in_drill = false;
  /// HOST:PORT at which clients outside the cluster's network reach it, or a balancer that leads to it among others.
  std::string advertised_address = {};

  bool is_in_service() const { return !draining && !retired; }
};

/// The tenure in which a broker last enrolled, as its disk records it.
struct Enrolment {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::uint64_t cluster = 0;  ///< Membership::identity, or zero if the disk records none.
  std::uint32_t tenure = 0;
  bool is_displaced = false;  ///< A later process took the name in that tenure, while this disk's process was running.
  std::string broker;         ///< The broker's name, or empty if the disk records none.

  friend bool operator==(const Enrolment&, const Enrolment&) = default;
};

/// How many sites, streams, lanes and session groups a cluster has. It is fixed when the cluster is created, so that
/// every broker always agrees on what "all streams" means.
struct Shape {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
  std::uint32_t sites = 1;
  std::uint32_t streams = 1;  ///< Stream s serves the publishers of site s % sites.
  std::uint32_t lanes = 1;    ///< The fewest that a site has. See RelayGrid.
  std::uint32_t groups_per_broker = 4;

  /// The stream's place if they are listed site by site.
  std::uint32_t place_by_site(std::uint32_t stream) const {
    const std::uint32_t site = stream % sites;
    return site * (streams / sites) + std::min(site, streams % sites) + stream / sites;
  }

  /// Returns a shape that suits a cluster of this size.
  static Shape suggested(std::uint32_t brokers, std::uint32_t sites);
};

/// How version 0.3.0 stored a timeline. It is only read.
struct OldRestore {
  static constexpr int kFieldNumbers[] = {1, 3};
  std::uint64_t start = 0, last_seen = 0;  ///< The `id` and `last_seen` of the broken LogStart.
};

/// Who is in the cluster. A BrokerId is an index into `members`, which only grows.
struct Membership {
  static constexpr const char* kKey = "membership";  ///< In the directory.
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 10, 30, 31, 32, 33, 34, 36, 37, 38, 39, 70};

  Shape shape;
  std::vector<Member> members;
  /// The cluster's id, chosen at random when the membership is first written. It is needed because another cluster may
  /// have the same names, broker ids and addresses.
  std::uint64_t identity = 0;
  /// Unless it is zero, sessions from before this generation of the directory have been lost along with their names. An
  /// unknown name may be one of those, so it is not taken for a new one unless its client says so. An operator clears
  /// it.
  std::uint64_t names_lost_in = 0;
  std::uint64_t names_cleared_at = 0;  ///< The revision of the directory when that was last done.
  // Restores explains and reads the fields from here to `publishers_cleared_at`.
  /// As `names_lost_in`, for a break. It is the directory's revision when that was reported.
  std::uint64_t names_lost_at = 0;
  std::uint64_t last_reported_break = 0;  ///< The highest LogStart::id of those breaks. Clearing leaves it.
  bool has_lost_publishers = false;  ///< An unknown publisher may have had sequence numbers. An operator clears it.
  OldRestore old_restore = {};
  std::vector<std::uint64_t> old_lone_breaks = {};  ///< `id + last_seen` of each that 0.3.0 found lone afterwards.
  OldRestore old_suspected_restore = {};
  std::uint64_t timeline = 0;
  std::uint64_t last_break_of_streams = 0;  ///< As `last_reported_break`, for `has_lost_publishers`.
  /// A copy of the cluster draws a random *branch*, which TokenCipher makes a key from. These are the branches of this
  /// cluster's ancestors and then its own. The original has none.
  std::vector<std::uint64_t> branches = {};
  std::uint64_t publishers_cleared_at = 0;  ///< As `names_cleared_at`, which version 0.3.0 set only for sessions.

  bool has_lost_names() const { return names_lost_in != 0 || names_lost_at != 0; }
  /// From that revision of the directory on, a name that has no binding is a new one.
  void clear_lost_names(std::uint64_t now) {
    names_lost_in = names_lost_at = 0;
    has_lost_publishers = false;
    names_cleared_at = publishers_cleared_at = std::max(names_cleared_at, now);
  }

  const Member& operator[](BrokerId id) const { return members[raw(id)]; }
  bool has(BrokerId id) const { return raw(id) < members.size(); }
  BrokerId find(std::string_view name) const;

  /// Whether more than half of the brokers that are not retired do.
  bool asks_for_two_sites() const;

  /// Waits before a retry are multiplied by this, because every broker may be retrying at the same one, or at etcd.
  std::uint32_t backoff_factor() const { return 1 + members.size() / 100; }

  std::uint32_t log_count() const { return shape.streams + members.size() * shape.groups_per_broker; }
  bool is_stream(LogId log) const { return raw(log) < shape.streams; }
  /// The broker with which the session group was added to the cluster, and which of that broker's groups it is.
  std::pair<BrokerId, std::uint32_t> origin_of(LogId group) const {
    return {BrokerId{(raw(group) - shape.streams) / shape.groups_per_broker},
            (raw(group) - shape.streams) % shape.groups_per_broker};
  }
  /// The generation of the directory in which the log was added to the cluster.
  std::uint64_t first_generation_of(LogId log) const {
    return is_stream(log) ? 0 : (*this)[origin_of(log).first].joined_in_generation;
  }
  /// The first name that one of its members gives it, or else its number.
  std::string name_of_site(std::uint32_t site) const;
  /// "stream-3" or "sessions-a1-0".
  std::string name_of(LogId log) const;
};

}  // namespace weir
