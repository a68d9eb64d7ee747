// Works out which filters were in force when, and so which events a session may get and which it is owed.
//
// When a process dies, some first few of its unanswered changes have taken effect, and nobody is told how many. So the
// checker tries each possibility, and reports a violation only if none explains all that the session went on to see.
//
// The possibilities multiply with each process that dies. But every complaint is about one subscription, and rests only
// on what became of that one's changes. So the checker skips each possibility that differs from a refuted one in
// nothing that the refutation rests on. This is known as conflict-directed backjumping.

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "tests/sim/check/checkers.h"

namespace weir::sim {
namespace {

/// A change that took effect.
struct Version {
  const Change* change;
  LogicalTime effective;  ///< Its acknowledgement; or, lacking one, when the next process had the session.
  std::size_t incarnation;
};

/// What a refutation rests on: for some subscriptions, the fate of their unanswered changes from a given incarnation
/// on.
struct Grounds {
  std::map<SubscriptionId, std::size_t> first_incarnation;

  bool include(SubscriptionId id, std::size_t incarnation) const {
    const auto found = first_incarnation.find(id);
    return found != first_incarnation.end() && found->second <= incarnation;
  }

  void add(const Grounds& more) {
    for (const auto& [id, incarnation] : more.first_incarnation) {
      std::size_t& first = first_incarnation.emplace(id, incarnation).first->second;
      first = std::min(first, incarnation);
    }
  }
};

/// One possible account of which changes took effect.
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

  /// The grounds of a complaint about the version `last` of a subscription, or by default its latest. An acknowledged
  /// version is in every explanation, so nothing before it matters.
  Grounds grounds(SubscriptionId id, std::size_t last = std::numeric_limits<std::size_t>::max()) const {
    std::size_t incarnation = 0;
    if (const auto found = versions.find(id); found != versions.end())
      for (std::size_t i = 0; i < found->second.size() && i <= last; ++i)
        if (found->second[i].change->acknowledged()) incarnation = found->second[i].incarnation;
    return {{{id, incarnation}}};
  }

  std::vector<SubscriptionId> accepting(const EventContent& content) const {
    std::vector<SubscriptionId> ids;
    for (const auto& [id, all] : versions)
      if (all.back().change->filter.accepts(content)) ids.push_back(id);
    return ids;
  }
};

/// Searches for an Explanation that fits everything that one session saw.
class SessionChecker {
 public:
  SessionChecker(const History& history, const SessionLife& session, bool finished, Search search = Search::pruned)
      : history_(history), session_(session), finished_(finished && !session.over), search_(search) {
    for (const SessionIncarnation& incarnation : session.incarnations)
      for (const Receipt& receipt : incarnation.receipts) {
        LogicalTime& first = first_received_.emplace(receipt.serial, receipt.at).first->second;
        first = std::min(first, receipt.at);
      }
  }

  /// The complaint against the explanation that went furthest, if none fits.
  std::optional<Violation> verdict() { return explain(0, {}) ? std::nullopt : std::optional(complaint_); }
  std::size_t owed() const { return owed_; }

 private:
  /// If it returns false, `grounds_` says why.
  bool explain(std::size_t index, Explanation explanation) {
    if (index == session_.incarnations.size()) return all_owed_events_arrived(explanation);
    const SessionIncarnation& incarnation = session_.incarnations[index];
    auto change = incarnation.changes.begin();
    const auto answers_fit = [&](LogicalTime before) {
      for (; change != incarnation.changes.end() && change->answered < before; ++change)
        if (!answer_fits(*change, index, explanation)) return false;
      return true;
    };
    for (const Receipt& receipt : incarnation.receipts)
      if (!answers_fit(receipt.at) || !receipt_fits(receipt, explanation)) return false;
    if (!answers_fit(kNotYet)) return false;

    if (explain(index + 1, explanation)) return true;
    Grounds all = grounds_;
    if (incarnation.opened != kNotYet &&
        explain_unanswered(index, change - incarnation.changes.begin(), explanation, grounds_, all))
      return true;
    grounds_ = std::move(all);
    return false;
  }

  /// Tries the explanations in which at least one of the incarnation's changes, from `first` on, took effect. `latest`
  /// refutes `explanation` as it stands. The grounds of every refutation that it relies on are added to `all`.
  bool explain_unanswered(std::size_t index, std::size_t first, const Explanation& explanation, Grounds latest,
                          Grounds& all) {
    const auto& changes = session_.incarnations[index].changes;
    while (first < changes.size() && explanation.deserved(changes[first]) != Code::ok) ++first;
    if (first == changes.size()) return false;
    const Change& change = changes[first];
    const auto matters = [&](const Grounds& grounds) {
      return search_ != Search::pruned || grounds.include(change.id, index);
    };

    Explanation taken = explanation;
    taken.versions[change.id].push_back({&change, next_opening(index), index});
    Grounds against_taken = latest;
    if (matters(latest)) {
      if (explain(index + 1, taken)) return true;
      against_taken = grounds_;
    }
    if (explain_unanswered(index, first + 1, taken, against_taken, against_taken)) return true;
    all.add(against_taken);
    // It may have been refused, and later ones have taken effect all the same.
    return may_lack_memory(change) && matters(against_taken) &&
           explain_unanswered(index, first + 1, explanation, std::move(latest), all);
  }

  bool may_lack_memory(const Change& change) const {
    return change.op != ChangeOp::unsubscribe &&
           std::ranges::any_of(history_.memory_shortages, [&](const auto& shortage) {
             return change.answered > shortage.first && change.sent <= shortage.second;
           });
  }

  LogicalTime next_opening(std::size_t index) const {
    while (++index < session_.incarnations.size())
      if (session_.incarnations[index].opened != kNotYet) return session_.incarnations[index].opened;
    return kNotYet;
  }

  bool answer_fits(const Change& change, std::size_t incarnation, Explanation& explanation) {
    const Code deserved = explanation.deserved(change);
    // A change with two things wrong with it may be refused for either.
    const bool excused =
        (change.code == Code::disk_full && history_.disk_was_full) ||
        (change.code == Code::quota_exceeded && may_lack_memory(change)) ||
        (change.malformed && change.code == explanation.deserved({{}, change.op, change.id}) && change.refused());
    if (change.code != deserved && !excused) {
      grounds_ = explanation.grounds(change.id);
      return complain(change.answered, "exact", fmt::format("{} deserved {}", change.describe(), name_of(deserved)));
    }
    const bool is_first = incarnation == 0 && &change == &session_.incarnations[0].changes[0];
    const LogicalTime effective =
        std::min(change.answered, is_first && !history_.clock_was_wrong ? session_.replays_from : kNotYet);
    if (change.acknowledged()) explanation.versions[change.id].push_back({&change, effective, incarnation});
    return true;
  }

  bool receipt_fits(const Receipt& receipt, const Explanation& explanation) {
    if (!receipt.intact) return true;
    const Publication& event = history_.events[receipt.serial];
    const std::vector<SubscriptionId> accepting = explanation.accepting(event.content);
    if (!accepting.empty() && std::ranges::is_permutation(accepting, receipt.subscriptions)) return true;
    // One subscription that is wrongly listed, or left out, is refutation enough. If there is none, the list is empty
    // or names one twice, and no explanation would do.
    std::vector<SubscriptionId> disputed;
    const std::set<SubscriptionId> listed(receipt.subscriptions.begin(), receipt.subscriptions.end());
    std::ranges::set_symmetric_difference(accepting, listed, std::back_inserter(disputed));
    grounds_ = disputed.empty() ? Grounds{} : explanation.grounds(disputed.front());
    return complain(receipt.at, "exact",
                    fmt::format("got {} @{} for [{}], but [{}] accept it", event.describe(), receipt.at,
                                fmt::join(receipt.subscriptions, " "), fmt::join(accepting, " ")));
  }

  bool all_owed_events_arrived(const Explanation& explanation) {
    owed_ = 0;
    for (const auto& [id, versions] : explanation.versions)
      for (std::size_t i = 0; i < versions.size(); ++i) {
        const LogicalTime until = i + 1 < versions.size() ? versions[i + 1].effective : kNotYet;
        auto event = std::ranges::upper_bound(history_.events, versions[i].effective, {}, &Publication::sent);
        for (; event != history_.events.end() && event->sent < until; ++event) {
          if (!event->acknowledged() || arrived_if_owed(*event, versions, i)) continue;
          grounds_ = explanation.grounds(id, i);
          return false;
        }
      }
    return true;
  }

  /// The event was sent under versions[first]. It is owed if every version asked for before its acknowledgement
  /// accepts it, and falls due at the acknowledgement of the next.
  bool arrived_if_owed(const Publication& event, const std::vector<Version>& versions, std::size_t first) {
    std::size_t next = first;
    for (; next < versions.size() && (next == first || versions[next].change->sent < event.answered); ++next)
      if (!versions[next].change->filter.accepts(event.content)) return true;
    const LogicalTime due = next < versions.size() ? versions[next].change->answered : kNotYet;
    if (due == kNotYet && !finished_) return true;
    ++owed_;
    const auto received = first_received_.find(event.serial);
    if (received != first_received_.end() && received->second < due) return true;
    if (session_.conflate > 0s && was_replaced(event, due)) return true;
    return complain(
        kNotYet, "no_loss",
        fmt::format("{} {}, owed under {}{}", received == first_received_.end() ? "never got" : "got too late",
                    event.describe(), versions[first].change->describe(),
                    next < versions.size() ? " until " + versions[next].change->describe() : ""));
  }

  /// Whether the session had a later event of the same key by then, or heard that the key had left.
  bool was_replaced(const Publication& event, LogicalTime due) const {
    for (const SessionIncarnation& incarnation : session_.incarnations) {
      for (const Receipt& later : incarnation.receipts)
        if (later.intact && later.at < due && later.number > event.number &&
            event.shares_key_with(history_.events[later.serial]))
          return true;
      for (const Leave& leave : incarnation.leaves)
        if (leave.at < due && leave.number >= event.number && leave.publisher == event.publisher &&
            leave.topic == event.content.topic)
          return true;
    }
    return false;
  }

  bool complain(LogicalTime at, std::string promise, std::string detail) {
    if (at > furthest_) {
      furthest_ = at;
      complaint_ = {std::move(promise), session_.name + ": " + detail};
    }
    return false;
  }

  const History& history_;
  const SessionLife& session_;
  const bool finished_;
  const Search search_;
  std::map<std::uint64_t, LogicalTime> first_received_;  ///< By serial.
  Violation complaint_;
  Grounds grounds_;
  LogicalTime furthest_ = 0;
  std::size_t owed_ = 0;
};

}  // namespace

Violations check_exact_and_no_loss(const History& history, bool finished, Search search) {
  Violations found;
  for (const SessionLife& session : history.sessions)
    if (const auto violation = SessionChecker(history, session, finished, search).verdict())
      found.push_back(*violation);
  return found;
}

std::size_t count_owed(const History& history) {
  std::size_t owed = 0;
  for (const SessionLife& session : history.sessions) {
    SessionChecker judge(history, session, true);
    if (!judge.verdict()) owed += judge.owed();
  }
  return owed;
}

}  // namespace weir::sim
