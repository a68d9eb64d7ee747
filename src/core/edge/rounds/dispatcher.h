#pragma once

#include "core/edge/filters/filter_sweeper.h"
#include "core/edge/rounds/delivery_writer.h"
#include "core/edge/rounds/round.h"

namespace weir {

/// What a replay group remembers from one of its rounds to the next.
struct ReplayMemory {
  RoundSizer sizer;
  double threads = 1;               ///< How many its rounds have lately kept busy.
  LongSearchResults long_searches;  ///< Clear it for each batch.
};

/// The edge's hot path. It gathers live events, has each Round match and encode them, gives the results to the
/// DeliveryWriter, and shares the time between live events and replays. The Edge owns it.
///
/// A round is one call on the edge's thread, which the workers may help. So it never overlaps a change to a filter or a
/// session.
///
/// Matching is bounded from one charge_tenants() to the next, and so are the bytes of a round. A replay that reaches a
/// bound goes on later. A live round cannot stop half way, so the rest of its events are dropped, and the caller must
/// make the sessions that missed them fall behind.
class Dispatcher {
 public:
  Dispatcher(Context& context, Network& network, Summary& summary);

  FilterTable& filters() { return filters_; }
  const FilterTable& filters() const { return filters_; }
  FilterSweeper& sweeper() { return sweeper_; }
  Overflows& overflows() { return overflows_; }
  DeliveryWriter& writer() { return writer_; }
  /// Those of live and replayed rounds. The caller empties it.
  std::vector<WorkSample>& work_samples() { return work_samples_; }

  // ---- Live events ----

  void gather_live(const flow::Batch& batch) { gathered_.add(batch, context_.clock.now); }
  const GatheredBatches& gathered() const { return gathered_; }
  /// Whether more has been gathered than one round may take.
  bool is_next_round_full() const {
    return gathered_.events() > most_events_of_a_round() || gathered_.bytes() > most_bytes_of_a_round();
  }
  /// So much has been gathered that no more should be until a round has started.
  bool is_full() const { return gathered_.bytes() > most_bytes_gathered(); }
  /// Whether the rounds since charge_tenants() have left most of the time for another.
  bool has_time_for_another_round() const { return live_time_ < work_of_a_run(); }
  /// Once a round has run out of time, later ones skip the filters of the sessions that are
  /// behind for as long as those are the majority. Otherwise their replay would pay for each check a second time.
  void note_whether_most_are_behind(bool are_behind) { is_overrun_ &= are_behind; }
  bool is_overrun() const { return is_overrun_; }

  /// Delivers as many of the gathered batches as one round should have time and room for, and first reports each.
  /// Returns false if the time ran out even so, so that any session may have missed some events.
  [[nodiscard]] bool run_round(const std::function<void(const flow::Batch&)>& on_batch = [](const flow::Batch&) {});

  // ---- Replays, between live rounds ----

  /// Call it before a replay group's deliveries in a turn. That group gets an equal share of the turn with the others
  /// of `replay_groups`. `is_shared` says that it has sessions of several tenants, and `sources` where their filters
  /// are.
  void begin_replay(std::size_t replay_groups, bool is_shared,
                    BorrowedIndexes::Sources sources = BorrowedIndexes::kOwn);
  /// Call it after begin_replay(), for one of so many groups that give way to other tenants. Returns for about how long
  /// it may then keep the edge's thread.
  Duration shorten_replay(const ReplayMemory& memory, std::size_t groups);
  /// Sends one stream's events, from the one with the index `first`, to the sessions whose `replayed` is `cursor`.
  /// It stops before the index `end`. Returns the index of the first that is left for a later call. The workers help
  /// if there are many.
  std::size_t deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                               const Offsets& cursor, ReplayMemory& memory, std::size_t end = SIZE_MAX);

  // ---- Tenants ----

  bool is_out_of_time(const Account* account) const {
    return filters_.is_limited(account) && !account->time.has_time_for_events(context_.clock.now);
  }
  /// Gives a tenant whose filters hold the others up an index of its own, and takes the time that it has saved up.
  void separate(Account& account);

  /// Charges tenants for the matching since the last call, and starts the limits on it afresh.
  void charge_tenants();
  /// Clears some retired versions away, and lets the index adapt if no round is due.
  void sweep(Work spare = FilterSweeper::kLeastWork);

  /// The session whose filter that worker is loading or running just now, or null. A signal handler on its thread may
  /// call this and progress().
  const Session* session_at_work(std::size_t worker) const;
  std::uint64_t progress(std::size_t worker) const {
    return filters_.load_marker(worker).progress() + round_.matcher(worker).progress();
  }

 private:
  struct Outcome {
    std::size_t arrived = 0, delivered = 0, wanted = 0;
    Work total = 0, longest = 0;
    std::vector<const Account*> dropped;
  };

  Work time_left_for_live_events() const;
  Work most_costly_work(RoundSizer::Size size) const;
  Slice::Plan plan_live_round(RoundSizer::Size size);
  /// Returns false if the time ran out.
  bool deliver_live(std::size_t events);
  void move_out_of_the_way(const Account& tenant, Work most);
  /// Returns their bytes.
  std::size_t write_frames();
  /// Takes note of what Round::run() has found, and adds to `costs`.
  Outcome collect(MatchingCosts& costs, RoundSizer& sizer);
  std::size_t most_output_of_a_round() const;
  std::size_t most_bytes_gathered() const;
  /// After so much matching, rounds give way to other work.
  Work work_of_a_run() const;
  std::size_t most_events_of_a_round() const;
  std::size_t most_bytes_of_a_round() const;

  Context& context_;
  FilterTable filters_;
  FilterSweeper sweeper_{context_, filters_};
  MatchingCharges charges_{context_};
  Overflows overflows_;
  DeliveryWriter writer_;
  std::vector<WorkSample> work_samples_;

  GatheredBatches gathered_;
  bool is_overrun_ = false;
  std::atomic<std::ptrdiff_t> matches_left_ = 0;
  RoundSizer live_sizer_;
  double output_for_a_byte_ = 8;  ///< Of input, in recent live rounds.

  // Since charge_tenants().
  Work live_time_ = 0;  ///< The sum of the work of each round's busiest thread.
  std::size_t replay_bytes_ = 0;
  /// The limits of the replay group that is being delivered to.
  struct ReplayLimits {
    bool is_shared = false;
    Work long_search_share = 0, work = 0;
    std::size_t bytes = 0;
    BorrowedIndexes::Sources sources = BorrowedIndexes::kOwn;
  } replay_limits_;

  Round round_{context_, filters_};
};

}  // namespace weir
