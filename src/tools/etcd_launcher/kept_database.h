#pragma once

// A member's database file has a second name, a hard link beside its data folder. So the file outlasts the emptying of
// that folder, and the names of sessions can be taken from it if the new etcd lacks them (former_sessions.h).

#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// Makes the link, unless there is one already or the member has no database. Returns why it cannot.
std::optional<Error> link_database(const Config& config);

/// Keeps the link up to date while the member runs. Before it lets go of a former database, it gives etcd the names in
/// it that etcd has lost. It needs a thread of its own, since it waits for a majority.
[[noreturn]] void keep_database(const Config& config, const tls::Context& tls);

}  // namespace weir::launcher
