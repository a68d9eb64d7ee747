#pragma once

#include "core/cluster/findings.h"
#include "core/edge/opening/quarantine.h"
#include "core/edge/retention/earlier_times.h"
#include "core/edge/retention/fault_timer.h"
#include "core/edge/retention/lag_history.h"
#include "core/edge/rounds/live_offsets.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Works out each session group's low watermark and reports it to the streams. It also ends sessions that hold the
/// watermark back for too long. The Edge owns it.
///
/// A session is ended only for its own fault: for being away or behind beyond a time limit. Time is therefore charged
/// round by round, separately for each group, and each round counts for as long as it took. A round lasts at least one
/// `watermark_interval`. It ends only once a fence has passed and the group's log has saved all that it had at the
/// start, which shows that the group could have served its sessions. No session is charged for a round that ended late,
/// or in which clients were turned away.
///
/// No session is ended for room. Those that hold back a stream which is short of it are named to the operator.
///
/// A temporary session that a broker's process made is deleted as soon as that process is proved to be gone.
class Retention {
 public:
  Retention(Context& context, Peers& peers, const Network& network, Placements& placements, Upstream& upstream,
            SessionRegistry& sessions, LiveOffsets& offsets, const Quarantine& quarantine);

  void on_shortage(flow::Stream stream, const Shortage& shortage);
  void forget(LogId group) { groups_.erase(group); }
  /// Call it at every round of housekeeping. Every live batch so far must have been delivered.
  void work();
  /// Goes on with the reviews that work() has begun, since a large group's takes several turns. The same applies.
  void continue_reviews();
  /// Logs at once what the next reviews would have settled, since the broker is stopping and may be backed up. The same
  /// applies. Returns whether it logged anything.
  bool settle_all();

  /// How long ago, roughly, the streams were where that cursor is.
  Duration lag_of(const OffsetVector& cursor) const {
    return cursor ? std::max(history_.lag_of(*cursor), earlier_times_.lag_of(*cursor)) : Duration{};
  }
  /// The oldest offsets from which the session may yet have to be replayed. Null if it is owed nothing.
  static OffsetVector needed_from(const SessionGroup& group, const SessionTable::Session& record);

  /// How many sessions hold back a stream that is short of room, by their own fault.
  std::size_t sessions_at_risk() const { return at_risk_.size(); }
  /// Adds warnings that name the ones that lag most.
  void add_to(Findings& findings) const;

 private:
  struct SessionState {
    FaultTimer timer;
    OffsetVector needed;        ///< What needed_from() gave in the last round.
    bool has_returned = false;  ///< Its client has been here since the group last failed to serve.
    Duration suspect_for{};     ///< For how long it has been away while opening it would have put it in quarantine.
    Duration shed_for{};        ///< For how long its tenant has been unloaded for memory, since it last kept up.
    Duration ended_for{};       ///< For how long a temporary one has been only a tombstone.
    Duration excused_load{};    ///< For how long it has been loaded with an excuse, since it last kept up.
    /// The part of a round for which it has waited for its tenant's share of time, and has not been charged yet.
    double rounds_waited = 0;
    /// The process that its name ends with, if any, and when the name was first read here.
    Incarnation owner;
    Instant owner_seen_at;
  };
  struct Risk {
    Duration lag;
    std::string session;
    flow::Stream stream;
    std::uint32_t used_percent;
    LogId group;
  };
  struct Round {
    Instant began;
    flow::FenceNumber fence = 0;
    Offset head = 0;
    bool is_disrupted = true;  ///< The group could not serve its sessions for some of the round.
    // These are set when it ends.
    Duration length{};
    std::set<SessionTable::Number> departed;
  };
  /// One pass over a group's records.
  struct Review {
    std::optional<Round> ended;  ///< The round that sessions are charged for, if one could be ended.
    Offsets low_watermark;
    Offsets settled;  ///< No change that has yet to be logged takes effect before this.
    std::vector<Risk> at_risk;
    SessionTable::Number next = 0;
  };
  struct GroupState {
    std::map<SessionTable::Number, SessionState> sessions;
    Offsets reported;  ///< The low watermark that was last sent to the streams.
    Instant next_raise;
    Duration served_for{};  ///< For how long the group has been able to serve its sessions without a break.
    bool is_review_due = false;
    std::unique_ptr<Review> review;
    Round round;                  ///< The one that is under way.
    bool asks_directory = false;  ///< Some absent session is charged only if the directory answers in the round.
  };
  struct ShortageReport {
    Shortage shortage;
    Instant heard_at;
  };

  void begin_reviews(const OffsetVector& edge);
  void begin_review(SessionGroup& group, GroupState& state);
  /// Returns how many records it has visited.
  std::size_t continue_review(SessionGroup& group, GroupState& state, std::size_t most);
  void finish_review(SessionGroup& group, GroupState& state);
  void end_round(SessionGroup& group, GroupState& state);
  void charge(SessionGroup& group, GroupState& state, const SessionTable::Session& record);
  void limit_excused_wait(Session& session, const FaultTimer::Round& round, Duration limit,
                          SessionState& session_state);
  bool has_outlived_its_entitlement(const SessionTable::Session& record) const;
  bool has_outlived_its_owner(const SessionTable::Session& record, SessionState& session_state);
  bool is_waiting_for_client(const Session& session, Instant began) const;
  bool is_waiting_for_its_share(const Session& session, Instant began, SessionState& session_state) const;
  bool is_name_out_of_reach(const SessionGroup& group, GroupState& state, Duration limit);
  bool is_kept_out(const SessionTable::Session& record, SessionState& session_state, Duration round_length) const;
  Duration time_limit_of(const SessionTable::Session& record) const;
  /// For a session that has fallen behind. If it holds back a stream that is short of room, it is noted as at risk, or
  /// sent to open again if that frees the stream at no loss. Returns true in that last case.
  bool make_room(SessionGroup& group, Review& review, const SessionTable::Session& record);
  void hold_back_watermark(SessionGroup& group, GroupState& state, const SessionTable::Session& record);

  Context& context_;
  const Network& network_;
  Peers& peers_;
  Placements& placements_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  LiveOffsets& offsets_;
  const Quarantine& quarantine_;
  std::map<LogId, GroupState> groups_;
  std::map<flow::Stream, ShortageReport> shortages_;
  LagHistory history_;
  EarlierTimes earlier_times_{upstream_.flows()};
  std::vector<Risk> at_risk_;
  Instant last_work_, last_review_;
};

}  // namespace weir
