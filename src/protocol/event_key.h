#pragma once

// A publisher may name the attributes that are its events' *key*, such as "venue,symbol". Its stream then keeps the
// last event for each value of that.

#include "matching/filter/dimension.h"
#include "matching/filter/event.h"
#include "protocol/publication.h"
#include "protocol/source.h"
#include "weir/error.h"
#include "weir/event.h"

namespace weir::wire {

inline constexpr std::size_t kMaxKeyBytes = 1024;

/// Checks a list of names with commas. An empty list is no key.
Error check_key_attributes(Bytes attributes);
/// Sets `positions` as a Source has them, or fails with `invalid_event`.
Error find_key(EventView event, Bytes attributes, std::string& positions);

/// Sets `key` to the bytes under which the event's value is kept. They begin with key_prefix() of its first attribute.
///
/// A number or a boolean can be given in several *forms*: as itself, as a string, or as untyped text, which is both. So
/// the bytes are a *stem*, which all forms share, and then the forms.
void write_key(std::string& key, EventView event, Bytes positions);
Bytes stem_of(Bytes key);
/// Whether a key with other bytes can be the same as this one.
bool has_other_forms(Bytes key);
/// Whether an event with one of these keys replaces a value with the other. As in a selector, untyped text is equal to
/// its string and to its number, though those differ from each other, and 1.0 is equal to 1. But a code such as 007 is
/// only text, and two texts are equal only if they are spelled alike, since 250 and 250.0 may be different codes.
bool are_same_key(Bytes one, Bytes other);
/// Whether applications are shown equal values for the keys of these two events, as they are for the cells 1.1
/// and 1.10.
bool do_keys_look_alike(EventView one, Bytes positions, EventView other, Bytes other_positions);
/// The first eight bytes of the keys that begin with this number or boolean. For a small whole number or a boolean it
/// is the matching Key of its usual spelling, so that a filter on either finds all forms.
Key key_prefix(const Value& value);
/// The key's attributes, and nothing else.
Event key_alone(EventView event, Bytes positions);
/// The names of the attributes at those positions, each followed by a comma.
std::string key_attributes(EventView event, Bytes positions);

}  // namespace weir::wire
