#pragma once

#include <list>

#include "core/edge/changes/change_step.h"
#include "core/edge/progress/checkpoints.h"
#include "core/flow/query.h"
#include "protocol/source.h"

namespace weir {

/// Asks the streams for what an open change batch needs, before its checkpoint is sent. The ChangeCommitter owns it.
/// All the session's events beyond the batch's offsets are held meanwhile.
///
/// For a change that wants a *snapshot*, it sends the client the last values as of those offsets. The confirmation of
/// the checkpoint then proves that the client has them all, so nothing about a snapshot is logged. If a stream fails,
/// or has forgotten those values, the session is redirected, and its client sends the change again.
/// tests/model/snapshot.pml checks this.
///
/// For the first batch of a session that is to *replay* the past, it finds where that starts in each stream, lowers the
/// group's low watermark, and has the streams save that they must keep what follows. Only then is the batch logged,
/// with those offsets. The session is opened again, and catches up like any that has been away. tests/model/replay.pml
/// checks this.
class StreamQueries : ChangeStep {
 public:
  using Wake = std::function<void(Session&)>;

  StreamQueries(FlowTable& flows, Network& network, SessionRegistry& sessions, Dispatcher& dispatcher,
                Checkpoints& checkpoints, Wake wake);

  /// How many of the first `most` changes may be opened now that the fence has `passed`. If a change has to wait for
  /// other sessions' queries, the session is woken later.
  std::size_t openable(Session& session, std::size_t most, flow::FenceNumber passed);
  /// Call it for a batch that has just been opened. If it returns true, it will add the batch's checkpoint item.
  bool begin(Session& session, const OffsetVector& at, std::vector<Filter>& snapshot_filters);
  /// Call it between rounds.
  void work();

  /// Whether the batch that follows so many answers is the one that takes effect in the past.
  static bool starts_replay(const Session& session, std::uint64_t answered) {
    return answered == 0 && session.options.replayed_changes > 0;
  }
  /// Whether the session may have another change admitted before those that it has are saved. A replay's first changes
  /// are saved together, so they get a little room even on a small disk.
  static bool has_room_for_a_change(const Session& session);

 private:
  struct Snapshot {
    std::uint64_t change;
    Filter filter;
    bool is_incomplete = false;
  };
  enum class Stage { reading_values, seeking_id, seeking_start, holding_start };
  /// What a primary's clock can have shown when the task began.
  struct ClockReading {
    wire::EventTime least = 0, most = 0;
  };
  /// One session's batch.
  struct Task {
    SessionRef session;
    OffsetVector at;
    std::vector<Snapshot> snapshots;  ///< If there are none, it is for a replay.
    Buffer terms;
    Stage stage = Stage::reading_values;
    ExactStart exact_start;
    Offsets start;
    std::optional<flow::Stream> stream_of_id;     ///< Its start is that event, whatever the clocks have done.
    std::vector<ClockReading> clocks;             ///< By stream, if an ID was sought.
    std::vector<std::unique_ptr<Query>> queries;  ///< By stream. Each is null once it is done.
    Instant began_at, had_room_at;
  };

  bool has_place_for(const Account* account) const;
  void refuse_replay(Session& session, const Error& why);
  void refuse_replay_for(Session& session, const Change& refused);
  static wire::EventTime start_by_clock_of(const Task& task, flow::Stream stream);
  void ask_every_stream(Task& task);
  /// Returns false once the task is over.
  bool advance(Task& task, std::int64_t& budget);
  bool client_has_room(Task& task);
  void take_rows(Task& task, Query::Page& page, std::int64_t& budget);
  void mark_incomplete(const Task& task, Snapshot& snapshot, const Error& why);
  void restart(const Task& task, bool is_too_old);
  /// Lets the batch go on without its snapshots, and returns true, if all of them are renewals.
  bool put_off_renewals(Task& task);
  void take_sought_event(Task& task, flow::Stream stream, Query::Page& page);
  void take_answer(Task& task, flow::Stream stream, const flow::QueryAnswer& answer);
  /// Call it when every stream has answered. Returns false if the task is over.
  bool begin_next_stage(Task& task);

  FlowTable& flows_;
  Network& network_;
  SessionRegistry& sessions_;
  Dispatcher& dispatcher_;
  Checkpoints& checkpoints_;
  const Wake wake_;
  std::list<Task> tasks_;  ///< The first has the next turn.
  /// By tenant, the sessions that wait for a place among the tasks.
  std::map<std::string, std::deque<SessionRef>> waiting_;
  std::set<const Session*> all_waiting_;
};

}  // namespace weir
