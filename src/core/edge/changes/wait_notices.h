#pragma once

#include "core/edge/sessions/session_registry.h"
#include "core/flow/upstream.h"

namespace weir {

/// Tells the clients whose sessions are held up what they are waiting for, about once a second. The Edge owns it.
class WaitNotices {
 public:
  WaitNotices(const Context& context, Network& network, const Upstream& upstream, const SessionRegistry& sessions)
      : context_(context), network_(network), upstream_(upstream), sessions_(sessions) {}

  /// Call it in each round of housekeeping. It looks at a share of the sessions.
  void work();
  /// Whether the stream has left a fence unanswered for a second or two.
  bool is_out_of_reach(flow::Stream stream) const { return upstream_.awaits(stream, overdue_fence_); }
  flow::FenceNumber overdue_fence() const { return overdue_fence_; }

 private:
  void find_silent_streams();
  /// Empty if the session is not held up.
  std::string_view reason_for(const Session& session) const;

  const Context& context_;
  Network& network_;
  const Upstream& upstream_;
  const SessionRegistry& sessions_;
  std::uint32_t share_ = 0;
  /// When the last pass over all sessions began and when this one did, with the latest fence that had been sent by
  /// then.
  Instant last_pass_began_, pass_began_;
  flow::FenceNumber overdue_fence_ = 0, next_overdue_fence_ = 0;
  flow::FenceNumber passed_before_last_pass_ = 0, passed_before_pass_ = 0;
  std::string silent_streams_;  ///< A reason that names those on which the overdue fence has not passed, if any.
};

}  // namespace weir
