#pragma once

#include <deque>

#include "bench/generator/verify/session_audit.h"

namespace weir::bench {

/// The check for completeness. It makes every publisher's events again, a window at a time, and holds each window
/// against the ledgers. It needs nothing from the publishers but the times of their acknowledgements.
class Audit {
 public:
  Audit(const Workload& workload, std::span<Ledger* const> ledgers);

  /// Steps come in order. `doubt` bounds the difference between that publisher's clock and the ledgers'.
  void acknowledged(std::size_t publisher, std::span<const AckStep> steps, Micros doubt);

  /// During a run: judges the next window if all that it could owe has had its last chance, and says whether it did.
  bool judge_settled_window(Findings& findings);
  /// After a run: judges all events that were due before `end`.
  void judge_rest(Micros end, unsigned threads, Findings& findings);

 private:
  struct Publisher {
    std::unique_ptr<EventSource> source;
    std::uint32_t made = 0;
    std::deque<AckStep> acks;
    Micros doubt = 0;
    std::vector<Micros> dues;  ///< Of its events in the next window, once made.
    std::vector<Datum> values;
  };

  void make_events(Publisher& publisher, Micros until) const;
  static Micros acked_by(const Publisher& publisher, std::uint32_t sequence);
  Window close_window();
  void judge(const Window& window, unsigned threads, Findings& findings);
  Micros window_end() const { return std::min((next_window_ + 1) * kAuditWindow, length_); }

  std::size_t columns_;
  Micros length_;
  std::vector<Publisher> publishers_;
  std::vector<SessionAudit> sessions_;
  std::int64_t next_window_ = 0;
};

}  // namespace weir::bench
