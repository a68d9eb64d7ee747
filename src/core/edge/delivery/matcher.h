#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "core/edge/delivery/filter_table.h"
#include "core/edge/delivery/matching_charges.h"

namespace weir {

/// Matches groups of events against a FilterTable. A Job goes in, and matches and costs come out. It writes only to
/// itself and to what the Job points at. The Round owns one for each worker.
class Matcher final : private CheckObserver {
 public:
  /// The replay group that events are matched for.
  struct Replay {
    const Offsets* cursor = nullptr;  ///< Its sessions have this as their `replayed`.
    LongSearchResults* results = nullptr;
    bool is_shared = false;          ///< It has sessions of several tenants.
    bool must_match_one = false;     ///< The first event is matched whatever the limit, so that it makes progress.
    Work most_work_of_a_tenant = 0;  ///< Beyond this, even that event is abandoned.
    BorrowedIndexes::Sources sources = BorrowedIndexes::kAll;  ///< The indexes that have its sessions' filters.
    bool skips_others = true;  ///< It does not run other sessions' filters. Asking costs more than an ordinary check.
  };
  struct Job {
    MatchingCosts* costs = nullptr;  ///< Matching adds to it.
    Work work_limit = 0;             ///< Matching stops once the work in `costs` has reached this.
    Work long_search_share = 0;      ///< How much each tenant may spend on long searches.
    std::optional<Replay> replay;    ///< Without it the events are live.
    /// If one of these has costly filters, which have taken `most_work_of_a_tenant`, its checks are no longer run.
    std::span<Account* const> limited_tenants;
    Work most_ordinary_work = MatchingWork::kMostOrdinaryWork;  ///< More for each event is costly.
    Work most_work_of_a_tenant = 0;
    bool has_costly_sessions_behind = false;
  };

  explicit Matcher(const FilterTable& filters) : filters_(filters) {}

  const FilterTable& filters() const { return filters_; }
  Index::Scratch& scratch() { return scratch_; }

  /// The job holds for every match() until the next call.
  void begin(const Job& job, WorkClock* clock) {
    job_ = job;
    clock_ = clock;
    dropped_.clear();
    costly_.clear();
    must_match_one_ = job.replay && job.replay->must_match_one;
    // Nearly every session wants live events, so there it is not worth asking.
    wants_only_some = (job.replay && job.replay->skips_others) || job.has_costly_sessions_behind;
    events_begun_ = 0;
  }
  /// Matches the first few of these events. Returns how many, which is zero if there was no time for one. In a replay,
  /// `first` is the index of the first in its batch.
  std::size_t match(std::span<const Bytes> events, std::size_t first);
  /// The versions that accept each event of that group.
  const Matches& found() const { return found_; }

  bool must_match_one() const { return must_match_one_; }
  bool is_out_of_time() const { return job_.costs->work.total() >= job_.work_limit; }

  /// The session whose filter is being run just now, or null. A signal handler may call this and progress().
  const Session* session_at_work() const;
  std::uint64_t progress() const { return check_marker.progress() + borrowed_.progress(); }

 private:
  bool on_check(std::uint32_t version, Work work, std::size_t event) override;
  bool wants(std::uint32_t version) const override;
  void prefetch_wants(std::span<const std::uint32_t> versions) const override;
  void on_walk(std::uint32_t version, Work work) override;
  Verdict run_long_check(std::uint32_t version, const LongCheck& check, std::size_t event) override;
  /// Goes on with the check while the tenant has time for it. Returns whether it has finished.
  bool advance(Version version, const LongCheck& check, LongCheck::Progress& progress);
  /// Returns whether none is left.
  bool finish_deferred_checks(Bytes event);
  /// Returns how many of the events it has matched, into `found_`.
  std::size_t match_group(std::span<const Bytes> events);
  void note_sample(Version version, Work work, bool is_walk);
  void attribute_samples();
  void leave_behind_if_costly(Account* account, Work part);
  void charge_for_slow_walks(std::size_t events, Work measured, Work estimated);

  const FilterTable& filters_;
  Job job_;
  WorkClock* clock_ = nullptr;
  std::size_t events_begun_ = 0;
  boost::unordered_flat_set<const Account*> costly_;           ///< The tenants whose checks are no longer run.
  mutable boost::unordered_flat_set<const Session*> dropped_;  ///< Their filters are no longer run.
  bool must_match_one_ = false;

  std::size_t group_size_ = Matches::kMaxEvents;  ///< It shrinks while events have very many matches.
  Matches found_;
  Index::Scratch scratch_;
  BorrowedMatcher borrowed_{filters_.borrowed(), *this};
  std::size_t first_ = 0;          ///< The index of the first event of the group that is being matched.
  Work measured_long_checks_ = 0;  ///< In that group.
  bool has_deferred_ = false;      ///< Some check of that group's first event is unfinished.
  struct Sample {
    Version version;
    bool is_walk;
    Work work;
  };
  std::vector<Sample> samples_;  ///< Work that is in the total, and has yet to be put down to a tenant.
  Work work_of_samples_ = 0;
  /// The estimated walk through the index for that group, by tenant.
  boost::container::small_vector<std::pair<Account*, Work>, 8> walks_;
};

}  // namespace weir
