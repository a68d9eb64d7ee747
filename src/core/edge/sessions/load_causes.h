#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/sessions/session_table.h"

namespace weir {

/// Why a session's stored filters have to be loaded. Only the client's own doing counts toward a time limit.
enum class LoadCause : std::uint8_t {
  client,
  lost_connection,  ///< Its process was keeping up, and has come back. Nobody can tell whose fault that was.
  cluster,          ///< Its group has a new primary, or its tenant has been changed.
};

/// Remembers enough of each session's last stay with one primary to tell the cause of its next load. A SessionGroup
/// owns it. A client gains nothing by reconnecting again and again, since it must catch up between any two excuses.
class LoadCauses {
 public:
  LoadCause on_load(SessionTable::Number number, std::uint64_t tenant_revision, bool is_resuming) {
    const auto [known, is_first] = stays_.try_emplace(number);
    const Stay last = std::exchange(known->second, {tenant_revision});
    if (is_first || last.tenant_revision != tenant_revision) return LoadCause::cluster;
    return is_resuming && last.has_caught_up ? LoadCause::lost_connection : LoadCause::client;
  }
  void on_caught_up(SessionTable::Number number) { stays_[number].has_caught_up = true; }
  /// Call it when the session is erased, or when the cluster sends it away.
  void forget(SessionTable::Number number) { stays_.erase(number); }

 private:
  struct Stay {
    std::uint64_t tenant_revision = 0;
    bool has_caught_up = false;
  };

  boost::unordered_flat_map<SessionTable::Number, Stay, KeyedHash> stays_;
};

}  // namespace weir
