#pragma once

#include "core/broker/logs.h"
#include "core/directory/rebuild.h"

namespace weir {

/// The directory's record of which log a publisher's or session's name lives in.
struct NameBinding {
  static constexpr int kFieldNumbers[] = {1, 2};
  LogId log;
  std::uint32_t era;  ///< Of the log's placement when the name was first used.
};

/// Where the directory keeps a name's binding.
std::string key_of(wire::Role role, std::string_view name);

/// The bindings of all names in this broker's copies of logs, for rebuilding the directory. Returns nothing while some
/// copy has not been read yet.
std::optional<directory::Entries> bindings_in(const Logs& logs, const Membership& membership,
                                              const directory::LocalCopy& known);

}  // namespace weir
