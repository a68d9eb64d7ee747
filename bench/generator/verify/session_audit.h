#pragma once

#include "bench/generator/verify/event_table.h"
#include "bench/generator/verify/findings.h"
#include "bench/generator/verify/session_history.h"

namespace weir::bench {

/// The events of one audit window, ordered by publisher and sequence.
struct AuditWindow {
  /// The event was not sent before `sent`, nor acknowledged after `acked`. Both are on the subscribers' clock, and are
  /// widened by the clock error.
  struct Event {
    std::uint16_t publisher;
    std::uint32_t sequence;
    Micros sent, acked;
  };

  std::int64_t number;
  std::vector<Event> events;
  std::unique_ptr<EventTable> table;  ///< Their attributes, in the same order.
  Micros earliest = kEndOfTime, latest = -kEndOfTime;
};

/// Decides what one session was owed, and looks for it in the session's history.
///
/// An event is owed if some subscription accepts it in every version that may have been in force between the event's
/// sending and its acknowledgement. It must come before the acknowledgement of the first change to that subscription
/// that was sent after its own.
class SessionAudit {
 public:
  explicit SessionAudit(SessionHistory& history) : history_(&history) {}

  SessionHistory& history() { return *history_; }

  /// Appends the filters to search the window for. Windows must come in order.
  void begin(const AuditWindow& window, std::vector<Predicate>& filters);
  /// Takes the rows that all the filters accept, other sessions' included.
  void finish(const AuditWindow& window, std::span<const EventTable::Rows> found, Findings& findings);

 private:
  struct Moment {
    std::uint32_t ordinal = UINT32_MAX;  ///< How many acknowledgements came before this change's.
    Micros sent = kEndOfTime, acked = kEndOfTime;
  };
  struct Version {
    std::int64_t id;
    Predicate filter;
    Moment begun, ended;
  };
  struct Match {
    std::uint32_t row;
    const Version* version;
  };
  struct Obligation {
    const Version* until = nullptr;  ///< The version whose end is the deadline. Null if nothing is owed.
    Micros margin = 0;
  };

  void add_changes(std::vector<SessionHistory::Change> changes);
  std::vector<Match> sort_matches(std::span<const EventTable::Rows> found) const;
  static Obligation obligation(const AuditWindow::Event& event, std::span<const Match> matches);
  void check_event(const AuditWindow::Event& event, std::span<const Match> matches,
                   const SessionHistory::Delivery* delivery, Findings& findings) const;

  SessionHistory* history_;
  std::vector<Version> versions_;                                 ///< In the order they began.
  boost::unordered_flat_map<std::int64_t, std::uint32_t> begun_;  ///< The ordinal of each live id's latest version.
  std::vector<SessionHistory::Delivery> deliveries_;              ///< Of the window that has been begun.
  std::size_t first_filter_ = 0, filters_ = 0;  ///< What begin() appended, for the first so many versions.
  std::uint32_t acks_ = 0;
  Micros horizon_ = -kEndOfTime;
};

}  // namespace weir::bench
