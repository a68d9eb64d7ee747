#pragma once

#include <string>

#include "base/buffer.h"
#include "weir/error.h"

namespace weir::stomp {

/// The native filter for a SUBSCRIBE frame's destination and selector, which may be empty.
Result<std::string> filter_for(Bytes destination, Bytes selector);

inline constexpr Bytes kEveryTopic = "/topic/>";

/// Whether a subscription to this destination gets even the events that have none.
bool matches_every_event(Bytes destination);

}  // namespace weir::stomp
