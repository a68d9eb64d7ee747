#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/ids.h"

namespace weir {

/// Keeps the snapshots that are being written from counting against one limit on the journal's size, since what they
/// replace is about to be freed. The SpaceBudget owns one for each limit.
///
/// It has two estimates of what would be spare without them, and goes by the lower. The one that adds their bytes back
/// is too high once the old records have gone. The one that counts other writes is too high if other files have grown.
class RewriteCredit {
 public:
  /// A log's credit lasts for so many ticks after the latest part of its snapshot.
  explicit RewriteCredit(std::uint64_t ticks) : lasts_ticks_(ticks) {}

  /// Call it after each part. The snapshot so far replaces `bytes`, and without those there would be so much `spare`.
  void on_part(LogId log, std::uint64_t bytes, std::uint64_t spare) {
    Rewrite& rewrite = rewrites_[log];
    bytes_ += bytes - rewrite.bytes;
    rewrite = {bytes, ticks_};
    spare_ = spare;
  }
  /// Call it for every record.
  void on_written(std::uint64_t bytes) { spare_ -= std::min(spare_, bytes); }
  void on_tick() {
    ++ticks_;
    std::erase_if(rewrites_, [this](const auto& entry) {
      const bool has_ended = ticks_ > entry.second.tick + lasts_ticks_;
      if (has_ended) bytes_ -= entry.second.bytes;
      return has_ended;
    });
  }

  /// What is spare of `room`, if the journal has `used` so much.
  std::uint64_t spare_of(std::uint64_t room, std::uint64_t used) const {
    const auto left_by = [room](std::uint64_t bytes) { return room - std::min(room, bytes); };
    return std::max(left_by(used), std::min(left_by(used - std::min(used, bytes_)), spare_));
  }

 private:
  struct Rewrite {
    std::uint64_t bytes, tick;
  };

  const std::uint64_t lasts_ticks_;
  std::map<LogId, Rewrite> rewrites_;
  std::uint64_t ticks_ = 0;
  std::uint64_t bytes_ = 0;  ///< Of all those together.
  std::uint64_t spare_ = 0;  ///< What on_part() was last told, less all that has been written since.
};

}  // namespace weir
