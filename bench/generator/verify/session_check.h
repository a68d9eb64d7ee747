#pragma once

#include <deque>

#include "bench/generator/verify/filter_table.h"
#include "bench/generator/verify/findings.h"
#include "bench/generator/verify/session_history.h"
#include "bench/generator/verify/stamp.h"

namespace weir::bench {

/// Follows one session's deliveries and answers in the order of their arrival, and checks each delivery for order,
/// duplication and the filters in force. Missing deliveries are found by the Audit, for which an audited session keeps
/// a SessionHistory. A TranscriptChecker owns it.
class SessionCheck {
 public:
  struct Pending {
    std::int64_t id;
    Predicate filter;  ///< Empty for an unsubscribe.
    Micros due, sent;
  };

  /// `history` is null unless the session is to be audited.
  SessionCheck(std::string name, std::size_t publishers, SessionHistory* history)
      : latest_(std::make_unique<std::uint32_t[]>(publishers)), history_(history), name_(std::move(name)) {}

  const std::string& name() const { return name_; }
  bool audited() const { return history_ != nullptr; }

  void sent(Pending change) { pending_.push_back(std::move(change)); }
  bool has_pending() const { return !pending_.empty(); }
  /// The oldest unanswered change has its answer, at this point in the stream.
  void answered(bool accepted, Micros now);
  void delivered(const Stamp& stamp, Row event, std::span<const std::int64_t> subscriptions, Findings& findings);

  /// The first and second steps in fetching what delivered() will need.
  void prefetch_table(std::span<const std::int64_t> subscriptions) const {
    for (const std::int64_t id : subscriptions) in_force_.prefetch(id);
  }
  void prefetch_filters(std::uint32_t publisher, std::span<const std::int64_t> subscriptions) const {
    weir::prefetch(&latest_[publisher]);
    for (const std::int64_t id : subscriptions) in_force_[id].prefetch();
  }

 private:
  bool all_accept(std::span<const std::int64_t> subscriptions, Row event) const;

  // A delivery needs only the first four, which fit in a cache line.
  std::unique_ptr<std::uint32_t[]> latest_;  ///< By publisher.
  FilterTable in_force_;
  SessionHistory* history_;
  std::uint32_t acks_ = 0;
  std::deque<Pending> pending_;
  std::string name_;
};

}  // namespace weir::bench
