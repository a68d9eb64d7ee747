#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace weir::match {

/// A set that is quick to clear, and that touches no large table while it has only a few members.
class HandleSet {
 public:
  HandleSet() { clear(); }

  bool contains(std::uint32_t handle) const {
    std::uint32_t found = 0;
    for (const std::uint32_t each : first_) found |= each == handle;
    return found || (!others_.empty() && handle < is_other_.size() && is_other_[handle]);
  }
  void add(std::uint32_t handle) {
    if (count_ < first_.size()) {
      first_[count_++] = handle;
      return;
    }
    if (handle >= is_other_.size()) is_other_.resize(2 * std::size_t{handle} + 1);
    is_other_[handle] = true;
    others_.push_back(handle);
  }
  void clear() {
    first_.fill(UINT32_MAX);
    count_ = 0;
    for (const std::uint32_t handle : others_) is_other_[handle] = false;
    others_.clear();
  }

 private:
  std::array<std::uint32_t, 16> first_;
  std::size_t count_ = 0;
  std::vector<std::uint32_t> others_;
  std::vector<bool> is_other_;  ///< By handle.
};

}  // namespace weir::match
