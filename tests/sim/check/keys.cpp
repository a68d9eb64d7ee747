// Checks snapshots and leaves. It follows each subscription that asked for either, from that change to its next, and
// compares each step of each key with what was published in between. An event that nobody was told of may or may not
// have taken effect.

#include <fmt/format.h>

#include <algorithm>

#include "tests/sim/check/checkers.h"

namespace weir::sim {
namespace {

using EventKey = std::pair<std::string, std::string>;  ///< A publisher and a topic.

EventKey key_of(const Publication& event) { return {event.publisher, event.content.topic}; }

/// What has been published with keys.
struct KeyedEvents {
  explicit KeyedEvents(const History& history) {
    const auto note = [&](const Publication& event, std::uint64_t number) {
      certain.insert(&event);
      by_id[{event.publisher, number}] = &event;
    };
    const auto note_all = [&](const std::vector<Receipt>& receipts) {
      for (const Receipt& receipt : receipts)
        if (receipt.intact) note(history.events[receipt.serial], receipt.number);
    };
    for (const Publication& event : history.events) {
      if (event.is_keyed && !event.refused() && event.deserves == Code::ok) by_key[key_of(event)].push_back(&event);
      if (event.acknowledged()) note(event, event.number);
    }
    for (auto& [key, events] : by_key) std::ranges::sort(events, {}, &Publication::order);
    for (const SessionLife& session : history.sessions)
      for (const SessionIncarnation& incarnation : session.incarnations) {
        note_all(incarnation.receipts);
        for (const Snapshot& snapshot : incarnation.snapshots) note_all(snapshot.rows);
      }
  }

  std::map<EventKey, std::vector<const Publication*>> by_key;  ///< Those that may have taken effect, in order.
  std::set<const Publication*> certain;
  std::map<std::pair<std::string, std::uint64_t>, const Publication*> by_id;
};

/// Follows one subscription of one process, from an acknowledged change until `until`.
class KeyFollower {
 public:
  KeyFollower(const History& history, const KeyedEvents& published, const SessionLife& session, const Change& change,
              Violations& found)
      : history_(history), published_(published), session_(session), change_(change), found_(found) {}

  void take(const Snapshot& snapshot) {
    if (snapshot.ending != Code::ok && history_.lost_publishers.empty()) complain("snapshot", "did not end well");
    for (const Receipt& row : snapshot.rows) {
      const Publication* event = row.intact ? &history_.events[row.serial] : nullptr;
      if (!event || !event->is_keyed || event->refused() || !is_in(*event) ||
          !last_.emplace(key_of(*event), event).second)
        complain("snapshot", fmt::format("has a wrong row, e{}", row.serial));
    }
    // The snapshot is as of some point between the change and its answer.
    for (const auto& [key, events] : published_.by_key) {
      const Publication* row = last_.contains(key) ? last_[key] : nullptr;
      bool is_possible = row == nullptr;
      for (const Publication* event : events) {
        const bool explains =
            event->sent < change_.answered && (row ? event == row : may_be_out(*event, change_.answered));
        is_possible = explains || (is_possible && event->answered > change_.sent);
      }
      if (!is_possible) complain("snapshot", fmt::format("lacks the last value of {} {}", key.first, key.second));
    }
  }

  void follow(const SessionIncarnation& process, LogicalTime until) {
    const auto concerns = [&](const auto& line) {
      return line.at > change_.answered && line.at < until && std::ranges::count(line.subscriptions, change_.id);
    };
    auto leave = process.leaves.begin();
    const auto take_leaves_before = [&](LogicalTime time) {
      for (; leave != process.leaves.end() && leave->at < time; ++leave)
        if (concerns(*leave)) take(*leave);
    };
    for (const Receipt& receipt : process.receipts) {
      take_leaves_before(receipt.at);
      if (concerns(receipt) && receipt.intact && history_.events[receipt.serial].is_keyed)
        step_to(history_.events[receipt.serial]);
    }
    take_leaves_before(kNotYet);
  }

  void expect_last_values() {
    for (const auto& [key, events] : published_.by_key) {
      const Publication* known = last_.contains(key) && is_in(*last_[key]) ? last_[key] : nullptr;
      bool is_possible = known == nullptr;
      for (const Publication* event : events)
        is_possible = (known ? event == known : may_be_out(*event, kNotYet)) ||
                      (is_possible && !published_.certain.contains(event));
      if (!is_possible) complain("last_value", fmt::format("ends without that of {} {}", key.first, key.second));
      if (known && must_go(*known)) complain("expiry", "still has " + known->describe());
    }
  }

 private:
  bool is_in(const Publication& event) const { return !event.content.deletes && change_.filter.accepts(event.content); }

  /// Whether its value may have expired, or been deleted with its name, by then.
  bool may_have_gone(const Publication& event, LogicalTime by) const {
    return event.old_enough < by || (event.expires && history_.clock_was_wrong) ||
           history_.may_have_deleted(event.publisher, event.sent, by);
  }
  bool may_be_out(const Publication& event, LogicalTime by) const { return !is_in(event) || may_have_gone(event, by); }
  bool must_go(const Publication& event) const {
    if (history_.disk_was_full) return false;
    const auto orders = history_.deletions.find(event.publisher);
    const auto is_later = [&](const Request& order) { return order.acknowledged() && order.sent > event.answered; };
    return (event.expires && !history_.clock_was_wrong) ||
           (orders != history_.deletions.end() && std::ranges::any_of(orders->second, is_later));
  }

  /// For a leave whose ID is that of no known event.
  bool has_a_cause(const EventKey& key, LogicalTime at) const {
    const auto events = published_.by_key.find(key);
    const auto last = last_.find(key);
    return events != published_.by_key.end() && std::ranges::any_of(events->second, [&](const Publication* event) {
             return (last == last_.end() || event->order() >= last->second->order()) && event->sent < at &&
                    (!published_.certain.contains(event) || (is_in(*event) && may_have_gone(*event, at)));
           });
  }

  void take(const Leave& leave) {
    const std::string what = fmt::format("{}:{} @{}", leave.publisher, leave.number, leave.at);
    if (!change_.options.leaves || leave.topic.empty()) return complain("leaves", "was not to be told of " + what);
    const EventKey key{leave.publisher, leave.topic};
    const auto found = published_.by_id.find({leave.publisher, leave.number});
    if (found == published_.by_id.end()) {
      if (!has_a_cause(key, leave.at)) complain("expiry", "was told too soon of " + what);
      last_.erase(key);
      return;
    }
    const Publication& cause = *found->second;
    if (key_of(cause) != key || is_in(cause) || !cause.is_keyed)
      return complain("leaves", "has not been left by " + what);
    bool may_have_been_in = false;
    for (const Publication* event : published_.by_key.at(key))
      if (event->order() < cause.order())
        may_have_been_in = is_in(*event) || (may_have_been_in && !published_.certain.contains(event));
    if (!may_have_been_in) complain("leaves", "did not accept the value before " + what);
    if (!cause.content.deletes || !last_.contains(key) || last_[key] != &cause) step_to(cause);
  }

  void step_to(const Publication& next) {
    const Publication* last = std::exchange(last_[key_of(next)], &next);
    if (!last) return;
    if (next.order() <= last->order())
      complain("snapshot", fmt::format("got e{} after e{}", next.serial, last->serial));
    if (session_.conflate > 0s || !published_.by_key.contains(key_of(next))) return;
    for (const Publication* event : published_.by_key.at(key_of(next))) {
      if (event->order() <= last->order() || event->order() >= next.order() || !published_.certain.contains(event))
        continue;
      if (is_in(*event))
        complain("snapshot", "missed " + event->describe());
      else if (change_.options.leaves && is_in(*last))
        complain("leaves", "was not told of " + event->describe());
    }
  }

  void complain(std::string promise, const std::string& detail) {
    found_.push_back({std::move(promise), fmt::format("{}: {} {}", session_.name, change_.describe(), detail)});
  }

  const History& history_;
  const KeyedEvents& published_;
  const SessionLife& session_;
  const Change& change_;
  Violations& found_;
  std::map<EventKey, const Publication*> last_;  ///< The last event of which the subscription has been told.
};

void check_order_of_leaves(const SessionLife& session, const SessionIncarnation& process, Violations& found) {
  std::map<std::string, std::map<LogicalTime, std::pair<std::uint64_t, bool>>> lines;
  for (const Receipt& receipt : process.receipts) lines[receipt.publisher][receipt.at] = {receipt.number, false};
  for (const Leave& leave : process.leaves) lines[leave.publisher][leave.at] = {leave.number, true};
  for (const auto& [publisher, in_time] : lines) {
    const auto fall = std::ranges::adjacent_find(in_time, [](auto& a, auto& b) { return a.second >= b.second; });
    if (fall != in_time.end())
      found.push_back(
          {"leaves", fmt::format("{} had {} out of order after @{}", session.name, publisher, fall->first)});
  }
}

}  // namespace

Violations check_keys(const History& history, bool finished) {
  if (std::ranges::none_of(history.events, &Publication::is_keyed)) return {};
  Violations found;
  const KeyedEvents published(history);
  for (const SessionLife& session : history.sessions) {
    for (const SessionIncarnation& process : session.incarnations) {
      check_order_of_leaves(session, process, found);
      std::map<SubscriptionId, LogicalTime> next_change;
      for (auto change = process.changes.rbegin(); change != process.changes.rend(); ++change) {
        if (change->refused()) continue;
        const auto [next, is_last] = next_change.try_emplace(change->id, kNotYet);
        const LogicalTime until = std::exchange(next->second, change->answered);
        if (!change->acknowledged() || (!change->options.snapshot && !change->options.leaves && process.leaves.empty()))
          continue;
        KeyFollower follower(history, published, session, *change, found);
        const auto snapshot = std::ranges::find(process.snapshots, &*change, &Snapshot::change);
        if (snapshot != process.snapshots.end()) follower.take(*snapshot);
        follower.follow(process, until);
        const bool has_stayed = process.left == kNotYet && !session.over && &process == &session.incarnations.back();
        if (finished && is_last && has_stayed && change->options.snapshot && change->options.leaves)
          follower.expect_last_values();
      }
    }
  }
  return found;
}

}  // namespace weir::sim
