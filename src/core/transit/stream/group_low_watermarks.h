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
    flow::LowWatermark& known = groups_[raw(low_watermark.group) - first_group_];
    if (low_watermark.as_of > known.as_of) known = low_watermark;
    known.offset = std::max(known.offset, low_watermark.offset);
  }

  /// The stream may be trimmed this far.
  Offset lowest() const {
    return groups_.empty() ? 0 : std::ranges::min(groups_, {}, &flow::LowWatermark::offset).offset;
  }

 private:
  std::uint32_t first_group_ = 0;
  std::vector<flow::LowWatermark> groups_;
};

}  // namespace weir
