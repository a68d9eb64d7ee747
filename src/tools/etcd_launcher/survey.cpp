#include "tools/etcd_launcher/survey.h"

#include <fmt/core.h>

#include <algorithm>

namespace weir::launcher {
namespace {

/// An etcd that is replaying its log looks for a moment as if it had never had a majority.
constexpr Duration kRecheckWait = 200ms;
/// A member that cannot be reached may be about to start, and may have data.
constexpr Duration kWaitForTheRest = 5s;

}  // namespace

const ListedMember* Leader::find(const std::string& peer_url) const {
  const auto found = std::ranges::find(members, peer_url, &ListedMember::peer_url);
  return found == members.end() ? nullptr : &*found;
}

bool Survey::is_alone() const { return std::ranges::count(others, Presence::unreachable) == std::ssize(others); }

bool Survey::others_can_elect() const { return std::ranges::count(others, Presence::has_data) >= majority(); }

std::optional<Duration> Survey::wait_before_founding() const {
  const auto empty = std::ranges::count(others, Presence::empty);
  const auto unreachable = std::ranges::count(others, Presence::unreachable);
  if (empty + unreachable < std::ssize(others) || empty + 1 < majority()) return std::nullopt;
  return unreachable == 0 || proposal ? kRecheckWait : kWaitForTheRest;
}

bool Survey::is_our_turn_to_propose(const std::string& own_name) const { return !proposal && own_name < first_empty; }

bool Survey::has_rival_proposal(const std::string& own_name, std::uint64_t own_id) const {
  return proposal && proposal->from < own_name && proposal->our_id != own_id;
}

bool Survey::must_give_way(const std::string& own_name, const LogEnd& log) const {
  // The entries that found an etcd have the first term. Every leader has a later one, and begins it with an entry.
  return log.term == 1 && has_rival_proposal(own_name, log.member);
}

bool has_never_served(const std::vector<ListedMember>& members) {
  return !members.empty() && std::ranges::none_of(members, &ListedMember::has_served);
}

std::optional<std::string> flaw_in(const LogEnd& log, const Leader& leader, const std::string& own_peer_url) {
  const ListedMember* listed = leader.find(own_peer_url);
  if (!listed || listed->id != log.member) return "its log is not that of a present member";
  if (log.index < listed->match)
    return fmt::format("its log ends at index {}, but it had saved up to {}", log.index, listed->match);
  // Raft gives a leader every committed entry and every entry of its own term. If it lacks one that we have, the others
  // have gone back in time, and gone on from there.
  const bool is_ahead = log.commit > leader.commit || log.term > leader.term ||
                        (log.term == leader.term && log.index > leader.last_index);
  if (is_ahead) return "its log has entries that the majority has lost";
  return std::nullopt;
}

bool is_out_of_step(const Standing& standing, const Leader& leader, const std::string& own_peer_url) {
  const ListedMember* listed = leader.find(own_peer_url);
  if (!listed || listed->awaits_snapshot) return false;
  return standing.hears_leader && standing.term == leader.term && standing.commit != leader.commit;
}

}  // namespace weir::launcher
