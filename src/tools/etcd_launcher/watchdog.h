#pragma once

#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// Starts a child process that watches for the other members founding a new etcd without this one. That happens to a
/// member that was frozen or cut off while they lost their data. They refuse it, and etcd would go on trying for ever.
/// So the child makes this process run the launcher again, which makes it rejoin. If it cannot, it kills this process,
/// and leaves that to its supervisor.
///
/// Call it just before become_etcd(), with no other thread running. The child ends with this process.
void start_watchdog(const Config& config, const tls::Context& tls, bool is_founding);

}  // namespace weir::launcher
