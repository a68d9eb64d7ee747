#pragma once

#include "core/cluster/settings.h"
#include "core/edge/sessions/session_registry.h"

namespace weir {

/// Measures how much each client has left unread, and says when that is too much. The Edge owns it.
///
/// Each connection may have `client_backlog_bytes` unread. Once all of them together have `edge_backlog_bytes`, each
/// may have only an equal share of that.
class Backlogs {
 public:
  Backlogs(const Settings& settings, const TurnClock& clock, const Network& network, const SessionRegistry& sessions)
      : settings_(settings), clock_(clock), network_(network), sessions_(sessions) {}

  /// Updates the connection's backlog and the total. Returns true if the connection is full.
  [[nodiscard]] bool measure(ClientConnection& connection);
  /// See wire::Confirm::is_full.
  void note_client_full(ClientConnection& connection, bool is_full) const;
  /// Call it before the connection is destroyed.
  void forget(const ClientConnection& connection);

  /// Whether the client has so little unread that it may be sent a replay.
  /// It also notes what it sees, since measure() follows a write and so would miss that the backlog had emptied.
  bool has_room_for_replay(ClientConnection& connection) const;
  /// Whether the client has lately had little unread, or is only waiting for the broker to write.
  bool has_kept_up(const ClientConnection& connection) const;
  /// Whether the client has more unread than a connection may.
  bool is_full(const ClientConnection& connection) const;
  /// Whether the broker has nearly written the deliveries that it has encoded. Nothing more is encoded until it has, so
  /// that its own slowness is never taken for a client's.
  bool has_room_to_write() const;
  /// The tenants that have lately been sent `edge_backlog_bytes`, and have yet to read that.
  std::vector<const Account*> tenants_still_reading() const;
  /// Any connection may be sent one event, however large. So one that a round had no room for must not have its replay
  /// while its tenant is still reading, or all would soon have a copy of that event.
  bool was_cut_short(const ClientConnection& connection) const;
  std::size_t total_bytes() const { return total_bytes_; }

 private:
  std::size_t limit() const;
  std::size_t observe(ClientConnection& connection) const;

  const Settings& settings_;
  const TurnClock& clock_;
  const Network& network_;
  const SessionRegistry& sessions_;
  std::size_t total_bytes_ = 0;  ///< The sum of all connections' last measurements.
};

}  // namespace weir
