#pragma once

#include "log/scribe.h"
#include "route/messages.h"
#include "session/session.h"

namespace weir {

/// A session group that this broker leads: gathers a turn's notes into one entry, and works out the group's floor.
class Group {
 public:
  using OnWindowsSaved = std::function<void(const std::vector<SessionRef>&)>;

  /// `clock` reads the time that counts against sessions.
  Group(Replica& replica, Duration clock, OnWindowsSaved on_windows_saved);

  LogId id() const { return replica_.id(); }
  Replica& replica() const { return replica_; }
  const Registry& registry() const { return registry_; }
  bool is_accepting() const { return replica_.can_append() && !replica_.is_stranded(); }

  template <class Note>
  void note(const Note& note) {
    wire::write(notes_, note);
  }
  void note_reached(Session& session, const Cut& cut);
  /// Calls `saved` when all noted so far is saved, which also proves that we still led the group after this call.
  void then(std::function<void()> saved) { then_.push_back(std::move(saved)); }
  /// The same for a window that has just been noted. An entry's windows are reported together.
  void await_window(Session& session) { windows_.push_back(&session); }
  /// Appends what has been noted, unless the log is being handed over. The registry shows it from then on.
  void flush();
  /// Ends the entry here if it has more than that many bytes. What was noted on either side may then be saved apart.
  void limit_entry(std::size_t bytes);

  Session* attached(Registry::Number number) const;
  void attach(Session& session) { attached_[session.number] = &session; }
  void detach(Session& session, Duration clock);
  /// On the sessions' clock: since when that one has been away, or since when we have led, if that is later.
  Duration away_since(Registry::Number number) const;
  Duration led_since() const { return led_since_; }

  /// Passes `report` a cut at or below which no session of this group is, or ever will be, owed anything.
  void find_floor(Positions edge, std::function<void(const Positions&)> report);

 private:
  void end_entry();

  Replica& replica_;
  Scribe scribe_{replica_};
  const Registry& registry_;
  const Duration led_since_;
  const OnWindowsSaved on_windows_saved_;
  std::map<Registry::Number, Session*> attached_;
  std::map<Registry::Number, Duration> left_at_;

  Buffer notes_;
  Cut at_;
  std::vector<std::function<void()>> then_;
  std::vector<SessionRef> windows_;
  Positions floor_;
};

}  // namespace weir
