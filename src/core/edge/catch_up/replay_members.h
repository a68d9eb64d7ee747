#pragma once

#include "core/edge/catch_up/replay_scheduler.h"
#include "core/edge/filters/edge_indexes.h"
#include "matching/summary/summary.h"

namespace weir {

/// Whether `sent` is more than so many log entries short of `now` on some stream.
bool is_behind_by(std::uint64_t entries, const Offsets& sent, const Offsets& now);
/// The sum over all streams.
std::uint64_t entries_behind(const Offsets& sent, const Offsets& now);

/// The sessions of a replay group, and how far the group has read. The sessions point at `cursor`, so it never moves.
struct ReplayMembers {
  Offsets cursor;
  std::vector<SessionRef> members;   ///< It still lists those that have left. See has().
  std::vector<SessionRef> in_doubt;  ///< Those of them that SessionTable::is_in_doubt().

  bool has(const SessionRef& session) const { return session->progress().replayed == &cursor; }
  bool has_at_most(std::size_t filters) const;
  std::uint64_t bytes_of_filters() const;
  bool has_several_tenants() const;
  ReplayScheduler::Tenants tenants() const;
  bool are_any_borrowing() const;
  /// The indexes that have the members' filters.
  BorrowedIndexes::Sources sources(const EdgeIndexes& indexes) const;
  std::unique_ptr<Summary> summarise(LoadMarker& marker) const;
  /// A lone session, such as a back-test, reads little, and only once in a turn, since the live ones all wait for it.
  bool is_lone() const { return members.size() == 1; }
};

}  // namespace weir
