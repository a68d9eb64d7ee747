#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "matching/index/key_table.h"
#include "matching/index/matches.h"

namespace weir::match {

/// A set of an axis's values, as bits. It fits a column, where it reads as a small float that every event passes.
using Ticks = std::uint32_t;

/// A value bitmap for an axis that has few values. Each value gets a bit, so that a set of them takes one column and
/// not a row for each. Values beyond the first kOwnBits share a few bits. The Axis owns it.
class Ballot {
 public:
  static constexpr std::size_t kOwnBits = 24, kSharedBits = 5;
  static constexpr Ticks kAbsent = 1 << (kOwnBits + kSharedBits), kAnything = 2 * kAbsent - 1;

  /// Whether the set uses no shared bit, and so accepts only its own values.
  static bool is_exact(Ticks ticks) { return ticks >> kOwnBits == 0; }

  Ticks tick_for(Key key) const {
    const std::size_t at = std::ranges::find(listed_, key) - listed_.begin();
    return Ticks{1} << (at < listed_.size() ? at : kOwnBits + keyed_hash(key) % kSharedBits);
  }

  /// The same, but lists the key if there is room.
  Ticks enter(Key key) {
    if (listed_.size() < kOwnBits && !std::ranges::count(listed_, key)) listed_.push_back(key);
    return tick_for(key);
  }

  std::size_t id = 0;  ///< That of its Axis.
  std::size_t layouts = 0;

 private:
  boost::container::static_vector<Key, kOwnBits> listed_;
};

}  // namespace weir::match
