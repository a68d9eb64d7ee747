#pragma once

#include "base/metric.h"

namespace weir::metric {

// Each byte counts once in these, so a burst weighs as much as it does among deliveries.
inline const Timing peer_socket({"peer_socket", "From the kernel's receipt of a peer's bytes until they are read."});
inline const Timing peer_input({"peer_input", "From reading a peer's bytes until the event loop has handled them."});
inline const Timing peer_output({"peer_output", "From the start of some output to a peer until the kernel has it."});
inline const Timing client_socket({"client_socket",
                                   "From the kernel's receipt of a client's bytes until they are read."});
inline const Timing client_input({"client_input",
                                  "From reading a client's bytes until the event loop has handled them."});
inline const Timing client_output({"client_output",
                                   "From the start of some output to a client until the kernel has it."});

}  // namespace weir::metric
