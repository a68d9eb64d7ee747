#include "tools/cli/print.h"

namespace weir::cli {

std::string for_people(const Message& message) {
  std::string shown;
  for (std::string_view rest = message.text;;) {
    const std::size_t end = rest.find('\n');
    shown += printable(rest.substr(0, end));
    if (end == rest.npos) return shown;
    rest.remove_prefix(end + 1);
    shown += rest.starts_with("  ") ? "\n" : "\n  ";
  }
}

}  // namespace weir::cli
