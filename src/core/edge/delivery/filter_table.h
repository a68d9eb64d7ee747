#pragma once

#include "base/slots.h"
#include "core/edge/delivery/form_counts.h"
#include "core/edge/delivery/key_counts.h"
#include "core/edge/sessions/session.h"
#include "matching/index/index.h"
#include "matching/summary/summary.h"

namespace weir {

/// Every version of every filter at an edge, with its place in the index and in the summary, and what it costs its
/// tenant. The Dispatcher owns it.
///
/// Every version of a session must be given to retire() or FilterSweeper::retire_all() before the session is destroyed.
class FilterTable {
 public:
  /// The stages of a version's life, in order. A stored filter skips `entering`, and any stage may lead to `retired`.
  enum class Phase : std::uint8_t {
    unindexed,  ///< It is in the summary, so that its events start to arrive, but not yet in the index.
    entering,   ///< An open change batch adds it. It is in force once the batch is acknowledged.
    steady,     ///< It is in force.
    leaving,    ///< An open change batch replaces it. It is in force until the batch is acknowledged.
    retired,    ///< It matches nothing, and is waiting to be cleared from the index and the summary.
  };

  /// One version. It is read for every match, so it is kept to half a cache line.
  struct alignas(32) Entry {
    Session* session;
    wire::SubscriptionId id;
    Index::Handle handle = kNone;
    Summary::Member member = kNone;
    Phase phase = Phase::retired;    ///< A replay may still ask about a version that has been cleared.
    std::uint32_t work : 24, bytes;  ///< Its Cost.

    /// Whether it is retired, or is waiting to be. Its session's `connection` may dangle if this is true.
    bool is_void() const { return phase == Phase::retired || !session->is_active(); }
  };
  static_assert(sizeof(Entry) == 32);

  explicit FilterTable(Summary& summary, std::size_t workers = 1) : summary_(summary), load_markers_(workers) {}

  /// Call it before the time and the blame for the next add_to_summary() begin to count. See Summary.
  void prepare_to_add() { summary_.prepare_to_add(); }
  /// Creates a version in the phase `unindexed`.
  Version add_to_summary(Session& session, wire::SubscriptionId id, const Filter& filter, Cost cost,
                         Version replaces = kNoVersion);
  /// Adds the version to the index. That is quicker if `similar` names an indexed version that resembles it.
  void index(Version version, const Filter& filter, Phase phase, Version similar = kNoVersion);
  void prefetch(Version version) const { weir::prefetch(&versions_[version], sizeof(Entry)); }
  /// Prefetches the filter and the versions of a change that has been admitted.
  void prefetch(const Change& change) const {
    change.filter.prefetch();
    for (const Version version : {change.adds, change.replaces})
      if (version != kNoVersion) prefetch(version);
  }
  /// Prefetches the places of these versions in the index. It reads their entries, so call prefetch() a little earlier.
  void prefetch_index(std::span<const Version> versions);
  Phase phase(Version version) const { return versions_[version].phase; }
  Cost cost(Version version) const { return {versions_[version].bytes, versions_[version].work}; }
  void set_phase(Version version, Phase phase) { versions_[version].phase = phase; }
  /// The version matches nothing from now on. The FilterSweeper later clears it from the index and the summary.
  void retire(Version version);
  void remove_from_summary(Version version);
  std::size_t size() const { return index_.size(); }
  const FormCounts& forms() const { return forms_; }
  const KeyCounts& keys() const { return keys_; }
  /// What a version costs its tenant while its session is away.
  Cost cost_to_log(Version version) const { return cost(version) += {.bytes = keys_.share(version)}; }
  /// The memory that filters have left behind for later ones, and that belongs to no tenant.
  std::size_t spare_bytes() const;
  /// The session's subscriptions in force that accept the event, for `weir explain`.
  std::vector<wire::SubscriptionId> accepting(const Session& session, Bytes event);

  /// Each worker has its own, by its index. The session must outlive the step.
  LoadMarker& load_marker(std::size_t worker = 0) { return load_markers_[worker]; }
  const LoadMarker& load_marker(std::size_t worker = 0) const { return load_markers_[worker]; }

  // ---- For matching ----

  const Entry& operator[](Version version) const { return versions_[version]; }
  /// Null if the version is void.
  Account* account_of(Version version) const {
    return versions_[version].is_void() ? nullptr : versions_[version].session->account;
  }
  /// The tags of the matches are versions.
  void match(std::span<const Bytes> events, Matches& found, Index::Scratch& scratch, CheckObserver& observer) const {
    index_.match(events, found, scratch, &observer);
  }
  /// See Index::absorb().
  void absorb(Index::Scratch& scratch) { index_.absorb(scratch); }

  // ---- For the FilterSweeper ----

  /// The versions that have yet to be cleared, oldest first.
  std::span<const Version> retired() const { return retired_; }
  /// For a void version, when many leave the index together.
  void remove_from_index(Version version);
  /// Takes the last of retired() out of the index and the summary, and frees its number. Returns the estimated work.
  Work clear_last_retired();

 private:
  static constexpr std::uint32_t kNone = ~0u;

  Summary& summary_;
  Index index_;
  Slots<Entry> versions_;
  std::vector<Version> retired_;
  FormCounts forms_;  ///< Counts each tenant's versions until they are cleared from the index.
  KeyCounts keys_;    ///< Counts each tenant's versions until they are retired.
  struct alignas(64) SpacedMarker : LoadMarker {};
  std::vector<SpacedMarker> load_markers_;
};

}  // namespace weir
