// Which filters were in force when, and so what a session may get and what it is owed.
//
// When a process dies, some first few of its unanswered changes have taken effect, and nobody is told how many. So the
// judge tries each possibility, and convicts only if none explains all that the session went on to see.

#include <fmt/format.h>

#include <algorithm>

#include "sim/check/checkers.h"

namespace weir::sim {
namespace {

/// A change that took effect.
struct Version {
  const Change* change;
  Moment effective;  ///< Its acknowledgement; or, lacking one, when the next process had the session.
};

struct Explanation {
  std::map<SubscriptionId, std::vector<Version>> versions;

  bool live(SubscriptionId id) const {
    const auto found = versions.find(id);
    return found != versions.end() && found->second.back().change->op != ChangeOp::unsubscribe;
  }

  Code deserved(const Change& change) const {
    if (change.malformed) return Code::invalid_filter;
    if (change.op == ChangeOp::subscribe) return live(change.id) ? Code::duplicate_subscription : Code::ok;
    return live(change.id) ? Code::ok : Code::unknown_subscription;
  }

  std::vector<SubscriptionId> accepting(const Fact& fact) const {
    std::vector<SubscriptionId> ids;
    for (const auto& [id, all] : versions)
      if (all.back().change->filter.accepts(fact)) ids.push_back(id);
    return ids;
  }
};

class Judge {
 public:
  Judge(const History& history, const SessionLife& session, bool finished)
      : history_(history), session_(session), finished_(finished && !session.over) {
    for (const SessionTenure& tenure : session.tenures)
      for (const Receipt& receipt : tenure.receipts) {
        Moment& first = first_received_.emplace(receipt.serial, receipt.at).first->second;
        first = std::min(first, receipt.at);
      }
  }

  /// The complaint against the explanation that went furthest, if none fits.
  std::optional<Violation> verdict() { return explain(0, {}) ? std::nullopt : std::optional(complaint_); }
  std::size_t owed() const { return owed_; }

 private:
  bool explain(std::size_t index, Explanation explanation) {
    if (index == session_.tenures.size()) return debts_paid(explanation);
    const SessionTenure& tenure = session_.tenures[index];
    auto change = tenure.changes.begin();
    const auto answers_fit = [&](Moment before) {
      for (; change != tenure.changes.end() && change->answered < before; ++change)
        if (!answer_fits(*change, explanation)) return false;
      return true;
    };
    for (const Receipt& receipt : tenure.receipts)
      if (!answers_fit(receipt.at) || !receipt_fits(receipt, explanation)) return false;
    if (!answers_fit(kNotYet)) return false;

    if (explain(index + 1, explanation)) return true;
    return tenure.opened != kNotYet && explain_unanswered(index, change - tenure.changes.begin(), explanation);
  }

  /// Tries the explanations in which at least one of the tenure's changes, from `first` on, took effect.
  bool explain_unanswered(std::size_t index, std::size_t first, Explanation explanation) {
    const auto& changes = session_.tenures[index].changes;
    for (auto change = changes.begin() + first; change != changes.end(); ++change) {
      if (explanation.deserved(*change) != Code::ok) continue;
      // It may have been refused, and later ones have taken effect all the same.
      if (may_lack_memory(*change) && explain_unanswered(index, change - changes.begin() + 1, explanation)) return true;
      explanation.versions[change->id].push_back({&*change, next_opening(index)});
      if (explain(index + 1, explanation)) return true;
    }
    return false;
  }

  bool may_lack_memory(const Change& change) const {
    return change.op != ChangeOp::unsubscribe &&
           std::ranges::any_of(history_.memory_shortages, [&](const auto& shortage) {
             return change.answered > shortage.first && change.sent <= shortage.second;
           });
  }

  Moment next_opening(std::size_t index) const {
    while (++index < session_.tenures.size())
      if (session_.tenures[index].opened != kNotYet) return session_.tenures[index].opened;
    return kNotYet;
  }

  bool answer_fits(const Change& change, Explanation& explanation) {
    const Code deserved = explanation.deserved(change);
    // A change with two things wrong with it may be refused for either.
    const bool excused =
        (change.code == Code::disk_full && history_.disk_was_full) ||
        (change.code == Code::quota_exceeded && may_lack_memory(change)) ||
        (change.malformed && change.code == explanation.deserved({{}, change.op, change.id}) && change.refused());
    if (change.code != deserved && !excused)
      return complain(change.answered, "exact", fmt::format("{} deserved {}", change.describe(), name_of(deserved)));
    if (change.acknowledged()) explanation.versions[change.id].push_back({&change, change.answered});
    return true;
  }

  bool receipt_fits(const Receipt& receipt, const Explanation& explanation) {
    if (!receipt.intact) return true;
    const Publication& event = history_.events[receipt.serial];
    const std::vector<SubscriptionId> accepting = explanation.accepting(event.fact);
    if (!accepting.empty() && std::ranges::is_permutation(accepting, receipt.subscriptions)) return true;
    return complain(receipt.at, "exact",
                    fmt::format("got {} @{} for [{}], but [{}] accept it", event.describe(), receipt.at,
                                fmt::join(receipt.subscriptions, " "), fmt::join(accepting, " ")));
  }

  bool debts_paid(const Explanation& explanation) {
    owed_ = 0;
    for (const auto& [id, versions] : explanation.versions)
      for (std::size_t i = 0; i < versions.size(); ++i) {
        const Moment until = i + 1 < versions.size() ? versions[i + 1].effective : kNotYet;
        auto event = std::ranges::upper_bound(history_.events, versions[i].effective, {}, &Publication::sent);
        for (; event != history_.events.end() && event->sent < until; ++event)
          if (event->acknowledged() && !debt_paid(*event, versions, i)) return false;
      }
    return true;
  }

  /// The event was sent under versions[first]. It is owed if every version asked for before its acknowledgement
  /// accepts it, and falls due at the acknowledgement of the next.
  bool debt_paid(const Publication& event, const std::vector<Version>& versions, std::size_t first) {
    std::size_t next = first;
    for (; next < versions.size() && versions[next].change->sent < event.answered; ++next)
      if (!versions[next].change->filter.accepts(event.fact)) return true;
    const Moment due = next < versions.size() ? versions[next].change->answered : kNotYet;
    if (due == kNotYet && !finished_) return true;
    ++owed_;
    const auto received = first_received_.find(event.serial);
    if (received != first_received_.end() && received->second < due) return true;
    return complain(
        kNotYet, "no_loss",
        fmt::format("{} {}, owed under {}{}", received == first_received_.end() ? "never got" : "got too late",
                    event.describe(), versions[first].change->describe(),
                    next < versions.size() ? " until " + versions[next].change->describe() : ""));
  }

  bool complain(Moment at, std::string promise, std::string detail) {
    if (at > furthest_) furthest_ = at, complaint_ = {std::move(promise), session_.name + ": " + detail};
    return false;
  }

  const History& history_;
  const SessionLife& session_;
  const bool finished_;
  std::map<std::uint64_t, Moment> first_received_;  ///< By serial.
  Violation complaint_;
  Moment furthest_ = 0;
  std::size_t owed_ = 0;
};

}  // namespace

Violations check_exact_and_no_loss(const History& history, bool finished) {
  Violations found;
  for (const SessionLife& session : history.sessions)
    if (const auto violation = Judge(history, session, finished).verdict()) found.push_back(*violation);
  return found;
}

std::size_t count_owed(const History& history) {
  std::size_t owed = 0;
  for (const SessionLife& session : history.sessions) {
    Judge judge(history, session, true);
    if (!judge.verdict()) owed += judge.owed();
  }
  return owed;
}

}  // namespace weir::sim
