#pragma once

#include <map>

#include "core/cluster/history.h"
#include "core/cluster/known_write.h"
#include "core/cluster/membership.h"
#include "core/log/journal/journal.h"
#include "ports/directory.h"

namespace weir::directory {

/// What this broker knows of the directory, kept in its journal so that a restart does not lose it. The Guard owns it,
/// and uses it only to notice that etcd has lost writes, and then to rebuild etcd.
///
/// A new write or value goes to the journal at once. So whatever a log writes afterwards is never flushed without
/// it, though a power cut may keep unflushed entries and lose the change.
class LocalCopy {
 public:
  /// Marks this class's records in the journal. No real log has this number.
  static constexpr LogId kLog{raw(kNoLog) - 1};

  struct Header {
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 10, 11, 30, 31, 32, 40, 41, 50, 51, 52};
    bool has_cluster = false;
    std::uint64_t identity = 0;
    KnownWrite newest;
    std::uint64_t contributed_to = 0;  ///< The last generation into which this broker put all that it knew.
    Enrolment enrolment;
    Store::WriteId confirmed;  ///< The newest write of this generation that some broker is known to have confirmed.
    /// Later ones that polls have named, in the order of their revisions. They may be on different branches.
    Store::Writes unconfirmed;
    /// After a rebuild without this broker, Placement::beginning() of each stream as it last knew that. See
    /// FolderCheck.
    std::vector<LogPosition> unchecked_streams = {};
    bool is_left_behind = false;  ///< etcd has shown that this folder missed a restore, and has not accepted it since.
    std::uint64_t contributed_at = 0;  ///< When `contributed_to` last rose, in nanoseconds since 1970.
    std::uint64_t folder = 0;          ///< A random id of this data folder, which its copies share.
    /// BrokerLifetime::folder(), as it was when this folder was last known to be its name's holder.
    std::uint64_t recorded_folder = 0;
    std::uint64_t copy_id = 0;             ///< The Disk::copy_id() under which this was written.
    std::vector<LogId> broken_seals = {};  ///< See Seals.
    /// The folder was empty or a copy, and this broker has not checked etcd since. As a witness it vouches for nothing.
    bool is_unsealed = false;
  };
  /// The body of one journal record.
  struct Update {
    struct Entry {
      static constexpr int kFieldNumbers[] = {1, 2};
      std::string key;
      Directory::Value value;
    };
    struct Mark {
      static constexpr int kFieldNumbers[] = {1, 2};
      LogId log{};
      LogPosition saved;
    };
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4};
    bool is_snapshot = false;  ///< It replaces all earlier records.
    Header header;
    std::vector<Entry> entries;
    std::vector<Mark> marks = {};
  };
  using Values = std::map<std::string, Directory::Value, std::less<>>;

  explicit LocalCopy(Journal& journal) : journal_(journal) {}

  /// Takes a record that the journal found at start.
  void restore(const Record& record, Location location);

  /// Call it after the last restore(), with the logs that the journal has. It writes nothing, since a restart would
  /// conclude the same.
  void end_restoring(std::uint64_t copy_id, std::vector<LogId> logs);

  const Header& header() const { return header_; }
  const Values& values() const { return values_; }
  Directory::Revision revision_of(std::string_view key) const;
  /// The size of the whole copy when it was last written out.
  std::size_t snapshot_bytes() const { return snapshot_bytes_; }

  void set_cluster(std::uint64_t identity);
  /// Makes this the copy of a broker that has never seen a cluster.
  void forget_cluster();
  void set_unchecked_streams(std::vector<LogPosition> streams);
  /// Returns the mark at which the journal has that.
  Journal::Mark set_left_behind(bool is_left_behind);
  void set_broken_seals(const std::vector<LogId>& logs);
  void note_etcd_checked();
  void set_enrolment(Enrolment enrolment);
  /// It counts as a part of the enrolment.
  void set_folder(std::uint64_t id);
  void set_recorded_folder(std::uint64_t id);
  bool is_enrolment_on_disk() const { return is_on_disk(enrolment_mark_); }
  void set_newest(const KnownWrite& newest);
  /// Forgets the unconfirmed writes up to its revision. Each is in its past, or else can never be confirmed.
  void set_confirmed(const Store::WriteId& write);
  /// They reach the journal with the next record, or by write_unconfirmed().
  void add_unconfirmed(std::uint64_t generation, const Store::Writes& writes);
  void write_unconfirmed();
  /// One answer of etcd has shown all of these, so the last is evidence of the others.
  void merge_unconfirmed(const Store::Writes& shown);
  /// Once the journal is on disk up to this mark, a restart would find the present evidence of writes, or better.
  Journal::Mark newest_write_mark() const { return newest_write_mark_; }
  /// The same for all the values that have been remembered.
  Journal::Mark newest_value_mark() const { return newest_value_mark_; }
  Journal::Mark flushed() const { return journal_.flushed(); }
  bool has_flushed_anything() const { return journal_.has_flushed_anything(); }
  bool is_on_disk(Journal::Mark mark) const { return mark <= flushed(); }
  void set_contributed_to(std::uint64_t generation, std::uint64_t time_of_day_ns);
  /// Whether a restart would find the present value of `contributed_to`.
  bool is_contribution_on_disk() const { return is_on_disk(contribution_mark_); }
  /// Keeps the value unless one at least as new is here already. Returns whether it did.
  bool remember(const std::string& key, const Directory::Value& value);
  void forget_values();
  /// The saved marks of other brokers' logs (core/log/placement/mark_keepers.h). Only the highest of each is kept.
  void keep_mark(LogId log, LogPosition saved);
  LogPosition mark_of(LogId log) const { return marks_.contains(log) ? marks_.at(log) : LogPosition{}; }
  /// Whether a restart would find a membership here, even if not the newest.
  bool is_any_membership_on_disk() const;

  /// Writes the whole copy again if that lets the journal drop enough to pay for it, or if a record is damaged.
  void compact(std::uint64_t segment_bytes);

 private:
  void write(const Update& update);
  void write_snapshot();
  void note_record(const Update& update, Location location);

  Journal& journal_;
  Header header_;
  Values values_;
  std::map<LogId, LogPosition> marks_;
  std::vector<Location> records_;  ///< The last snapshot, if any, and the updates since.
  std::size_t snapshot_bytes_ = 0;
  Journal::Mark contribution_mark_ = 0, newest_write_mark_ = 0, first_membership_mark_ = 0, enrolment_mark_ = 0;
  Journal::Mark newest_value_mark_ = 0;
  bool has_unwritten_evidence_ = false;
};

}  // namespace weir::directory
