#pragma once

#include <vector>

#include "base/time.h"
#include "core/flow/messages.h"

namespace weir {

/// The low watermark that each session group has reported for one stream. The stream's StreamSender owns it. A group
/// that has not reported one may need the whole stream.
class GroupLowWatermarks {
 public:
  /// Groups are the logs from `first_group` up to, but not including, `log_count`. The latter only grows.
  void set_groups(std::uint32_t first_group, std::uint32_t log_count) {
    first_group_ = first_group;
    groups_.resize(log_count - first_group);
  }

  void note(const flow::LowWatermark& low_watermark, Instant now) {
    if (raw(low_watermark.group) < first_group_ || raw(low_watermark.group) - first_group_ >= groups_.size()) return;
    Group& group = groups_[raw(low_watermark.group) - first_group_];
    group = {std::max(group.low_watermark, low_watermark.offset), low_watermark.after_ending, now};
  }

  /// The stream may be trimmed this far.
  Offset lowest() const { return lowest_after_ending(kNever); }

  /// It could be trimmed this far if every session that is away or not keeping up were ended. A group that has been
  /// silent since before `heard_since` cannot be expected to end any.
  Offset lowest_after_ending(Instant heard_since) const {
    Offset lowest = groups_.empty() ? 0 : ~Offset{0};
    for (const Group& group : groups_)
      lowest = std::min(lowest, std::max(group.low_watermark, group.heard_at >= heard_since ? group.after_ending : 0));
    return lowest;
  }

 private:
  struct Group {
    Offset low_watermark = 0, after_ending = 0;
    Instant heard_at;
  };

  std::uint32_t first_group_ = 0;
  std::vector<Group> groups_;
};

}  // namespace weir
