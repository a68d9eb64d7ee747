#pragma once

// Everything that a command prints for people goes through these. Names, filters and messages come from clients and
// from files, and a terminal must not obey their control characters. So only a format's own text is printed as it is.

#include <fmt/format.h>

#include "base/text.h"

namespace weir::cli {

/// An argument that has been laid out in several lines, from parts that are already printable.
struct Lines {
  std::string_view text;
};

/// An error's message as an argument. It may go on in further lines, as when it points into a filter. Those are
/// indented, so that none can pass for a line of the command's own.
struct Message {
  std::string_view text;
};

inline std::string_view for_people(const Lines& lines) { return lines.text; }
std::string for_people(const Message& message);
template <class Argument>
auto for_people(const Argument& argument) {
  if constexpr (std::is_arithmetic_v<Argument>)
    return argument;
  else
    return printable(fmt::to_string(argument));
}

template <class... Arguments>
using FormatFor = fmt::format_string<decltype(for_people(std::declval<const Arguments&>()))...>;

template <class... Arguments>
std::string format_for_people(FormatFor<Arguments...> format, const Arguments&... arguments) {
  return fmt::format(format, for_people(arguments)...);
}

/// On standard output. It throws std::system_error if that cannot be written.
template <class... Arguments>
void print(FormatFor<Arguments...> format, const Arguments&... arguments) {
  fmt::print(format, for_people(arguments)...);
}

/// On standard error, where a failure to write is ignored.
template <class... Arguments>
void print_aside(FormatFor<Arguments...> format, const Arguments&... arguments) {
  std::fputs(format_for_people<Arguments...>(format, arguments...).c_str(), stderr);
}

/// Prints a line that begins with the program's name on standard error.
inline void print_note(std::string_view text) { print_aside("weir: {}\n", text); }

}  // namespace weir::cli
