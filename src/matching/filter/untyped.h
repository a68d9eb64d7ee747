#pragma once

// Untyped text, such as a STOMP header, is a string to every test on strings. If it reads as a number or a boolean, it
// is also that to tests of that kind. An event holds both values (weir/event.h), so the text is read once, where it
// enters, and whatever matches events needs no rule for converting.

#include "base/buffer.h"
#include "weir/event.h"

namespace weir {

/// The number or boolean that the whole of `text` would be in a selector, if any.
std::optional<Value> read_untyped(Bytes text);

/// Whether applications are shown `reading`, which read_untyped() made of the text. That is so if the text is how a
/// program would print it, and no digit is lost. So codes such as 007 and 92343E102 stay text.
bool is_shown_as_reading(Bytes text, const Value& reading);

/// Adds an attribute from untyped text.
void set_untyped(Event& event, Bytes name, Bytes text);

}  // namespace weir
