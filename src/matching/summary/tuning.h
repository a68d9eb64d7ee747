#pragma once

#include <cstddef>

#include "base/time.h"
#include "matching/summary/box.h"

namespace weir::summary {

/// The memory for one entry at a broker that is the edge, a relay and a primary at once.
/// journal/filter-costs.md has the measurements.
inline constexpr std::size_t kBytesOfAnEntry = 1536;

/// The parameters of MergedSummary, which trade unwanted events against updates. journal/summary-policy.md has the
/// measurements.
struct Tuning {
  /// The boxes allowed under one key value: this many times the root of its number of members, or, for a key with few
  /// values, an equal share of `boxes_per_axis`.
  double boxes_per_root = 2;
  std::size_t boxes_per_axis = 4096;
  /// The most boxes under one key value, which a new member is compared with one by one. Also the most with no key.
  std::size_t max_boxes = 64;

  /// The bound on entries with a key, and the number of key values beyond which a dimension stops being a key.
  std::size_t max_keyed_entries = 1 << 18;
  std::size_t max_keys = 100'000;

  Slack slack = {.of_width = 2.5, .of_bound = 1.0 / 64, .of_threshold = 1.0 / 64};
  /// Slack costs traffic in proportion to what a box's thresholds let through. So one with lenient thresholds gets as
  /// little as this share of it, and one with strict thresholds as much as that.
  double least_slack = 0.05, most_slack = 16;
  /// Narrow boxes with no key are filed by tiles of at least this many of their widths. Zero is no tiles.
  double tile_widths = 16;
  /// The least share of slack that a relay gives. It receives most events near a band for some other child anyway.
  double relayed_slack = 1;
  /// An entry is narrowed once a bound is this many slacks further out than it would be if opened now.
  double tolerance = 3;
  /// The boxes under a key are grouped anew if that makes them this many times smaller.
  double regroup_gain = 1.25;
  /// Regrouping is tried for each key value in one sweep of this many.
  unsigned regroup_period = 4;

  /// The time from the start of one narrowing sweep to the start of the next.
  Duration sweep_period = 3s;
  /// The work in one slice of a sweep, in rough nanoseconds.
  std::uint64_t slice_effort = 150'000;
};

}  // namespace weir::summary
