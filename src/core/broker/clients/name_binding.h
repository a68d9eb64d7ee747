#pragma once

#include <string>

#include "ports/name_keys.h"
#include "protocol/client/opening.h"

namespace weir {

/// The directory's record of which log holds a publisher's or a session's name.
struct NameBinding {
  static constexpr int kFieldNumbers[] = {1, 2, 10, 11};
  LogId log;
  std::uint32_t reset_count;                     ///< Of the log's placement when the name was first used.
  std::uint64_t known_break = 0, log_start = 0;  ///< As in KnownBreaks.
};

/// The key under which the directory stores a name's binding.
inline std::string key_of(wire::Role role, std::string_view name) {
  return std::string(role == wire::Role::publisher ? kPublisherKeys : kSessionKeys).append(name);
}

}  // namespace weir
