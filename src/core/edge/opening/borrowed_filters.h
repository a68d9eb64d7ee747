#pragma once

#include <list>

#include "core/cluster/context.h"
#include "core/edge/backup/backup_index.h"
#include "core/edge/delivery/filter_table.h"

namespace weir {

/// Lets the sessions of a group that this broker has just taken over be served from the index that it kept as their
/// backup, until the FilterLoader has loaded their filters. The FilterLoader owns it.
///
/// That index no longer changes, and neither do the filters of a session that borrows from it. The edge's summary knows
/// nothing of those filters, so it admits every event for as long as any are borrowed.
class BorrowedFilters {
 public:
  BorrowedFilters(Context& context, FilterTable& filters, Summary& summary)
      : context_(context), filters_(filters), summary_(summary) {}

  /// Call it whenever this broker begins to lead a group. The index may be null, and may follow in another call.
  void on_leading(LogId group, std::unique_ptr<BackupIndex> index);

  /// Whether some session that could borrow has yet to be opened.
  bool expects_more() const {
    return std::ranges::any_of(lenders_, [](const Lender& lender) { return lender.index->sessions() > 0; });
  }

  // Nothing may be matching during the rest.

  /// Call it for every session that is opened, before its filters can change. Returns how many filters it has been
  /// lent, which are either all of its own or none.
  std::size_t lend_to(Session& session);
  /// Does nothing if the session has borrowed nothing.
  void take_back(Session& session);
  /// Frees the indexes that are no longer needed. Returns the sessions that must stop borrowing, by being opened again.
  std::vector<SessionRef> work();

 private:
  struct Borrower {
    SessionRef session;
    BackupIndex::Filters filters;
  };
  struct Lender {
    LogId group;
    std::unique_ptr<BackupIndex> index;
    Instant open_until;  ///< A session that is opened later borrows nothing.
    // These two are set only while it has borrowers.
    BorrowedIndexes::Source source = 0;
    Summary::Member everything = 0;
    std::map<SessionTable::Number, Borrower> borrowers;
  };

  bool begin_lending(Lender& lender);
  void take_back(Lender& lender, SessionTable::Number number);

  Context& context_;
  FilterTable& filters_;
  Summary& summary_;
  std::list<Lender> lenders_;
};

}  // namespace weir
