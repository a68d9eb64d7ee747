#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace weir {

/// What a session's process has asked for. See wire::Open.
struct RequestedOptions {
  bool takes_leaves = false;
  Duration conflate{};
  std::uint32_t replayed_changes = 0;
  std::int64_t from_time = 0;
  std::string from_publisher;
  std::uint64_t from_number = 0;
  bool wants_caught_up = false;
  std::string position = {};
  bool has_had_no_events = false;
  Duration conflate_left{};
};

}  // namespace weir
