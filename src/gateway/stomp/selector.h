#pragma once

#include <string>

#include "base/buffer.h"
#include "weir/error.h"

namespace weir::stomp {

/// The native filter for a SUBSCRIBE frame's destination and selector, which may be empty.
Result<std::string> filter_for(Bytes destination, Bytes selector);

/// Refuses what promises more than a topic does, such as a queue.
Error check_destination(Bytes destination);

}  // namespace weir::stomp
