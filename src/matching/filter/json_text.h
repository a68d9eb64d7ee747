#pragma once

// Strings and numbers as JSON writes them. The client library depends on no JSON library, and arrays need these.

#include <string>

#include "base/buffer.h"
#include "weir/event.h"

namespace weir {

/// JSON has no infinities. Most readers take these for them.
inline constexpr Bytes kInfinity = "1e999", kMinusInfinity = "-1e999";

bool is_utf8(Bytes text);

/// Appends the text with JSON's escapes, and without quotes. Bytes that are not UTF-8 stay as they are.
void append_json_escaped(std::string& out, Bytes text);
/// It reads back exactly, so a double never reads as an integer. NaN is written as `nan`, which is not JSON.
void append_json_value(std::string& out, const Value& value);

/// No number is altered: it becomes the nearest double if it is written with a point or an exponent, and otherwise an
/// exact 64-bit integer. Returns why that cannot be, or null. The text must have the form of a number.
const char* read_json_number(Bytes text, Value& number);

}  // namespace weir
