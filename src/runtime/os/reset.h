#pragma once

#include <cerrno>

namespace weir::os {

/// Whether a socket's error means that the other end has closed or reset the connection, and not that it fell silent.
inline bool is_reset(int error) { return error == ECONNRESET || error == EPIPE; }

}  // namespace weir::os
