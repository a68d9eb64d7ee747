#pragma once

#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// Starts a child process that kills this one if the other members have founded a new etcd without it. That happens to
/// a member that was frozen or cut off while they lost their data. They refuse it, and etcd would go on trying for
/// ever. Once it has ended, its supervisor starts the launcher again, which makes it rejoin.
///
/// Call it just before become_etcd(), with no other thread running. The child ends with this process.
void start_watchdog(const Config& config, const tls::Context& tls, bool is_founding);

}  // namespace weir::launcher
