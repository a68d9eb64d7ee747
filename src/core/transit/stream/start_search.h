#pragma once

#include "core/log/replica.h"
#include "core/transit/stream/log_search.h"
#include "core/transit/stream/publisher_table.h"
#include "core/transit/stream/stream_entry.h"

namespace weir {

/// The time of a stream's last event. If a recovery has lost that, it is the time of the recovery.
inline wire::EventTime time_of_last_event(const Replica& replica) {
  const wire::EventTime known = static_cast<const PublisherTable&>(replica.state_machine()).latest_time();
  return known != 0 ? known : replica.placement().reset_at;
}

/// Searches a stream's log for the offset after which its events of some time and later lie.
///
/// Each entry has the time of the event before its own. So the first that is late enough shows by itself whether any
/// earlier one was, even if those have been trimmed or lost.
class StartSearch {
 public:
  StartSearch(const Replica& replica, wire::EventTime time, Offset through)
      : history_(replica.state_machine().history()),
        time_(time),
        previous_time_(through == replica.local_log().head() ? time_of_last_event(replica) : time),
        search_(through, [this](Bytes entry) { return is_too_early(entry); }) {}
  StartSearch(const StartSearch&) = delete;

  LogSearch::Progress run(LocalLog& log, std::int64_t& budget) { return search_.run(log, budget); }
  /// If events of that time may be missing, it lies before the gap, or before what has been trimmed.
  Offset start() const {
    return previous_time_ < time_ && !has_break_in_between() ? search_.before_the_rest() : search_.last_before();
  }
  /// Where a replay begins. A later start of the log may yet prove to be a break, and only those who have read across
  /// it are then told.
  Offset start_of_replay(const LocalLog& log) const {
    Offset offset = start();
    for (const LogStart& each : history_.starts())
      if (std::cmp_greater_equal(each.id, time_)) offset = std::min(offset, std::max(each.previous, log.trimmed()));
    return offset;
  }
  /// The time of the first entry that is late enough and has not been trimmed, or zero.
  wire::EventTime first_time() const { return first_time_; }
  /// Whether some events of that time may be among those that have none. Version 0.2.0 did not record when they ended.
  /// If it has trimmed them, its first ID shows that, since after the upgrade's restart IDs began at the time of day.
  bool is_among_untimed_events(const PublisherTable& table) const {
    if (follows_untimed_) return previous_time_ == 0 || previous_time_ >= time_;
    return has_found_late_ && previous_time_ == 0 && std::cmp_greater_equal(first_number_, time_) &&
           table.may_have_untimed_names();
  }
  /// The last entry that may have events from before that time, as well as later ones.
  Offset early_through(const LocalLog& log) const {
    const LocalLog::Iterator first_late = log.after(search_.before_the_rest());
    return has_found_late_ && first_late != log.end() ? first_late->offset : search_.before_the_rest();
  }

 private:
  /// The entry after a break knows nothing of the lost events, which may be of any time before that start.
  bool has_break_in_between() const {
    return std::ranges::any_of(history_.starts(), [this](const LogStart& start) {
      return start.is_break() && start.first > search_.last_before() && start.first <= search_.before_the_rest() &&
             (start.id == 0 ? search_.last_before() != 0 : std::cmp_greater_equal(start.id, time_));
    });
  }

  std::optional<bool> is_too_early(Bytes entry) {
    if (StreamEntry::read(entry).events.empty()) return std::nullopt;
    const PublisherTable::Stamp stamp = PublisherTable::stamp_of(entry);
    if (stamp.time < time_) {
      follows_untimed_ = stamp.time == 0;
      return true;
    }
    has_found_late_ = true;
    first_time_ = stamp.time;
    previous_time_ = stamp.previous_time;
    if (previous_time_ == 0)
      StreamEntry::read(entry).for_each_event([this](const wire::Publication& event) {
        if (first_number_ == 0) first_number_ = event.number;
      });
    return false;
  }

  const LogHistory& history_;
  const wire::EventTime time_;
  wire::EventTime previous_time_;  ///< That of the event before the earliest entry that was found late enough.
  wire::EventTime first_time_ = 0;
  bool has_found_late_ = false, follows_untimed_ = false;
  std::uint64_t first_number_ = 0;  ///< That of the stream's first event with a time, if the search has met it.
  LogSearch search_;
};

}  // namespace weir
