#pragma once

#include "runtime/loop/event_loop.h"

namespace weir::server {

/// From now on SIGINT and SIGTERM stop the running loop, or end the process if there is none, and SIGHUP is noted.
void handle_signals();

/// Whether there has been a SIGHUP since the last call.
bool take_sighup();

/// Runs the loop until it stops. Returns whether a signal stopped it.
bool run_until_stopped(loop::EventLoop& loop, loop::Protocol& protocol);

}  // namespace weir::server
