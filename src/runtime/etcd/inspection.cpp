#include "runtime/etcd/inspection.h"

#include <algorithm>

#include "runtime/etcd/messages.h"

namespace weir::etcd {
namespace {

/// A transaction may be lost in an election, so members are asked again. A late answer to any round still counts.
constexpr int kRounds = 5;
constexpr Duration kBetweenRounds = 1s, kInspectionTimeout = kRounds * kBetweenRounds;
/// The page that has the quota is long, so it is not read for a member that holds less than this.
constexpr std::uint64_t kLeastQuota = 8 << 20;

}  // namespace

void judge_certificate(DirectoryMember& member, std::chrono::seconds left) {
  constexpr std::chrono::days kNotice{30};
  const std::string advice = "; renew it with weir plan";
  if (left <= 0s) {
    member.trouble = "has a certificate that has expired, so no broker can connect to it again" + advice;
  } else if (left <= kNotice) {
    const auto hours = std::chrono::ceil<std::chrono::hours>(left).count();
    member.warning = "has a certificate that expires within " + std::to_string(hours) + " hours" + advice;
  }
}

Inspection::Inspection(http::Client& http, const Members& members, std::string key, Done done)
    : http_(http), members_(members), key_(std::move(key)), done_(std::move(done)), findings_(members.size()) {}

void Inspection::start() { ask_all(kRounds); }

void Inspection::ask_all(int rounds_left) {
  if (std::ranges::all_of(findings_, &Finding::is_final)) return;
  for (std::size_t member = 0; member < findings_.size(); ++member) {
    if (findings_[member].is_final) continue;
    if (rounds_left > 0) {
      ask_status(member);
    } else {
      conclude(member, findings_[member].trouble);
    }
  }
  http_.after(kBetweenRounds, [self = shared_from_this(), rounds_left] { self->ask_all(rounds_left - 1); });
}

void Inspection::ask_status(std::size_t member) {
  const auto on_response = [self = shared_from_this(), member](int status, std::string_view body) {
    Finding& finding = self->findings_[member];
    if (finding.is_final) return;
    if (status != 200) {
      // The first call may have gone over a connection to a process that has since been restarted.
      ++finding.failed_calls;
      if (finding.failed_calls == 1) return self->ask_status(member);
      return self->conclude(member, status == 0 ? "does not answer" : "answers with an error");
    }
    if (const std::string alarm = alarm_in(body); !alarm.empty())
      return self->conclude(member, "reports the alarm " + alarm);
    if (!has_leader(body)) {
      finding.trouble = "has no leader";
      return;
    }
    finding.trouble = "answers, but commits nothing: it lags, its disk is stalled, or it is cut off from the others";
    if (const std::uint64_t in_use = bytes_in_use(body); in_use >= kLeastQuota)
      return self->ask_for_quota(member, in_use);
    self->ask_to_commit(member);
  };
  http_.send({members_[member], "/v3/maintenance/status", "{}", kInspectionTimeout}, on_response);
}

void Inspection::ask_for_quota(std::size_t member, std::uint64_t in_use) {
  const auto on_page = [self = shared_from_this(), member, in_use](int, std::string_view page) {
    if (const double quota = quota_in(page); quota > 0 && in_use > 0.8 * quota) {
      self->findings_[member].warning =
          "has used " + std::to_string(static_cast<int>(100 * in_use / quota)) +
          "% of its space, and failover stops when that is full; raise --quota-backend-bytes";
    }
    self->ask_to_commit(member);
  };
  http_.send({members_[member], "/metrics", "", kBetweenRounds}, on_page);
}

void Inspection::ask_to_commit(std::size_t member) {
  const std::string request = failing_swap_request(key_);
  http_.send({members_[member], "/v3/kv/txn", request, kInspectionTimeout},
             [self = shared_from_this(), member](int status, std::string_view) {
               if (status == 200) self->conclude(member, "");
             });
}

void Inspection::conclude(std::size_t member, std::string trouble) {
  if (findings_[member].is_final) return;
  findings_[member].is_final = true;
  findings_[member].trouble = std::move(trouble);
  if (!std::ranges::all_of(findings_, &Finding::is_final)) return;
  std::vector<DirectoryMember> members;
  for (std::size_t index = 0; index < findings_.size(); ++index) {
    members.push_back({members_[index].text(), findings_[index].trouble, findings_[index].warning});
    // A member that does not answer may have been given another certificate since it last did.
    const auto left = http_.validity_left_at(members_[index]);
    if (left && members.back().trouble.empty()) judge_certificate(members.back(), *left);
  }
  done_(std::move(members));
}

}  // namespace weir::etcd
