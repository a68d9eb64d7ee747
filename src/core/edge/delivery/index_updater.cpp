#include "core/edge/delivery/index_updater.h"

#include "base/check.h"

namespace weir {
namespace {

constexpr Index::Handle kNotIndexed = ~0u;
constexpr std::size_t kUpdatesFetchedTogether = 32;

/// Reading the clock takes time, and keeps one update from overlapping the next. So several are timed together, for as
/// long as they keep near their estimates.
class UpdateTimer {
 public:
  explicit UpdateTimer(WorkClock* clock) : stopwatch_(clock) {}

  /// Returns whether it is time to call take().
  bool add(Work estimated) { return (estimated_ += estimated) >= most_untimed_; }
  Work estimated() const { return estimated_; }
  /// Returns the work since the last call, by the clock or by the estimates.
  Work take() {
    constexpr Work kMostUntimed = 50'000, kMostTimesEstimate = 4;
    const Work measured = stopwatch_.lap();
    most_untimed_ = measured <= kMostTimesEstimate * estimated_ ? kMostUntimed : 0;
    return std::max(measured, std::exchange(estimated_, 0));
  }
  void skip() { stopwatch_.lap(); }

 private:
  Stopwatch stopwatch_;
  Work estimated_ = 0, most_untimed_ = 0;
};

}  // namespace

template <class Update>
Work IndexUpdater::Queue<Update>::take(Work enough) {
  constexpr std::size_t kFew = 4096;
  if (next == taken.size()) {
    taken.clear();
    if (taken.capacity() > kFew) taken.shrink_to_fit();
    taken.swap(queued);
    next = collected = 0;
  } else if (taken.size() - next <= std::max(kFew, next)) {
    // Otherwise a few that are left would have a whole slice to themselves.
    taken.erase(taken.begin(), taken.begin() + next);
    std::ranges::move(std::exchange(queued, {}), std::back_inserter(taken));
    next = collected = 0;
  }
  Work work = 0;
  for (std::size_t at = next; at < taken.size() && work <= enough; ++at) work += taken[at].estimated;
  return work;
}

IndexUpdater::Ticket IndexUpdater::add(Addition addition) {
  backlog_ += addition.estimated;
  additions_.queued.push_back(std::move(addition));
  return ++last_queued_;
}

void IndexUpdater::remove(Removal removal) {
  removal.after = last_queued_;
  removals_.queued.push_back(removal);
}

void IndexUpdater::add_now(const Filter& filter, Version version) {
  const Index::Handle handle = index().add(filter, version);
  handle_of(version) = handle;
  read_sizes();
}

Index& IndexUpdater::index() {
  if (job_) job_->wait();
  return index_;
}

void IndexUpdater::read_sizes() {
  size_ = index_.size();
  axis_bytes_ = index_.axis_bytes();
  spare_bytes_ = index_.spare_bytes() + index_.vacant_bytes() + (handles_.size() - size_) * sizeof(Index::Handle);
}

bool IndexUpdater::can_start(Limits limits) const {
  return !is_uncollected_ && !is_running() &&
         (!additions_.empty() || (!removals_.empty() && limits.removals > 0) ||
          (limits.adaptations > 0 && can_adapt()));
}

void IndexUpdater::start(Limits limits) {
  limits.additions = unused_for_additions_ = std::max(limits.additions, unused_for_additions_);
  if (additions_.empty()) unused_for_additions_ = 0;
  for_round_ = limits.is_for_next_round ? std::optional(limits) : std::nullopt;
  if (for_round_ || !can_start(limits)) return;
  is_uncollected_ = true;
  unused_for_additions_ = 0;
  // The broker's thread does not wait for the job, so less work than usual is worth handing over.
  const Work least = workers_.least_part() / 4ns;
  if (additions_.take(least) + removals_.take(least) <= least && !(limits.adaptations > 0 && can_adapt()))
    return apply(limits, workers_.own_thread());
  promise_additions(limits.additions);
  job_ =
      workers_.start(Workers::Priority::live, 1, [this, limits](std::size_t, Worker worker) { apply(limits, worker); });
}

std::function<void(Worker)> IndexUpdater::take_for_round() {
  const std::optional<Limits> limits = std::exchange(for_round_, std::nullopt);
  if (!limits || !can_start(*limits)) return nullptr;
  is_uncollected_ = true;
  unused_for_additions_ = 0;
  additions_.take(0);
  removals_.take(0);
  promise_additions(limits->additions);
  return std::bind_front(&IndexUpdater::apply, this, *limits);
}

/// Their changes can then be opened while the slice runs, and not a round later. The clock must still be able to end a
/// slice of large filters, whose estimates may be far out.
void IndexUpdater::promise_additions(Work most) {
  constexpr Work kMostOfASmallFilter = 16'000, kMostPromised = 4'000'000;
  last_promised_ = last_applied_;
  Work work = 0;
  for (const Addition& addition : std::span(additions_.taken).subspan(additions_.next)) {
    work += addition.estimated;
    if (addition.estimated > kMostOfASmallFilter || work > std::min(most, kMostPromised)) return;
    ++last_promised_;
  }
}

void IndexUpdater::apply(Limits limits, Worker worker) {
  apply_additions(limits.additions, worker);
  apply_removals(limits, worker);
  for (std::size_t left = limits.adaptations; left > 0 && index_.is_adapting(); --left) index_.adapt();
}

Index::Handle& IndexUpdater::handle_of(Version version) {
  if (version >= handles_.size()) handles_.resize(version + 1, kNotIndexed);
  return handles_[version];
}

/// An update is mostly a chain of cache misses, and this lets the chains of several overlap.
template <class Update>
void IndexUpdater::prefetch_from(const Queue<Update>& queue, Version Update::*version) {
  const auto updates =
      std::span(queue.taken).subspan(queue.next, std::min(queue.taken.size() - queue.next, kUpdatesFetchedTogether));
  for (const Update& update : updates) {
    if (update.version < handles_.size()) prefetch_to_write(&handles_[update.version]);
    if constexpr (std::is_same_v<Update, Addition>) {
      if (update.similar < handles_.size()) prefetch(&handles_[update.similar]);
      update.filter.prefetch_references();
    }
  }
  boost::container::small_vector<Index::Handle, kUpdatesFetchedTogether> handles;
  for (const Update& update : updates) {
    if constexpr (std::is_same_v<Update, Addition>) update.filter.prefetch_all();
    if (update.*version < handles_.size()) handles.push_back(handles_[update.*version]);
  }
  constexpr bool kAdds = std::is_same_v<Update, Addition>;
  index_.prefetch({handles.data(), handles.size()}, {.adds = kAdds, .removes = !kAdds});
}

void IndexUpdater::apply_additions(Work most, Worker worker) {
  UpdateTimer timer(worker.clock);
  Work work = 0;
  for (std::size_t done = 0; additions_.next < additions_.taken.size(); ++done) {
    if (work > most && last_applied_ >= last_promised_) break;
    if (done % kUpdatesFetchedTogether == 0) {
      prefetch_from(additions_, &Addition::similar);
      timer.skip();  // That was for several tenants.
    }
    Addition& addition = additions_.taken[additions_.next++];
    const LoadMarker::Step step(markers_[worker.index], addition.session.get());
    const Index::Handle like = addition.similar == kNoVersion ? kNotIndexed : handle_of(addition.similar);
    WEIR_CHECK(handle_of(addition.version) == kNotIndexed);
    handle_of(addition.version) = like == kNotIndexed ? index_.add(addition.filter, addition.version)
                                                      : index_.add_beside(like, addition.filter, addition.version);
    addition.filter = {};
    last_applied_.store(last_applied_ + 1, std::memory_order_relaxed);
    const bool is_last_fetched =
        (done + 1) % kUpdatesFetchedTogether == 0 || additions_.next == additions_.taken.size();
    if (!timer.add(addition.estimated) && !is_last_fetched &&
        additions_.taken[additions_.next].account == addition.account)
      continue;
    const Work of_others = timer.estimated() - addition.estimated, measured = timer.take();
    addition.measured = measured - of_others;
    work += measured;
  }
}

void IndexUpdater::apply_removals(Limits limits, Worker worker) {
  work_of_removals_ = 0;
  if (limits.removals == 0) return;
  UpdateTimer timer(worker.clock);
  for (std::size_t done = 0; removals_.next < removals_.taken.size() && work_of_removals_ <= limits.removals; ++done) {
    const Removal& removal = removals_.taken[removals_.next];
    if (removal.after > last_applied_) break;
    if (done % kUpdatesFetchedTogether == 0) prefetch_from(removals_, &Removal::version);
    ++removals_.next;
    const Index::Handle handle = std::exchange(handle_of(removal.version), kNotIndexed);
    if (handle == kNotIndexed) continue;
    if (limits.are_many)
      index_.remove_one_of_many(handle);
    else
      index_.remove(handle);
    if (timer.add(limits.are_many ? removal.estimated / 4 : removal.estimated)) work_of_removals_ += timer.take();
  }
  if (timer.estimated() > 0) work_of_removals_ += timer.take();
}

}  // namespace weir
