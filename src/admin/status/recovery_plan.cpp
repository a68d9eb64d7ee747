#include "admin/status/recovery_plan.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace weir::admin {
namespace {

/// A broker that could be given a log, and what it has of that log.
struct Candidate {
  const BrokerHealth* broker;
  LogCopy copy;
};

std::vector<Candidate> candidates_for(const Health& health, const std::string& log) {
  std::vector<Candidate> candidates;
  for (const BrokerHealth& broker : health.brokers) {
    if (!broker.up) continue;
    const auto copy = std::ranges::find(broker.copies, log, &LogCopy::log);
    candidates.push_back({&broker, copy == broker.copies.end() ? LogCopy{} : *copy});
  }
  return candidates;
}

}  // namespace

bool is_working(const Health& health, const std::string& log) {
  return std::ranges::any_of(candidates_for(health, log),
                             [](const Candidate& one) { return one.copy.holds_role() && one.copy.complete; });
}

std::vector<PlannedRecovery> plan_recoveries(const Health& health) {
  std::vector<PlannedRecovery> plan;
  std::map<const BrokerHealth*, int> given;
  for (const std::string& log : health.log_names) {
    const std::vector<Candidate> candidates = candidates_for(health, log);
    if (candidates.empty() || is_working(health, log)) continue;
    std::uint64_t saved = 0;
    for (const Candidate& one : candidates) saved = std::max(saved, one.copy.saved);
    const auto whole_to = [saved](const LogCopy& copy) {
      return copy.recoverable && copy.head >= saved ? copy.head : 0;
    };
    // After a restore, the log can go on from such a copy though a mark shows that it had gone further.
    // It is a holder's, unless another broker had copied more than the holders' backups have.
    const bool has_older_holder = std::ranges::any_of(candidates, [](const Candidate& one) {
      return one.copy.holds_role() && one.copy.head != 0 && one.copy.head >= one.copy.saved;
    });
    const auto older_to = [&](const LogCopy& copy) {
      return (copy.holds_role() || has_older_holder) && copy.head >= saved ? copy.head : 0;
    };
    const Candidate best = std::ranges::max(candidates, {}, [&](const Candidate& one) {
      const std::pair older(older_to(one.copy), older_to(one.copy) != 0 && one.copy.holds_role());
      return std::tuple(whole_to(one.copy), !one.broker->draining, older, one.copy.history_bytes, one.copy.holds_role(),
                        !one.copy.log.empty(), -given[one.broker]);
    });
    ++given[best.broker];
    const auto shorter_to = [&](const Candidate& one) {
      return one.copy.head < best.copy.head ? older_to(one.copy) : 0;
    };
    const Candidate next = std::ranges::max(candidates, {}, shorter_to);
    const bool empty = whole_to(best.copy) == 0;
    plan.push_back({log, best.broker->name, empty, best.copy.holds_role() || older_to(best.copy) != 0,
                    empty && shorter_to(next) != 0 ? next.broker->name : ""});
  }
  return plan;
}

}  // namespace weir::admin
