#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/sessions/session_table.h"

namespace weir {

/// Why a session's stored filters have to be loaded. Only the client's own doing counts toward a time limit.
enum class LoadCause : std::uint8_t {
  client,
  lost_connection,  ///< It was keeping up, and its client is back. Nobody can tell whose fault that was.
  cluster,          ///< Its group has a new primary, or its tenant has been changed.
};

/// Remembers enough of each session's last stay with one primary to tell the cause of its next load. A SessionGroup
/// owns it. An excuse lasts until the session's stored offsets have caught up, but for only a few loads, so that a
/// client cannot hold the streams back for ever by reconnecting. Retention bounds how long those loads may wait.
class LoadCauses {
 public:
  LoadCause on_load(SessionTable::Number number, std::uint64_t tenant_revision) {
    const auto [known, is_first] = stays_.try_emplace(number);
    Stay& stay = known->second;
    if (is_first || stay.tenant_revision != tenant_revision) stay = {tenant_revision, LoadCause::cluster};
    if (stay.excused_loads == kMostExcusedLoads) return LoadCause::client;
    ++stay.excused_loads;
    return stay.excuse;
  }
  void on_caught_up(SessionTable::Number number) {
    Stay& stay = stays_[number];
    stay = {stay.tenant_revision, LoadCause::lost_connection};
  }
  /// Call it when the session is erased, or when the cluster sends it away.
  void forget(SessionTable::Number number) { stays_.erase(number); }

 private:
  static constexpr int kMostExcusedLoads = 4;

  struct Stay {
    std::uint64_t tenant_revision = 0;
    LoadCause excuse = LoadCause::client;
    std::uint8_t excused_loads = 0;
  };

  boost::unordered_flat_map<SessionTable::Number, Stay, KeyedHash> stays_;
};

}  // namespace weir
