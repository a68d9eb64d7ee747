#include "tools/etcd_launcher/comparison.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <sstream>

namespace weir::launcher {
namespace {

std::string subject_of(const std::string& name, std::uint64_t commit, std::uint64_t fingerprint) {
  return fmt::format("{} {} {}", commit, fingerprint, name);
}

std::string verdict_line(const std::string& subject, bool has_forked) {
  return fmt::format("{} {}\n", has_forked ? "forked from" : "agrees with", subject);
}

}  // namespace

std::string LogComparison::own_subject() const {
  return subject_of(config_.self.name, log_.commit, log_.fingerprint_at(log_.commit));
}

std::string LogComparison::notice() const {
  std::string text = std::string(kSaysComparing) + own_subject() + '\n';
  for (const auto& [other, verdict] : verdicts_) text += verdict_line(verdict.subject, verdict.has_forked);
  return text;
}

bool LogComparison::read_notice(std::size_t other, const std::string& notice) {
  std::uint64_t commit = 0, theirs = 0;
  std::istringstream(notice.substr(kSaysComparing.size())) >> commit >> theirs;
  const std::string subject = subject_of(config_.others[other].name, commit, theirs);
  const bool says_forked = notice.find(verdict_line(own_subject(), true)) != notice.npos;
  const bool has_verdict = says_forked || notice.find(verdict_line(own_subject(), false)) != notice.npos;
  if (commit <= log_.commit) {
    const std::uint64_t ours = log_.fingerprint_at(commit);
    verdicts_[other] = {subject, ours != 0 && theirs != 0 && ours != theirs};
  } else if (has_verdict) {
    verdicts_[other] = {subject, says_forked};
  }
  return has_verdict;
}

LogComparison::Step LogComparison::consider(const Survey& survey) {
  std::set<std::size_t> unfinished;
  for (const auto& [other, notice] : survey.notices)
    if (!read_notice(other, notice)) unfinished.insert(other);

  const bool knows_of_fork = std::ranges::any_of(verdicts_, [](const auto& entry) { return entry.second.has_forked; });
  std::ptrdiff_t with_us = 1;
  for (std::size_t other = 0; other < survey.others.size(); ++other) {
    const Presence presence = survey.others[other];
    const auto verdict = verdicts_.find(other);
    if (unfinished.contains(other) || (verdict != verdicts_.end() && verdict->second.has_forked)) continue;
    // One that seems empty may be a founder that has not heard from a leader yet, and so may have a vote.
    with_us += knows_of_fork ? presence == Presence::has_data || presence == Presence::comparing
                             : presence != Presence::unreachable;
  }
  if (!unfinished.empty()) return with_us < survey.majority() ? Step::await_verdict : Step::await_the_rest;
  if (with_us < survey.majority()) return knows_of_fork ? Step::stay_apart : Step::await_others;
  return survey.others_can_elect() ? Step::await_election : Step::start;
}

}  // namespace weir::launcher
