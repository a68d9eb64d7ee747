#include "tools/etcd_launcher/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <sstream>
#include <tuple>

namespace weir::launcher {
namespace {

constexpr std::string_view kForkedFrom = "forked from", kAgreesWith = "agrees with";

std::string subject_of(const std::string& name, std::uint64_t commit, std::uint64_t fingerprint) {
  return fmt::format("{} {} {}", commit, fingerprint, name);
}

std::string verdict_line(const std::string& subject, bool has_forked) {
  return fmt::format("{} {}\n", has_forked ? kForkedFrom : kAgreesWith, subject);
}

/// A notice's second line.
struct Subject {
  explicit Subject(const std::string& notice) {
    std::istringstream(notice.substr(kSaysComparing.size())) >> commit >> fingerprint >> name >> last_term >>
        last_index >> latest_term;
  }
  std::string text() const { return subject_of(name, commit, fingerprint); }
  /// Of two forked logs, the one with the later term goes first. A fingerprint has the term in its upper half.
  bool goes_before(const Subject& other) const {
    return std::tie(fingerprint, name) > std::tie(other.fingerprint, other.name);
  }

  std::uint64_t commit = 0, fingerprint = 0;
  std::string name;
  std::uint64_t last_term = 0, last_index = 0, latest_term = 0;
};

/// Whether this log lacks an entry that the other member has committed, although Raft says that it must have it.
bool lacks_what_it_must_have(const LogEnd& log, const Subject& other, bool are_two_a_majority) {
  if (other.fingerprint == 0) return false;
  const std::uint64_t ours = log.fingerprint_at(other.commit);
  if (log.index >= other.commit && (ours == 0 || ours == other.fingerprint)) return false;
  // A leader's entries come after all that was committed in earlier terms.
  if (log.term > other.latest_term) return true;
  // Nor can a log that lacks any of that win an election.
  return are_two_a_majority && std::tie(log.term, log.index) >= std::tie(other.last_term, other.last_index);
}

bool says_forked_from(const std::string& notice, const Subject& subject) {
  return notice.find(verdict_line(subject.text(), true)) != notice.npos;
}

bool any_tells_of_fork(const std::map<std::size_t, std::string>& notices) {
  return std::ranges::any_of(notices,
                             [](const auto& entry) { return entry.second.find(kForkedFrom) != std::string::npos; });
}

}  // namespace

std::string LogComparison::own_subject() const {
  return subject_of(config_.self.name, log_.commit, log_.fingerprint_at(log_.commit));
}

std::string LogComparison::notice() const {
  std::string text = fmt::format("{}{} {} {} {}\n", kSaysComparing, own_subject(), log_.term, log_.index,
                                 std::max(log_.term, log_.latest_term));
  for (const auto& [other, verdict] : verdicts_) text += verdict_line(verdict.subject, verdict.has_forked);
  return text;
}

bool LogComparison::read_notice(std::size_t other, const std::string& notice) {
  notices_[other] = notice;
  const std::uint64_t commit = Subject(notice).commit, theirs = Subject(notice).fingerprint;
  const std::string subject = subject_of(config_.others[other].name, commit, theirs);
  const bool says_forked = notice.find(verdict_line(own_subject(), true)) != notice.npos;
  const bool has_verdict = says_forked || notice.find(verdict_line(own_subject(), false)) != notice.npos;
  if (commit <= log_.commit) {
    const std::uint64_t ours = log_.fingerprint_at(commit);
    verdicts_[other] = {subject, (ours != 0 && theirs != 0 && ours != theirs) || (says_forked && commit < log_.commit)};
  } else if (lacks_what_it_must_have(log_, Subject(notice), config_.others.size() <= 2)) {
    verdicts_[other] = {subject, true};
  } else if (has_verdict) {
    verdicts_[other] = {subject, says_forked};
  }
  return has_verdict;
}

void LogComparison::receive(const std::string& notice) {
  if (!notice.starts_with(kSaysComparing)) return;
  const Subject subject(notice);
  const auto sender = std::ranges::find(config_.others, subject.name, &Member::name);
  if (sender == config_.others.end()) return;
  const std::size_t other = sender - config_.others.begin();
  // It votes already, so it need not learn a verdict that is ours to give.
  if (read_notice(other, notice) || subject.commit <= log_.commit) compared_.insert(other);
}

bool LogComparison::has_forked_from(std::size_t other) const {
  const auto verdict = verdicts_.find(other);
  return verdict != verdicts_.end() && verdict->second.has_forked;
}

bool LogComparison::is_claimed_by_a_rival(std::size_t other, const Survey& survey) const {
  const auto theirs = notices_.find(other);
  if (theirs == notices_.end()) return false;
  return std::ranges::any_of(notices_, [&](const auto& entry) {
    const auto& [rival, rivals] = entry;
    const Presence presence = survey.others[rival];
    const bool goes_first = presence == Presence::has_data ||
                            (presence == Presence::comparing && Subject(rivals).goes_before(Subject(notice())));
    return has_forked_from(rival) && goes_first && !says_forked_from(rivals, Subject(theirs->second)) &&
           !says_forked_from(theirs->second, Subject(rivals));
  });
}

bool LogComparison::should_start_last(const Survey& survey) const {
  if (config_.others.size() != 2 || compared_.size() != 2 || any_tells_of_fork(notices_)) return false;
  const std::size_t behind = Subject(notices_.at(0)).commit < Subject(notices_.at(1)).commit ? 0 : 1;
  const Subject other(notices_.at(behind)), ahead(notices_.at(1 - behind));
  if (other.last_index == 0 || std::max(log_.index, other.last_index) >= ahead.commit) return false;
  return survey.others[behind] == Presence::has_data || other.name < config_.self.name;
}

bool LogComparison::have_all_forked(const Survey& survey) const {
  if (config_.others.size() < 2) return false;
  for (std::size_t other = 0; other < survey.others.size(); ++other) {
    // One that is empty now has come to the same conclusion sooner.
    const bool is_there = survey.others[other] == Presence::comparing || survey.others[other] == Presence::empty;
    if (!is_there || !has_forked_from(other)) return false;
    for (std::size_t earlier = 0; earlier < other; ++earlier)
      if (!says_forked_from(notices_.at(other), Subject(notices_.at(earlier)))) return false;
  }
  return true;
}

LogComparison::Step LogComparison::consider(const Survey& survey) {
  for (const auto& [other, notice] : survey.notices) {
    compared_.erase(other);
    if (read_notice(other, notice)) compared_.insert(other);
  }

  const bool knows_of_fork = std::ranges::any_of(verdicts_, [](const auto& entry) { return entry.second.has_forked; });
  std::ptrdiff_t with_us = 1;
  bool is_unfinished = false;
  for (std::size_t other = 0; other < survey.others.size(); ++other) {
    const Presence presence = survey.others[other];
    if (presence != Presence::has_data && presence != Presence::comparing) {
      compared_.erase(other);
      // One that seems empty may be a founder that has not heard from a leader yet, and so may have a vote.
      with_us += presence != Presence::unreachable && !knows_of_fork;
    } else if (compared_.contains(other)) {
      with_us += !has_forked_from(other) && !is_claimed_by_a_rival(other, survey);
    } else {
      is_unfinished = true;
    }
  }
  has_majority_ = with_us >= survey.majority();
  if (have_all_forked(survey)) return Step::give_up_data;
  if (!has_majority_ && knows_of_fork) return Step::stay_apart;
  if (!has_majority_) return is_unfinished ? Step::await_verdict : Step::await_others;
  if (is_unfinished) return Step::await_the_rest;
  return survey.others_can_elect() || should_start_last(survey) ? Step::await_election : Step::start;
}

std::string LogComparison::answer(const std::map<std::size_t, std::string>& notices) {
  for (const auto& [other, notice] : notices) read_notice(other, notice);
  return notice();
}

bool LogComparison::is_in_doubt(const Survey& survey) const {
  // A member that is out of reach may be one whose etcd is slow to start, and that will give us a majority.
  return has_majority_ && any_tells_of_fork(survey.notices) &&
         std::ranges::count(survey.others, Presence::unreachable) == 0;
}

}  // namespace weir::launcher
