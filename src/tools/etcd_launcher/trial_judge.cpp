#include "tools/etcd_launcher/trial_judge.h"

#include <algorithm>
#include <filesystem>
#include <limits>

#include "tools/etcd_launcher/election_timeout.h"

namespace weir::launcher {
namespace {

namespace fs = std::filesystem;

/// How long a member's keys may disagree with the others' although it has their whole log. It may still be applying
/// that log, or compacting.
constexpr Duration kLongestDisagreement = 5s;
/// How long a member may go without accepting an entry that the leader has for it. One whose log has forked from the
/// leader's, below its own commit index, never does.
constexpr Duration kLongestStall = 10s;
/// A voting member whose trial has shown nothing either way for this long is started as it is.
constexpr Duration kLongestTrial = 60s;

}  // namespace

TrialJudge::Outcome TrialJudge::run_trial(const Bootstrap& bootstrap, const LogEnd& log, ShownLog& shown,
                                          bool has_leader) {
  const std::uint64_t member = log.member;
  TrialRun trial(config_, bootstrap);
  TrialClock clock;
  Instant deadline = clock.read() + kLongestTrial, differing_since = kNever;
  Instant leader_awaited_until = has_leader ? clock.read() + kElectionWait : Instant();
  std::optional<Leader> first_leader;
  std::uint64_t match = 0;
  const Instant began_at = clock.read();
  Instant advanced_at = began_at, measured_at = began_at, answered_at = kNever;
  for (wait_a_moment(); trial.state() == TrialRun::State::running; wait_a_moment()) {
    const auto own_list = api_.members_at(config_.self);
    if (own_list) answered_at = std::min(answered_at, clock.read());
    const auto is_us_voting = [&](const ListedMember& listed) { return listed.id == member && !listed.is_learner; };
    const bool is_voter = own_list && std::ranges::any_of(*own_list, is_us_voting);
    const Survey survey = api_.survey();
    const std::optional<Leader>& leader = survey.leader;
    if (!leader) {
      // The trial may have followed a leader meanwhile, and so have forked from a member that waits.
      const std::optional<LogEnd> latest = survey.notices.empty() ? std::nullopt : read_log_end(config_.data);
      if (latest && latest->member == member) shown.log = *latest;
      api_.answer_notices(survey.notices, shown.comparison);
      if (own_list && has_never_served(*own_list) && !trial.has_reached_majority() &&
          survey.must_give_way(config_.self.name, log))
        return Outcome::has_rival;
      // A member that has been left alone goes back to waiting, where the next to start can compare logs with it.
      const bool is_left_alone = is_voter && log.term > 1 && survey.is_alone();
      const bool is_in_doubt = is_voter && shown.comparison.is_in_doubt(survey);
      if (!survey.is_anyone_serving && !is_left_alone && !is_in_doubt) advanced_at = clock.read();
      if (!trial.has_reached_majority()) deadline = clock.read() + kLongestTrial;
      if (!is_voter || clock.read() <= leader_awaited_until) continue;
      // No leader is visible if all members are in trial runs, or if this one leads. A forked history shows only
      // after an election.
      if (trial.has_reached_majority()) {
        const bool is_sole_voter = std::ranges::count(*own_list, false, &ListedMember::is_learner) == 1;
        const Keys keys = is_sole_voter ? Keys::agree : compare_keys(0, std::numeric_limits<std::uint64_t>::max());
        if (keys == Keys::agree || (keys == Keys::unknown && clock.read() > deadline)) return Outcome::healthy;
      }
      // A member whose etcd is starting is out of reach, so a trial that is alone allows it as long as its own took.
      const Duration longest_stall = is_left_alone ? kLongestStall + (answered_at - began_at) : kLongestStall;
      // Stopping the trial lets the others elect a leader, which can judge our data.
      if (clock.read() - advanced_at > longest_stall) return Outcome::interrupted;
      if (clock.read() - measured_at > kLongestStall) {
        if (is_election_timeout_too_short(config_)) return Outcome::interrupted;
        measured_at = clock.read();
      }
      waits_.report("out of the clients' sight, until it is part of a majority and has another member's keys");
      continue;
    }
    if (is_voter && clock.read() > deadline) return Outcome::healthy;
    leader_awaited_until = clock.read() + kElectionWait;
    const ListedMember* listed = leader->find(own_url_);
    if (!listed || listed->id != member) return Outcome::interrupted;
    if (listed->is_learner) {  // etcd refuses to promote it until it has nearly caught up.
      if (const auto refusal = api_.promote(*leader, member)) {
        waits_.report("to be promoted: " + *refusal);
      } else {
        os::log("etcd_rejoined", config_.self.name + " has caught up, and votes again");
      }
      deadline = clock.read() + kLongestTrial;
      continue;
    }
    if (!first_leader) {
      first_leader = leader;
      advanced_at = clock.read();
    }
    if (!own_list && clock.read() > deadline) return Outcome::healthy;
    if (match != listed->match || listed->awaits_snapshot || !own_list) advanced_at = clock.read();
    match = listed->match;
    // `match` alone is not enough. A member whose commit index is beyond the leader's reports it as matched, although
    // it accepts no entries.
    const bool is_following = match >= first_leader->commit && (!is_voter || trial.has_reached_majority());
    if (!is_following && clock.read() - advanced_at > kLongestStall) return Outcome::differs;
    if (!is_voter || !is_following) continue;

    const Keys keys = compare_keys(first_leader->revision, leader->revision);
    if (keys == Keys::agree) return Outcome::healthy;
    if (keys == Keys::differ) differing_since = std::min(differing_since, clock.read());
    if (keys == Keys::differ && clock.read() - differing_since > kLongestDisagreement) return Outcome::differs;
  }
  return trial.state() == TrialRun::State::failed ? Outcome::failed : Outcome::interrupted;
}

/// Finds what the log's end cannot show: damaged values, and a history that forked from the others' long ago. The
/// trial has been sent everything up to revision `sent`, and the leader was at `latest` a moment ago.
TrialJudge::Keys TrialJudge::compare_keys(std::uint64_t sent, std::uint64_t latest) {
  const std::optional<KeysHash> ours = api_.hash_at(config_.self, 0);
  if (!ours) return Keys::unknown;
  if (ours->revision < sent) return Keys::differ;
  Keys keys = ours->revision > latest ? Keys::differ : Keys::unknown;
  // Agreement with one member is enough, since a member that disagrees may be the damaged one.
  for (const Member& other : config_.others) {
    std::optional<KeysHash> theirs = api_.hash_at(other, ours->revision);
    // An idle etcd compacts up to its latest revision, and then takes no request that names it.
    if (!theirs) theirs = api_.hash_at(other, 0);
    if (!theirs || !theirs->is_comparable_with(*ours)) continue;
    if (theirs->hash == ours->hash) return Keys::agree;
    keys = Keys::differ;
  }
  return keys;
}

bool TrialJudge::starts_on_an_empty_folder() {
  Config alone = config_;
  alone.others.clear();
  alone.has_closed_peer_port = false;
  alone.cluster += "-self-test";
  alone.data /= "self-test";
  std::error_code ignored;
  fs::remove_all(alone.data, ignored);
  bool has_started = false;
  {
    TrialRun trial(alone, Bootstrap::found(alone));
    for (const Instant deadline = now() + kLongestTrial; !has_started && now() < deadline; wait_a_moment()) {
      if (trial.state() != TrialRun::State::running) break;
      has_started = api_.members_at(alone.self).has_value();
    }
  }
  fs::remove_all(alone.data, ignored);
  return has_started;
}

}  // namespace weir::launcher
