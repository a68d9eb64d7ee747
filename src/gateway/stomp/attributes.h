#pragma once

// Headers are text and attributes are typed. These go between the two without losing a character either way.

#include "gateway/stomp/frame.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir::stomp {

/// Marks a MESSAGE that is not a live event.
inline constexpr Bytes kTypeHeader = "weir-type";

inline constexpr Bytes kDestination = "destination";

/// Fills `event` from a SEND frame. Its headers are untyped text (matching/filter/untyped.h), except for `strings`.
void make_event(const Frame& send, Event& event, const HeaderNames& strings = {});

/// Adds the fields of a SEND's body to the event that make_event() has made of it, if the body is a JSON object. A
/// field that has the name of a header is called `body.NAME`.
Error add_json_fields(const Frame& send, Event& event);

/// Appends the event's attributes as headers, but for those that would clash with a MESSAGE frame's own, and those
/// that the version cannot carry. Each that is left out or altered is given exactly in `weir-attributes`. Returns
/// whether it wrote a destination.
bool write_attributes(std::string& out, Version version, EventView event);

}  // namespace weir::stomp
