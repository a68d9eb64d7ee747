#pragma once

#include "core/edge/changes/change_admitter.h"
#include "core/edge/changes/change_pool.h"

namespace weir {

/// Step 1 of the ChangePipeline, which owns it. It gathers requests, because several together cost far less than each
/// alone. It then checks that each is in sequence, and adds it to its session's pending changes.
class ChangeIntake : ChangeStep {
 public:
  ChangeIntake(Context& context, SessionRegistry& sessions, QuotaKeeper& quotas, ChangePool& pool,
               ChangeAdmitter& admitter);

  void receive(ChannelKey channel_key, const wire::Change& request);
  /// Hands the gathered requests to their sessions.
  void take_arrivals();
  bool has_arrivals() const { return !arrivals_.empty(); }

 private:
  struct Arrival {
    ChannelKey channel_key;
    std::uint64_t number, answered;
    ChangePtr change;
    Session* session = nullptr;
  };

  void take(Session& session, Arrival& arrival);

  TurnClock& clock_;
  SessionRegistry& sessions_;
  QuotaKeeper& quotas_;
  ChangePool& pool_;
  ChangeAdmitter& admitter_;
  std::vector<Arrival> arrivals_;
};

}  // namespace weir
