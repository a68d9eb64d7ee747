#pragma once

// Untyped text, such as a STOMP header, is a string to every test on strings. If it reads as a number or a boolean, it
// is also that to tests of that kind. An event holds both values (weir/event.h), so the text is read once, where it
// enters, and whatever matches events needs no rule for converting.

#include "base/buffer.h"
#include "weir/event.h"

namespace weir {

/// The number or boolean that the whole of `text` would be in a selector, if any.
std::optional<Value> read_untyped(Bytes text);

/// Adds an attribute from untyped text. Applications are shown the number or boolean if JSON would take the text for
/// one, and otherwise the text, so that an account code such as 007 keeps its zeros.
void set_untyped(Event& event, Bytes name, Bytes text);

}  // namespace weir
