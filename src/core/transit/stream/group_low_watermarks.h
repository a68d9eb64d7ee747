#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "core/cluster/history.h"
#include "core/flow/messages.h"

namespace weir {

/// The low watermark that each session group has reported for one stream. The stream's StreamSender owns it. A group
/// that has not reported one may need the whole stream.
///
/// A report stays true until a session of the group begins a replay. Reports from before that may still be on their
/// way, or be repeated by a deposed primary, so they are limited to the replay's start until a later one has come, and
/// ignored afterwards.
class GroupLowWatermarks {
 public:
  /// Groups are the logs from `first_group` up to, but not including, `log_count`. The latter only grows.
  void set_groups(std::uint32_t first_group, std::uint32_t log_count) {
    first_group_ = first_group;
    groups_.resize(log_count - first_group);
  }

  /// The group needs what follows `start`, which only its reports beyond `as_of` take into account.
  void hold(LogId group, LogPosition as_of, Offset start) {
    Offset& held = replays_[group].starts.try_emplace(as_of, start).first->second;
    held = std::min(held, start);
    if (flow::LowWatermark* known = find(group)) known->offset = std::min(known->offset, start);
  }

  void note(flow::LowWatermark report) {
    flow::LowWatermark* const known = find(report.group);
    if (!known) return;
    const LogPosition position{report.log_start, report.as_of};
    if (const auto found = replays_.find(report.group); found != replays_.end()) {
      auto& [starts, first_valid] = found->second;
      if (position < first_valid) return;
      for (; !starts.empty() && starts.begin()->first < position; starts.erase(starts.begin()))
        first_valid = std::max(first_valid, {starts.begin()->first.start, starts.begin()->first.offset + 1});
      for (const auto& [as_of, start] : starts) report.offset = std::min(report.offset, start);
    }
    if (position > LogPosition{known->log_start, known->as_of}) *known = report;
    known->offset = std::max(known->offset, report.offset);
  }

  /// The stream may be trimmed this far.
  Offset lowest() const {
    return groups_.empty() ? 0 : std::ranges::min(groups_, {}, &flow::LowWatermark::offset).offset;
  }

  /// Some holder may be trimming this far, so no replay may begin before it.
  void release(Offset through) { released_ = std::max(released_, through); }
  Offset released() const { return released_; }

 private:
  struct Replays {
    std::map<LogPosition, Offset> starts;  ///< By `as_of`, those that no report has covered yet.
    LogPosition first_valid;               ///< Reports from this one on cover all the others.
  };

  flow::LowWatermark* find(LogId group) {
    const bool is_known = raw(group) >= first_group_ && raw(group) - first_group_ < groups_.size();
    return is_known ? &groups_[raw(group) - first_group_] : nullptr;
  }

  std::uint32_t first_group_ = 0;
  Offset released_ = 0;
  std::vector<flow::LowWatermark> groups_;
  std::map<LogId, Replays> replays_;
};

}  // namespace weir
