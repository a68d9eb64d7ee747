#pragma once

#include <cstddef>

#include "base/time.h"
#include "summary/box.h"

namespace weir::summary {

/// Where a merged summary sits between unwanted events and updates. journal/summary-policy.md has the measurements.
struct Tuning {
  /// Boxes for each value of a key with many values. A key with few gets more: `boxes_per_axis` shared among them.
  std::size_t boxes_per_key = 2;
  std::size_t boxes_per_axis = 4096;
  /// The most boxes under one key value, which a new member is compared with one by one. Also the most with no key.
  std::size_t max_boxes = 64;

  /// The bound on entries with a key, and the number of key values beyond which a dimension stops being a key.
  std::size_t max_keyed_entries = 1 << 18;
  std::size_t max_keys = 100'000;

  Slack slack = {.of_width = 1, .of_bound = 1.0 / 64};
  /// An entry is narrowed once a bound is this many slacks away from its members.
  double tolerance = 4;
  /// The boxes under a key are grouped anew if that makes them this many times smaller.
  double regroup_gain = 2;

  /// From the start of one narrowing sweep to the start of the next.
  Duration sweep_period = 3s;
};

}  // namespace weir::summary
