#pragma once

#include <deque>

#include "core/cluster/context.h"
#include "core/edge/warm_index/backup_index.h"

namespace weir {

/// Keeps a BackupIndex for one session group of which this broker is the backup, so that it need not compile and index
/// the group's filters while their sessions wait. WarmBackups owns it. The loop only copies the log's entries, and
/// workers do the rest.
///
/// It follows a session only once its stored offsets have been seen to move. So the primary has survived loading those
/// filters, and a session that is away takes no more memory than its record.
///
/// While the broker has no time to spare it defers selectors for as long as it may, and most are replaced meanwhile. A
/// takeover then has more to index (journal/upkeep-in-spare-time.md).
class WarmBackup {
 public:
  using Markers = std::vector<StepMarker<const Suspect*>>;  ///< By worker.
  /// When this broker expects to lead the group.
  enum class Need { some_day, after_a_handover, at_once };
  struct Situation {
    Need need = Need::some_day;
    BrokerId partner = kNoBroker;   ///< It is told if a filter crashes this broker.
    std::uint64_t incarnation = 0;  ///< This broker's.
    bool has_spare_time = true;     ///< WarmBackups sets this.
  };

  WarmBackup(Context& context, Markers& markers, SessionTable& table);

  /// False once the replica has another table, as it does after a snapshot. Every other call needs the same table.
  bool is_for(const SessionTable& table) const { return table.has_tap(*tap_); }
  void work(const SessionTable& table, const Situation& situation);
  bool is_needed_at_once() const { return situation_.need == Need::at_once; }
  /// Whether it has fallen so far behind the log that it is better to start again.
  bool is_overwhelmed() const;
  /// Takes the place of work() once the broker leads the group. Returns true when finish() would be quick.
  bool hurry(const SessionTable& table);
  /// Returns the index as of the table's last entry, or null if it is empty or would take long to bring up to date.
  std::unique_ptr<BackupIndex> finish();

 private:
  using Number = SessionTable::Number;

  struct Activity {
    Number session;
    OffsetVector offsets;            ///< At the last review.
    std::uint64_t served_until = 0;  ///< It counts as served while `busy_reviews_` is less.
  };
  /// One pass over the table, which takes several turns if that is large.
  struct Review {
    Number next = 0;
    std::vector<Activity> activity;
    std::vector<Number> to_follow;
    std::uint64_t bytes = 0, wanted_bytes = 0;
    bool has_any_moved = false;
  };
  struct Restatement {
    Number session;
    wire::SubscriptionId next = std::numeric_limits<wire::SubscriptionId>::min();
  };

  bool is_of_no_use() const;
  void start_job(Work most);
  void continue_review(const SessionTable& table);
  void review(const SessionTable::Session& record, Activity* before);
  void finish_review(const SessionTable& table);
  /// Returns false if it may not be followed.
  bool follow(const SessionTable::Session& record);
  void restate_some(const SessionTable& table);

  Context& context_;
  Markers& markers_;
  Situation situation_;
  std::deque<BackupIndex::Serial> deferred_by_review_;  ///< The index's last_deferred() at each of the latest reviews.
  const std::shared_ptr<SessionTable::Tap> tap_ = std::make_shared<SessionTable::Tap>();
  Buffer& copied_ = tap_->entries;  ///< The notes that come after `reading_`.
  std::vector<Activity> activity_;  ///< By ascending number.
  std::uint64_t busy_reviews_ = 0;  ///< Those in which some session's offsets had moved.
  Review review_;
  std::deque<Restatement> to_restate_;
  /// Copies of the tenants' entitlements, by account and version, for as long as a followed session has them.
  std::map<std::pair<const Account*, std::uint64_t>, std::weak_ptr<const Restriction>> entitlements_;
  Instant next_review_;
  bool has_reviewed_ = false;
  bool awaits_activity_ = false;  ///< The group is large enough, but no offsets have had the time to move.

  // These two belong to the job while there is one.
  std::unique_ptr<BackupIndex> index_ = std::make_unique<BackupIndex>();
  Buffer reading_;
  std::unique_ptr<Job> job_;
};

/// The WarmBackup of each session group that this broker may have to take over. The Edge owns it. They are a luxury, so
/// they all go before memory is short enough for a tenant to be shed.
class WarmBackups {
 public:
  explicit WarmBackups(Context& context) : context_(context) {}

  /// Call one of these two in every turn, for each group that this broker has a copy of and does not lead.
  void keep(LogId group, SessionTable& table, WarmBackup::Situation situation);
  void drop(LogId group) { warm_backups_.erase(group); }
  bool has(LogId group) const { return warm_backups_.contains(group); }
  /// Once this broker leads a group that it has, call hurry() in every turn until it returns true, and then take().
  /// That returns null if there is no index.
  bool hurry(LogId group, const SessionTable& table);
  std::unique_ptr<BackupIndex> take(LogId group, const SessionTable& table);
  /// Whether this broker leads one of the groups, or is about to.
  bool is_taking_over() const;

  /// A signal handler on that worker's thread may call these two.
  std::optional<Suspect> suspect(std::size_t worker) const;
  std::uint64_t progress(std::size_t worker) const { return markers_[worker].progress(); }

 private:
  bool has_spare_time();

  Context& context_;
  Instant measured_at_;  ///< When `time_worked_` was read from the thread's clock.
  Duration time_worked_{};
  bool had_spare_time_ = true;  ///< Until `measured_at_`.
  WarmBackup::Markers markers_{context_.workers.count()};
  std::map<LogId, WarmBackup> warm_backups_;
};

}  // namespace weir
