#pragma once

// One checker for each promise in docs/promises.md. Each returns the violations that it finds.

#include "tests/sim/check/history.h"

namespace weir::sim {

struct Violation {
  std::string promise;  ///< A short stable name, such as "no_loss".
  std::string detail;
};
using Violations = std::vector<Violation>;

/// "genuine": what arrives was published, unaltered and not refused; IDs rise, and none names two events.
Violations check_genuine(const History& history);

/// "once": no process gets an event twice, nor an acknowledged one that an earlier process got and closed cleanly.
Violations check_once(const History& history);

/// "order": each session gets each publisher's events in the order published, across restarts of either.
Violations check_order(const History& history);

/// How to search for an explanation of a history. `exhaustive` is slow and obvious, and `pruned` is tested against it.
enum class Search { pruned, exhaustive };

/// "exact": a delivery lists just the subscriptions that accept it then, and a change is refused only with cause.
/// "no_loss": what is owed arrives, and before the acknowledgement of the change that stops matching it. They are
/// judged together because both depend on what became of the changes that died unanswered with a process. Unless
/// `finished`, an owed event may still be on its way if no later change has been acknowledged.
Violations check_exact_and_no_loss(const History& history, bool finished, Search search = Search::pruned);

/// "answers": answers come in order, bad events are refused and good ones are not, and nothing ends without cause.
Violations check_answers(const History& history);

/// "own_fault": a session expires only if its own application has been at fault for long enough.
Violations check_own_fault(const History& history);

/// "fencing": once a later process has a name, nothing that an earlier one sends takes effect.
Violations check_fencing(const History& history);

/// "sequence": no sequence number of a name takes effect twice or out of order, an event is a duplicate only if the
/// name may have got that far, and none is refused for want of room. If `finished`, a session that wants them all has
/// had every number that was answered, provided that each process published consecutive ones.
Violations check_sequence(const History& history, bool finished);

/// "snapshot": each has the last values that its filter accepts, and is followed by exactly the later events.
/// "leaves": a subscription is told of each key that leaves it, once and in order, and of no other.
/// "last_value": if `finished`, a subscription that has both knows every key's last value, even if it conflates.
Violations check_keys(const History& history, bool finished);

/// "times": an event has one time, and unless a clock was wrong, a publisher's times never fall.
Violations check_times(const History& history);

/// "progress": every request sent by then, by a process that is still there, has its answer.
Violations check_answered(const History& history, LogicalTime sent_by = kNotYet);
/// The same for changes alone.
Violations check_changes_answered(const History& history, LogicalTime sent_by);

/// Runs every checker. Progress counts only if `finished`.
Violations check_all(const History& history, bool finished);

/// How many deliveries check_exact_and_no_loss() insisted on: a run that owed nothing proves nothing.
std::size_t count_owed(const History& history);

}  // namespace weir::sim
