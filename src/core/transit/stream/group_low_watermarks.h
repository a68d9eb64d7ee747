#pragma once

#include <algorithm>
#include <vector>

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

  void note(const flow::LowWatermark& low_watermark) {
    if (raw(low_watermark.group) < first_group_ || raw(low_watermark.group) - first_group_ >= groups_.size()) return;
    Offset& offset = groups_[raw(low_watermark.group) - first_group_];
    offset = std::max(offset, low_watermark.offset);
  }

  /// The stream may be trimmed this far.
  Offset lowest() const { return groups_.empty() ? 0 : std::ranges::min(groups_); }

 private:
  std::uint32_t first_group_ = 0;
  std::vector<Offset> groups_;
};

}  // namespace weir
