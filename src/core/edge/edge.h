#pragma once

#include "core/edge/catch_up.h"
#include "core/edge/group.h"
#include "core/edge/load_pacer.h"
#include "core/edge/quarantine.h"
#include "core/edge/retention.h"
#include "core/flow/upstream.h"

namespace weir {

/// The broker's subscribers: the sessions of every group that it leads, fed by one upstream.
/// docs/architecture.md follows a change through it.
class Edge : private BatchSink, private CatchUp::Listener, private Retention::Sessions {
 public:
  /// The directory's binding from a session's name to its group.
  struct NameBinding {
    std::uint64_t revision = 0;
    bool predates_loss = false;  ///< It was made before the group's log was restarted from nothing.
  };
  /// Hears that a session is gone for good, so that its binding can be cut.
  using OnErased = std::function<void(const std::string& name, std::uint64_t binding_revision)>;

  Edge(FlowTable& board, Network& network, OnErased on_erased);

  // ---- Groups and sessions (edge.cpp, edge_sessions.cpp) ----

  void lead(Replica& replica);
  /// Sends the group's sessions elsewhere.
  void stop_leading(LogId group);
  const std::map<LogId, Group>& groups() const { return groups_; }

  /// Only while the group is_accepting(). The binding matters only for a name that the group does not know.
  void open(LogId group, ChannelKey channel_key, const wire::Open& open, NameBinding binding);
  /// Has the binding cut unless the group has a session of that name.
  void release_if_unused(LogId group, const std::string& name, std::uint64_t binding_revision);
  void close(ChannelKey channel_key, const wire::Close& close);
  void disconnect(ConnectionId connection);
  void change(ChannelKey channel_key, const wire::Change& change);
  void confirm(ConnectionId connection, std::uint64_t checkpoint);
  /// Whether work() would take long enough for others to notice.
  bool has_much_to_deliver() const;
  void work();
  void end_turn() { dispatcher_.end_turn(); }

  /// Whether events have gone to the connection so lately that it needs no heartbeat.
  bool was_recently_written(ConnectionId connection) const;
  /// The broker is not reading from the connection just now, so its sessions are not to blame for confirming late.
  void note_unread(ConnectionId connection);

  // ---- For the door (edge_quotas.cpp) ----

  /// Counts every tenant's sessions and filters here afresh.
  void count_usage();
  Error check_room(const Account& account, const Resource& resource, std::uint64_t more);
  /// Adds roughly how many bytes each tenant's sessions hold here.
  void weigh_tenants(LoadShedder::Weights& weights) const;
  /// The estimated size of all the filters that have been compiled here so far.
  std::uint64_t bytes_loaded() const { return bytes_loaded_; }
  bool has_sessions(ConnectionId connection) const;

  // ---- Sessions that bring brokers down (edge_load.cpp) ----

  /// These two are as in Broker.
  std::optional<Suspect> suspect() const;
  std::uint64_t filter_progress() const { return dispatcher_.progress(); }
  void on_crash_report(const CrashReport& report);

  // ---- For reports ----

  const Upstream& upstream() const { return upstream_; }
  const CatchUp& catch_up() const { return catch_up_; }
  flow::FenceNumber request_fence() { return upstream_.request_fence(); }
  /// Puts a session that has already ended at the back of every queue that changes wait in, to test that they move.
  /// Each queue skips it and lets go of it, so all of them have moved once the caller holds the only reference.
  SessionRef mark_queues_of_changes();
  Dispatcher& dispatcher() { return dispatcher_; }
  const Quarantine& quarantine() const { return quarantine_; }
  std::size_t filters() const { return dispatcher_.size(); }
  std::size_t recorded_bytes() const { return catch_up_.recorded_bytes(); }
  std::size_t backlog_bytes() const { return backlog_bytes_; }
  const Retention& retention() const { return retention_; }

 private:
  using State = Session::State;

  /// A change that has not been looked at yet.
  struct Arrival {
    ChannelKey channel_key;
    std::uint64_t number, answered;
    Change change;
    Session* session = nullptr;
  };

  // edge.cpp
  Session* find(ChannelKey channel_key) const;
  const OffsetVector& offset_vector();
  OffsetVector reached(const Session& session) override;
  void consume(const flow::Batch& batch) override;
  void on_shortage(flow::Stream stream, const Shortage& shortage) override { retention_.on_shortage(stream, shortage); }
  void deliver();
  void beat();

  // edge_sessions.cpp
  static Error reason_for(Code code);
  static Error reason_for_absence(bool log_was_lost, bool was_temporary);
  void displace(Session& holder, const wire::Open& open);
  void finish_opening(Session& session);
  void join(int& budget);
  static Error reason_for_bad_filter(wire::SubscriptionId id, const Error& error);
  void gather_join_batch();
  void on_caught_up(Session& session) override;
  void end(Session& session, Error why);
  void end_for_good(Group& group, const SessionTable::Session& record, Code code);
  void expire(Group& group, const SessionTable::Session& record) override;
  void on_events_lost(Session& session) override;
  void stop_delivering(Session& session);
  void remove(Session& session);
  void send_elsewhere(const Group& group);

  // edge_changes.cpp
  void take_arrivals();
  void take(Session& session, Arrival& arrival);
  void wake(Session& session);
  void admit_changes(int& budget);
  /// Returns the cost of what it compiled, even if the change is refused.
  Cost admit(Session& session, Change& change);
  void retire(Session& session, Version version);
  void note_cost(Session& session, Cost cost);
  void open_change_batches(int& budget);
  void wake_those_behind();
  void check_barrier(Session& session, int& budget);
  /// For the changes whose fence is at most `passed`. The session has been sent all that it is owed up to `at`.
  void open_change_batch(Session& session, std::uint64_t passed, const OffsetVector& at, int& budget);
  void log_change_batch(Session& session, const OffsetVector& offset_vector);
  void close_change_batches(const std::vector<SessionRef>& sessions);
  void prefetch_current_version(const Session& session, wire::SubscriptionId id);
  void prefetch_admissions();
  void prefetch_versions(const Change& change);
  void close_change_batch(Session& session);
  void claim(Session& session, Claim::Kind kind, OffsetVector offset_vector);
  void send_checkpoints();
  void settle(const std::vector<Claim>& claims);
  void settle(const Claim& claim);

  // edge_quotas.cpp
  /// If it returns false, the session has been dealt with.
  bool check_entitlement(Session& session, const SessionTable::Session& record);
  bool is_temporary(std::string_view name) const override;
  /// If it returns false, the session has been ended.
  bool queue_change(Session& session, Change request);
  /// `replaces` is kNoVersion for a new subscription.
  Error charge(const Session& session, Change& change, const Filter& filter, Cost cost, Version replaces);

  // edge_load.cpp
  /// How much of a turn's budget for filters one of them takes.
  static int share_of_turn(Work work);
  /// Charges the session's tenant for loading a filter, and returns its share_of_turn().
  int charge_for_loading(const Session& session, Cost cost);
  void postpone_loading(Session& session);
  void release_paced();
  void fall_behind_partly_sent(Session& session, OffsetVector sent);
  void leave_all_to_catch_up();
  void on_batch_finished(Session& session) override { wake(session); }
  void on_overflowed(Session& session) override { fall_behind_partly_sent(session, reached(session)); }
  /// If it returns false, the session has been ended.
  bool check_quarantine(Session& session, const SessionTable::Session& record);
  void note_load_begun(Session& session, SessionTable::Number number);
  void note_load_ended(Session& session, bool is_finished);
  void log_crash_reports();
  static Error reason_for_quarantine(const SessionTable::Session& record);
  void tidy_quarantine();

  // edge_upkeep.cpp
  bool has_room(const Line& line) const override;
  bool is_full(const Line& line) const override;
  std::size_t backlog_limit() const;
  void check_backlog(Line& line);
  void do_housekeeping();
  void checkpoint_lines();
  void checkpoint(Line& line);
  void ask_if_refusals_were_heard(Session& session);
  void forget_refusals(Session& session, std::uint64_t heard);

  Context& context_;
  Network& network_;
  const OnErased on_erased_;
  Upstream upstream_;
  Dispatcher dispatcher_;
  CatchUp catch_up_;
  Retention retention_;
  std::map<LogId, Group> groups_;
  std::map<ConnectionId, Line> lines_;
  boost::unordered_flat_map<ChannelKey, Session*> channel_keys_;
  OffsetVector offset_vector_;  ///< Null if a cursor has moved since it was made.
  OffsetVector delivered_;      ///< What offset_vector() was after the last delivery of live events.
  LoadPacer pacer_;
  /// A client decides when its windows open, so it could save up admitted changes and have them all indexed at once.
  LoadPacer change_batch_pacer_{&Account::indexing};
  std::uint64_t bytes_loaded_ = 0;
  Quarantine quarantine_{context_.settings.quarantine, context_.settings.crash_quarantine};

  std::vector<Arrival> arrivals_;
  std::vector<SessionRef> to_close_;  ///< Their windows are saved.
  std::deque<SessionRef> to_install_, to_join_, to_admit_, to_wake_;
  std::deque<std::pair<flow::FenceNumber, SessionRef>> fenced_;
  std::vector<ConnectionId> to_checkpoint_;
  Instant next_beat_, usage_counted_at_;
  bool usage_may_have_fallen_ = false;  ///< Sessions have come or gone since the last count.
  /// Sessions that are joining together, from when the first is through.
  struct JoinBatch {
    Instant since;
    SessionRef last;
  };
  std::optional<JoinBatch> join_batch_;
  std::size_t backlog_bytes_ = 0;
  ConnectionId last_routine_{};
  Instant next_routine_;
};

}  // namespace weir
