#pragma once

#include <map>
#include <set>
#include <utility>

#include "base/offset.h"
#include "core/cluster/cluster_view.h"
#include "core/cluster/history.h"
#include "core/cluster/recovery_record.h"
#include "core/cluster/turn_clock.h"
#include "ports/directory.h"

namespace weir {

/// A start of a log from its disks, with the start and the epoch of the placement before it.
struct Restart {
  static constexpr int kFieldNumbers[] = {1, 2, 3};
  std::uint64_t id = 0;
  LogPosition after;
  bool is_ordered = false;  ///< By an operator.
};

/// The directory's record of which brokers hold a log.
struct Placement {
  static constexpr int kFieldNumbers[] = {1,  2,  3,  4,  5,  6,  7,  8,  9,  10, 11, 12, 13,
                                          14, 16, 17, 18, 19, 20, 30, 31, 32, 33, 34, 40, 45};
  Directory::Revision revision = 0;  ///< Zero: the directory has no record of the log, as far as we know.
  Epoch epoch = 0;
  BrokerId primary = kNoBroker, backup = kNoBroker;
  BrokerId former = kNoBroker;       ///< Held the log before, and keeps its copy until the backup's is complete.
  std::uint64_t replication_id = 0;  ///< Names the pairing in which the two were brought into step for this epoch.
  Offset saved = 0;                  ///< A copy that ends before this has lost acknowledged entries.
  std::uint32_t reset_count = 0;     ///< How many times an operator has restarted the log from nothing.
  /// For a stream, the last entry of each epoch that it still had when this was proposed, oldest first. Only a recovery
  /// reads these (core/log/placement/salvage.h).
  std::vector<Offset> epoch_ends = {};
  BrokerId proposed_by_primary = kNoBroker;  ///< The broker that proposed this, if it was leading the log then.
  /// The latest epoch that began from what was found on disks, after no holder had stayed up. Those disks may have been
  /// old ones. Zero if there was none.
  Epoch recovered_in = 0;
  /// The primaries of this epoch and of all later ones have committed only what was saved. So an offset that one of
  /// them gave to a reader was acknowledged. Zero if that is not known even of the latest.
  Epoch commits_saved_since = 0;
  std::uint32_t recovery_count = 0;  ///< How many epochs have begun as `recovered_in` did.
  /// For a stream, each process that opens a publisher's name gets IDs above this (core/log/placement/id_floor.h).
  std::uint64_t id_floor = 0;
  /// A write that changes only this keeps the epoch, and leaves the holders paired unless it begins or ends an order.
  RecoveryRecord recovery = {};
  std::int64_t reset_at = 0;               ///< When `reset_count` last rose, in nanoseconds since 1970.
  LogStart start = {};                     ///< The one with which `recovered_in` began, without its offsets.
  Directory::Revision reset_revision = 0;  ///< That of the placement after which `reset_count` last rose.
  /// Earlier releases put IDs two series ahead of the floor for each rebuild of etcd and each reset. For a stream, this
  /// is one more than the count of those at the upgrade, by which IDs must stay ahead. It is zero until the upgrade.
  std::uint64_t id_lead = 0;
  /// For a stream, its latest starts, oldest first.
  std::vector<Restart> restarts = {};
  /// For a session group, the revision of the last placement that an earlier primary led under. See Takeovers.
  Directory::Revision deposed_revision = 0;
  /// The backup has handed the session group over, and had fenced all primaries before itself. See TakeoverFencing.
  bool is_fenced_handover = false;
  std::uint64_t last_seen = 0;     ///< As in LogStart, for the log's next start. Its saved mark may have a later one.
  LogPosition started_after = {};  ///< The entry from which `start` went on.
  /// For a stream, the brokers whose word renews its lease (core/log/placement/site_lease.h).
  std::vector<BrokerId> grantors = {};
  /// Sums up which machines had the grantors' names, as far as the primary knew. It heeds no earlier ones.
  std::uint64_t grantor_machines = 0;

  /// False if the log has never been placed, as far as we know. An order to recover it may be recorded all the same.
  bool has_holders() const { return primary != kNoBroker; }
  LogPosition beginning() const { return {start.id, offset_at(epoch, 0)}; }
  bool names(BrokerId broker) const { return broker == primary || broker == backup; }
  BrokerId partner_of(BrokerId broker) const { return broker == primary ? backup : primary; }
};

/// This broker's cache of placements. The Broker owns it. Every entry was once true but may be out of date, so only a
/// compare-and-swap in the directory changes a placement. Streams' placements are watched. There are thousands of
/// session groups, so theirs are read when needed or learnt from peers.
class Placements {
 public:
  Placements(TurnClock& clock, const ClusterView& cluster, Directory& directory)
      : clock_(clock), cluster_(cluster), directory_(directory) {}

  /// Where the directory keeps the log's placement.
  static std::string key_of(const Membership& membership, LogId log);

  void watch_streams();
  /// The reference stays valid, and shows whatever is learnt later.
  const Placement& of(LogId log) { return known_[log].placement; }
  void learn(LogId log, const Placement& placement);
  /// The sum of all streams' `reset_count`.
  std::uint64_t stream_resets() const;
  /// The highest of all streams' `id_floor`.
  std::uint64_t highest_id_floor() const;
  std::uint64_t highest_id_lead() const;
  std::uint64_t highest_reset_revision() const;
  std::uint64_t highest_start_number() const;
  /// That number, as LogStart::last_seen of a log that is running and is saved so far. It is zero until the log's own
  /// start is saved, since the break would otherwise be put at a later start, which would seem to follow a run.
  std::uint64_t last_seen_by(LogId log, Offset saved) {
    return epoch_of(saved) >= of(log).recovered_in ? highest_start_number() : 0;
  }

  /// Reads the placement again soon. Call it as often as you like: reads are spaced out while nothing changes.
  void refresh(LogId log);
  /// Whether refresh() would read it now.
  bool is_refresh_due(LogId log) { return !known_[log].reading && known_[log].next_read <= clock_.now; }
  /// The logs whose refresh has failed since the last call. Their holders may know more than we do.
  std::set<LogId> take_unanswered() { return std::exchange(unanswered_, {}); }
  /// Reads it now, and says whether the directory answered.
  void read(LogId log, std::function<void(bool reached)> done);
  /// When the latest successful read began.
  Instant read_at(LogId log) { return known_[log].read_at; }
  /// How long that read took.
  Duration read_took(LogId log) { return known_[log].read_took; }
  /// When this broker first knew of the present revision, which was therefore written before that.
  Instant learnt_at(LogId log) { return known_[log].learnt_at; }
  /// When the latest proposal that is known to have succeeded was sent.
  Instant written_at(LogId log) { return known_[log].written_at; }

  /// A hint that some placement is about to change, and that this broker will be waiting for it.
  void expect_change() { directory_.expect_change(); }
  /// Tries to replace the placement of revision `next.revision` with `next`. Call it until of(log) has moved on.
  void propose(LogId log, const Placement& next);

 private:
  struct Known {
    Placement placement;
    Instant read_at, learnt_at, written_at, next_read, next_swap;
    Duration spacing{}, read_took{};
    bool reading = false, swapping = false;
  };

  std::uint64_t highest_of_streams(const std::function<std::uint64_t(const Placement&)>& value) const;
  std::string key_of(LogId log) const { return key_of(cluster_.membership, log); }
  void learn(LogId log, const Directory::Value& value);

  TurnClock& clock_;
  const ClusterView& cluster_;
  Directory& directory_;
  std::map<LogId, Known> known_;
  std::set<LogId> unanswered_;
};

}  // namespace weir
