#pragma once

#include "core/edge/changes/change_pipeline.h"
#include "core/edge/opening/crash_guard.h"

namespace weir {

/// Takes a session through the state `joining`. It compiles and indexes the session's stored filters, a slice in each
/// turn, waits for a fence so that every parent covers them, and then hands the session to CatchUp. The Edge owns it.
///
/// The session's changes are admitted only after its stored filters are loaded, so its record does not change
/// meanwhile.
class FilterLoader {
 public:
  FilterLoader(Context& context, Upstream& upstream, SessionRegistry& sessions, FilterTable& filters, CatchUp& catch_up,
               QuotaKeeper& quotas, LoadPacer& load_pacer, ChangePipeline& changes, CrashGuard& crash_guard);

  /// The log has saved that the session is open here. The last two arguments are from the client's request.
  void start(Session& session, std::uint64_t client_has, bool is_resuming);
  /// Takes back a session that the LoadPacer held.
  void resume(SessionRef session) { to_load_.push_back(std::move(session)); }
  /// Every live batch so far must have been delivered. The budget counts ordinary filters.
  void work(int& budget);

  bool has_filters_to_load() const { return !to_load_.empty(); }
  /// Whether replays should wait to start, because more sessions that could share them are about to finish joining.
  bool is_gathering() const { return join_batch_.has_value(); }

 private:
  enum class Outcome { loaded, out_of_budget, paced, ended };

  /// Sessions that are joining at about the same time. It exists from when the first one's fence has passed.
  struct JoinBatch {
    Instant since;
    SessionRef last;
  };

  Outcome load(Session& session, int& budget);
  void postpone(Session& session);
  void request_fence(Session& session);
  void finish_joining();
  void join_early_if_held_up();
  void update_join_batch();

  Context& context_;
  Upstream& upstream_;
  SessionRegistry& sessions_;
  FilterTable& filters_;
  CatchUp& catch_up_;
  QuotaKeeper& quotas_;
  LoadPacer& load_pacer_;
  ChangePipeline& changes_;
  CrashGuard& crash_guard_;
  std::deque<SessionRef> to_load_, awaiting_fence_;
  std::optional<JoinBatch> join_batch_;
  flow::FenceNumber passed_ = 0;
  Instant held_up_since_ = kNever;  ///< When a session first waited for a fence after `passed_`.
};

}  // namespace weir
