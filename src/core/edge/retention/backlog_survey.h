#pragma once

#include <memory>

#include "base/step_marker.h"
#include "core/edge/sessions/session_table.h"
#include "core/flow/events.h"
#include "core/flow/replay.h"
#include "core/tenant/account.h"

namespace weir {

/// Finds out how much of what absent sessions keep in the streams is owed to them. Retention owns it.
///
/// A stream is kept whole from the oldest offset that any session needs, and an absent session's filters are not
/// loaded. So the survey reads the streams again, in passes that several sessions share, and tries their stored filters
/// on each event. A session's next pass begins where its last one ended.
///
/// A filter that is too much work to compile or try is taken to accept nothing. So the survey may understate what a
/// session is owed, which spares the session, but never overstates it.
class BacklogSurvey {
 public:
  /// What is known of one session's backlog. It holds only while the session stays away.
  struct Tally {
    explicit Tally(OffsetVector from) : from(from), through(std::move(from)) {}

    bool is_mostly_owed() const { return owed_bytes > kept_bytes / 2; }

    OffsetVector from, through;
    std::uint64_t kept_bytes = 0, owed_bytes = 0;
    std::uint64_t last_pass = 0;
  };
  /// A session, as a crash report names it.
  struct Subject {
    LogId group;
    std::string name;
  };
  struct Request {
    LogId group;
    const SessionTable::Session* record;
    const Account* account;  ///< Null without security.
    std::shared_ptr<Tally> tally;
  };

  explicit BacklogSurvey(FlowTable& flows) : flows_(flows) {}

  /// Begins a pass that ends at `until`, unless one is under way. If the sessions have too many filters for one pass,
  /// it is for those that have waited longest. A pass is given up once nobody else holds any of its tallies.
  void begin_pass(std::vector<Request> requests, const OffsetVector& until);
  /// Call it in every turn. Returns true if a pass has just ended.
  bool work();

  /// The session whose filter is being compiled or run just now, or null. A signal handler may call these two.
  const Subject* session_at_work() const { return marker_.subject().value_or(nullptr); }
  std::uint64_t progress() const { return marker_.progress(); }

 private:
  using Marker = StepMarker<const Subject*>;

  struct Member {
    Subject subject;
    std::weak_ptr<Tally> tally;
    OffsetVector from;
    std::uint64_t kept_bytes = 0, owed_bytes = 0;
    bool wants_event = false;
  };
  struct MembersFilter {
    Filter filter;
    std::size_t member;
  };
  struct Pass {
    OffsetVector until;
    std::vector<Member> members;
    std::vector<MembersFilter> filters;
    flow::Stream stream = 0;
    std::unique_ptr<Replay> replay;
    flow::EventList events;
    std::size_t next_event = 0, next_filter = 0;
  };

  /// Returns the bytes that its filters cost.
  std::uint64_t add_member(const Request& request);
  /// Returns false if the turn's share of work ran out first.
  bool count_events(std::int64_t& budget);
  /// Returns false if the pass has read every stream.
  bool find_replay();
  void end_pass();

  FlowTable& flows_;
  std::optional<Pass> pass_;
  std::uint64_t passes_ = 0;
  Marker marker_;
};

/// How many entries of all streams lie between the two. It is zero for a null cursor.
std::uint64_t entries_between(const OffsetVector& cursor, const Offsets& edge);

}  // namespace weir
