#pragma once

#include "core/edge/changes/change_pipeline.h"
#include "core/edge/opening/borrowed_filters.h"
#include "core/edge/opening/crash_guard.h"

namespace weir {

/// Takes a session through the state `joining`. It compiles and indexes the session's stored filters, a slice in each
/// turn, waits for a fence so that every parent covers them, and then hands the session to CatchUp. The Edge owns it.
///
/// A session that can borrow its filters (see BorrowedFilters) joins first, and is loaded while it is being served.
/// One whose Diversion has a long bookmark does not borrow, since that is read first, also in slices.
///
/// The session's changes are admitted only after its stored filters are loaded, so its record does not change
/// meanwhile.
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
  void resume(SessionRef session);
  /// Every live batch so far must have been delivered. The budget counts ordinary filters.
  void work(int& budget);

  /// Whether work() has more to do at once.
  bool has_filters_to_load() const;
  /// Whether replays should wait to start, because more sessions that could share them are about to finish joining.
  bool is_gathering() const { return join_batch_ || borrowers_start_at_ != kNever; }

 private:
  enum class Outcome { loaded, out_of_budget, paced, ended };

  /// Sessions that are joining at about the same time. It exists from when the first one's fence has passed.
  struct JoinBatch {
    Instant since;
    SessionRef last;
  };

  struct Borrower {
    SessionRef session;
    Instant load_by;  ///< Until then its replay goes first.
  };
  struct Indexing {
    SessionRef session;
    IndexUpdater::Ticket ticket;
  };

  void try_to_borrow();
  bool is_borrower_due() const;
  bool has_room_in_index() const;
  /// Returns false if the session must stay at the front of its queue.
  bool advance(Session& session, int& budget);
  Outcome load(Session& session, int& budget);
  void postpone(Session& session);
  void finish_indexing();
  void finish_loading(Session& session);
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
  std::deque<SessionRef> started_, to_load_, awaiting_fence_;
  std::deque<Borrower> borrowers_;
  Instant borrowers_start_at_ = kNever;  ///< When the replay of the latest borrowers starts without any more of them.
  bool expects_group_ = false, awaits_index_ = false, has_new_borrowers_ = false;
  std::deque<Indexing> indexing_;
  std::vector<SessionRef> indexed_;
  std::optional<JoinBatch> join_batch_;
  flow::FenceNumber passed_ = 0;
  Instant held_up_since_ = kNever;  ///< When a session first waited for a fence after `passed_`.
};

}  // namespace weir
