#pragma once

#include "tools/etcd_launcher/certificates.h"
#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// Starts a child process that watches for the other members founding a new etcd without this one. That happens to a
/// member that was frozen or cut off while they lost their data. They refuse it, and etcd would go on trying for ever.
/// So the child makes this process run the launcher again, which makes it rejoin. If it cannot, it kills this process,
/// and leaves that to its supervisor. It does the same for a member that hears the leader but takes none of its
/// entries, as happens when the others go back to old disks while it runs.
///
/// The child also speaks for this member when another one starts and wants to compare logs (comparison.h). And once any
/// member has been moved, it writes where they all run into an etcd that lacks those records. It also gives back
/// the space of deleted keys if etcd has run out, and renews the certificates, with a restart for a new authority.
///
/// Call it just before become_etcd(), with no other thread running. The child ends with this process.
void start_watchdog(const Config& config, Certificates& certificates, bool is_founding);

}  // namespace weir::launcher
