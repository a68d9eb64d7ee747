#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "match/scratch.h"

namespace weir {

namespace match {
class Lookup;
}

/// The tags that each of a group of events matched.
class Matches {
 public:
  static constexpr std::size_t kMostEvents = 128;
  using Tags = std::span<const std::uint32_t>;

  Tags operator[](std::size_t event) const {
    return {tags_.begin() + starts_[event], tags_.begin() + starts_[event + 1]};
  }
  /// Those of one event after another.
  Tags all() const { return {tags_.begin(), tags_.end()}; }

 private:
  friend class match::Lookup;

  match::Scratch<std::uint32_t> tags_;
  std::array<std::uint32_t, kMostEvents + 1> starts_{};
};

}  // namespace weir
