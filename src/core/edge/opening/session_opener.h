#pragma once

#include "core/edge/opening/filter_loader.h"
#include "core/edge/opening/widening_points.h"

namespace weir {

/// Answers a client's request to open or delete a session. The Edge owns it.
///
/// It checks the request against the session's record (see NameHolder), takes the session from whoever has it open, and
/// logs which process now holds it. The client is answered only when that is saved, so a deposed primary can never open
/// a session. The FilterLoader then takes over.
class SessionOpener {
 public:
  /// The directory's binding from a session's name to its group.
  struct NameBinding {
    std::uint64_t revision = 0;
    bool predates_loss = false;  ///< It was made before the group's log was lost and restarted from nothing.
    bool may_be_lost = false;    ///< It is too old to show that the name is free, since names have been lost.
  };

  SessionOpener(Telemetry& telemetry, ClaimGenerators& claim_generators, Network& network, SessionRegistry& sessions,
                const TakeoverFencing& fencing, const WideningPoints& widening_points, CrashGuard& crash_guard,
                FilterLoader& loader);

  /// The group must be accepting. The binding matters only for a name that the group does not know. A request on a
  /// channel that is in use is ignored.
  void open(LogId group, ChannelKey channel_key, const wire::Open& open, NameBinding binding);
  /// If the timeline is new to the group, this makes its latest start a break. See Restores.
  void enter_timeline(SessionGroup& group, std::uint64_t timeline);

 private:
  /// An Open that has been saved.
  struct Saved {
    SessionRef session;
    std::uint64_t client_has;
    bool is_resuming;
    wire::Claim claim;
    std::uint64_t log_start;
  };

  void end_out_of_date(Session& session, const SessionTable::Session& record, const wire::Open& open,
                       std::optional<LogPosition> position);
  void report_loss(Session& session, const wire::Open& open);
  void erase(Session& session, const SessionTable::Session* record, const wire::Open& open, NameBinding binding);
  // If one of these three returns false, it has ended or redirected the session.
  bool may_open(Session& session, const SessionTable::Session& record, const wire::Open& open);
  bool check_claim(Session& session, const SessionTable::Session& record, const wire::Open& open);
  bool check_entitlement(Session& session, const SessionTable::Session& record);
  void displace(Session& holder, const wire::Open& open);
  void finish(const Saved& open);
  Error reason_for_absence(const Session& session, const wire::Open& open) const;

  Telemetry& telemetry_;
  ClaimGenerators& claim_generators_;
  Network& network_;
  SessionRegistry& sessions_;
  const TakeoverFencing& fencing_;
  const WideningPoints& widening_points_;
  CrashGuard& crash_guard_;
  FilterLoader& loader_;
};

}  // namespace weir
