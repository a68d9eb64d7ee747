#pragma once

// The load threads record these histories for the audit, which reads them after the run or from a thread of its own.

#include <map>
#include <mutex>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// The audit takes events in windows of this length, by the time they were due.
inline constexpr Micros kAuditWindow = 2 * kSecond;

/// The acknowledged changes and the deliveries of one audited session. The RunState owns it. A load thread writes it
/// and the audit reads it, so it is thread-safe.
class SessionHistory {
 public:
  struct Change {
    std::int64_t id;
    Predicate filter;  ///< Empty for an unsubscribe.
    Micros sent, acked;
  };
  struct Delivery {
    std::uint16_t publisher;
    std::uint16_t listed;  ///< How many subscriptions it named, at most 65,535.
    std::uint32_t sequence;
    std::uint32_t acks_before;
  };

  explicit SessionHistory(std::string session) : session_(std::move(session)) {}

  const std::string& session() const { return session_; }

  void record(Change change) {
    const std::lock_guard lock(mutex_);
    horizon_ = change.sent;
    changes_.push_back(std::move(change));
  }

  void record(Micros due, Delivery delivery) {
    const std::lock_guard lock(mutex_);
    if (due / kAuditWindow != open_window_) {
      open_window_ = due / kAuditWindow;
      open_ = &deliveries_[open_window_];
    }
    open_->push_back(delivery);
  }

  bool holds(Micros due, std::uint16_t publisher, std::uint32_t sequence) {
    const std::lock_guard lock(mutex_);
    for (const Delivery& delivery : deliveries_[due / kAuditWindow])
      if (delivery.publisher == publisher && delivery.sequence == sequence) return true;
    return false;
  }

  /// When the last acknowledged change was sent. Every owed event that was acknowledged before then must have been
  /// delivered.
  Micros horizon() {
    const std::lock_guard lock(mutex_);
    return horizon_;
  }

  struct Extract {
    std::vector<Change> changes;
    std::vector<Delivery> deliveries;
    Micros horizon;
  };

  /// Hands over all changes so far, and the deliveries of one window. Earlier windows are forgotten.
  Extract take(std::int64_t window) {
    const std::lock_guard lock(mutex_);
    Extract extract{std::exchange(changes_, {}), std::move(deliveries_[window]), horizon_};
    deliveries_.erase(deliveries_.begin(), deliveries_.upper_bound(window));
    open_window_ = -1;
    return extract;
  }

 private:
  std::mutex mutex_;
  std::int64_t open_window_ = -1;
  std::vector<Delivery>* open_ = nullptr;
  std::map<std::int64_t, std::vector<Delivery>> deliveries_;
  std::vector<Change> changes_;
  Micros horizon_ = -kEndOfTime;
  std::string session_;
};

/// A publisher's events up to `through` had all been acknowledged by `at`.
struct AckStep {
  std::uint32_t through;
  Micros at;
};

/// The times of one publisher's acknowledgements. It is thread-safe.
class AckLog {
 public:
  void record(AckStep step) {
    const std::lock_guard lock(mutex_);
    steps_.push_back(step);
  }
  std::vector<AckStep> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(steps_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<AckStep> steps_;
};

}  // namespace weir::bench
