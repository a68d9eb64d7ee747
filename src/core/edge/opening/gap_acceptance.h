// How a session that is stopped at a gap goes on. tests/model/gap.pml checks this.
//
// A process that gives no filters ends the stop with its Open, unless the stored ones are known to be wrong. One that
// gives filters opens the session up to three times, and the session stays stopped for any other process until the
// last:
//
//     1. If the session is in doubt, it is sent the events that its stored filters are sure to have been owed.
//     2. It is `at_gap`. The given filters replace the stored ones, a batch at a time. See changes/gap_filters.h.
//     3. It catches up like any session that has been away.

#pragma once

#include "core/edge/rounds/live_offsets.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Judges an Open of a session that may be stopped. If it returns false, it has ended or redirected the session.
bool may_pass_gap(SessionRegistry& sessions, Session& session, const SessionTable::Session& record,
                  const wire::Open& open);

/// The note that must follow the SessionOpened of a stopped session, once may_pass_gap() has agreed.
SessionTable::Accepting note_of_acceptance(const Session& session, const SessionTable::Session& record,
                                           const wire::Open& open);

/// Logs SessionTable::StreamsAtBreak for each break of a group, so that one restore need be accepted only once, however
/// many logs have gone back. The Edge owns it.
class BreakOffsets {
 public:
  BreakOffsets(Upstream& upstream, LiveOffsets& offsets, SessionRegistry& sessions)
      : upstream_(upstream), offsets_(offsets), sessions_(sessions) {}

  /// Every live batch so far must have been delivered.
  void do_housekeeping();

 private:
  void log(SessionGroup& group, std::uint64_t start);

  Upstream& upstream_;
  LiveOffsets& offsets_;
  SessionRegistry& sessions_;
  /// By group and break, a fence that was sent after this broker knew of that.
  std::map<std::pair<LogId, std::uint64_t>, flow::FenceNumber> fences_;
};

}  // namespace weir
