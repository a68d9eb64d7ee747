#pragma once

#include <deque>

#include "base/check.h"
#include "base/slots.h"
#include "core/edge/delivery/address_table.h"
#include "core/edge/delivery/borrowed_indexes.h"
#include "core/edge/delivery/form_counts.h"
#include "core/edge/delivery/index_updater.h"
#include "core/edge/delivery/key_counts.h"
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

  /// An addition to the index that took longer than its estimate.
  struct Overrun {
    SessionRef session;
    Work work;
  };

  FilterTable(Summary& summary, Workers& workers)
      : summary_(summary), load_markers_(workers.count()), updater_(workers, load_markers_) {}

  /// Call it before the blame for the next addition begins to count. See Summary.
  void prepare_to_add() { summary_.prepare_to_add(); }
  /// Creates a version in the phase `waiting`, and hands its filter over to be indexed. last_ticket() is then its own.
  Version add(Session& session, wire::SubscriptionId id, CompiledFilter& compiled, Version replaces = kNoVersion);
  /// Creates a version that is `steady` and indexed at once. Nothing may be matching.
  Version add_in_force(Session& session, wire::SubscriptionId id, const CompiledFilter& compiled);
  /// These fetch what set_phase() writes, what any other change of the version does, and the next free numbers' places.
  void prefetch_phase(Version version) const {
    if (version < versions_.end()) prefetch_to_write(addresses_.place_of(version));
  }
  void prefetch(Version version) const {
    if (version < versions_.end()) prefetch_to_write(&versions_[version]);
  }
  void prefetch_for_adding(std::size_t count) const;
  /// Prefetches the counts that adding the filter will change. It reads what prefetch(replaces) fetches.
  void prefetch_counts(const CompiledFilter& compiled, Version replaces) const;
  /// The same for retire().
  void prefetch_for_retiring(Version version) const {
    if (counted(version)) keys_.prefetch(*counted(version));
  }
  Phase phase(Version version) const { return addresses_[version].phase(); }
  /// Whether it is retired, or is waiting to be. Its session's `connection` may dangle if this is true.
  bool is_void(Version version) const { return !session_of(version); }
  Cost cost(Version version) const { return {versions_[version].bytes, versions_[version].work}; }
  /// During a round, a version that is entering may become steady, and one that is leaving may be retired.
  void set_phase(Version version, Phase next) {
    WEIR_CHECK(!is_frozen_ || (phase(version) == Phase::entering && next == Phase::steady));
    addresses_.set_phase(version, next);
  }
  /// The version matches nothing from now on. The FilterSweeper later clears it from the index and the summary.
  void retire(Version version);
  void remove_from_summary(Version version);
  /// Appends up to `count` filters of versions that have been cleared. The thread that compiles new filters should drop
  /// them, since the allocator can then reuse their memory at once.
  void take_unused_filters(std::size_t count, std::vector<Filter>& out);
  std::size_t size() const { return updater_.size(); }
  const FormCounts& forms() const { return forms_; }
  /// See KeyCounts::growth() and KeyCounts::Counted::share.
  std::int64_t growth_of_summaries(const Account* account, const CompiledFilter& compiled, Version replaces) const {
    const std::int64_t of_dimensions = account ? forms_.growth(*account, compiled.form, compiled.filter) : 0;
    return keys_.growth(compiled.keys, counted(replaces)) + of_dimensions;
  }
  std::uint64_t summary_share(Version version) const { return counted(version) ? counted(version)->share : 0; }
  /// What a version costs its tenant while its session is away.
  Cost cost_to_log(Version version) const { return cost(version) += {.bytes = summary_share(version)}; }
  /// The memory that filters have left behind for later ones, and that belongs to no tenant.
  std::size_t spare_bytes() const;
  /// The part of that which is in the index.
  std::size_t spare_bytes_of_index() const { return updater_.spare_bytes(); }
  std::size_t axis_bytes() const { return updater_.axis_bytes(); }
  /// The session's subscriptions in force that accept the event, for `weir explain`.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  /// Each worker has its own, by its index. The session must outlive the step.
  LoadMarkers& load_markers() { return load_markers_; }
  LoadMarker& load_marker(std::size_t worker = 0) { return load_markers_[worker]; }
  const LoadMarker& load_marker(std::size_t worker = 0) const { return load_markers_[worker]; }

  // ---- Updating the index. See IndexUpdater. ----

  /// The index is busy. Whatever else needs it must wait until it is not.
  bool is_updating_index() const { return updater_.is_running(); }
  /// An update is running, or the next round will run one. Either way a turn follows its end.
  bool has_update_under_way() const { return updater_.is_running() || updater_.awaits_round(); }
  std::function<void(Worker)> take_update_for_round() { return updater_.take_for_round(); }
  void drop_update_for_round() { updater_.drop_for_round(); }
  void adopt_index_update(std::unique_ptr<Job> job) { updater_.adopt(std::move(job)); }
  void cancel_index_update() { updater_.adopt(nullptr); }
  void await_index() { updater_.index(); }
  IndexUpdater::Ticket last_ticket() const { return updater_.last_queued(); }
  bool is_indexed(IndexUpdater::Ticket ticket) const { return ticket <= updater_.last_added(); }
  Work backlog_of_index() const { return updater_.backlog(); }
  /// Takes note of the updates that have been applied. Returns the work that the removals among them took.
  Work collect_index_updates();
  std::vector<Overrun> take_overruns() { return std::exchange(overruns_, {}); }

  // ---- For BorrowedFilters, while nothing is being matched ----

  BorrowedIndexes& borrowed() { return borrowed_; }
  const BorrowedIndexes& borrowed() const { return borrowed_; }
  /// Creates a `steady` version for a filter in one of those. It is in no summary, costs nothing, and is never retired.
  Version add_borrowed(Session& session, wire::SubscriptionId id);
  void drop_borrowed(Version version);

  // ---- For matching ----

  /// Between these two, other threads read the index and the entries of its versions, so none of that may change.
  void freeze();
  void thaw() { is_frozen_ = false; }
  bool is_frozen() const { return is_frozen_; }
  /// Whether there is room for a turn's worth of add(). While it is frozen, no more can be made.
  bool can_add() const { return has_room_for(kVersionsOfATurn); }

  const Entry& operator[](Version version) const { return versions_[version]; }
  const AddressTable& addresses() const { return addresses_; }
  wire::SubscriptionId id_of(Address address) const {
    return address.encoded_id_bytes() ? address.id() : versions_[address.version()].id;
  }
  /// These two are null if the version is void.
  Session* session_of(Version version) const {
    const Address address = addresses_[version];
    if (address.phase() == Phase::retired) return nullptr;
    Session* const session = addresses_.route_of(address).session;
    return session->is_active() ? session : nullptr;
  }
  Account* account_of(Version version) const {
    const Session* const session = session_of(version);
    return session ? session->account : nullptr;
  }
  /// The tags of the matches are versions. The index must not be being updated.
  void match(std::span<const Bytes> events, Matches& found, Index::Scratch& scratch, CheckObserver& observer) const {
    updater_.idle_index().match(events, found, scratch, &observer);
  }
  /// See Index::absorb(). It is for any thread of a round, once matching has ended.
  void absorb(Index::Scratch& scratch) { updater_.idle_index().absorb(scratch); }

  // ---- For the FilterSweeper ----

  void start_index_update(IndexUpdater::Limits limits) {
    WEIR_CHECK(!is_frozen_);
    addresses_.free_unused_routes();
    updater_.start(limits);
  }
  /// Replaced versions of ordinary size stay in the index until the next call, which lets the newest `kept` stay on.
  void remove_replaced(std::size_t kept);
  std::size_t replaced() const { return replaced_.size(); }
  bool can_adapt_index() const { return updater_.can_adapt(); }
  bool has_index_removals() const { return updater_.has_removals(); }
  /// For a void version that is not yet retired, and should not stay in the index until it is.
  void remove_from_index(Version version);
  /// The retired versions that have left the index, and have yet to be cleared.
  bool has_versions_to_clear() const { return !to_clear_.empty(); }
  /// Takes a few of those out of the summary, and frees their numbers. Returns the estimated work.
  Work clear_some();

 private:
  static constexpr std::uint32_t kNone = ~0u;
  static constexpr std::size_t kVersionsOfATurn = 16'384;
  /// Nobody is charged for a retired filter, so one that costs more is never kept for later.
  static constexpr std::size_t kMostCostKept = 16 << 10;

  bool has_room_for(std::size_t count) const {
    return !is_frozen_ || (versions_.has_room_for(count) && addresses_.has_room_for(count));
  }
  Work clear(Version version);
  Version create(Session& session, wire::SubscriptionId id, const CompiledFilter& compiled, Version replaces);
  const KeyCounts::Counted* counted(Version version) const {
    return version != kNoVersion && versions_[version].form ? &versions_[version].counted : nullptr;
  }

  Summary& summary_;
  Slots<Entry> versions_;
  AddressTable addresses_;
  std::deque<IndexUpdater::Removal> replaced_;
  std::vector<Version> to_clear_;
  std::vector<Filter> unused_filters_;
  std::vector<Overrun> overruns_;
  BorrowedIndexes borrowed_;
  FormCounts forms_;
  KeyCounts keys_;
  bool is_frozen_ = false;
  LoadMarkers load_markers_;
  IndexUpdater updater_;
};

}  // namespace weir
