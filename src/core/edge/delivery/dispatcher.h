#pragma once

#include "core/edge/delivery/delivery_writer.h"
#include "core/edge/delivery/filter_sweeper.h"
#include "core/edge/delivery/round.h"

namespace weir {

/// The edge's hot path. It gathers live events, has each Round match and encode them, gives the results to the
/// DeliveryWriter, and shares the time between live events and replays. The Edge owns it.
///
/// A live round goes through these steps, and the broker's thread is free for other work until the third:
///
///     match_early()    The workers match what has arrived, while the round lingers. That may yet be discarded.
///     start_round()    The round takes no more events. The workers match the rest, and encode all.
///     write_round()    They have ended, and their frames are in the connections' output. A session may stop now.
///     finish_round()   The caller learns who missed events. Filters, phases and sessions' states may change again.
///
/// Matching is bounded from one charge_tenants() to the next, and so are the bytes of a round. A replay that reaches a
/// bound goes on later. Live events cannot wait, so they are dropped, and the caller must make the sessions that missed
/// them fall behind.
class Dispatcher {
 public:
  Dispatcher(Context& context, Network& network, Summary& summary);

  FilterTable& filters() { return filters_; }
  const FilterTable& filters() const { return filters_; }
  FilterSweeper& sweeper() { return sweeper_; }
  Overflows& overflows() { return overflows_; }
  DeliveryWriter& writer() { return writer_; }

  // ---- Live events ----

  void gather_live(const flow::Batch& batch);
  /// The batches for the next round.
  const GatheredBatches& gathered() const { return gathered_.front(); }
  /// Whether that round has all that one may take.
  bool is_next_round_full() const { return gathered_.size() > 1; }
  /// So much has been gathered that a round must start before any more is.
  bool is_full() const;

  /// Call it any number of times between rounds. If it does anything, the FilterTable is frozen from then on.
  void match_early(std::size_t least_slices = 1);
  bool is_matching_early() const { return round_.is_open(); }
  /// Thaws the FilterTable again. Nothing more is matched early until the next round has been.
  void discard_early_matches();

  void start_round();
  bool is_in_round() const { return state_ != State::between_rounds; }
  /// Whether write_round() and finish_round() would not wait. If not, there will be a turn when that changes.
  bool is_round_done() const { return round_.is_done(); }
  /// Waits for the workers, and helps them. It does nothing unless a round has been started and not yet written.
  void write_round();
  /// Returns false if the time for matching ran out, so that any session may have missed some events.
  [[nodiscard]] bool finish_round();
  /// For an owner that is about to destroy what the workers read.
  void cancel_round() { round_.cancel(); }

  // ---- Replays, between live rounds ----

  /// Call it before a replay group's deliveries in a turn. That group gets an equal share of the turn with the others
  /// of `replay_groups`. `is_shared` says that it has sessions of several tenants, and `sources` where their filters
  /// are.
  void begin_replay(std::size_t replay_groups, bool is_shared,
                    BorrowedIndexes::Sources sources = BorrowedIndexes::kAll);
  /// Whether a live round has lately stopped running the tenant's filters for their cost.
  bool was_left_behind(const Account* account) const { return charges_.left_behind().contains(account); }
  /// Call it for each turn of a replay that has only such a tenant.
  void unload_if_long_behind(const Account& account);
  /// Whether some tenant has a quota on its time, and shares this edge with another.
  bool has_limited_tenants() const { return !charges_.limited_tenants().empty(); }
  /// Call it after begin_replay(). The group gets only that much time, or a slice that nobody would notice.
  void shorten_replay(Duration share);
  /// Sends one stream's events, from the one with the index `first`, to the sessions whose `replayed` is `cursor`.
  /// It stops before the index `end`. Returns the index of the first that is left for a later call. The workers help
  /// if there are many.
  std::size_t deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                               const Offsets& cursor, LongSearchResults& results, std::size_t end = SIZE_MAX);
  /// What all replay groups have done so far in this turn.
  const MatchingWork& work_of_replays() { return charges_.replays().work; }

  // ---- Between live rounds ----

  /// Charges tenants for the matching since the last call, and starts the limits on it afresh.
  void charge_tenants();
  /// Has the index updated, and clears some retired versions away. The next round may be left to do the first.
  void sweep(bool is_round_due = false);

  /// The session whose filter that worker is loading or running just now, or null. A signal handler on its thread may
  /// call this and progress().
  const Session* session_at_work(std::size_t worker) const;
  std::uint64_t progress(std::size_t worker) const {
    return filters_.load_marker(worker).progress() + round_.matcher(worker).progress();
  }

 private:
  enum class State { between_rounds, started, written };
  struct Outcome {
    std::size_t arrived = 0, delivered = 0, wanted = 0, bytes = 0;
    Work longest = 0;
  };

  RoundSizer::Size live_size_of(std::size_t events) const;
  void open_live_round(RoundSizer::Size expected);
  /// Waits for the round, writes its frames, and adds to `costs`.
  Outcome collect(MatchingCosts& costs, RoundSizer& sizer);
  /// The most output of a round, and the input that one may always have.
  std::size_t bytes_per_round() const;
  std::size_t bytes_of_any_round() const;
  bool is_enough_for_a_round(const GatheredBatches& batches) const;

  Context& context_;
  FilterTable filters_;
  FilterSweeper sweeper_{context_, filters_};
  MatchingCharges charges_{context_};
  Overflows overflows_;
  DeliveryWriter writer_;

  std::deque<GatheredBatches> gathered_ =
      std::deque<GatheredBatches>(1);  ///< For each coming round. All but the last are full.
  std::size_t bytes_of_full_rounds_ = 0;
  GatheredBatches in_round_;
  State state_ = State::between_rounds;
  bool was_complete_ = true, was_on_workers_ = false, has_discarded_ = false;
  std::size_t events_of_last_round_ = 0;
  std::atomic<std::ptrdiff_t> matches_left_ = 0;
  RoundSizer live_sizer_, replay_sizer_;
  double output_for_a_byte_ = 8;  ///< Of input, in recent live rounds.

  // Since charge_tenants().
  Work live_time_ = 0;  ///< The sum of the work of each round's busiest thread.
  std::size_t replay_bytes_ = 0;
  /// The limits of the replay group that is being delivered to.
  struct ReplayLimits {
    bool is_shared = false;
    Work long_search_share = 0, work = 0;
    std::size_t bytes = 0;
    BorrowedIndexes::Sources sources = BorrowedIndexes::kAll;
  } replay_limits_;

  Round round_{context_, filters_};  ///< Last, since its workers read the others.
};

}  // namespace weir
