#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/split_mix.h"
#include "core/edge/filters/filter_table.h"
#include "core/edge/rounds/matching_charges.h"

namespace weir {

/// Matches groups of events against a FilterTable. A Job goes in, and matches and costs come out. It writes only to
/// itself and to what the Job points at. The Round owns one for each worker.
class Matcher final : private CheckObserver {
 public:
  /// The replay group that events are matched for.
  struct Replay {
    const Offsets* cursor = nullptr;  ///< Its sessions have this as their `replayed`.
    LongSearchResults* results = nullptr;
    bool is_shared = false;       ///< It has sessions of several tenants.
    bool must_match_one = false;  ///< The first event is matched whatever the limit, so that it makes progress.
    /// Even that event is abandoned once the filters of a tenant with a quota have gone so far beyond the limit.
    Work most_work_of_an_event = 0;
  };
  struct Job {
    MatchingCosts* costs = nullptr;  ///< Matching adds to it.
    Work work_limit = 0;             ///< Matching stops once the work in `costs` has reached this.
    Work long_search_share = 0;      ///< How much each tenant may spend on long searches.
    std::optional<Replay> replay;    ///< Without it the events are live.
    BorrowedIndexes::Sources sources = BorrowedIndexes::kOwn;  ///< The indexes that have the sessions' filters.
    /// It does not run the filters of sessions that are not served. Asking costs more than an ordinary check.
    bool skips_unserved = false;
    /// Limited tenants are costly if each takes more than `most_ordinary_work` for an event, and all such together take
    /// more than `most_costly_work`. They are then dropped, unless the replay is their own.
    Work most_ordinary_work = MatchingWork::kMostOrdinaryWork, most_costly_work = 0;
  };

  explicit Matcher(const FilterTable& filters) : filters_(filters) {}

  const FilterTable& filters() const { return filters_; }
  /// Lets the indexes learn from the events that it has matched.
  void teach(EdgeIndexes& indexes);

  /// The job holds for every match() until the next call.
  void begin(const Job& job, WorkClock* clock);
  /// Matches the first few of these events. Returns how many, which is zero if there was no time for one. In a replay,
  /// `first` is the index of the first in its batch.
  std::size_t match(std::span<const Bytes> events, std::size_t first);
  /// The versions that accept each event of that group.
  const Matches& found() const { return found_; }

  /// Adds the work of delivering one event's matches.
  void count_matches(Matches::Tags versions) {
    job_.costs->matches += versions.size();
    job_.costs->work.add(versions.size() * kWorkOfAMatch);
    until_match_sample_ -= versions.size() * kWorkOfAMatch;
    if (until_match_sample_ < 0) sample_matches(versions);
  }
  bool has_dropped_tenant_of(const Route& route) const {
    return !dropped_tenants_.empty() && has_dropped(route.session->account);
  }

  bool must_match_one() const { return must_match_one_; }
  /// Live matching also pauses when it drops a tenant, whose filters can then be moved out of its way.
  bool must_stop() const { return job_.costs->work.total() >= job_.work_limit || is_pausing(); }

  /// The session whose filter is being run just now, or null. A signal handler may call this and progress().
  const Session* session_at_work() const;
  std::uint64_t progress() const { return check_marker.progress() + borrowed_.progress(); }

 private:
  static constexpr std::int64_t kWorkOfASample = 20'000;  ///< Of matches.

  bool on_check(std::uint32_t version, Work work, std::size_t event) override;
  bool wants(std::uint32_t version) const override;
  void prefetch_wants(std::span<const std::uint32_t> versions) const override;
  void on_walk(std::uint32_t version, Work work) override;
  Verdict run_long_check(std::uint32_t version, const LongCheck& check, std::size_t event) override;
  /// Goes on with the check while the tenant has time for it. Returns whether it has finished.
  bool advance(FilterVersion version, const LongCheck& check, LongCheck::Progress& progress);
  /// Returns whether none is left.
  bool finish_deferred_checks(Bytes event);
  /// Returns how many of the events it has matched, into `found_`.
  std::size_t match_group(std::span<const Bytes> events);
  void match_in(std::size_t index, std::span<const Bytes> events, Matches& found);
  void add_matches_of_separated(std::span<const Bytes> events);
  void sample_matches(Matches::Tags versions);
  void note_sample(FilterVersion version, Work work, MatchingWork::Kind kind);
  void attribute_samples();
  void attribute(Account* account, Work work, MatchingWork::Kind kind);
  bool has_dropped(const Account* account) const { return dropped_tenants_.contains(account); }
  bool is_pausing() const { return !job_.replay && !job_.costs->dropped.tenants.empty(); }
  void charge_for_slow_walks(std::size_t events, Work measured, Work estimated);

  const FilterTable& filters_;
  Job job_;
  WorkClock* clock_ = nullptr;
  std::size_t events_begun_ = 0;
  /// Their filters are no longer run.
  boost::unordered_flat_set<const Account*> dropped_tenants_;
  boost::unordered_flat_set<const Session*> dropped_sessions_;
  const Account* owner_of_index_ = nullptr;  ///< While a separated tenant's index is being matched.
  bool must_match_one_ = false;

  std::size_t group_size_ = Matches::kMaxEvents;  ///< It shrinks while events have very many matches.
  Matches found_, more_, merged_;
  std::vector<Index::Scratch> scratches_ = std::vector<Index::Scratch>(1);  ///< As in EdgeIndexes::all().
  BorrowedMatcher borrowed_{filters_.borrowed(), *this};
  std::size_t first_ = 0;          ///< The index of the first event of the group that is being matched.
  Work measured_long_checks_ = 0;  ///< In that group.
  bool has_deferred_ = false;      ///< Some check of that group's first event is unfinished.
  struct Sample {
    FilterVersion version;
    MatchingWork::Kind kind;
    Work work;
  };
  std::vector<Sample> samples_;  ///< Work that is in the total, and has yet to be put down to a tenant.
  Work work_of_samples_ = 0;
  std::int64_t until_match_sample_ = kWorkOfASample;
  SplitMix random_{0};
  /// The estimated walk through the index for that group, by tenant.
  boost::container::small_vector<std::pair<Account*, Work>, 8> walks_;
};

}  // namespace weir
