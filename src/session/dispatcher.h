#pragma once

#include "cluster/context.h"
#include "route/batch_matcher.h"
#include "session/session.h"
#include "summary/summary.h"

namespace weir {

/// The edge's hot path: holds every version of every filter, matches events against them exactly, and writes an event
/// once to each connection, with the sessions on it that want it.
class Dispatcher {
 public:
  enum class Phase : std::uint8_t {
    announced,  ///< In the summary, so that its events start to come, but not yet in the index.
    entering,   ///< In a window: in force once that is acknowledged.
    steady,
    leaving,  ///< In a window: in force until that is acknowledged.
    retired,
  };

  Dispatcher(Context& context, Network& network, Summary& summary);

  Version announce(Session& session, wire::SubscriptionId id, const Filter& filter);
  /// `like` is a version in the index that this one probably resembles, if there is any.
  void index(Version version, const Filter& filter, Phase phase, Version like = kNoVersion);
  void prefetch(Version version) const { weir::prefetch(&versions_[version], sizeof(Entry)); }
  /// For versions that are about to be `like` others. Best called once prefetch() has had time to work.
  void prefetch_index(std::span<const Version> versions);
  Phase phase(Version version) const { return versions_[version].phase; }
  void set_phase(Version version, Phase phase) { versions_[version].phase = phase; }
  /// It matches nothing from now on, and is cleared away by end_turn().
  void retire(Version version);
  /// Stops the summary from covering it.
  void withdraw(Version version);
  std::size_t size() const { return index_.size(); }
  /// The session's subscriptions in force that accept the event. For explanations.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  /// A batch holds only a few events, so a beat's are gathered and then matched together.
  void gather_live(const flow::Batch& batch);
  std::size_t gathered_bytes() const { return gathered_.size(); }
  void deliver_live();
  /// To the sessions whose `replayed` is `cursor`.
  void deliver_replayed(const flow::Batch& batch, const Positions& cursor);

  /// Sends what was held for the session, and lets its events flow again.
  void release(Session& session);
  void discard_held(Session& session);
  /// Sessions for which more would have had to be held than may be. Events for them have been dropped.
  std::vector<SessionRef>& overflowed() { return overflowed_; }

  /// The lines written to in this turn.
  const std::vector<Line*>& written() const { return written_; }
  void forget(Line& line);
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
  };

  /// Empties `events_`. Calls deliver(event, session) for each session with a match, whose list of matches is then
  /// ready.
  template <class Deliver>
  void dispatch(Deliver&& deliver);
  void sort_by_session(const BatchMatcher::Tags& matches);
  /// Collects the session's matching subscriptions, but for those in the given phase. Returns true if all are steady.
  bool collect(const Session& session, Phase excluded, Ids& ids) const;
  Chosen collected() const { return {ids_.data(), ids_.size()}; }
  void deliver_live(Session& session, const flow::Event& event);
  void send(Session& session, const flow::Event& event, Chosen ids);
  void begin_frame(Line& line);
  void end_frames();
  void hold(Session& session, const flow::Event& event);
  void write_recipient(Buffer& out, const Session& session, Chosen ids);
  Buffer& output(Line& line);

  Context& context_;
  Network& network_;
  Summary& summary_;
  Index index_;
  std::vector<Entry> versions_;
  std::vector<Version> free_, retired_;

  std::uint64_t event_ = 0, events_matched_ = 0;
  BatchMatcher matcher_;
  Buffer gathered_;  ///< For each batch, where it starts and its events.
  flow::EventList events_;
  std::vector<Match> matches_;
  std::vector<Session*> sessions_;
  Ids ids_, ids_before_;
  std::vector<Line*> open_frames_, written_;
  std::size_t held_bytes_ = 0;
  std::vector<SessionRef> overflowed_;
};

}  // namespace weir
