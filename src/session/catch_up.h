#pragma once

#include <list>

#include "route/replay.h"
#include "session/dispatcher.h"

namespace weir {

/// Brings sessions that are behind back to the live path. Those that are waiting set out together, as a cohort: it is
/// replayed the logs up to the cut at which it set out, while live events after that cut are held for it.
class CatchUp {
 public:
  struct Listener {
    virtual ~Listener() = default;
    virtual void on_caught_up(Session& session) = 0;
    virtual void on_events_lost(Session& session) = 0;
    virtual bool has_room(const Line& line) const = 0;
  };

  CatchUp(Switchboard& board, Dispatcher& dispatcher, const Summary& edge_summary, Listener& listener)
      : board_(board), dispatcher_(dispatcher), edge_summary_(edge_summary), listener_(listener) {}

  /// The session has everything up to `sent`, and nothing after it until it has been replayed. Its filters must have
  /// been through a fence.
  void fall_behind(Session& session, Cut sent);
  /// Whether start() would do anything.
  bool has_waiting() const { return !waiting_.empty(); }
  bool is_replaying() const { return !cohorts_.empty(); }
  /// Sends off whoever can go. `now` is the edge's cut.
  void start(const Cut& now);
  void work();

 private:
  struct Cohort {
    bool is_far = false;
    Cut until;
    Positions cursor;
    std::vector<SessionRef> members;
    std::unique_ptr<Summary> summary;
    std::vector<std::unique_ptr<Replay>> replays;
  };

  void start(const Cut& now, bool far);
  const Summary& summary_of(Cohort& cohort);
  /// Returns true when the cohort is finished with.
  bool advance(Cohort& cohort);

  Switchboard& board_;
  Dispatcher& dispatcher_;
  const Summary& edge_summary_;
  Listener& listener_;
  std::vector<SessionRef> waiting_;
  std::list<Cohort> cohorts_;
  Instant next_start_;
};

}  // namespace weir
