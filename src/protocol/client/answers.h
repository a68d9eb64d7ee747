#pragma once

// The outcomes of requests, which are the same for events and for changes.

#include "protocol/client/frames.h"
#include "weir/error.h"

namespace weir::wire {

/// Every request up to `through` that has no answer yet succeeded. For changes, this is where they take effect.
struct Answered {
  static constexpr auto kType = ClientType::answered;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  std::uint64_t through = 0;
  /// A higher rank is waiting for this ranked publisher's name, so it should finish its backlog and close.
  bool is_awaited = false;
  /// Asks for a Publish, if only an empty one, or else a standby will be given the name. Only a publisher that has a
  /// sequence or was a standby is asked.
  bool is_probe = false;
};

/// Requests `first` to `last` were refused, and those before them that have no answer yet succeeded.
struct Refused {
  static constexpr auto kType = ClientType::refused;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t first = 0, last = 0;
  Code code = Code::ok;
  Bytes message;
};

}  // namespace weir::wire
