#pragma once

#include "core/edge/delivery/delivery_writer.h"
#include "core/edge/delivery/filter_sweeper.h"
#include "core/edge/delivery/matcher.h"
#include "core/edge/delivery/session_matches.h"

namespace weir {

/// The edge's hot path. It takes events through three steps, and gives live events and replays their shares of a turn.
/// The Edge owns it.
///
///     Matcher          finds the versions in the FilterTable that accept each event
///     SessionMatches   sorts those by session
///     DeliveryWriter   writes the event to those sessions' connections
///
/// A turn is bounded both in work and in bytes written. A replay that reaches a bound goes on in the next
/// turn. Live events cannot wait, so they are dropped, and the caller must make the sessions that missed them fall
/// behind.
class Dispatcher {
 public:
  Dispatcher(Context& context, Network& network, Summary& summary);

  FilterTable& filters() { return filters_; }
  const FilterTable& filters() const { return filters_; }
  FilterSweeper& sweeper() { return sweeper_; }
  Overflows& overflows() { return overflows_; }
  DeliveryWriter& writer() { return writer_; }

  /// A batch holds only a few events, so the batches of a beat are gathered and then matched together.
  void gather_live(const flow::Batch& batch);
  std::size_t gathered_bytes() const { return gathered_.size(); }
  /// Delivers the gathered events. Returns false if the turn's work ran out, so that any session may have missed some.
  [[nodiscard]] bool deliver_live();
  /// Call it before a replay group's deliveries in a turn. That group gets an equal share of the turn with the others
  /// of `replay_groups`. `is_shared` says that it has sessions of several tenants.
  void begin_replay(std::size_t replay_groups, bool is_shared);
  /// Sends one stream's events, from the one with the index `first`, to the sessions whose `replayed` is `cursor`.
  /// It stops before the index `end`. Returns the index of the first that is left for a later call.
  std::size_t deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                               const Offsets& cursor, LongSearchResults& results, std::size_t end = SIZE_MAX);
  /// What all replay groups have done so far in this turn.
  const MatchingWork& work_of_replays() { return charges_.replays().work; }
  /// Charges tenants for the matching since the last call, and starts the limits on work and bytes afresh.
  void charge_tenants();
  /// Ends the use of the output buffers, and clears some retired versions away.
  void end_turn();

  /// The session whose filter is being loaded or run just now, or null. A signal handler may call this and progress().
  const Session* session_at_work(std::size_t worker) const;
  std::uint64_t progress(std::size_t worker) const {
    return filters_.load_marker(worker).progress() + (worker ? 0 : matcher_.progress());
  }

 private:
  /// Calls deliver(event, session) for each session with a match, whose list in `matches_` is then ready. Returns the
  /// index of the first event that there was no time or room for.
  template <class MustStop, class Deliver>
  std::size_t dispatch(const flow::EventList& events, std::size_t first, std::size_t end, MatchingWork& work,
                       MustStop&& must_stop, Deliver&& deliver);
  void deliver_live(Session& session, const flow::Event& event);
  DeliveryWriter::Ids collected() const { return {ids_.data(), ids_.size()}; }

  Context& context_;
  FilterTable filters_;
  FilterSweeper sweeper_{context_, filters_};
  MatchingCharges charges_{context_};
  Overflows overflows_;
  Matcher matcher_{context_, filters_, overflows_};
  SessionMatches matches_{filters_};
  DeliveryWriter writer_;

  std::uint64_t events_matched_ = 0;                ///< How many events some filter has accepted.
  std::int64_t live_bytes_ = 0, replay_bytes_ = 0;  ///< What has been written since charge_tenants().
  /// The limits of the replay group that is being delivered to.
  struct ReplayLimits {
    bool is_shared = false;
    Work long_search_share = 0, work = 0;
    std::int64_t bytes = 0;
  } replay_limits_;

  Buffer gathered_;  ///< For each batch, where it starts and its events.
  flow::EventList events_ = flow::EventList::for_clients();
  SessionMatches::Ids ids_, ids_before_;
};

}  // namespace weir
