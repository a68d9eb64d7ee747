#pragma once

#include <string>

#include "base/buffer.h"
#include "weir/error.h"

namespace weir::stomp {

/// The native filter for a SUBSCRIBE frame's destination and selector, which may be empty.
///
/// A STOMP client cannot tell 42 from '42', so `order = '42'` is widened to take the number as well.
Result<std::string> filter_for(Bytes destination, Bytes selector);

/// Refuses what promises more than a topic does, such as a queue.
Error check_destination(Bytes destination);

}  // namespace weir::stomp
