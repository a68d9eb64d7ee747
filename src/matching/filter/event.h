#pragma once

#include "base/buffer.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

/// Checks an encoded event from outside. The code is Code::ok, Code::invalid_event or Code::event_too_large.
Error validate_event(Bytes bytes);

}  // namespace weir
