#pragma once

#include "core/edge/changes/change_pipeline.h"
#include "core/edge/opening/borrowed_filters.h"
#include "core/edge/opening/crash_guard.h"

namespace weir {

/// Takes a session through the state `joining`. It compiles and indexes the session's stored filters, a slice in each
/// turn, waits for a fence so that every parent covers them, and then hands the session to CatchUp. The Edge owns it.
///
/// A session that can borrow its filters (see BorrowedFilters) joins first, and is loaded while it is being served.
/// Borrowing asks for every event, so unless the relays grant that, filters are loaded and their entries sent
/// first. One whose Diversion has a long bookmark does not borrow, since that is read first, also in slices.
///
/// A borrower's change is admitted as soon as the filter that it concerns is loaded, so those filters go first. Any
/// other session's changes wait for all its stored filters, so its record does not change meanwhile.
class FilterLoader {
 public:
  FilterLoader(Context& context, Upstream& upstream, SessionRegistry& sessions, FilterTable& filters, CatchUp& catch_up,
               QuotaKeeper& quotas, LoadPacer& load_pacer, ChangePipeline& changes, CrashGuard& crash_guard);

  /// See BorrowedFilters::on_leading().
  void on_leading(LogId group, std::unique_ptr<BackupIndex> index) { borrowed_.on_leading(group, std::move(index)); }
  /// Says whether this broker is taking over a further group, whose sessions could share a replay with the borrowers
  /// here, and whether it leads one whose index has yet to be passed to on_leading().
  void note_takeovers(bool expects_group, bool awaits_index) {
    expects_group_ = expects_group;
    awaits_index_ = awaits_index;
  }
  /// The log has saved that the session is open here. The last two arguments are from the client's request.
  void start(Session& session, std::uint64_t client_has, bool is_resuming);
  /// Takes back a session that the LoadPacer held.
  void resume(SessionRef session) { to_load_.push_back(std::move(session)); }
  /// Lends filters, and hands over the sessions whose fence has passed.
  void work();
  /// A budget counts ordinary filters. These load those of joining sessions, those that borrowers' changes concern, and
  /// the other borrowed ones. The last two return whether they have used the budget up.
  void load_some(int budget);
  bool load_for_changes(int budget);
  bool replace_borrowed(int budget);
  /// Loads what sessions or changes are waiting for, for as long as there is time.
  void load(SpareTime& time);
  /// Loads one slice of the other borrowed filters, and returns whether it could go on.
  bool replace_borrowed(SpareTime& time);

  /// Whether work() has more to do at once.
  bool has_sessions_to_start() const { return !started_.empty() && !awaits_index_; }
  /// Whether replays should wait to start, because more sessions that could share them are about to finish joining.
  bool is_gathering() const { return join_batch_ || borrowers_start_at_ != kNever; }

 private:
  enum class Outcome { loaded, out_of_budget, paced, ended };

  /// Sessions that are joining at about the same time. It exists from when the first one's fence has passed.
  struct JoinBatch {
    Instant since;
    SessionRef last;
  };

  void try_to_borrow();
  /// Serves the queue's sessions in order, passing over those that must wait. `load_borrower` returns an Outcome, and
  /// a session leaves the queue once that is `loaded`. Returns whether the budget was used up.
  bool load_slice_of(std::deque<SessionRef>& queue, int budget, auto load_borrower);
  Outcome load_those_to_change(Session& session, int& budget);
  Outcome load_the_rest(Session& session, int& budget);
  /// Loads the borrowed filters that `is_wanted` accepts, from the id `next` to `last`. It advances `next`.
  Outcome load_borrowed(Session& session, wire::SubscriptionId& next, wire::SubscriptionId last, auto is_wanted,
                        int& budget);
  /// Returns kNoVersion if it has had to end the session.
  FilterVersion load_filter(Session& session, FilterCompiler& compiler, const Selectors::Item& stored, int& budget);
  /// Returns false if the session must stay at the front of its queue.
  bool advance(Session& session, int& budget);
  Outcome load(Session& session, int& budget);
  void charge_for_overruns(int& budget);
  void postpone(Session& session);
  void finish_loading(Session& session);
  void finish_borrowing(Session& session);
  void request_fence(Session& session);
  void finish_joining();
  SessionRef last_to_join() const;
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
  BorrowedFilters borrowed_{context_, filters_, upstream_.summary()};
  std::deque<SessionRef> started_, to_load_, awaiting_fence_, borrowers_;
  Instant borrowers_start_at_ = kNever;  ///< When the replay of the latest borrowers starts without any more of them.
  bool expects_group_ = false, awaits_index_ = false;
  std::vector<SessionRef> loaded_;
  std::optional<JoinBatch> join_batch_;
  flow::FenceNumber passed_ = 0;
  Instant held_up_since_ = kNever;  ///< When a session first waited for a fence after `passed_`.
};

}  // namespace weir
