#pragma once

#include "runtime/os/descriptor.h"
#include "server/config.h"

namespace weir::server {

/// The folder lock and the listening sockets. Acquiring them can fail, so it is done before anything starts.
struct Resources {
  os::Descriptor folder, client, peer, http, stomp;
};

/// Retries for a while, because a process that was just killed looks dead to its supervisor while its other threads
/// still hold its ports and folder.
Result<Resources> acquire_resources(const Config& config);

}  // namespace weir::server
