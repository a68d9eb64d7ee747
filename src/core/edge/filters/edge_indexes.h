#pragma once

#include "core/edge/filters/borrowed_indexes.h"
#include "core/edge/filters/index_updater.h"

namespace weir {

/// The index that an edge's tenants share, and one for each tenant that has been *separated* because its filters held
/// the others up. Live rounds leave such an index out while its tenant is behind, and that tenant's replay reads no
/// other. The FilterTable owns it.
///
/// A separated tenant's filters move a slice at a time, and move back once it has been calm for a while. Each is in
/// exactly one index whenever events are matched.
class EdgeIndexes {
 public:
  using Sources = BorrowedIndexes::Sources;

  /// Each index costs a pass over the events. Further tenants share these with the first.
  static constexpr std::size_t kMostSeparate = 16;
  static constexpr Duration kCalmBeforeReturning = 1min;

  struct Tenant {
    Account* account;
    std::size_t index;  ///< Its place in all().
    Instant costly_at;
    /// If not, no live session of the tenant has a filter in force.
    bool may_be_live = true;
    bool is_returning = false;
    /// Its versions below this are where they belong. It is kNoVersion once all are.
    FilterVersion next_to_move = kNoVersion;

    bool is_in_shared_index() const { return is_returning || next_to_move != kNoVersion; }
  };

  EdgeIndexes(WorkClock* const& clock, LoadMarker& marker) : clock_(clock), marker_(marker) {
    all_.emplace_back(clock, marker);
  }

  /// The shared index is the first.
  std::deque<IndexUpdater>& all() { return all_; }
  const std::deque<IndexUpdater>& all() const { return all_; }
  static Sources source_of(std::size_t index) { return Sources{1} << (index ? BorrowedIndexes::kSources + index : 0); }
  IndexUpdater& for_new_filters_of(const Account* account);
  /// It is the shared index if none has the version.
  IndexUpdater& holding(FilterVersion version);

  /// Returns whether the tenant is newly separated.
  bool separate(Account& account, Instant now);
  std::span<Tenant> tenants() { return tenants_; }
  std::span<const Tenant> tenants() const { return tenants_; }
  /// Null unless it is separated.
  const Tenant* find(const Account* account) const;
  /// Starts the return of the tenants that have been calm, and forgets those that have returned.
  void review(Instant now);

  /// Call it whenever a session becomes live, or a version of a live session comes into force.
  void note_live(const Account* account);
  /// Every session of the tenant that may be owed events is behind.
  void note_all_behind(const Account* account);
  /// A live round that read an index for one tenant would pay for the others in it. So this returns the tenants that
  /// must fall behind because another of their index has, and notes that they are behind.
  std::vector<const Account*> take_those_beside_one_behind();
  std::size_t tenants_in(std::size_t index) const { return std::ranges::count(tenants_, index, &Tenant::index); }
  Sources sources_of(const Account* account) const;
  Sources sources_for_live_events() const;

 private:
  Tenant* find_to_change(const Account* account) { return const_cast<Tenant*>(find(account)); }
  std::size_t least_used_index();

  WorkClock* const& clock_;
  LoadMarker& marker_;
  std::deque<IndexUpdater> all_;
  std::vector<Tenant> tenants_;
};

}  // namespace weir
