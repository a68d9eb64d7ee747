#pragma once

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

/// The edge's hot path: holds every version of every filter, matches events against them exactly, and writes an event
/// once to each connection, with the sessions on it that want it.
///
/// What one turn may do is bounded both in work and in bytes written. Live events cannot wait, so the sessions that
/// miss some fall behind. A replay just goes on in the next turn.
class Dispatcher final : private CheckObserver {
 public:
  enum class Phase : std::uint8_t {
    announced,  ///< In the summary, so that its events start to come, but not yet in the index.
    entering,   ///< In a window: in force once that is acknowledged.
    steady,
    leaving,  ///< In a window: in force until that is acknowledged.
    retired,
  };

  Dispatcher(Context& context, Network& network, Summary& summary);

  Version announce(Session& session, wire::SubscriptionId id, const Filter& filter, Cost cost,
                   Version replaces = kNoVersion);
  /// `like` is a version in the index that this one probably resembles, if there is any.
  void index(Version version, const Filter& filter, Phase phase, Version like = kNoVersion);
  void prefetch(Version version) const { weir::prefetch(&versions_[version], sizeof(Entry)); }
  /// Prefetches the filter and the versions of a change that has been admitted.
  void prefetch(const Change& change) const {
    change.filter.prefetch();
    for (const Version version : {change.adds, change.replaces})
      if (version != kNoVersion) prefetch(version);
  }
  /// For versions that are about to be `like` others. Best called once prefetch() has had time to work.
  void prefetch_index(std::span<const Version> versions);
  Phase phase(Version version) const { return versions_[version].phase; }
  Cost cost(Version version) const { return {versions_[version].bytes, versions_[version].work}; }
  void set_phase(Version version, Phase phase) { versions_[version].phase = phase; }
  /// It matches nothing from now on, and is cleared away by end_turn().
  void retire(Version version);
  /// Stops the summary from covering it.
  void withdraw(Version version);
  std::size_t size() const { return index_.size(); }
  const FormCounts& forms() const { return forms_; }
  const KeyCounts& keys() const { return keys_; }
  /// What a version counts for while its session is away.
  Cost cost_to_log(Version version) const { return cost(version) += {.bytes = keys_.share(version)}; }
  std::size_t spare_bytes() const { return index_.spare_bytes(); }
  /// The session's subscriptions in force that accept the event. For explanations.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  LoadMarker& load_marker() { return load_marker_; }
  /// The session whose filter is being loaded or run just now, or null. A signal handler may call this and progress().
  const Session* session_at_work() const;
  std::uint64_t progress() const { return load_marker_.progress() + check_marker.progress(); }

  /// A batch holds only a few events, so a beat's are gathered and then matched together.
  void gather_live(const flow::Batch& batch);
  std::size_t gathered_bytes() const { return gathered_.size(); }
  /// Returns false if the turn's work ran out, so that any session may have missed some of the events.
  [[nodiscard]] bool deliver_live();
  /// Gives the replays that follow, until the next call, an equal share of the turn with so many others.
  /// `is_shared` says that they are for the sessions of several tenants.
  void begin_replay(std::size_t replay_groups, bool is_shared);
  /// Sends one stream's events, from the one with the index `first`, to the sessions whose `replayed` is `cursor`.
  /// Returns the index of the first that is left for a later turn.
  std::size_t deliver_replayed(const flow::EventList& events, std::size_t first, flow::Stream stream,
                               const Offsets& cursor, LongSearchResults& results);
  /// Charges tenants for this turn's matching, and tells the LoadShedder of those that have had more than their share.
  void charge_tenants();

  /// Sends what was held for the session, and lets its events flow again.
  void release(Session& session);
  void discard_held(Session& session);
  /// Sessions for which more would have had to be held or written than may be. Events for them have been dropped, so
  /// the caller must make them fall behind. Call it after each delivery.
  std::vector<SessionRef> take_overflowed();

  /// The session is live again, so its tenant may share replay groups again.
  void on_caught_up(Session& session) { session.delivery.edit().needs_own_replay = false; }

  /// Whether anything has been delivered on the connection since the last call.
  bool take_unconfirmed(ClientConnection& connection) {
    return std::exchange(connection.output.edit().has_unconfirmed, false);
  }
  /// The connections written to in this turn.
  const std::vector<ClientConnection*>& written() const { return written_; }
  void forget(ClientConnection& connection);
  void end_turn();

 private:
  static constexpr std::uint32_t kNone = ~0u;

  using Ids = boost::container::small_vector<wire::SubscriptionId, 8>;

  using Chosen = std::span<const wire::SubscriptionId>;

  struct Match {
    wire::SubscriptionId id;
    std::uint32_t next;
    Phase phase;
    bool is_sole_and_steady;
  };
  struct alignas(32) Entry {
    Session* session;
    wire::SubscriptionId id;
    Index::Handle handle;
    Summary::Member member;
    Phase phase;
    std::uint32_t work : 24, bytes;  ///< Its Cost.
  };
  static_assert(sizeof(Entry) == 32);

  /// Calls deliver(event, session) for each session with a match, whose list of matches is then ready. Returns the
  /// index of the first event that there was no time or room for.
  template <class Deliver>
  std::size_t dispatch(const flow::EventList& events, std::size_t first, Deliver&& deliver);
  bool must_stop() const;
  bool rests_from_clearing();
  Work most_work_of_a_replay() const;
  bool on_check(std::uint32_t version, Work work, std::size_t event) override;
  bool wants(std::uint32_t version) const override;
  Verdict before_long_check(std::uint32_t version, Work extra, std::size_t event) override;
  void after_long_check(std::uint32_t version, std::size_t event, bool accepts) override;
  Account* account_of(Version version) const;
  std::int64_t bytes_per_turn() const;
  bool overflows(Session& session, const flow::Event& event);
  void overflow(Session& session);
  void sort_by_session(const Matches::Tags& matches);
  /// Collects the session's matching subscriptions, but for those in the given phase. Returns true if all are steady.
  bool collect(const Session& session, Phase excluded, Ids& ids) const;
  Chosen collected() const { return {ids_.data(), ids_.size()}; }
  void deliver_live(Session& session, const flow::Event& event);
  void send(Session& session, const flow::Event& event, Chosen ids);
  void begin_frame(ClientConnection& connection);
  void end_frames();
  void hold(Session& session, const flow::Event& event);
  Buffer& output(ClientConnection& connection);

  Context& context_;
  Network& network_;
  Summary& summary_;
  Index index_;
  std::vector<Entry> versions_;
  std::vector<Version> free_, retired_;
  FormCounts forms_;  ///< Of the versions that belong to a tenant, until they are cleared away.
  KeyCounts keys_;    ///< Of the same, until they are retired.

  std::uint64_t event_ = 0, events_matched_ = 0;
  std::array<Bytes, Matches::kMostEvents> bodies_;
  std::size_t group_size_ = Matches::kMostEvents;  ///< Smaller while events have very many matches.
  Matches found_;

  /// What one turn has done, either for live events or for replays.
  struct Effort {
    MatchingWork work;
    std::int64_t bytes = 0;
    LongSearchShares long_searches;
  };
  Effort live_, replay_;
  bool is_replaying_ = false;   ///< Which of those the delivery under way adds to.
  bool owes_an_event_ = false;  ///< A replay delivers at least one event, so that it always gets on.
  Work work_limit_ = 0, replay_work_limit_ = 0;
  std::int64_t replay_bytes_limit_ = 0;
  std::int64_t room_ = 0;  ///< How many more bytes this delivery may write before connections are held to a share.
  Work work_since_clearing_ = 0;
  bool has_cleared_a_large_filter_ = false;  ///< In the previous turn.
  Instant next_clearing_;
  /// Of the replay under way.
  struct Replaying {
    bool is_shared = false;
    Work share = 0;  ///< Of long searches in this turn, for each of its tenants.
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
