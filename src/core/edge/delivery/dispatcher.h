#pragma once

#include <deque>

#include "base/slots.h"
#include "core/cluster/context.h"
#include "core/edge/delivery/form_counts.h"
#include "core/edge/delivery/key_counts.h"
#include "core/edge/delivery/long_searches.h"
#include "core/edge/delivery/matching_work.h"
#include "core/edge/sessions/client_connection.h"
#include "core/flow/events.h"
#include "matching/index/index.h"
#include "matching/summary/summary.h"

namespace weir {

/// The edge's hot path. It holds every version of every filter, matches events against them exactly, and writes each
/// event once to each connection, with a list of the sessions on it that want it. The Edge owns it.
///
/// A turn is bounded both in work and in bytes written. A replay that reaches a bound goes on in the next
/// turn. Live events cannot wait, so they are dropped, and the caller must make the sessions that missed them fall
/// behind.
///
/// Every version of a session must be given to retire() or retire_all() before the session is destroyed, and forget()
/// must be called for a connection before that is destroyed.
class Dispatcher final : private CheckObserver {
 public:
  /// The stages of a version's life, in order. A stored filter skips `entering`, and any stage may lead to `retired`.
  enum class Phase : std::uint8_t {
    unindexed,  ///< It is in the summary, so that its events start to arrive, but not yet in the index.
    entering,   ///< An open change batch adds it. It is in force once the batch is acknowledged.
    steady,     ///< It is in force.
    leaving,    ///< An open change batch replaces it. It is in force until the batch is acknowledged.
    retired,    ///< It matches nothing, and is waiting to be cleared from the index and the summary.
  };

  Dispatcher(Context& context, Network& network, Summary& summary);

  // ---- Filters ----

  /// Call it before the time and the blame for the next add_to_summary() begin to count. See Summary.
  void prepare_to_add() { summary_.prepare_to_add(); }
  /// Creates a version in the phase `unindexed`.
  Version add_to_summary(Session& session, wire::SubscriptionId id, const Filter& filter, Cost cost,
                         Version replaces = kNoVersion);
  /// Adds the version to the index. That is quicker if `similar` names an indexed version that resembles it.
  void index(Version version, const Filter& filter, Phase phase, Version similar = kNoVersion);
  void prefetch(Version version) const { weir::prefetch(&versions_[version], sizeof(Entry)); }
  /// Prefetches the filter and the versions of a change that has been admitted.
  void prefetch(const Change& change) const {
    change.filter.prefetch();
    for (const Version version : {change.adds, change.replaces})
      if (version != kNoVersion) prefetch(version);
  }
  /// Prefetches the places of these versions in the index. It reads their entries, so call prefetch() a little earlier.
  void prefetch_index(std::span<const Version> versions);
  Phase phase(Version version) const { return versions_[version].phase; }
  Cost cost(Version version) const { return {versions_[version].bytes, versions_[version].work}; }
  void set_phase(Version version, Phase phase) { versions_[version].phase = phase; }
  /// The version matches nothing from now on. A later end_turn() clears it from the index and the summary.
  void retire(Version version);
  /// Takes all the versions of a session that is stopping. They match nothing once it has stopped, but there may be
  /// millions, so end_turn() retires them a slice at a time. The same name may be opened again meanwhile.
  void retire_all(Session& session, std::vector<Version> versions);
  void remove_from_summary(Version version);
  std::size_t size() const { return index_.size(); }
  const FormCounts& forms() const { return forms_; }
  const KeyCounts& keys() const { return keys_; }
  /// What a version costs its tenant while its session is away.
  Cost cost_to_log(Version version) const { return cost(version) += {.bytes = keys_.share(version)}; }
  /// The memory that filters have left behind for later ones, and that belongs to no tenant.
  std::size_t spare_bytes() const;
  /// The session's subscriptions in force that accept the event, for `weir explain`.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  LoadMarker& load_marker() { return load_marker_; }
  /// The session whose filter is being loaded or run just now, or null. A signal handler may call this and progress().
  const Session* session_at_work() const;
  std::uint64_t progress() const { return load_marker_.progress() + check_marker.progress(); }

  // ---- Delivering events ----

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
  const MatchingWork& work_of_replays() const { return replay_.work; }
  /// Charges tenants for this turn's matching, and tells the LoadShedder of those that have had more than their share.
  void charge_tenants();

  /// Sends the events that were held for the session, and stops holding its events.
  void release(Session& session);
  void discard_held(Session& session);
  /// Returns the sessions whose events were dropped because too much would have had to be held, written or searched.
  /// Call it after each delivery, and make them fall behind.
  std::vector<SessionRef> take_overflowed();

  /// The session is live again, so its tenant may share replay groups again.
  void on_caught_up(Session& session) {
    session.delivery.edit().needs_own_replay = false;
    session.delivery.edit().replay_tier = 0;
  }
  /// The session's tenant has held up the others in a replay group, and must not be put with them again.
  void on_costly_replay(Session& session) { ++session.delivery.edit().replay_tier; }

  /// Whether anything has been delivered on the connection since the last call.
  bool take_unconfirmed(ClientConnection& connection) {
    return std::exchange(connection.output.edit().has_unconfirmed, false);
  }
  void note_routine_checkpoint(ClientConnection& connection) { connection.output.edit().bytes_since_routine = 0; }
  /// The connections written to in this turn.
  const std::vector<ClientConnection*>& written() const { return written_; }
  void forget(ClientConnection& connection);
  /// Ends the use of the output buffers, retires some versions, and clears some from the index and the summary.
  void end_turn();

 private:
  static constexpr std::uint32_t kNone = ~0u;

  using Ids = boost::container::small_vector<wire::SubscriptionId, 8>;

  using IdSpan = std::span<const wire::SubscriptionId>;

  /// One filter that accepts the current event. The matches of a session form a linked list.
  struct Match {
    wire::SubscriptionId id;
    std::uint32_t next;
    Phase phase;
    bool is_sole_and_steady;  ///< It is its session's only match, and no open change batch affects it.
  };
  /// One version. It is read for every match, so it is kept to half a cache line.
  struct alignas(32) Entry {
    Session* session;
    wire::SubscriptionId id;
    Index::Handle handle = kNone;
    Summary::Member member = kNone;
    Phase phase = Phase::retired;    ///< A replay may still ask about a version that has been cleared.
    std::uint32_t work : 24, bytes;  ///< Its Cost.
  };
  static_assert(sizeof(Entry) == 32);

  /// A session that has stopped, and its versions that have yet to be retired.
  struct Departure {
    SessionRef session;
    std::vector<Version> versions;
    std::size_t out_of_index = 0;  ///< So many at the front have left the index.
  };

  /// Whether the version is retired, or is waiting to be. A session's `connection` may dangle if this is true.
  static bool is_void(const Entry& entry) { return entry.phase == Phase::retired || !entry.session->is_active(); }
  void retire_departed(Work most);
  /// Calls deliver(event, session) for each session with a match, whose list of matches is then ready. Returns the
  /// index of the first event that there was no time or room for.
  template <class Deliver>
  std::size_t dispatch(const flow::EventList& events, std::size_t first, std::size_t end, Deliver&& deliver);
  bool must_stop() const;
  bool rests_from_clearing();
  Work most_work_of_a_replay() const;
  bool on_check(std::uint32_t version, Work work, std::size_t event) override;
  bool wants(std::uint32_t version) const override;
  void on_walk(std::uint32_t version, Work work) override;
  Verdict run_long_check(std::uint32_t version, const LongCheck& check, std::size_t event) override;
  /// Goes on with the check while the tenant has time for it. Returns whether it has finished.
  bool advance(Version version, const LongCheck& check, LongCheck::Progress& progress);
  /// Returns whether none is left.
  bool finish_deferred_checks(Bytes event);
  /// Returns how many of the events it has matched, into `found_`.
  std::size_t match(std::span<const Bytes> events, MatchingWork& work);
  void charge_for_slow_walks(std::size_t events, Work measured, Work estimated, MatchingWork& work);
  /// Returns whether it has finished.
  bool clear_index_first();
  /// Goes on from the version at `done` while the turn has time, and adds to `work`. Returns whether it has finished.
  bool take_out_of_index(std::span<const Version> versions, std::size_t& done, Work& work);
  bool is_clearing_for_a_shed_tenant() const;
  Account* account_of(Version version) const;
  std::int64_t bytes_per_turn() const;
  bool overflows(Session& session, const flow::Event& event);
  void overflow(Session& session);
  void sort_by_session(const Matches::Tags& matches);
  /// Collects the session's matching subscriptions, except those in the given phase. Returns true if all are steady.
  bool collect(const Session& session, Phase excluded, Ids& ids) const;
  IdSpan collected() const { return {ids_.data(), ids_.size()}; }
  void deliver_live(Session& session, const flow::Event& event);
  void send(Session& session, const flow::Event& event, IdSpan ids);
  void begin_frame(ClientConnection& connection);
  void end_frames();
  void hold(Session& session, const flow::Event& event);
  Buffer& output(ClientConnection& connection);

  Context& context_;
  Network& network_;
  Summary& summary_;
  Index index_;
  Slots<Entry> versions_;
  std::vector<Version> retired_;
  std::deque<Departure> departures_;
  FormCounts forms_;  ///< Counts each tenant's versions until they are cleared from the index.
  KeyCounts keys_;    ///< Counts each tenant's versions until they are retired.

  std::uint64_t event_ = 0;           ///< How many events have been matched, which also numbers the current one.
  std::uint64_t events_matched_ = 0;  ///< How many of them some filter accepted.
  std::array<Bytes, Matches::kMaxEvents> bodies_;
  std::size_t group_size_ = Matches::kMaxEvents;  ///< It shrinks while events have very many matches.
  Matches found_;

  /// What one turn has done, either for live events or for replays.
  struct TurnTotals {
    MatchingWork work;
    std::int64_t bytes = 0;
    LongSearchShares long_searches;
  };
  TurnTotals live_, replay_;
  bool is_replaying_ = false;      ///< Whether the delivery under way is a replay.
  bool must_deliver_one_ = false;  ///< A replay delivers at least one event in a turn, so that it makes progress.
  Work work_limit_ = 0, replay_work_limit_ = 0;
  std::int64_t replay_bytes_limit_ = 0;
  std::int64_t bytes_left_ = 0;    ///< What this delivery may still write before connections are limited to a share.
  Work measured_long_checks_ = 0;  ///< In the group of events that is being matched.
  bool has_deferred_ = false;      ///< Some check of that group's first event is unfinished.
  /// The estimated walk through the index for that group, by tenant.
  boost::container::small_vector<std::pair<Account*, Work>, 8> walks_;
  Work work_since_clearing_ = 0;
  Work walk_of_retired_ = 0;                 ///< The part of that which went on walking past retired versions.
  Work missed_by_estimates_ = 0;             ///< The part of it that only the clock has shown.
  std::size_t retired_out_of_index_ = 0;     ///< So many at the front of `retired_` have left the index.
  bool clears_index_first_ = false;          ///< Until every version that matches nothing has left the index.
  bool has_cleared_a_large_filter_ = false;  ///< In the previous turn.
  Instant next_clearing_;
  /// The replay group that is being delivered to.
  struct Replaying {
    bool is_shared = false;
    Work share = 0;  ///< How much work each of its tenants may spend on long searches in this turn.
    const Offsets* cursor = nullptr;
    LongSearchResults* results = nullptr;
    std::uint64_t first_event = 0;  ///< What `event_` would be at the start of the batch.
  } replaying_;
  LoadMarker load_marker_;

  Buffer gathered_;  ///< For each batch, where it starts and its events.
  flow::EventList events_ = flow::EventList::for_clients();
  std::vector<Match> matches_;
  std::vector<Session*> sessions_;
  Ids ids_, ids_before_;
  std::vector<ClientConnection*> open_frames_, written_;
  std::size_t held_bytes_ = 0;
  std::vector<SessionRef> overflowed_;
};

}  // namespace weir
