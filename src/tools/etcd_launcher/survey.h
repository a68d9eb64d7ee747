#pragma once

// What a starting member finds out about the others, and what it concludes. There is no I/O here.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "tools/etcd_launcher/wal.h"

namespace weir::launcher {

/// What answers at another member's peer port.
enum class Presence {
  unreachable,
  empty,      ///< A launcher that has no data, or an etcd that has never been part of a majority.
  damaged,    ///< A launcher whose data etcd will not start on.
  comparing,  ///< A launcher that has data, and has not started etcd on it yet.
  has_data,
};

/// One entry in etcd's own list of members.
struct ListedMember {
  std::uint64_t id = 0;
  std::string name, peer_url;
  bool has_served = false;  ///< It has announced its client address, which it does once it first reaches a majority.
  bool is_learner = false;
  std::uint64_t match = 0;  ///< The last index that it told the present leader it had saved. Zero if it has not said.
  bool awaits_snapshot = false;
  bool has_closed_peer_port = false;  ///< etcd lists it with HTTPS, though `peer_url` is as Config::url_of() gives it.
};

/// What the leader reports, just after a majority has confirmed that it leads.
struct Leader {
  std::size_t other = 0;  ///< Its index in Config::others.
  std::uint64_t term = 0, commit = 0, last_index = 0;
  std::uint64_t revision = 0;  ///< The revision of the key-value store.
  std::vector<ListedMember> members;
  std::uint32_t moves = 0;  ///< Its own Config::moves.

  /// Null if no member has that address.
  const ListedMember* find(const std::string& peer_url) const;
};

/// Where a running member stands in Raft, by its own account.
struct Standing {
  std::uint64_t term = 0, commit = 0;
  bool hears_leader = false;
  bool knows_leader = false;  ///< That may be the member itself.

  bool operator==(const Standing&) const = default;
};

/// A token begins with this, which no member's name contains.
inline constexpr char kTokenMark = '.';

/// Another member runs an etcd that has never had a majority, and is waiting for us to found it together.
struct Proposal {
  std::string from;   ///< That member's name.
  std::string token;  ///< Drawn at random for each founding, so that no member of an earlier etcd fits into this one.
  std::uint64_t our_id = 0;
};

/// The result of asking every other member once.
struct Survey {
  std::vector<Presence> others;
  std::optional<Leader> leader;
  bool is_anyone_serving = false;    ///< Another member answers clients, as it does once it has been in a majority.
  std::optional<Proposal> proposal;  ///< That of the member whose name sorts first, if there are several.
  std::string first_empty;           ///< The name that sorts first among the others that have no data, if any.
  std::map<std::size_t, std::string> notices;  ///< What those that are comparing say, by their index in `others`.

  /// How many members, ourselves included, are a majority.
  std::ptrdiff_t majority() const { return (std::ssize(others) + 1) / 2 + 1; }
  bool is_alone() const;
  /// Whether enough of the others are running to elect a leader without us.
  bool others_can_elect() const;
  /// Returns how long the survey must stay like this before a member with no data may help to found a new etcd. Returns
  /// nothing if it must not, because some member has data or too few are known to have none.
  std::optional<Duration> wait_before_founding() const;
  /// Whether it is for us to draw the token. The other founders wait for our proposal then.
  bool is_our_turn_to_propose(const std::string& own_name) const;
  /// Whether a member that has never been in a majority must give up its own attempt to found an etcd for another's.
  bool has_rival_proposal(const std::string& own_name, std::uint64_t own_id) const;
  /// The same for a member that is started on this log. Only the log can tell that it has never been in a majority:
  /// while etcd replays a log, it lists its first members as if none had served.
  bool must_give_way(const std::string& own_name, const LogEnd& log) const;
};

/// The same place with HTTPS.
inline std::string secured(std::string_view url) { return "https" + std::string(url.substr(url.find(':'))); }

/// Whether these are the members of an etcd that has never had a majority, as far as the one that lists them knows.
bool has_never_served(const std::vector<ListedMember>& members);

/// Returns why this Raft log is unfit for the leader's cluster, or nothing if it shows no fault. The member must
/// have been stopped since before the leader was asked.
std::optional<std::string> flaw_in(const LogEnd& log, const Leader& leader, const std::string& own_peer_url);

/// Whether a running member hears this leader and yet has not committed what the leader has. If it stays like that, its
/// log has forked. The member must have been asked before the leader.
bool is_out_of_step(const Standing& standing, const Leader& leader, const std::string& own_peer_url);

}  // namespace weir::launcher
