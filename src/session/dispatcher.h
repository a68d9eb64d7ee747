#pragma once

#include "cluster/context.h"
#include "match/index.h"
#include "route/messages.h"
#include "session/session.h"
#include "summary/summary.h"

namespace weir {

/// The edge's hot path: holds every version of every filter, matches events against them exactly, and writes one frame
/// for each connection with the sessions on it that want the event.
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
  void index(Version version, const Filter& filter, Phase phase);
  Phase phase(Version version) const { return versions_[version].phase; }
  void set_phase(Version version, Phase phase) { versions_[version].phase = phase; }
  /// It matches nothing from now on, and is cleared away by work().
  void retire(Version version);
  /// Stops the summary from covering it.
  void withdraw(Version version);
  std::size_t size() const { return index_.size(); }

  void deliver_live(const flow::Batch& batch);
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

  struct Entry {
    Session* session;
    wire::SubscriptionId id;
    Index::Handle handle;
    Summary::Member member;
    Phase phase;
  };

  template <class Deliver>
  void for_each_event(const flow::Batch& batch, Deliver&& deliver);
  /// Fills sessions_, each with a list of its matches.
  void match(Bytes publication);
  /// Collects in ids_ the session's matching subscriptions, but for those in the given phase.
  void collect(const Session& session, Phase excluded);
  bool window_matters(const Session& session);
  void send(Session& session, Bytes publication);
  void hold(Session& session, Bytes publication);
  void write_recipient(Buffer& out, const Session& session);
  Buffer& output(Line& line);

  Context& context_;
  Network& network_;
  Summary& summary_;
  Index index_;
  std::vector<Entry> versions_;
  std::vector<Version> free_, retired_;

  std::uint64_t event_ = 0;
  std::vector<std::uint32_t> matches_, next_match_;
  std::vector<Session*> sessions_;
  std::vector<wire::SubscriptionId> ids_, other_ids_;
  std::vector<Line*> open_frames_, written_;
  std::size_t held_bytes_ = 0;
  std::vector<SessionRef> overflowed_;
};

}  // namespace weir
