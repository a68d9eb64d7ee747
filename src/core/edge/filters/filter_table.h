#pragma once

#include "base/check.h"
#include "base/slots.h"
#include "core/cluster/context.h"
#include "core/edge/filters/address_table.h"
#include "core/edge/filters/edge_indexes.h"
#include "core/edge/filters/form_counts.h"
#include "core/edge/filters/key_counts.h"
#include "matching/summary/summary.h"

namespace weir {

/// Every version of every filter at an edge, with its place in the index and in the summary, and what it costs its
/// tenant. The Dispatcher owns it.
///
/// Every version of a session must be given to retire() or FilterSweeper::retire_all() before the session is destroyed.
class FilterTable {
 public:
  using Phase = VersionPhase;

  /// One version. Each step of a change finds it out of the cache, so it is kept to one line.
  struct alignas(64) Entry {
    Session* session;
    wire::SubscriptionId id;
    Summary::Member member = kNone;
    std::uint32_t work, bytes;  ///< Its Cost.
    std::uint32_t text_bytes;
    /// A tenant's version is counted for its keys until it is retired, and for its form until it is cleared.
    KeyCounts::Counted counted;
    std::uint64_t form;  ///< Its hash, or zero if there is no tenant.
  };
  static_assert(sizeof(Entry) == 64);

  FilterTable(Context& context, Summary& summary)
      : context_(context),
        summary_(summary),
        load_markers_(context.workers.count()),
        indexes_(context.work_clock, load_markers_.front()) {}

  /// Does what earlier additions have left, once enough has gathered. Call it before the blame and the time for the
  /// next addition begin to count.
  void prepare_to_add();
  /// Creates a version in the phase `waiting`. Its filter is queued, and is in the index before anything is matched.
  FilterVersion add(Session& session, wire::SubscriptionId id, CompiledFilter& compiled,
                    FilterVersion replaces = kNoVersion);
  /// Indexes the filters that are queued.
  void index_queued();
  std::vector<IndexUpdater::Overrun> take_overruns();
  /// These fetch what set_phase() writes, what any other change of the version does, and the next free numbers' places.
  void prefetch_phase(FilterVersion version) const {
    if (version < versions_.end()) prefetch_to_write(addresses_.place_of(version));
  }
  void prefetch(FilterVersion version) const {
    if (version < versions_.end()) prefetch_to_write(&versions_[version]);
  }
  void prefetch_for_adding(std::size_t count) const;
  /// Prefetches the counts that adding the filter will change. It reads what prefetch(replaces) fetches.
  void prefetch_counts(const CompiledFilter& compiled, FilterVersion replaces) const;
  /// The same for retire().
  void prefetch_for_retiring(FilterVersion version) const {
    if (counted(version)) keys_.prefetch(*counted(version));
  }
  Phase phase(FilterVersion version) const { return addresses_[version].phase(); }
  /// Whether it is retired, or is waiting to be. Its session's `connection` may dangle if this is true.
  bool is_void(FilterVersion version) const { return !session_of(version); }
  Cost cost(FilterVersion version) const { return {versions_[version].bytes, versions_[version].work}; }
  void set_phase(FilterVersion version, Phase next);
  /// The version matches nothing from now on. The FilterSweeper later clears it from the index and the summary.
  void retire(FilterVersion version);
  void remove_from_summary(FilterVersion version);
  /// Appends up to `count` filters of versions that have been cleared. The thread that compiles new filters should drop
  /// them, since the allocator can then reuse their memory at once.
  void take_unused_filters(std::size_t count, std::vector<Filter>& out);
  std::size_t size() const { return sum_of(&IndexUpdater::size); }
  /// Whether the tenant has a quota on its time, and shares this edge with another.
  bool is_limited(const Account* account) const {
    return account && account->has_time_quota() && forms_.tenants() > (account->form_terms > 0 ? 1 : 0);
  }
  const FormCounts& forms() const { return forms_; }
  /// See KeyCounts::growth() and KeyCounts::Counted::share.
  std::int64_t growth_of_summaries(const Account* account, const CompiledFilter& compiled,
                                   FilterVersion replaces) const {
    const std::int64_t of_dimensions = account ? forms_.growth(*account, compiled.form, compiled.filter) : 0;
    return keys_.growth(compiled.keys, counted(replaces)) + of_dimensions;
  }
  std::uint64_t summary_share(FilterVersion version) const { return counted(version) ? counted(version)->share : 0; }
  /// What a version costs its tenant while its session is away.
  Cost cost_to_log(FilterVersion version) const { return cost(version) += {.bytes = summary_share(version)}; }
  /// The memory that filters have left behind for later ones, and that belongs to no tenant.
  std::size_t spare_bytes() const;
  /// The part of that which is in the index.
  std::size_t spare_bytes_of_index() const { return sum_of(&IndexUpdater::spare_bytes); }
  std::size_t axis_bytes() const {
    return sum_of([](const IndexUpdater& one) { return one.index().axis_bytes(); });
  }
  /// The session's subscriptions in force that accept the event, for `weir explain`.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  /// Each worker has its own, by its index. The session must outlive the step.
  LoadMarker& load_marker(std::size_t worker = 0) { return load_markers_[worker]; }
  const LoadMarker& load_marker(std::size_t worker = 0) const { return load_markers_[worker]; }

  /// The tags of their matches are versions. Nothing may be matched while a filter is queued.
  EdgeIndexes& indexes() { return indexes_; }
  const EdgeIndexes& indexes() const { return indexes_; }

  // ---- For BorrowedFilters ----

  BorrowedIndexes& borrowed() { return borrowed_; }
  const BorrowedIndexes& borrowed() const { return borrowed_; }
  /// Creates a `steady` version for a filter in one of those. It is in no summary, costs nothing, and is never retired.
  FilterVersion add_borrowed(Session& session, wire::SubscriptionId id);
  void drop_borrowed(FilterVersion version);

  // ---- For matching. The workers call the const methods, while the edge's thread changes nothing. ----

  const Entry& operator[](FilterVersion version) const { return versions_[version]; }
  const AddressTable& addresses() const { return addresses_; }
  wire::SubscriptionId id_of(Address address) const {
    return address.encoded_id_bytes() ? address.id() : versions_[address.version()].id;
  }
  /// These two are null if the version is void.
  Session* session_of(FilterVersion version) const {
    const Address address = addresses_[version];
    if (address.phase() == Phase::retired) return nullptr;
    Session* const session = addresses_.route_of(address).session;
    return session->is_active() ? session : nullptr;
  }
  Account* account_of(FilterVersion version) const {
    const Session* const session = session_of(version);
    return session ? session->account : nullptr;
  }

  // ---- For the FilterSweeper ----

  /// See IndexUpdater::apply_removals().
  Work apply_index_removals(Work most, bool are_many);
  Work work_of_index_removals() const { return sum_of(&IndexUpdater::work_of_removals); }
  bool has_index_removals() const { return sum_of(&IndexUpdater::has_removals) > 0; }
  bool can_adapt_index() const {
    return sum_of([](const IndexUpdater& one) { return one.index().is_adapting(); }) > 0;
  }
  void adapt_index();
  /// Moves some of a separated tenant's filters to the index where they belong. Returns the work.
  Work move_filters(EdgeIndexes::Tenant& tenant, Work most);
  /// For a void version that is not yet retired, and should not stay in the index until it is.
  void remove_from_index(FilterVersion version);
  /// The retired versions that have left the index, and have yet to be cleared.
  bool has_versions_to_clear() const { return !to_clear_.empty(); }
  /// Takes a few of those out of the summary, and frees their numbers. Returns the estimated work.
  Work clear_some();

 private:
  static constexpr std::uint32_t kNone = ~0u;
  /// Nobody is charged for a retired filter, so one that costs more is never kept for later.
  static constexpr std::size_t kMostCostKept = 16 << 10;

  template <class Figure>
  std::size_t sum_of(Figure figure) const {
    std::size_t sum = 0;
    for (const IndexUpdater& index : indexes_.all()) sum += std::invoke(figure, index);
    return sum;
  }
  Work clear(FilterVersion version);
  const KeyCounts::Counted* counted(FilterVersion version) const {
    return version != kNoVersion && versions_[version].form ? &versions_[version].counted : nullptr;
  }

  Context& context_;
  Summary& summary_;
  Slots<Entry> versions_;
  AddressTable addresses_;
  std::vector<FilterVersion> to_clear_;
  std::vector<Filter> unused_filters_;
  BorrowedIndexes borrowed_;
  FormCounts forms_;
  KeyCounts keys_;
  LoadMarkers load_markers_;
  EdgeIndexes indexes_;
};

}  // namespace weir
