#pragma once

#include "runtime/http/client.h"
#include "tools/etcd_launcher/comparison.h"
#include "tools/etcd_launcher/config.h"
#include "tools/etcd_launcher/survey.h"

namespace weir::launcher {

/// What a waiting launcher answers, with status 503, to any request at its member's peer port.
inline constexpr std::string_view kSaysEmpty = "waiting with no data", kSaysDamaged = "waiting with damaged data";

/// A checksum of all the keys that one member holds, with their history since the last compaction.
struct KeysHash {
  std::uint64_t revision = 0;
  std::int64_t compacted = 0;
  std::uint64_t hash = 0;

  bool is_comparable_with(const KeysHash& other) const {
    return revision == other.revision && compacted == other.compacted;
  }
};

/// etcd's record of where a member was last planned to run. There is none until some member has been moved.
struct Home {
  std::uint64_t revision = 0;
  std::uint32_t moves = 0;  ///< That plan's Config::moves.
  std::string peer_url;
};

/// One member's database file.
struct Space {
  std::uint64_t member = 0, bytes = 0, bytes_in_use = 0;
  bool has_alarm = false;  ///< Some member has run out, so all refuse writes.
};

/// Makes the launcher's requests to etcd's members. The launcher owns it. Every call blocks, for a few seconds at most
/// for each request. Queries go to peer ports where they can, since a member serves clients only once it has reached a
/// majority.
class EtcdApi {
 public:
  EtcdApi(const Config& config, tls::Context tls)
      : config_(config), http_(std::nullopt, std::move(tls), /*may_be_plain=*/config.plain_peers) {}

  Survey survey();
  /// The list of members as that member knows it, which may be out of date. It is empty if the member does not answer.
  std::optional<std::vector<ListedMember>> members_at(const Member& member);
  /// Nothing if the member does not answer clients.
  std::optional<Standing> standing_of(const Member& member);
  /// The part of a survey that has this name. A frozen member holds it up for less long.
  std::map<std::size_t, std::string> notices();
  /// Sends our own notice to the launchers that show these. It is for a member whose etcd has the peer port.
  void answer_notices(const std::map<std::size_t, std::string>& notices, LogComparison& comparison);
  /// Whether that member serves clients, has a leader, and has certificates.
  bool is_serving_with_tls(const Member& member);
  /// Whether an etcd is running there.
  bool answers_at(const std::string& peer_url);
  /// Revision 0 stands for that member's latest.
  std::optional<KeysHash> hash_at(const Member& member, std::uint64_t revision);
  /// The record for that member's name, or nothing if `asked` does not answer.
  std::optional<Home> read_home(const Member& asked, const Member& member);
  /// Makes the record say what our plan does, unless it has changed since `read` was read. Only a new read shows the
  /// outcome.
  void record_home(const Member& asked, const Member& member, const Home& read);

  /// Returns whether it is this member's turn, which it takes if no other has it.
  bool take_turn_to_restart();
  /// Returns whether this member is now known not to have the turn.
  bool end_turn_to_restart();

  std::optional<Space> own_space();
  /// Gives back the space that this member does not use. It applies nothing meanwhile. Returns whether it succeeded.
  bool defragment();
  std::vector<std::uint64_t> members_with_space_alarms();
  void withdraw_space_alarm(std::uint64_t member);

  // Each of these returns the reason if etcd refuses, and nothing if it succeeds.
  std::optional<std::string> remove(const Leader& leader, std::uint64_t member);
  std::optional<std::string> add_self_as_learner(const Leader& leader);
  std::optional<std::string> promote(const Leader& leader, std::uint64_t member);
  /// Has this member's disk say how far its log is committed, which etcd otherwise flushes only with the next entry.
  /// Returns whether it succeeded.
  bool flush_commit_index();
  /// Has the others call this member's peer port with TLS. Only the list of members shows the outcome.
  void list_self_as_closed(std::uint64_t member);

 private:
  struct Reply {
    int status = 0;  ///< It is zero if no reply came.
    std::string body;
  };

  std::vector<Reply> ask_all(const std::vector<http::Client::Request>& requests);
  Reply ask(const http::Client::Request& request) { return ask_all({request}).front(); }
  std::optional<Leader> confirm_leader(std::size_t index);
  std::optional<std::string> change_members(const Leader& leader, const std::string& verb, const std::string& body);

  const Config& config_;
  http::Client http_;
  /// The timeout for each question of a survey. It is short at first, so that a frozen member does not hold up a
  /// restart, and grows while nobody answers in time.
  Duration timeout_ = 1s;
};

}  // namespace weir::launcher
