#pragma once

// Headers are text and attributes are typed. These go between the two without losing a character either way.

#include "stomp/frame.h"
#include "weir/event.h"

namespace weir::stomp {

inline constexpr Bytes kDestination = "destination";

/// Added to an event only if a number in it was not written the usual way. "2=1.50 5=1e3" speaks of attributes 2 and 5.
inline constexpr Bytes kSpellings = "stomp.spellings";

/// A number if JSON would read one and it fits, a boolean for `true` or `false`, and otherwise the text itself.
Value read_value(Bytes text);

/// The shortest text that read_value() turns back into this number or boolean.
std::string spell(const Value& value);

/// Fills `event` from a SEND frame.
void make_event(const Frame& send, Event& event);

/// Appends the event's attributes as headers, but for those that would clash with a MESSAGE frame's own.
void write_attributes(std::string& out, Version version, EventView event);

}  // namespace weir::stomp
