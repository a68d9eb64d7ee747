#pragma once

#include <atomic>
#include <vector>

#include "core/edge/sessions/session.h"
#include "matching/index/index.h"
#include "ports/workers.h"

namespace weir {

/// An edge's index, with the updates that wait for it. A worker applies them, a slice at a time, while nothing is being
/// matched. The FilterTable owns it.
///
/// Additions are applied in order, and each has a rising number, its *ticket*. Removals have a queue of their own, so
/// that no change waits while a large session leaves.
class IndexUpdater {
 public:
  using Ticket = std::uint64_t;

  struct Addition {
    Filter filter;
    Version version;
    Version similar;  ///< A version that resembles it, which makes adding quicker, or kNoVersion.
    SessionRef session;
    const Account* account;
    Work estimated;
    /// One tenant's additions are timed together, and the last has the time that the others' estimates leave.
    Work measured = 0;
  };
  struct Removal {
    Version version;
    bool is_retired;  ///< If not, it will be removed again once it is, which does nothing.
    Work estimated;
    Ticket after = 0;  ///< The last addition that was queued before it.
  };
  /// A slice ends each kind of update once it has taken more than this, by the estimates or by the clock.
  struct Limits {
    Work additions = 0;
    Work removals = 0;               ///< With zero there are none.
    std::size_t adaptations = 0;     ///< How many times Index::adapt() may be called.
    bool are_many = false;           ///< See Index::remove_one_of_many().
    bool is_for_next_round = false;  ///< The slice waits for take_for_round(), and needs no job of its own.
  };

  IndexUpdater(Workers& workers, LoadMarkers& markers) : workers_(workers), markers_(markers) {}

  Ticket add(Addition addition);
  void remove(Removal removal);
  /// Bypasses the queue. Nothing may be matching.
  void add_now(const Filter& filter, Version version);

  /// Begins a slice, unless the index is busy, one has yet to be collected or there is nothing to do. Nothing may be
  /// matching.
  void start(Limits limits);
  /// Returns the slice that was left for the next round, if any. It must run once matching has ended, and before any
  /// call but add(), remove() and adopt(). If the round cannot take it, drop_for_round() leaves its updates for a later
  /// slice.
  std::function<void(Worker)> take_for_round();
  void drop_for_round() { for_round_.reset(); }
  /// Takes over the job of a round that may still be changing the index.
  void adopt(std::unique_ptr<Job> job) { job_ = std::move(job); }
  bool awaits_round() const { return for_round_.has_value(); }
  bool is_running() const { return job_ && !job_->is_done(); }
  /// If a slice has ended, reports each of its updates once, and returns the work that its removals took.
  template <class OnAdded, class OnRemoved>
  Work collect(OnAdded&& on_added, OnRemoved&& on_removed);

  /// The last ticket that has been given out, and the last whose filter is in the index, or will be when the slice that
  /// has begun ends. No later round's matching begins before that.
  Ticket last_queued() const { return last_queued_; }
  Ticket last_added() const { return std::max(last_promised_, last_applied_.load(std::memory_order_relaxed)); }
  /// The estimated work of the additions that wait.
  Work backlog() const { return backlog_; }
  bool can_adapt() const { return !is_running() && index_.is_adapting(); }
  bool has_removals() const { return !removals_.empty(); }

  /// It waits for the slice that is running, if any.
  Index& index();
  /// For any thread, while no slice is running.
  const Index& idle_index() const { return index_; }
  Index& idle_index() { return index_; }
  /// These are as the last slice left them.
  std::size_t size() const { return size_; }
  std::size_t spare_bytes() const { return spare_bytes_; }
  std::size_t axis_bytes() const { return axis_bytes_; }

 private:
  /// The worker reads `taken` from `next` on, while the broker's thread appends to `queued`.
  template <class Update>
  struct Queue {
    std::vector<Update> queued, taken;
    std::size_t next = 0, collected = 0;

    bool empty() const { return queued.empty() && collected == taken.size(); }
    /// Returns the estimated work that the worker has before it, or some amount above `enough`.
    Work take(Work enough);
  };

  bool can_start(Limits limits) const;
  void promise_additions(Work most);
  void apply(Limits limits, Worker worker);
  void apply_additions(Work most, Worker worker);
  void apply_removals(Limits limits, Worker worker);
  /// Prefetches the places of the next few updates' versions.
  template <class Update>
  void prefetch_from(const Queue<Update>& queue, Version Update::*version);
  Index::Handle& handle_of(Version version);
  void read_sizes();

  Workers& workers_;
  LoadMarkers& markers_;
  Queue<Addition> additions_;
  Queue<Removal> removals_;
  Ticket last_queued_ = 0, last_promised_ = 0;
  Work backlog_ = 0;
  Work unused_for_additions_ = 0;  ///< The highest limit that start() was given since the last slice began.
  std::size_t size_ = 0, spare_bytes_ = 0, axis_bytes_ = 0;
  bool is_uncollected_ = false;
  std::optional<Limits> for_round_;

  // A slice has these to itself.
  Index index_;
  std::vector<Index::Handle> handles_;    ///< By version.
  std::atomic<Ticket> last_applied_ = 0;  ///< The broker's thread reads it meanwhile.
  Work work_of_removals_ = 0;
  std::unique_ptr<Job> job_;
};

template <class OnAdded, class OnRemoved>
Work IndexUpdater::collect(OnAdded&& on_added, OnRemoved&& on_removed) {
  if (!is_uncollected_ || is_running()) return 0;
  is_uncollected_ = false;
  job_.reset();
  for (std::size_t at = additions_.collected; at < additions_.next; ++at)
    prefetch_to_write(&additions_.taken[at].session->references);
  for (; additions_.collected < additions_.next; ++additions_.collected) {
    Addition& addition = additions_.taken[additions_.collected];
    backlog_ -= addition.estimated;
    on_added(addition);
    addition.session = nullptr;
  }
  for (; removals_.collected < removals_.next; ++removals_.collected) on_removed(removals_.taken[removals_.collected]);
  read_sizes();
  return work_of_removals_;
}

}  // namespace weir
