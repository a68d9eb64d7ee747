#pragma once

#include "core/edge/changes/change_admitter.h"
#include "core/edge/changes/change_pool.h"

namespace weir {

/// Step 1 of the ChangePipeline, which owns it. It gathers requests, because several together cost far less than each
/// alone. It then checks that each is in sequence, and adds it to its session's pending changes.
class ChangeIntake : ChangeStep {
 public:
  ChangeIntake(Context& context, Upstream& upstream, SessionRegistry& sessions, QuotaKeeper& quotas, ChangePool& pool,
               ChangeAdmitter& admitter);

  void receive(ChannelKey channel_key, const wire::Change& request);
  /// Hands the gathered requests to their sessions.
  void take_all();

 private:
  struct Request {
    ChannelKey channel_key;
    std::uint64_t number, answered;
    wire::SubscriptionId id;
    Instant arrived;
    flow::FenceNumber next_fence;
    std::uint32_t selector_bytes;
    wire::Op op;
    bool wants_snapshot, wants_leaves;
  };
  struct Taken {
    Request request;
    Bytes selector;
    Session* session = nullptr;
  };

  void take(Session& session, const Request& request, Bytes selector);

  Context& context_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  QuotaKeeper& quotas_;
  ChangePool& pool_;
  ChangeAdmitter& admitter_;
  Buffer requests_;           ///< Each is a Request and its selector.
  std::size_t received_ = 0;  ///< How many those are.
  std::vector<Taken> taken_;  ///< Empty between calls.
};

}  // namespace weir
