#pragma once

#include <list>

#include "core/cluster/context.h"
#include "core/edge/filters/filter_table.h"
#include "core/edge/warm_index/backup_index.h"

namespace weir {

/// Lets the sessions of a group that this broker has just taken over be served from the index that it kept as their
/// backup, until the FilterLoader has loaded their filters. The FilterLoader owns it.
///
/// That index no longer changes, so a filter is taken back before its session may change it. The edge's summary knows
/// nothing of those filters, so it admits every event for as long as any are borrowed.
class BorrowedFilters {
 public:
  BorrowedFilters(Context& context, FilterTable& filters, Summary& summary)
      : context_(context), filters_(filters), summary_(summary) {}

  /// Call it whenever this broker begins to lead a group. The index may be null, and may follow in another call.
  void on_leading(LogId group, std::unique_ptr<BackupIndex> index);

  bool is_lending() const {
    return std::ranges::any_of(lenders_, [](const Lender& lender) { return !lender.borrowers.empty(); });
  }
  /// Whether some session that could borrow has yet to be opened.
  bool expects_more() const {
    return std::ranges::any_of(lenders_, [](const Lender& lender) { return lender.index->sessions() > 0; });
  }

  // Nothing may be matching during the rest.

  /// Call it for every session that is opened, before its filters can change. Returns how many filters it has been
  /// lent, which are either all of its own or none.
  std::size_t lend_to(Session& session);
  /// Those that a borrowing session still has.
  const BackupIndex::Filters& lent_to(const Session& session) { return borrower_of(session).filters; }
  /// Takes back one of them.
  void take_back(const Session& session, wire::SubscriptionId id);
  /// Takes back any that are left, and ends the borrowing.
  void take_back(Session& session) { take_back(lender_of(session), session.number()); }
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

  Lender& lender_of(const Session& session);
  Borrower& borrower_of(const Session& session) { return lender_of(session).borrowers.at(session.number()); }
  bool begin_lending(Lender& lender);
  void drop(BorrowedIndexes::Source source, BackupIndex::Place place);
  void take_back(Lender& lender, SessionTable::Number number);

  Context& context_;
  FilterTable& filters_;
  Summary& summary_;
  std::list<Lender> lenders_;
};

}  // namespace weir
