#pragma once

#include "core/broker/logs.h"
#include "core/directory/rebuild.h"

namespace weir {

/// The bindings of the names in one copy of a log. Of two records of one name, the later has the higher revision.
directory::Entries bindings_in(const Replica& replica, const Membership& membership, std::uint32_t reset_count);

/// The bindings of all names in this broker's copies of logs, for rebuilding the directory. Returns nothing while some
/// copy has not been read yet.
std::optional<directory::Entries> bindings_in(const Logs& logs, const Membership& membership,
                                              const directory::LocalCopy& known);

}  // namespace weir
