#pragma once

// Two holders that have both restarted can compare only their disks, and both of those may have been restored from
// backups. So each primary records in the directory how far its log is saved. That offset is the log's *saved mark*,
// and a copy that ends before it is never taken for the whole log.
//
// The mark is not in the placement, because each write of that fails any proposal under way. Nobody watches the marks,
// and no event or change waits for one.

#include <map>
#include <optional>

#include "core/cluster/context.h"
#include "core/cluster/placements.h"

namespace weir {

/// The directory's record of the marks of the logs that one broker leads, or led last.
struct SavedMarks {
  struct Mark {
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    LogId log{};
    Offset saved = 0;
    std::uint64_t last_seen = 0;  ///< See LogStart::last_seen.

    friend bool operator==(const Mark&, const Mark&) = default;
  };
  static constexpr int kFieldNumbers[] = {1};
  std::vector<Mark> marks;

  static std::string key_of(BrokerId broker);
  /// How often a broker writes its marks while they change. It is five seconds, or longer in a cluster so large that
  /// etcd would otherwise get more than 50 such writes a second.
  static Duration interval(const Membership& membership);
};

/// Keeps this broker's SavedMarks up to date. The Broker owns it.
class MarkWriter {
 public:
  using Offsets = std::map<LogId, Offset>;
  using Marks = std::map<LogId, SavedMarks::Mark>;

  /// `led` returns the saved offsets of the logs that this broker leads. `give` passes marks to their MarkKeepers.
  MarkWriter(Context& context, Directory& directory, Placements& placements, std::function<Offsets()> led,
             std::function<void(const Offsets&)> give)
      : context_(context),
        directory_(directory),
        placements_(placements),
        led_(std::move(led)),
        give_(std::move(give)) {}

  /// `generation` is the directory's. A rebuild may have lost the marks.
  void work(std::uint64_t generation);
  /// From now on work() does not wait for the interval.
  void hurry();
  /// Whether the directory is known to have every mark as it is now.
  bool is_up_to_date() const;

 private:
  Marks wanted() const;
  void on_answer(const Directory::Answer& answer);

  Context& context_;
  Directory& directory_;
  Placements& placements_;
  const std::function<Offsets()> led_;
  const std::function<void(const Offsets&)> give_;
  Instant give_at_ = kNever;  ///< When the marks are given out, although the directory has not taken them.

  /// What the directory had at its last answer. If it has more, the next swap fails, and its answer shows that.
  Marks stored_;
  Directory::Revision revision_ = 0;
  std::uint64_t generation_ = 0;
  Instant written_at_ = context_.clock.started, next_try_;
  bool is_asking_ = false, is_hurried_ = false;
};

/// Reads the mark of one log, for a holder that is not trusted. Its Replica owns it.
class MarkReader {
 public:
  MarkReader(Context& context, Directory& directory, LogId log) : context_(context), directory_(directory), log_(log) {}

  /// Returns whether the mark has been read since the other holder's process of that incarnation began. An earlier
  /// process may have raised it after an earlier read. If not, it asks the directory.
  bool refresh(const Placement& placement, std::uint64_t partners_incarnation);
  /// Nothing until it has been read in that placement's epoch. A log without a mark has zero.
  std::optional<Offset> under(const Placement& placement) const;
  /// That of the mark that was read last.
  std::uint64_t last_seen() const { return last_->last_seen; }
  /// True only once for each time that the mark is read, so that a loss is not logged again and again.
  bool take_first_report() { return !std::exchange(last_->is_reported, true); }

 private:
  struct Reading {
    Epoch epoch = 0;
    std::uint64_t partners_incarnation = 0;
    std::optional<Offset> mark = {};
    std::uint64_t last_seen = 0;
    bool is_asking = false, is_reported = false;
    Instant next_try = {};
  };

  Context& context_;
  Directory& directory_;
  const LogId log_;
  /// The directory may answer after the Replica is gone.
  const std::shared_ptr<Reading> last_ = std::make_shared<Reading>();
};

}  // namespace weir
