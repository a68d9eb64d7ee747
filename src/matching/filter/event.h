#pragma once

#include "base/buffer.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir {

/// In JSON an event's payload goes by this name among the attributes, so no attribute may have it.
inline constexpr std::string_view kPayloadKey = "$payload";
/// An event in which this is true deletes its key. It may also be false, and nothing else.
inline constexpr std::string_view kDeleteAttribute = "$delete";

bool is_deletion(EventView event);

/// Checks an encoded event from outside. The code is Code::ok, Code::invalid_event or Code::event_too_large. A deletion
/// is refused unless the event `may_have_key`.
Error validate_event(Bytes bytes, bool may_have_key = true);

}  // namespace weir
