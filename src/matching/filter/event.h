#pragma once

#include "base/buffer.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

/// In JSON an event's payload goes by this name among the attributes, so no attribute may have it.
inline constexpr std::string_view kPayloadKey = "$payload";

/// Checks an encoded event from outside. The code is Code::ok, Code::invalid_event or Code::event_too_large.
Error validate_event(Bytes bytes);

}  // namespace weir
