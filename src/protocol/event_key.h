#pragma once

// A publisher may name the attributes that are its events' *key*, such as "venue,symbol". Its stream then keeps the
// last event for each value of that.

#include "protocol/publication.h"
#include "protocol/source.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir::wire {

inline constexpr std::size_t kMaxKeyBytes = 1024;
/// A keyed event in which this is true deletes its key.
inline constexpr Bytes kDeleteAttribute = "$delete";

/// Checks a list of names with commas. An empty list is no key.
Error check_key_attributes(Bytes attributes);
/// Sets `positions` as a Source has them, or fails with `invalid_event`.
Error find_key(EventView event, Bytes attributes, std::string& positions);
bool is_deletion(EventView event);

/// Sets `key` to bytes that are equal in two events just if their keys are. An attribute that has text is compared by
/// that, and 1.0 is the same as 1. The first eight bytes are the first attribute's matching Key (dimension.h).
void write_key(std::string& key, EventView event, Bytes positions);
/// The key's attributes, and nothing else.
Event key_alone(EventView event, Bytes positions);

}  // namespace weir::wire
