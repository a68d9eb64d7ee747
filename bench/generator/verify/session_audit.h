#pragma once

#include "bench/generator/verify/event_table.h"
#include "bench/generator/verify/findings.h"
#include "bench/generator/verify/ledger.h"

namespace weir::bench {

/// The events of one audit window, ordered by publisher and sequence.
struct Window {
  /// On the subscribers' clock, and widened by any doubt about clocks: it was not sent before, nor acknowledged after.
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

/// Decides what one session was owed, and looks for it in the session's ledger.
///
/// An event is owed if some subscription accepts it in every version that may have been in force between the event's
/// sending and its acknowledgement. It must come before the acknowledgement of the first change to that subscription
/// that was sent after its own.
class SessionAudit {
 public:
  explicit SessionAudit(Ledger& ledger) : ledger_(&ledger) {}

  Ledger& ledger() { return *ledger_; }

  /// Windows must come in order.
  void judge(const Window& window, Findings& findings);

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
  struct Debt {
    const Version* until = nullptr;  ///< The version whose end is the deadline. Null if nothing is owed.
    Micros margin = 0;
  };

  void absorb(std::vector<Ledger::Change> changes);
  std::vector<Match> find_matches(const Window& window) const;
  static Debt debt(const Window::Event& event, std::span<const Match> matches);
  void settle(const Window::Event& event, std::span<const Match> matches, const Ledger::Delivery* delivery,
              Findings& findings) const;

  Ledger* ledger_;
  std::vector<Version> versions_;                                 ///< In the order they began.
  boost::unordered_flat_map<std::int64_t, std::uint32_t> begun_;  ///< The ordinal of each live id's latest version.
  std::uint32_t acks_ = 0;
  Micros horizon_ = -kEndOfTime;
};

}  // namespace weir::bench
