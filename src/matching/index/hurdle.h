#pragma once

#include <cstddef>
#include <cstdint>

namespace weir::match {

/// Decides whether a cheap pre-filter is worth running before an expensive lookup. While the pre-filter rejects less
/// than a third of what it tests, it is skipped for most groups of events. An Axis owns it.
class Hurdle {
 public:
  bool is_up() const { return groups_down_ == 0; }

  /// Counts one group of events. If the pre-filter was skipped, it tried none.
  void count(std::size_t tried, std::size_t passed) {
    groups_down_ -= groups_down_ > 0;
    tried_ += tried;
    passed_ += passed;
    if (tried_ < kSample) return;
    if (3 * passed_ > 2 * tried_) groups_down_ = kGroupsDown;
    tried_ = passed_ = 0;
  }

 private:
  static constexpr std::uint16_t kSample = 64, kGroupsDown = 200;

  std::uint32_t tried_ = 0, passed_ = 0, groups_down_ = 0;
};

}  // namespace weir::match
