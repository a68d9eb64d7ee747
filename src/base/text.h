#pragma once

// Reads text as editors save it, and makes bytes that a client chose safe to show.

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
/// Unicode's separators of lines, and its overrides of the direction of text, count as control characters.
std::string printable(std::string_view text);

/// A line without what editors add unseen: a carriage return at its end, and a byte order mark at its start. Any line
/// may have the mark, since files are joined. `line` has no line feed.
std::string_view plain_line(std::string_view line);

/// The text with each line made plain, and ended by a line feed.
std::string plain_text(std::string_view text);

/// Whether a line has only white space, once it is made plain.
bool is_blank_line(std::string_view line);

/// The first run of characters other than white space, once the text is made plain. Every credential goes through
/// this where it enters, since none has white space and the files that hold them end with a line feed.
std::string first_word(std::string_view text);

}  // namespace weir
