#pragma once

#include <deque>

#include "bench/generator/verify/session_audit.h"

namespace weir::bench {

/// Checks that nothing was lost. It generates every publisher's events again, a window of time at a time, and compares
/// each window with the sessions' histories. It needs nothing from the publishers but the times of their
/// acknowledgements. A ShardRun owns it, and one thread at a time may call it.
class Audit {
 public:
  Audit(const Workload& workload, std::span<SessionHistory* const> histories);

  /// Steps come in order. `uncertainty` bounds the difference between that publisher's clock and the histories'.
  void acknowledged(std::size_t publisher, std::span<const AckStep> steps, Micros uncertainty);

  /// During a run, audits the next window if every delivery that it could owe is past its deadline. Returns whether it
  /// did.
  bool audit_settled_window(Findings& findings);
  /// After a run, audits all remaining events that were due before `end`.
  void audit_rest(Micros end, unsigned threads, Findings& findings);

 private:
  struct Publisher {
    std::unique_ptr<EventSource> source;
    std::uint32_t made = 0;
    std::deque<AckStep> acks;
    Micros uncertainty = 0;
    std::vector<Micros> dues;  ///< Of its events in the next window, once made.
    std::vector<Datum> values;
  };

  void make_events(Publisher& publisher, Micros until) const;
  static Micros acked_by(const Publisher& publisher, std::uint32_t sequence);
  AuditWindow close_window();
  void audit(const AuditWindow& window, unsigned threads, Findings& findings);
  Micros window_end() const { return std::min((next_window_ + 1) * kAuditWindow, length_); }

  std::size_t columns_;
  Micros length_;
  std::vector<Publisher> publishers_;
  std::vector<SessionAudit> sessions_;
  std::int64_t next_window_ = 0;
};

}  // namespace weir::bench
