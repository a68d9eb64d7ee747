#pragma once

#include "core/edge/sessions/session.h"

namespace weir {

/// The sessions whose events were dropped because too much would have had to be held, written or searched. They are
/// sent nothing more until they have been taken. The Dispatcher owns it.
class Overflows {
 public:
  void add(Session& session) {
    if (session.has_overflowed()) return;
    session.has_overflowed.edit() = true;
    sessions_.push_back(&session);
  }
  /// All the sessions of that tenant that the round was for.
  void add(const Account& tenant) {
    if (std::ranges::count(tenants_, &tenant) == 0) tenants_.push_back(&tenant);
  }
  void add_for_costly_filters(Session& session) {
    session.needs_own_replay.edit() = true;
    add(session);
  }

  bool empty() const { return sessions_.empty() && tenants_.empty(); }
  /// Call it after each delivery, and pass their sessions to add_for_costly_filters().
  std::vector<const Account*> take_tenants() { return std::exchange(tenants_, {}); }
  /// Call it after each delivery, and make those sessions fall behind.
  std::vector<SessionRef> take() {
    for (const SessionRef& session : sessions_) session->has_overflowed.edit() = false;
    return std::exchange(sessions_, {});
  }
  /// The session is live again, so its tenant may share replay groups again.
  void on_caught_up(Session& session) { session.needs_own_replay.edit() = false; }

 private:
  std::vector<SessionRef> sessions_;
  std::vector<const Account*> tenants_;
};

}  // namespace weir
