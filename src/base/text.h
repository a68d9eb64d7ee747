#pragma once

// Makes bytes that a client chose safe to show.

#include <string>
#include <string_view>

namespace weir {

/// The length of the well-formed UTF-8 character that `text` starts with, or 0.
std::size_t character_length(std::string_view text);

/// The code point of one UTF-8 character of two or more bytes.
char32_t code_point(std::string_view character);

/// Replaces each byte that is not part of a well-formed character with U+FFFD.
std::string as_utf8(std::string_view text);

/// Writes each byte of a control character, and each that is not UTF-8, as \xNN, so that a terminal obeys none of them.
std::string printable(std::string_view text);

}  // namespace weir
